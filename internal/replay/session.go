package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/images"
	"reprise.dev/reprise/internal/replay/pool"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A session is what the jobs of one replay share.
type session struct {
	*Stage
	options     Options
	images      *images.Store
	limit       uint64 // on memory
	memory      *semaphore.Weighted
	groups      *semaphore.Weighted // bounds those that are running
	running     atomic.Int64        // and counts them
	pool        *pool.Pool
	survivors   survivors
	smallWrites *smallWrites
	restorer    *restorer // or nil
	hangTimeout time.Duration
	examining   chan struct{} // holds a token for each process whose memory is being read
	total       uint64        // events to replay
	turns       atomic.Int64
	done        atomic.Uint64
}

func newSession(w *window.Window, o Options) (*session, error) {
	if err := w.Whole(); err != nil {
		return nil, err
	}
	stage, err := NewStage(w)
	if err != nil {
		return nil, err
	}
	cores, newPool := runtime.GOMAXPROCS(0), pool.New
	var restorer *restorer
	if o.batch != nil { // other tasks have the other cores, and nobody knows which those are
		stage.lent, restorer = o.batch.binaries, o.batch.restorer
		if o.batch.env.Cores < cores {
			cores, newPool = o.batch.env.Cores, pool.Unpinned
		}
	}
	if o.loan != nil {
		stage.lent, cores, newPool, restorer = o.loan.binaries, o.loan.cores, pool.Unpinned, o.loan.restorer
	}
	s := &session{
		Stage: stage, options: o, images: cmp.Or(o.Images, images.Of(w)), limit: o.Memory, pool: newPool(cores, 0), smallWrites: new(smallWrites),
		hangTimeout: cmp.Or(o.HangTimeout, tracee.DefaultHangTimeout), examining: make(chan struct{}, cores), restorer: restorer,
	}
	if s.limit == 0 {
		s.limit = sandbox.FreeMemory()
	}
	s.groups = semaphore.NewWeighted(int64(max(cores, o.Epochs)))
	s.memory = semaphore.NewWeighted(int64(s.limit))
	return s, nil
}

// Close ends the workers and any processes that are left, and frees the binaries.
func (s *session) Close() {
	s.pool.Close()
	s.survivors.close()
	s.Stage.Close()
}

// A Stage makes processes from a window's segments, and keeps one copy of each binary for them.
// It is safe for concurrent use.
type Stage struct {
	window   *window.Window
	binaries binaries
	lent     map[format.ProcessID]*tracee.Binary // those that the window does not hold
}

// NewStage refuses a window that this machine's processor cannot replay.
func NewStage(w *window.Window) (*Stage, error) {
	var features abi.Features
	for _, p := range w.Processes {
		if slices.ContainsFunc(p.Segments, (*window.Segment).IsExact) {
			features |= p.Features
		}
	}
	return &Stage{window: w}, tracee.CheckFeatures(features)
}

// Restore returns a segment's process as it was at its checkpoint.
func (s *Stage) Restore(ctx context.Context, segment *window.Segment) (*driver.Driver, error) {
	if !segment.IsExact() {
		return nil, noMemory(s.window, segment, segment.First)
	}
	p, err := s.Start(ctx, segment.Process, s.window.Image(segment))
	if err == nil && !p.Began(uint64(segment.Process.ID), segment.Checkpoint) {
		p.Close()
		p, err = nil, fmt.Errorf("%w: it has the image of another", tracee.ErrUnfit)
	}
	if errors.Is(err, tracee.ErrUnfit) {
		err = &window.Damaged{What: segment.Process.Event(segment.Checkpoint).String(), Why: "this checkpoint " + err.Error()}
	}
	return p, err
}

// Start makes a process from any image of it.
func (s *Stage) Start(ctx context.Context, process *window.Process, image io.Reader) (*driver.Driver, error) {
	loaded := &s.binaries
	if c := cacheOf(ctx); c != nil {
		loaded = &c.binaries
	}
	b, err := s.binaryIn(loaded, process)
	if err != nil {
		return nil, err
	}
	p, question, err := tracee.Start(ctx, b, image)
	if err != nil {
		return nil, err
	}
	return driver.New(p, &process.Process, question, func(seq uint64) (*abi.Record, error) { return s.record(process, seq) }), nil
}

// record returns one of a process's events, or nil if the window lacks it.
func (s *Stage) record(p *window.Process, seq uint64) (*abi.Record, error) {
	segment := p.Segment(seq)
	if segment == nil {
		return nil, nil
	}
	c := s.window.RecordsFrom(segment, seq)
	if !c.Next() {
		return nil, c.Err()
	}
	c.Record.Data = slices.Clone(c.Record.Data)
	return &c.Record, nil
}

// Binary returns a process's executable, which stays the stage's to close.
func (s *Stage) Binary(p *window.Process) (*tracee.Binary, error) {
	return s.binaryIn(&s.binaries, p)
}

func (s *Stage) binaryIn(loaded *binaries, p *window.Process) (*tracee.Binary, error) {
	if b := s.lent[p.ID]; b != nil {
		return b, nil
	}
	return loaded.of(s.window, p)
}

// Close frees the binaries. The processes are the caller's to close.
func (s *Stage) Close() { s.binaries.close() }
