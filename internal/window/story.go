package window

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A history that runs on a worker leaves its lazy window there. The engineer gets a STUB: a lazy window with the same plan, no
// segments, and a Story that names those of the other. From that, the same window can be written again anywhere, as an extension.

// A Story is what a stub stands for.
type Story struct {
	Segments []StorySegment `json:"segments"`
	// Affinity leads to the worker that has them.
	Affinity string `json:"affinity"`
	// Note is what the history noted for later commands.
	Note []byte `json:"note,omitempty"`
}

// A StorySegment names a segment of a plan.
type StorySegment struct {
	Process    format.ProcessID `json:"process"`
	Checkpoint uint64           `json:"checkpoint"`
}

// StoryExtension is the name of the extension that a stub stands for.
const StoryExtension = "told"

// Has reports whether a segment of the plan is one of the story's.
func (s *Story) Has(segment *Segment) bool {
	return slices.Contains(s.Segments, StorySegment{segment.Process.ID, segment.Checkpoint})
}

// IsStub reports whether the window only names the segments of a history.
func (m *Manifest) IsStub() bool {
	return m.Story != nil && len(m.Processes) == 0 && len(m.Story.Segments) > 0
}

// StubPlan returns the encoded plan of a lazy window's stub. The Story needs no Segments.
func (w *Window) StubPlan(story Story) ([]byte, error) {
	plan, err := w.WholePlan()
	if err != nil {
		return nil, err
	}
	for _, s := range plan.segments() {
		if w.Holds(s) {
			story.Segments = append(story.Segments, StorySegment{s.Process.ID, s.Checkpoint})
		}
	}
	plan.Story = &story
	return plan.EncodePlan()
}

// WriteStub writes the stub of a plan in a folder that is Replaceable.
func WriteStub(ctx context.Context, dir string, plan *Manifest) (*Window, error) {
	plan.Choose(Choice{Segments: func(*Segment) bool { return false }, KeepPlan: true})
	if _, err := Write(ctx, dir, plan, NoSource); err != nil {
		return nil, err
	}
	return Open(dir)
}
