package cli

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

func TestDebugSaysThatAWindowEndsOnlyIfItDoes(t *testing.T) {
	p := &window.Process{Process: format.Process{ID: 1, Name: "east"}}
	for i, level := range []format.Level{format.LevelExact, format.LevelMessages, format.LevelExact, format.LevelExact} {
		first := uint64(10*i + 1 + i/3) // an event is lacking before the last
		p.Segments = append(p.Segments, &window.Segment{Process: p, First: first, Checkpoint: first, Last: uint64(10*i + 10), Level: level})
	}
	w := &window.Window{Manifest: &window.Manifest{Processes: []*window.Process{p}}}
	for i, want := range map[int][2]string{0: {"messages level", p.Event(22).String()}, 2: {"a gap", p.Event(33).String()}, 3: {"has no more of east"}} {
		if said := whyItEnded(w, p.Segments[i]); !strings.Contains(said, want[0]) || !strings.Contains(said, want[1]) {
			t.Errorf("after segment %d it says: %s", i, said)
		}
	}
}
