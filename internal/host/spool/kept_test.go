package spool

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

// A collector adds pieces, names them, and forgets them, while the spool is shipped and its machine loses power.
func TestWhatAnUnshippedSummaryNamesStaysOnTheDisk(t *testing.T) {
	const pieceSize, mostInUse = 2000, 8
	for seed := range uint64(20) {
		rng, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		unshipped, now := map[api.ID][]format.Hash{}, int64(0)
		for range 4 {
			s, _, err := Open(memory, "/spool", 100_000)
			must.Do(t, err)
			var inUse []format.Hash
			for range 150 {
				switch bytes, _ := s.Size(); {
				case bytes > 60_000 || rng.IntN(3) == 0:
					lane := []Lane{Pieces, Summaries}[rng.IntN(2)]
					for _, e := range shipOne(t, s, lane) {
						delete(unshipped, e.ID)
					}
				case rng.IntN(2) == 0 || len(inUse) == 0:
					it := packtest.Item("", 0, pieceSize)
					must.Do(t, s.Add(t.Context(), Pieces, it))
					inUse = append(inUse, format.Hash(it.Label.Id))
					if len(inUse) > mostInUse {
						i := rng.IntN(len(inUse))
						inUse = slices.Delete(inUse, i, i+1)
					}
					s.Retain(inUse)
				default:
					now++
					names, it := []format.Hash{inUse[rng.IntN(len(inUse))]}, packtest.Item("summaries", now, 0)
					it.Label.Summary = (&format.Summary{Time: now, Reports: []format.Report{{Images: []format.Image{{Binary: names}}}}}).Encode()
					must.Do(t, s.Add(t.Context(), Summaries, it))
					unshipped[api.ID(it.Label.Id)] = names
				}
				for _, name := range slices.Concat(append(slices.Collect(maps.Values(unshipped)), inUse)...) {
					if s.Chunk(name) == nil {
						t.Fatalf("seed %d: a chunk that may still be needed is gone", seed)
					}
				}
			}
			if seed%2 == 0 {
				clear(unshipped)
				s.Retain(nil)
				must.Do(t, s.Shipped(append(s.Queued(Pieces), s.Queued(Summaries)...)))
				must.Do(t, s.remove(nil))
				if len(must.Get(s.kept.Packs())) > 0 {
					t.Fatalf("seed %d: chunks are kept that nothing needs", seed)
				}
			}
			memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 30, RNG: rng})
		}
	}
}
