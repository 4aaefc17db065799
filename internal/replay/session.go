package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A session is what the jobs of one replay share.
type session struct {
	*Stage
	options   Options
	limit     uint64 // on memory
	memory    *semaphore.Weighted
	crew      *crew
	survivors survivors
	phrases   *phrases
	patience  time.Duration
	examining chan struct{} // holds a token for each process whose memory is being read
	total     uint64        // events to replay
	turns     atomic.Int64
	done      atomic.Uint64
}

func newSession(w *window.Window, o Options) (*session, error) {
	if err := w.Whole(); err != nil {
		return nil, err
	}
	stage, err := NewStage(w)
	if err != nil {
		return nil, err
	}
	s := &session{
		Stage: stage, options: o, limit: o.Memory, crew: newCrew(), phrases: new(phrases),
		patience: cmp.Or(o.Patience, puppet.DefaultPatience), examining: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	if s.limit == 0 {
		s.limit = sandbox.FreeMemory()
	}
	s.memory = semaphore.NewWeighted(int64(s.limit))
	return s, nil
}

// Close ends the crew and any processes that are left, and frees the binaries.
func (s *session) Close() {
	s.crew.close()
	s.survivors.close()
	s.Stage.Close()
}

// A Stage makes puppets from a window's segments, and keeps one copy of each binary for them.
// It is safe for concurrent use.
type Stage struct {
	window   *window.Window
	mu       sync.Mutex
	binaries map[string]*puppet.Binary
}

// NewStage refuses a window that this machine's processor cannot replay.
func NewStage(w *window.Window) (*Stage, error) {
	var features abi.Features
	for _, p := range w.Processes {
		features |= p.Features
	}
	return &Stage{window: w, binaries: map[string]*puppet.Binary{}}, puppet.CheckFeatures(features)
}

// Restore returns a segment's process as it was at its checkpoint, and its first question.
func (s *Stage) Restore(ctx context.Context, segment *window.Segment) (*puppet.Puppet, abi.Record, error) {
	var p *puppet.Puppet
	var question abi.Record
	b, err := s.Binary(segment.Process)
	if err == nil {
		p, question, err = puppet.Start(ctx, b, s.window.Image(segment))
	}
	if err == nil && !p.Began(uint64(segment.Process.ID), segment.Checkpoint) {
		p.Close()
		p, err = nil, fmt.Errorf("%w: it has the image of another", puppet.ErrUnfit)
	}
	if errors.Is(err, puppet.ErrUnfit) {
		err = &window.Damaged{What: segment.Process.Event(segment.Checkpoint).String(), Why: "this checkpoint " + err.Error()}
	}
	return p, question, err
}

// Binary returns a process's executable, which stays the stage's to close.
func (s *Stage) Binary(p *window.Process) (*puppet.Binary, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := fmt.Sprint(p.Executable)
	if s.binaries[key] == nil {
		b, err := puppet.Load(s.window.Executable(p))
		if err != nil {
			return nil, err
		}
		s.binaries[key] = b
	}
	return s.binaries[key], nil
}

// Close frees the binaries. The puppets are the caller's to close.
func (s *Stage) Close() {
	for _, b := range s.binaries {
		b.Close()
	}
}
