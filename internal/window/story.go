package window

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A history that runs on a worker leaves its lazy window there. The engineer gets a STUB: a lazy window with the same plan, no
// segments, and a Story that names those of the other. From that, the same window can be written again anywhere, as an extension.
//
// A large fleet's plan is tens of megabytes, so its stub has an ABRIDGED one, with no processes. That time is planned again before anything is fetched.

// A Story is what a stub stands for.
type Story struct {
	Segments []StorySegment `json:"segments"`
	// Affinity leads to the worker that has them.
	Affinity string `json:"affinity"`
	// Note is what the history noted for later commands.
	Note []byte `json:"note,omitempty"`
	// Abridged says that the plan is. See Unabridge.
	Abridged bool `json:"abridged,omitempty"`
}

// A StorySegment names a segment of a plan.
type StorySegment struct {
	Process    format.ProcessID `json:"process"`
	Checkpoint uint64           `json:"checkpoint"`
}

// StoryExtension is the name of the extension that a stub stands for, and StoryLogs that of an Imageless one with the same segments.
const StoryExtension, StoryLogs = "told", "told-logs"

// Has reports whether a segment of the plan is one of the story's.
func (s *Story) Has(segment *Segment) bool {
	return slices.Contains(s.Segments, StorySegment{segment.Process.ID, segment.Checkpoint})
}

// IsStub reports whether the window only names the segments of a history.
func (m *Manifest) IsStub() bool {
	return m.Story != nil && len(m.Processes) == 0 && (len(m.Story.Segments) > 0 || m.IsAbridged())
}

// IsAbridged reports whether a stub, or its plan, lacks the plan's processes.
func (m *Manifest) IsAbridged() bool { return m.Story != nil && m.Story.Abridged }

// StubPlan returns the encoded plan of a lazy window's stub, which is abridged if it has over so many parts. The Story needs no Segments.
func (w *Window) StubPlan(story Story, mostParts int) ([]byte, error) {
	shared, err := w.SharedPlan()
	if err != nil {
		return nil, err
	}
	plan := *shared
	for _, s := range plan.segments() {
		if mostParts -= len(s.Logs); w.Process(s.Process.ID) != nil && w.Holds(s) {
			story.Segments = append(story.Segments, StorySegment{s.Process.ID, s.Checkpoint})
		}
	}
	if story.Abridged = mostParts < 0; story.Abridged {
		plan.Missing, plan.Processes = slices.Clone(plan.Missing), nil
		var clusters []string
		for _, p := range shared.Processes {
			if !slices.Contains(clusters, p.Cluster) {
				clusters = append(clusters, p.Cluster)
				plan.Missing = append(plan.Missing, NewGap(format.Process{Cluster: p.Cluster}, plan.From, plan.To, format.LevelMissing, NotFetched))
			}
		}
	}
	plan.Story = &story
	return plan.EncodePlan()
}

// Unabridge puts in the place of an abridged plan a new one of the same time. If that has the same hosts and gaps, it keeps its
// own clocks, so that the story's stamps are as they were.
func (m *Manifest) Unabridge(fresh *Manifest) error {
	story, found := *m.Story, 0
	for _, s := range fresh.segments() {
		if story.Has(s) {
			found++
		}
	}
	if found < len(story.Segments) || fresh.From != m.From || fresh.To != m.To {
		return errors.New("the fleet no longer has all of the story's processes")
	}
	gaps := slices.DeleteFunc(slices.Clone(m.Missing), func(g Gap) bool { return g.Cause == NotFetched })
	isSame := func(a, b Gap) bool { return a.String() == b.String() && a.ID == b.ID }
	if slices.EqualFunc(gaps, fresh.Missing, isSame) && reflect.DeepEqual(m.Hosts, fresh.Hosts) {
		fresh.Clocks, fresh.scales = m.Clocks, m.scales
	}
	story.Abridged, fresh.SearchedFrom = false, m.SearchedFrom
	*m, m.Story = *fresh, &story
	return nil
}

// WriteStub writes the stub of a plan in a folder that is Replaceable.
func WriteStub(ctx context.Context, dir string, plan *Manifest) (*Window, error) {
	plan.Choose(Choice{Segments: func(*Segment) bool { return false }, KeepPlan: true})
	if _, err := Write(ctx, dir, plan, NoSource); err != nil {
		return nil, err
	}
	return Open(dir)
}
