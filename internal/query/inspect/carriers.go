package inspect

import (
	"bytes"
	"slices"

	"reprise.dev/reprise/internal/causal"
)

// A whole body is listed at its head, which has the links to its other end and its reply. The text that
// was sought may have passed later, though, and after other events that hold it, such as its own send.
// Then the parts that have the text are listed instead.

// A laterPart is a part that has been added to a whole body, with its offsets there.
type laterPart struct {
	*eventContent
	saidAt, metadataAt int
}

// absorb notes that what is added to a whole body from now on passed with a part.
func (u *eventContent) absorb(part *eventContent) {
	part.merged, u.later = true, append(u.later, laterPart{part, len(u.said), len(u.metadata)})
}

// split takes a whole body apart again: its head, and then each later part. They share its bytes.
func (u *eventContent) split() (parts []eventContent) {
	all := slices.Concat([]laterPart{{u, 0, 0}}, u.later, []laterPart{{nil, len(u.said), len(u.metadata)}})
	for i, p := range all[:len(all)-1] {
		part := eventContent{segment: u.segment, record: p.record, head: u.head, part: p.part, noInput: p.noInput, trace: p.trace, before: p.before}
		part.said, part.metadata = u.said[p.saidAt:all[i+1].saidAt], u.metadata[p.metadataAt:all[i+1].metadataAt]
		parts = append(parts, part)
	}
	return parts
}

// partsWith returns the parts of a whole body in which a text ends, or nil if no later part is one.
func (u *eventContent) partsWith(text []byte) (parts []*eventContent) {
	if len(u.later) == 0 || len(text) == 0 {
		return nil
	}
	at := 0
	for _, part := range u.split() {
		holds := bytes.Contains(part.said, text) || bytes.Contains(part.metadata, text) || len(part.before) > 0
		if before := u.said[max(0, at-len(text)+1):at]; !holds && completes(before, part.said, text) {
			holds, part.before = true, slices.Clone(before)
		}
		if at += len(part.said); holds {
			parts = append(parts, part.clone())
		}
	}
	if len(parts) == 1 && !parts[0].part {
		return nil
	}
	return parts
}

// textSpan returns the first event and the last at which the text that was sought passed.
func (u *eventContent) textSpan() (first, last causal.Stamp) {
	if len(u.carriers) == 0 {
		return u.stamp(), u.stamp()
	}
	return stamp(u.segment, &u.carriers[0].record), stamp(u.segment, &u.carriers[len(u.carriers)-1].record)
}

// mayFollowOthers reports whether the text may have a cause in another process that the head lacks.
func (u *eventContent) mayFollowOthers() bool {
	return slices.ContainsFunc(u.carriers, func(c *eventContent) bool { return c.part && !c.noInput })
}

// earliest is the least start, and the least end, of some text spans. The zero value is that of none.
type earliest struct {
	first, last causal.Stamp
	isSet       bool
}

func (e earliest) with(first, last causal.Stamp) earliest {
	if !e.isSet || causal.Compare(first, e.first) < 0 {
		e.first = first
	}
	if !e.isSet || causal.Compare(last, e.last) < 0 {
		e.last = last
	}
	e.isSet = true
	return e
}

func (e earliest) overtakes(first, last causal.Stamp) bool {
	return e.isSet && (causal.Compare(e.first, first) < 0 || causal.Compare(e.last, last) < 0)
}

// inTextOrder replaces each whole body by its carriers if it would be listed before something whose text passed earlier, and may be its cause.
// More may yet be found from the time next on. Carriers later than to are left out.
func inTextOrder(found []*eventContent, next, to int64) []*eventContent {
	for slices.ContainsFunc(found, func(u *eventContent) bool { return u.carriers != nil }) {
		slices.SortStableFunc(found, func(a, b *eventContent) int { return causal.Compare(a.stamp(), b.stamp()) })
		var listed []*eventContent
		split := false
		inAll, inProcess := earliest{}, map[uint64]earliest{} // of those that follow
		for _, u := range slices.Backward(found) {
			first, last := u.textSpan()
			overtaken := inProcess[first.Process].overtakes(first, last) || u.mayFollowOthers() && inAll.overtakes(first, last)
			overtaken = overtaken || u.record.Time < next && last.Time >= next // a later head is judged again in its own round
			if overtaken && u.carriers != nil {
				split = true
				for _, part := range slices.Backward(u.carriers) {
					if part.segment = u.segment; part.record.Time <= to {
						listed = append(listed, part)
					}
				}
				continue
			}
			listed = append(listed, u)
			if !u.linking {
				inAll, inProcess[first.Process] = inAll.with(first, last), inProcess[first.Process].with(first, last)
			}
		}
		slices.Reverse(listed)
		if found = listed; !split {
			break
		}
	}
	return found
}
