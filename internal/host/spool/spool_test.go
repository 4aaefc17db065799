package spool

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

// shipOne ships the oldest entry of a lane, if it has any.
func shipOne(t *testing.T, s *Spool, lane Lane) (shipped []*Entry) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batch, _ := s.Next(ctx, lane, 1)
	must.Do(t, s.Shipped(batch))
	return batch
}

func TestPowerFailureLosesNothingCommitted(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		memory := vfs.NewCrashableMem()
		owed, committed := map[api.ID]bool{}, int64(0)
		for range 4 {
			s, latest, err := Open(memory, "/agent/spool", 400_000)
			must.Do(t, err)
			if latest.GetTime() != committed {
				t.Fatalf("seed %d: the latest summary is %d, not %d", seed, latest.GetTime(), committed)
			}
			for id := range owed {
				if !s.Waiting([]api.ID{id}) {
					t.Fatalf("seed %d: an item was committed, never shipped, and lost", seed)
				}
			}
			uncommitted := map[api.ID]bool{}
			for range rng.IntN(60) {
				lane := Lane(rng.IntN(int(lanes)))
				if bytes, _ := s.Size(); bytes > 250_000 || rng.IntN(2) == 0 {
					for _, e := range shipOne(t, s, lane) {
						delete(owed, e.ID)
						delete(uncommitted, e.ID)
					}
					continue
				}
				it := packtest.Item("", 0, rng.IntN(20_000))
				if lane == Summaries {
					committed++
					it = packtest.Item("s", committed, 0)
				}
				must.Do(t, s.Add(t.Context(), lane, it))
				if uncommitted[api.ID(it.Label.Id)] = true; lane == Summaries {
					for id := range uncommitted {
						owed[id] = true
					}
				}
			}
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rng})
		}
	}
}

func TestAFullSpoolHoldsBackPiecesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 100_000
		s, _, err := Open(vfs.NewMem(), "/spool", limit)
		must.Do(t, err)
		fill := func(lane Lane) (added int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			for ; added < 1000; added++ {
				if err := s.Add(ctx, lane, packtest.Item("", 0, 5000)); errors.Is(err, context.DeadlineExceeded) {
					break
				}
			}
			return added
		}
		pieces, logs := fill(Pieces), fill(Logs)
		if bytes, _ := s.Size(); pieces == 0 || logs == 0 || bytes > limit {
			t.Fatalf("%d pieces and then %d logs took %d bytes", pieces, logs, bytes)
		}
		for range pieces {
			shipOne(t, s, Pieces)
		}
		if fill(Pieces) == 0 {
			t.Fatal("shipping freed nothing")
		}
	})
}
