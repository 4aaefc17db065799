package export

import (
	"bytes"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

func TestEveryMessageOfASpanIsInItsExport(t *testing.T) {
	var out bytes.Buffer
	call, segment := &branch{kind: trace.Client}, &window.Segment{Process: new(window.Process)}
	all := &forest{branches: []*branch{call}, messages: map[format.EventID][]*branch{}}
	exporter, bodies := newOTLP(&out, source{forest: all}), []string{"the request", "a row", "the first reply", "a later reply"}
	for _, i := range []int{3, 1, 0, 2} {
		e := &event{segment: segment, id: format.EventID{Seq: uint64(i + 1)}, kind: []inspect.Kind{inspect.Send, inspect.Deliver}[i/2], body: bodies[i], wanted: true}
		all.messages[e.id] = []*branch{call}
		if err := exporter.add(e); err != nil {
			t.Fatal(err)
		}
	}
	if err := exporter.finish(new(Report)); err != nil {
		t.Fatal(err)
	}
	for _, body := range bodies {
		if n := strings.Count(out.String(), body); n != 1 {
			t.Errorf("it has %q %d times", body, n)
		}
	}
}
