package replay

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Stop is a place for Reach to bring a process to, and what it learns on the way.
type Stop struct {
	Segment *window.Segment
	Through uint64 // the last event to replay
	Hold    bool   // leave the process running there
	// RunOn lets a process whose log ends there go on to its own next question, with no preemption first.
	RunOn bool
	// Slow says that it was last seen in assembly, where one preemption check may take milliseconds. It then runs on for fewer.
	Slow bool
	// Asks chooses the events whose questions are wanted, and Keeps the writes whose bytes are.
	Asks, Keeps func(*abi.Record) bool

	Puppet    *puppet.Puppet // if held; the caller's to close, even after an error
	Questions map[uint64]abi.Record
	Writes    map[uint64][]byte

	asked []uint64 // events whose questions are on their way
}

// Reach replays up to some stops, as fast as Run. Of the options it heeds Progress, Memory and Patience.
func Reach(ctx context.Context, w *window.Window, stops []*Stop, o Options) error {
	s, err := newSession(w, o)
	if err != nil {
		return err
	}
	defer s.Close()
	w.CacheLogs(logMemory)
	var goals []goal
	for _, stop := range stops {
		goals = append(goals, goal{segment: stop.Segment, through: stop.Through})
		s.total += stop.Through - stop.Segment.First + 1
	}
	return s.run(ctx, job{goals: goals, begin: func(l *lane) {
		stop := stops[l.index]
		if stop.Puppet != nil { // of an attempt that was given up
			stop.Puppet.Close()
		}
		stop.Puppet, stop.Questions, stop.Writes, stop.asked = nil, map[uint64]abi.Record{}, map[uint64][]byte{}, nil
		l.stop = stop
	}, end: func(l *lane) error {
		if l.stop.Hold {
			l.stop.Puppet, l.puppet = l.puppet, nil
		}
		return nil
	}})
}

// ask has the process show its question, if that is wanted, before it is given the answer.
func (l *lane) ask(answer *abi.Record) {
	if l.stop != nil && l.stop.Asks(answer) {
		l.puppet.Queue(&abi.Record{Op: abi.OpAsk, Seq: answer.Seq - 1})
		l.owed, l.stop.asked = l.owed+1, append(l.stop.asked, answer.Seq)
	}
}

// runOnChecks is more preemption checks than a live process makes in one slice.
const runOnChecks = 1 << 15

// slowRunOnChecks is fewer than those after which a goroutine begins to put more work between its checks.
const slowRunOnChecks = 48

// lengthen puts off the preemption that follows the last answer of a log, if the stop asks for that.
func (s *Stop) lengthen(answer, next *abi.Record) {
	switch {
	case s == nil || !s.RunOn || !endsLog(next):
	case s.Slow:
		answer.Checks = slowRunOnChecks
	default:
		answer.Checks = runOnChecks
	}
}

// hear keeps a record from the process, if it is wanted.
func (s *Stop) hear(r *abi.Record) {
	if s != nil && r.Kind == 0 && len(s.asked) > 0 && s.asked[0] == r.Seq+1 {
		question := *r
		question.Data = slices.Clone(r.Data)
		s.Questions[s.asked[0]], s.asked = question, s.asked[1:]
	}
}

func (s *Stop) wrote(write *abi.Record, bytes []byte) {
	if s != nil && s.Keeps(write) {
		s.Writes[write.Seq] = slices.Clone(bytes)
	}
}
