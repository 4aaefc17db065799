package inspect

import (
	"reprise.dev/reprise/internal/shim/abi"
)

// A symptom is a regular expression, so a verdict takes every message and searches it itself. A whole body may be a stream that
// lasts for minutes, and a write may be masked frames.
//
// Invariant: every byte that passed in the time of a search for Streams is in one of its messages, with the event by which it
// passed, or else the search's Coverage names it.

// A streamedPart is where a part begins in a whole body, and its record.
type streamedPart struct {
	record abi.Record
	offset int
}

// hearStreamed is hear for a search for Streams. The stream may be nil.
func (f *finder) hearStreamed(search *segmentSearch, stream *rawStream, u *eventContent) error {
	if stream != nil && u.operations.Protocol == "" {
		u.unframed = stream.payloads(u)
		if f.chooses(&u.record) { // it is covered if the frames prove whole
			stream.uncovered[binaryData].add(eventRange{u.record.Seq, u.record.Seq, 1})
		}
	}
	parts := []eventContent{*u}
	if len(u.later) > 0 {
		parts = u.split()
	}
	for i := range parts {
		part, whole := &parts[i], search.bodies[u.head]
		switch {
		case !f.chooses(&part.record) && (i == 0 || !f.chooses(&u.record)):
		case whole != nil && (i > 0 || len(whole.said) < maxBody):
			whole.streamed = append(whole.streamed, streamedPart{part.record, len(whole.said)})
			whole.said, whole.metadata = append(whole.said, part.said...), append(whole.metadata, part.metadata...)
		default:
			kept := part.clone()
			if i == 0 {
				kept.through, kept.unframed = u.through, u.unframed
			}
			if u.head != 0 {
				search.bodies[u.head] = kept
			}
			if err := f.keep(kept); err != nil {
				return err
			}
		}
	}
	return nil
}

// laterParts returns a Message's Later. One of gRPC is shown as JSON, which has no such offsets.
func (in *Inspector) laterParts(u *eventContent) (parts []LaterPart) {
	if isGRPC(&u.record) {
		return nil
	}
	at, shown := 0, 0
	for i := range u.streamed {
		part := &u.streamed[i]
		shown, at = shown+len(readable(u.said[at:part.offset])), part.offset
		parts = append(parts, LaterPart{in.Describe(u.segment, &part.record), shown})
	}
	return parts
}
