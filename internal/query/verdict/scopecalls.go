package verdict

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// Every process has timers that call others, so a scope that took in the target of each would be the fleet. This file says which
// of a scoped run's calls to processes that do not run call for a wider scope:
//
//   - one that comes of the story, or of a timer that passes its text on, as an outbox does;
//   - one of other background work that passes through a process of the story, unless it got its recorded answer;
//   - one of those whose time, address, headers or body are not the recorded ones, unless they are the same with no change at all;
//   - one of those that got its recorded answer from a process which background work had by then sent something else, or less;
//     or from one that had itself asked a running process, in order to answer or by a poll, as a deep check of health does.
//
// So a scope has at most the story's processes and what their own timers reach.

// A callSorter sorts the escapes of one run.
type callSorter struct {
	story *workSet
	// placebo returns the escapes of the run with no change. It is nil for a probe, which has none, and whose verdict is not final.
	placebo  func() ([]simkernel.Escape, error)
	involved map[format.ProcessID]bool // the story passes through them
	helping  map[format.ProcessID]bool // they serve work that passes through those
	// These are when each process that does not run last gave a recorded answer that matters, and first had other input than in the recording.
	answered, strayed map[format.ProcessID]int64
}

// newCallSorter needs the story's work in the rerun, and in the recording.
func newCallSorter(story, admitted *workSet, change int64) (*callSorter, error) {
	s := &callSorter{
		story: story, involved: map[format.ProcessID]bool{}, helping: map[format.ProcessID]bool{},
		answered: map[format.ProcessID]int64{}, strayed: map[format.ProcessID]int64{},
	}
	for _, members := range []map[*step]bool{story.members, admitted.members} {
		for member := range members {
			s.involved[member.process.ID] = true
		}
	}
	served := slices.DeleteFunc(slices.Clone(story.calls), func(c *call) bool { return !c.serves || !c.delivered || c.ended < change })
	for _, c := range served {
		if held, _, err := story.holds(c.request); err != nil {
			return nil, err
		} else if held {
			s.involved[c.request.process.ID] = true
		}
	}
	for _, c := range served {
		if near, err := s.isNear(c.request); err != nil {
			return nil, err
		} else if near {
			s.helping[c.request.process.ID] = true
		}
	}
	return s, nil
}

// isNear reports whether a step's work has passed through a process of the story.
func (s *callSorter) isNear(of *step) (bool, error) {
	chain, err := s.story.chain(of)
	return slices.ContainsFunc(chain, func(start *step) bool { return s.involved[start.process.ID] }), err
}

// needsTarget reports whether an escape by itself shows that its target must run.
func (s *callSorter) needsTarget(escape simkernel.Escape) (bool, error) {
	sent := s.story.step(escape.EventID)
	if sent == nil { // it may be any work's
		return escape.Life == 0 || s.involved[escape.Life] || s.helping[escape.Life], nil
	}
	if held, _, err := s.story.holds(sent); held || err != nil {
		return held, err
	}
	if harmless, err := s.story.isOfAnotherRequest(sent); harmless || err != nil {
		return false, err
	}
	near, err := s.isNear(sent)
	if err == nil && escape.Answered && escape.Variation != 0 && s.placebo != nil {
		escape.Answered, err = s.isInPlacebo(escape)
	}
	for _, to := range escape.To {
		if !escape.Answered {
			s.stray(to, sent.time)
		} else if near {
			s.answered[to] = max(s.answered[to], sent.time)
		}
	}
	return near && !escape.Answered, err
}

// isInPlacebo reports whether it is the holding back of requests, and not the change, that has made a call differ from its twin.
func (s *callSorter) isInPlacebo(escape simkernel.Escape) (bool, error) {
	unchanged, err := s.placebo()
	return slices.ContainsFunc(unchanged, func(other simkernel.Escape) bool {
		return other.Life == escape.Life && other.Variation == escape.Variation && max(other.Time-escape.Time, escape.Time-other.Time) <= simkernel.CallTolerance
	}), err
}

func (s *callSorter) stray(to format.ProcessID, at int64) {
	if earlier, ok := s.strayed[to]; !ok || at < earlier {
		s.strayed[to] = at
	}
}

// noteDependents takes the recorded calls that came from processes whose answers matter. Those may have had other replies by now.
// A busy process also gets those of ordinary requests, which are held back. So a call counts only if it is a poll of one of the
// story's processes, or came while background work awaited its caller.
func (s *callSorter) noteDependents(recorded *workSet, requests map[format.EventID]string, change int64) error {
	words := func(c *call) [2]string { return [2]string{c.method, requests[c.request.id()]} }
	said, awaited := map[[2]string]int{}, map[format.ProcessID][]*call{}
	for _, c := range recorded.calls {
		if c.serves {
			said[words(c)]++
		} else if c.answered >= change && s.answered[c.peer] != 0 {
			if harmless, err := recorded.isOfAnotherRequest(c.request); err != nil {
				return err
			} else if !harmless {
				awaited[c.peer] = append(awaited[c.peer], c)
			}
		}
	}
	for _, c := range recorded.calls {
		at := c.request.time
		if !c.serves || at < change || s.answered[c.peer] == 0 {
			continue
		}
		if slices.ContainsFunc(awaited[c.peer], func(outer *call) bool { return outer.request.time <= at && at <= outer.answered }) {
			s.stray(c.peer, change)
		} else if said[words(c)] > 1 && s.involved[c.request.process.ID] {
			s.stray(c.peer, at)
		}
	}
	return nil
}

// outdated returns the processes whose recorded answers may no longer hold. It needs all the escapes to have been sorted.
func (s *callSorter) outdated(recorded *workSet, change int64) ([]format.ProcessID, error) {
	type kind struct {
		process format.ProcessID
		method  string
	}
	made := map[kind][]int64{}
	for _, c := range s.story.calls {
		if k := (kind{c.request.process.ID, c.method}); !c.serves && c.request.time >= change {
			made[k] = append(made[k], c.request.time)
		}
	}
	const near = 5 * simkernel.CallTolerance // a stall may lie between the two
	for _, c := range recorded.calls {
		at := c.request.time
		if c.serves || at < change+near || at >= s.answered[c.peer] {
			continue
		}
		times := made[kind{c.request.process.ID, c.method}]
		if i, _ := slices.BinarySearch(times, at-near); i < len(times) && times[i] <= at+near {
			continue
		}
		harmless, err := recorded.isOfAnotherRequest(c.request)
		if err == nil && !harmless && s.placebo != nil { // the change has no part in the lack of one that the placebo lacks too
			var unchanged []simkernel.Escape
			unchanged, err = s.placebo()
			harmless = !slices.ContainsFunc(unchanged, func(e simkernel.Escape) bool {
				return e.Life == c.request.process.ID && max(e.Time-at, at-e.Time) <= near
			})
		}
		if err != nil {
			return nil, err
		} else if !harmless {
			s.stray(c.peer, at)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.strayed)), func(id format.ProcessID) bool { return s.answered[id] <= s.strayed[id] }), nil
}
