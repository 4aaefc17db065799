package replay

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/images"
	"reprise.dev/reprise/internal/replay/inputs"
	"reprise.dev/reprise/internal/window"
)

// A Remembered is what a replay has left of one segment that it verified. With that, a Player needs only the segment's log and
// binary, from the first of its images on.
type Remembered struct {
	Segment window.SegmentID
	Inputs  []byte
	Images  map[uint64][]byte // by event
}

// RememberedOf returns what has been left of a segment, or nil if that has no image, or is over some size.
func RememberedOf(w *window.Window, s *window.Segment, mostBytes int) *Remembered {
	r := &Remembered{Segment: s.ID(), Inputs: inputs.Stored(w, s), Images: images.Of(w).Stored(s)}
	size := len(r.Inputs)
	for _, image := range r.Images {
		size += len(image)
	}
	if r.Inputs == nil || len(r.Images) == 0 || size > mostBytes {
		return nil
	}
	return r
}

// AddTo leaves it beside another window of the recording, if that has the segment.
func (r *Remembered) AddTo(w *window.Window) {
	p := w.Process(r.Segment.Process)
	if p == nil || p.Segment(r.Segment.First) == nil {
		return
	}
	for at, image := range r.Images {
		images.Of(w).Put(p, at, image)
	}
	inputs.Put(w, p.Segment(r.Segment.First), r.Inputs)
}

// CanSeek reports whether a Player of a window can go to an event that the window has.
func CanSeek(w *window.Window, event format.EventID) bool {
	s, err := w.Locate(event)
	if err != nil || !w.Imageless || !s.IsExact() { // Seek says what is wrong with the first and the last
		return true
	}
	return inputs.Has(w, s) && images.Of(w).Has(s, event.Seq)
}
