package check_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A store is a task.Fleet that has some chunks.
type store func(format.Hash) ([]byte, error)

func (s store) SourceOf(context.Context, *window.Manifest, func(int, int, int64)) (window.Source, error) {
	return windowtest.Source(s), nil
}
func (store) Frames() window.FrameSource { return nil }
func (store) Close()                     {}

// dealt checks a window's plan with a task for each epoch.
func dealt(t *testing.T, w *window.Window, chunks store) (*check.Report, error) {
	return dealtBy(t, w, chunks, check.DealByEpoch)
}

func dealtBy(t *testing.T, w *window.Window, chunks store, deal func(context.Context, *task.Dealer, *window.Manifest) (*check.Report, error)) (*check.Report, error) {
	plan := windowtest.Open(t, w.Dir())
	for _, p := range plan.Processes {
		for _, s := range p.Segments {
			s.Contents = must.Get(plan.Contents(s))
		}
	}
	dealer := task.InProcess(func() (task.Fleet, error) { return chunks, nil })
	defer dealer.Close()
	return deal(t.Context(), dealer, plan.Manifest)
}

// chatter returns a window in which processes come and go, and messages take up to several epochs of ten seconds.
func chatter(t *testing.T, random *rand.Rand) *window.Window {
	b := windowtest.New(t)
	processes := []*windowtest.Process{b.Start("p0", 1), b.Start("p1", 1), b.Start("p2", 1)}
	var underWay []func()
	for epoch, conn := int64(1), uint64(0); epoch <= 5; epoch++ {
		for range 40 {
			b.Now += random.Int64N(500_000)
			from, to := processes[random.IntN(len(processes))], processes[random.IntN(len(processes))]
			from.Skew = random.Int64N(2_000_000)
			if conn++; random.IntN(2) == 0 {
				m := from.Write(to, "hello")
				underWay = append(underWay, func() { m.Read() })
			} else {
				deliver := abi.Record{Kind: abi.Deliver, Peer: uint64(from.ID), Conn: conn, Stream: 1 << 32}
				from.Add(abi.Record{Kind: abi.Send, FD: int32(20 + conn), Stream: 1 << 32})
				from.Add(abi.Record{Kind: abi.Write, Flags: abi.Tagged | abi.Carrier, FD: int32(20 + conn), Conn: conn, Result: 5})
				underWay = append(underWay, func() { to.Add(deliver) })
			}
			if i := random.IntN(len(underWay) + 3); i < len(underWay) {
				underWay[i]()
				underWay = append(underWay[:i], underWay[i+1:]...)
			}
			if random.IntN(4) == 0 {
				b.Flush()
			}
		}
		for _, p := range processes {
			p.Checkpoint(epoch + 1)
		}
		processes = append(processes, b.Start(fmt.Sprint("p", len(processes)), epoch+1))
	}
	return b.Window()
}

func TestACheckInTasksGivesThePulledWindowsReport(t *testing.T) {
	for seed := range uint64(8) {
		w := chatter(t, rand.New(rand.NewPCG(seed, 0)))
		want := must.Get(check.Window(t.Context(), w, nil))
		if got, err := dealt(t, w, w.Chunk); !reflect.DeepEqual(got, want) || want.Paired < 100 || want.Inversions == 0 {
			t.Errorf("seed %d: tasks give %+v (%v), and the window %+v", seed, got, err, want)
		}
	}
}

// Links take a log that cannot be read for one without the send, so a task's counts would only be too low.
func TestACheckInTasksFailsIfAnyFetchDid(t *testing.T) {
	w, unreachable := chatter(t, rand.New(rand.NewPCG(1, 0))), errors.New("unreachable")
	failures := 0
	for nth := int64(1); ; nth += 7 {
		var fetches atomic.Int64
		_, err := dealt(t, w, func(name format.Hash) ([]byte, error) {
			if fetches.Add(1) == nth {
				return nil, unreachable
			}
			return w.Chunk(name)
		})
		if fetches.Load() < nth {
			break
		}
		if failures++; !errors.Is(err, unreachable) {
			t.Errorf("fetch %d failed, and the check gave %v", nth, err)
		}
	}
	if failures < 10 {
		t.Errorf("only %d fetches were made to fail", failures)
	}
}

func TestACheckInTasksCatchesALieAboutAnotherEpoch(t *testing.T) {
	s := tell(t)
	lie := windowtest.Open(t, windowtest.Rewrite(t, s.Dir(), windowtest.Edit{Record: func(segment *window.Segment, r *abi.Record) {
		if segment.Process.Name == "a" && r.Seq == s.keptWrite.Seq {
			r.Result = 1
		}
	}}))
	_, want := check.Window(t.Context(), lie, nil)
	if _, got := dealt(t, lie, lie.Chunk); want == nil || !reflect.DeepEqual(got, want) {
		t.Errorf("tasks give %v, and the window %v", got, want)
	}
}

func TestACheckAsRecordedClaimsOnlyWhatItChecked(t *testing.T) {
	asRecorded := func(w *window.Window, chunks store) (*check.Report, error) {
		return dealtBy(t, w, chunks, func(ctx context.Context, dealer *task.Dealer, plan *window.Manifest) (*check.Report, error) {
			return check.DealAsRecorded(ctx, dealer, plan, nil)
		})
	}
	s := tell(t)
	want := must.Get(check.Window(t.Context(), s.Window, nil))
	if got := must.Get(asRecorded(s.Window, s.Chunk)); !got.AsRecorded || got.Closed || got.Basis != check.Unknown || got.Paired != want.Paired || got.Unsettled != 0 {
		t.Errorf("of a sound window it says %+v", got)
	}
	lieAbout := func(isLie func(*abi.Record) bool) *window.Window {
		return windowtest.Open(t, windowtest.Rewrite(t, s.Dir(), windowtest.Edit{Record: func(segment *window.Segment, r *abi.Record) {
			if segment.Process.Name == "a" && r.Kind == abi.Write && isLie(r) {
				r.Result = 1
			}
		}}))
	}
	kept := lieAbout(func(r *abi.Record) bool { return r.Seq == s.keptWrite.Seq })
	if got, err := asRecorded(kept, kept.Chunk); err != nil || got.Unsettled != 1 {
		t.Errorf("of a kept read that does not fit its write it says %+v, %v", got, err)
	}
	needed := lieAbout(func(r *abi.Record) bool { return r.Seq != s.keptWrite.Seq })
	if _, err := asRecorded(needed, needed.Chunk); !errors.As(err, new(*window.Damaged)) {
		t.Errorf("of a read that no write can regenerate it says %v", err)
	}
}
