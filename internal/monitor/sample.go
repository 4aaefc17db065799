package monitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/catalog"
)

// A Sampler replays, in each epoch, one process that has offloaded goroutines. The binaries take turns. One whose
// replay diverges probably has a data race, so it is ordered to stay serial, where that does no harm.
type Sampler struct {
	Catalog *catalog.Catalog // for its use alone
	// Replay runs one process of the window in a folder. It describes any divergence that followed an offload.
	Replay func(ctx context.Context, dir string, of format.ProcessID) (race string, err error)
	// Order gives an order to the fleet.
	Order func(context.Context, *mode.Order) error
	Log   *slog.Logger

	through                 int64            // the end of the last span that was sampled
	sampled                 map[string]int64 // the same, for each binary
	exact, diverged, failed atomic.Int64
}

// Run looks for a new epoch at intervals, until ctx ends.
func (s *Sampler) Run(ctx context.Context, every time.Duration, page *metrics.Page) {
	s.sampled = map[string]int64{}
	defer page.Show(func(sheet *metrics.Sheet) {
		for outcome, n := range map[string]*atomic.Int64{"exact": &s.exact, "diverged": &s.diverged, "failed": &s.failed} {
			sheet.Counter("offload_samples", "Replays of processes that offloaded, by outcome.", n.Load(), "outcome", outcome)
		}
	})()
	for tick := time.Tick(every); ; {
		if err := s.sample(ctx); err != nil && ctx.Err() == nil {
			s.failed.Add(1)
			s.Log.Warn("cannot replay a sample", "error", err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// settling is how long an epoch's records are given to reach the recorders.
const settling = 3 * time.Second

func (s *Sampler) sample(ctx context.Context) error {
	from, to, processes, err := s.Catalog.Offloaders(ctx, settling)
	if err != nil || to <= s.through || len(processes) == 0 {
		return err
	}
	p := s.choose(processes)
	binary := mode.BinaryOf(p.Binary)
	s.through, s.sampled[binary] = to, to

	race, err := s.pullAndReplay(ctx, p, from, to)
	if err != nil {
		return err
	}
	if race == "" {
		s.exact.Add(1)
		return nil
	}
	s.diverged.Add(1)
	s.Log.Warn("a replay diverged after an offload, so its binary is to stay serial", "process", p.Name, "binary", binary, "divergence", race)
	return s.Order(ctx, &mode.Order{Service: mode.Any, Host: mode.Any, Binary: binary, Mode: mode.Mode(abi.Serial)})
}

// choose returns a random process of the binary that has gone longest without a sample.
func (s *Sampler) choose(processes []format.Process) format.Process {
	rand.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return slices.MinFunc(processes, func(a, b format.Process) int {
		return cmp.Compare(s.sampled[mode.BinaryOf(a.Binary)], s.sampled[mode.BinaryOf(b.Binary)])
	})
}

func (s *Sampler) pullAndReplay(ctx context.Context, p format.Process, from, to int64) (race string, err error) {
	folder, err := os.MkdirTemp("", "reprise-sample-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(folder)) }()
	request := catalog.Request{
		Span: func(int64) (int64, int64) { return from, to },
		Only: seal.Selection{p.Name}, Partial: true, Wait: 10 * settling, Dir: filepath.Join(folder, "window"),
		Waiting: func(seal.Span) {}, Fetched: func(int, int, int64) {},
	}
	if _, _, err := s.Catalog.Pull(ctx, request); err != nil {
		return "", err
	}
	return s.Replay(ctx, request.Dir, p.ID)
}
