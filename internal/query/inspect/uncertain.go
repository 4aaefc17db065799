package inspect

import (
	"math"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A cause that passes outside the record carries no tag, so it can be stamped later than the event at which it returns,
// by as much as uncertaintyIn says. An event that follows on the return may be stored before one of its causes
// if it is stamped no later than a way out that such a cause may have taken.

// uncertainSlice is how much of a window is read at a time to find those events, in µs.
const uncertainSlice = 4_000_000

// widestTraced is the greatest uncertainty, in µs, for which those events are sought. Beyond it, all are marked.
const widestTraced = 10_000_000

// An uncertainSpan is a process's events from number first on that are stamped before until.
type uncertainSpan struct {
	first uint64
	until int64
}

type uncertainSpans map[format.ProcessID][]uncertainSpan // in order of both fields

// until returns the time before which a process's event may be out of order, or 0.
func (u uncertainSpans) until(p format.ProcessID, seq uint64) int64 {
	spans := u[p]
	if i := sort.Search(len(spans), func(i int) bool { return spans[i].first > seq }); i > 0 {
		return spans[i-1].until
	}
	return 0
}

// willMark says in how many slices of time events are about to be marked. Each takes every process's log of that time, and a little
// more. If a Remote would have to fetch too much for that, then every event is marked from now on.
func (in *Inspector) willMark(slices int64) {
	const secondsRead = uncertainSlice/1_000_000 + 2
	if in.IsRemote() && slices*secondsRead*int64(len(in.Processes)) > threshold.Of.MostOnOneMachine {
		in.marksAll.Store(true)
	}
}

// willMarkBetween is willMark for the events of some time. Either end may be 0.
func (in *Inspector) willMarkBetween(from, to int64) {
	in.willMark(min(until(to), in.To)/uncertainSlice - max(from, in.From)/uncertainSlice + 1)
}

// MarksAll reports whether events are marked as uncertain without a look at the other processes' logs, which are too many to fetch.
func (in *Inspector) MarksAll() bool { return in.marksAll.Load() }

// MarkOrder sets an event's OrderUncertain and WaitedFrom.
func (in *Inspector) MarkOrder(e *Event) error {
	if len(in.Processes) > 1 {
		spans, err := in.uncertainIn(e.Record.Time / uncertainSlice)
		if err != nil {
			return err
		}
		e.OrderUncertain = e.Record.Time < spans.until(e.Segment.Process.ID, e.Record.Seq)
	}
	return in.markWait(e)
}

// uncertainIn returns the spans of the slice of time with some number.
func (in *Inspector) uncertainIn(slice int64) (uncertainSpans, error) {
	find, ok := in.uncertain.Load(slice)
	if !ok {
		find, _ = in.uncertain.LoadOrStore(slice, sync.OnceValues(func() (uncertainSpans, error) {
			return in.findUncertain(slice*uncertainSlice, (slice+1)*uncertainSlice-1)
		}))
	}
	return find.(func() (uncertainSpans, error))()
}

// findUncertainAhead starts to find the spans of the few slices after a time, up to another.
func (in *Inspector) findUncertainAhead(finding *sync.WaitGroup, after, through int64) {
	const ahead = 3
	now := after / uncertainSlice
	for slice := now + 1; slice <= min(now+ahead, through/uncertainSlice) && len(in.Processes) > 1; slice++ {
		if _, begun := in.uncertain.Load(slice); !begun {
			finding.Go(func() { _, _ = in.uncertainIn(slice) }) // whoever needs it gets the same error
		}
	}
}

func (in *Inspector) findUncertain(from, through int64) (uncertainSpans, error) {
	// Spans end on a multiple of grain, so that a busy process has few.
	const grain = 10_000
	uncertainty, spans := int64(math.MaxInt64), uncertainSpans{}
	if !in.MarksAll() {
		uncertainty = in.uncertaintyIn(from, through)
	}
	if uncertainty > widestTraced {
		for _, p := range in.Processes {
			spans[p.ID] = []uncertainSpan{{until: math.MaxInt64}}
		}
		return spans, nil
	}
	since := from - uncertainty - grain
	if err := in.WillRead(in.Processes, since, through+uncertainty); err != nil {
		return nil, err
	}
	held, err := in.heldCalls(from, through+uncertainty)
	if err != nil {
		return nil, err
	}
	for _, call := range held {
		since = min(since, call.began-uncertainty)
	}
	clocks := map[*window.Process]uint64{}
	if len(held) > 0 {
		for i, clock := range in.clocks() {
			clocks[in.Processes[i]] = clock
		}
	}
	causes, err := in.latestCauses(since, through, uncertainty)
	if err != nil {
		return nil, err
	}
	scan := Scan{
		Window: in.Window, Processes: in.Processes,
		Keep: func(s *window.Segment, r *abi.Record) bool {
			_, returns := format.Outside(r)
			return returns || r.Kind == abi.Read || resumes(s, r.Seq)
		},
		Skip: func(p *window.Part, followsAGap bool) bool {
			return !followsAGap && p.Returns == 0 && len(p.Heard) == 0
		},
	}
	for s, r := range scan.Records(since, through) {
		until := (r.Time+uncertainty)/grain*grain + grain
		switch write, known := in.writeOf(s, r); {
		case known && (!in.holds(write) || in.isAbsent(write.Process)): // what led to that write is as unknown as the outside
		case known:
			until = spans.until(format.ProcessID(write.Process), write.Seq)
		default:
			if latest, known := causes[stamp(s, r).ID]; known {
				until = latest + 1
			}
			for _, call := range held {
				oneClock := clocks[s.Process] != 0 && clocks[s.Process] == clocks[call.process]
				if call.process != s.Process && call.mayCause(r, oneClock, uncertainty) {
					until = max(until, call.ended+1)
				}
			}
		}
		if p := s.Process.ID; until > max(r.Time, spans.until(p, r.Seq)) {
			spans[p] = append(spans[p], uncertainSpan{r.Seq, until})
		}
	}
	return spans, scan.Err
}

// isAbsent reports whether a process may be on a host that a partial window lacks.
func (in *Inspector) isAbsent(id uint64) bool {
	if !in.Partial() {
		return false
	}
	p := in.Process(format.ProcessID(id))
	return p == nil || in.Lacks(p, in.From, in.To)
}
