package window

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A Share names one of several parts into which a window's epochs are divided, so that each part
// can be pulled and replayed by a machine of its own. The zero Share is the whole window.
type Share struct {
	Index int `json:"index"` // from 1
	Of    int `json:"of"`
}

func (s Share) String() string {
	if s.Of == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Index, s.Of)
}

// Set parses a Share, as the value of a flag.
func (s *Share) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Of); err != nil || s.String() != text || s.Index < 1 || s.Index > s.Of {
		return fmt.Errorf("write a part as I/N, with I from 1 to N")
	}
	return nil
}

// Type names the value of such a flag.
func (*Share) Type() string { return "I/N" }

// Share returns the epochs of one part. They are consecutive, since an epoch ends in the images
// that the next begins with, and the largest part has as few events as it can. A part is empty
// only if there are more parts than epochs.
func (m *Manifest) Share(s Share) []Epoch {
	epochs := m.Epochs()
	if s.Of == 0 {
		return epochs
	}
	sizes := make([]uint64, len(epochs))
	for i, e := range epochs {
		for _, segment := range e.Segments {
			sizes[i] += segment.Last - segment.First + 1
		}
	}
	ends := divide(sizes, s.Of)
	if s.Index > len(ends) {
		return nil
	}
	return epochs[append([]int{0}, ends...)[s.Index-1]:ends[s.Index-1]]
}

// divide cuts sizes into n runs, or one for each if they are fewer, whose largest sum is least.
// It returns where each run ends.
func divide(sizes []uint64, n int) []int {
	pack := func(limit uint64) (ends []int) {
		for i := 0; i < len(sizes); ends = append(ends, i) {
			sum, later := sizes[i], n-len(ends)-1
			for i++; i < len(sizes) && sum+sizes[i] <= limit && len(sizes)-i > later; i++ {
				sum += sizes[i]
			}
		}
		return ends
	}
	low, high := uint64(0), uint64(1<<63)
	for _, size := range sizes {
		low = max(low, min(size, high))
	}
	for low < high {
		if middle := low + (high-low)/2; len(pack(middle)) <= n {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return pack(high)
}

// InPart reports whether the chunks of some epochs are left out.
func (m *Manifest) InPart() bool { return m.Held.Of > 1 }

// narrow drops the contents that m's Held share does not need. Of a segment that closes one of its own,
// it needs the image and the Checkpoint.
func (m *Manifest) narrow() {
	if !m.InPart() {
		return
	}
	needed := map[*Segment]Contents{}
	for _, e := range m.Share(m.Held) {
		for _, s := range e.Segments {
			if needed[s] = s.Contents; s.Next != nil && needed[s.Next].Logs == nil {
				needed[s.Next] = Contents{Image: s.Next.Image, Logs: s.Next.Logs[:1]}
			}
		}
	}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			s.Contents = needed[s]
		}
		if !slices.ContainsFunc(p.Segments, func(s *Segment) bool { return s.Logs != nil }) {
			p.Executable = nil
		}
	}
}

// Outline identifies the stretch of a run that a window holds, by which events of which processes
// it has. It leaves out the names of chunks and the corrected stamps, which a window that was pulled in part may not know.
func (m *Manifest) Outline() format.Hash {
	text := fmt.Appendf(nil, "%d %d %q %q\n", m.From, m.To, m.Derived, m.Absent)
	for _, g := range m.Missing {
		text = fmt.Appendln(text, g.Host, g.Cluster, g.ID, g.Level, g.From.UnixMicro(), g.To.UnixMicro())
	}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			text = fmt.Appendln(text, p.ID, s.Epoch, s.First, s.Last)
		}
	}
	return format.Sum(text)
}
