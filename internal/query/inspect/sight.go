package inspect

import (
	"bytes"

	"reprise.dev/reprise/internal/format"
)

// A Sighting is an event that holds a text, as its host's cache has it. Nothing has been replayed, so it has no links,
// its time is as its host stamped it, and a body may be listed at another of its events than a History lists it at.
type Sighting struct {
	ID      format.EventID
	Kind    Kind
	Time    int64
	Method  string
	Excerpt string // the text, with what is around it
}

// Sight searches some whole frames of a process.
func Sight(text string, p format.Process, frames []*format.Frame) (all []Sighting) {
	const context = 40
	for _, frame := range frames {
		c := NewCachedSearch(text, p.ID, frame.First, true)
		c.segment.Process.Process = p
		if c.add(frame) != nil || c.finder.searches[c.segment].finish() != nil {
			continue
		}
		for _, u := range c.finder.found {
			s := Sighting{ID: p.Event(u.record.Seq), Kind: KindOf(&u.record), Time: u.record.Time}
			if isGRPC(&u.record) || isHTTP(&u.record) {
				s.Method = readable(u.record.Data)
			}
			for _, b := range [][]byte{u.decoded.Excerpt, u.operations.Text, u.said, u.metadata} {
				if at := bytes.Index(b, []byte(text)); at >= 0 && s.Excerpt == "" {
					s.Excerpt = readable(b[max(at-context, 0):min(at+len(text)+context, len(b))])
				}
			}
			all = append(all, s)
		}
	}
	return all
}
