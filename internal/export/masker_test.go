package export

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/export/mask"
	"reprise.dev/reprise/internal/inspect"
	"reprise.dev/reprise/internal/window"
)

func TestABinaryTrailerIsWithheld(t *testing.T) {
	m := newMasker(mask.New([]string{"card_number"}), nil)
	if got := m.metadata("details-bin: SECRET\nGrpc-Status-Details-Bin: SECRET\n"); strings.Contains(got, "SECRET") {
		t.Errorf("got %q", got)
	}
}

func TestALineThatACheckpointCutsIsMasked(t *testing.T) {
	var got strings.Builder
	m := newMasker(mask.New([]string{"card_number"}), func(l line) error {
		got.WriteString(l.body)
		return nil
	})
	p := new(window.Process)
	first, second, third := &window.Segment{Process: p}, &window.Segment{Process: p, First: 10}, &window.Segment{Process: p, First: 20}
	for _, write := range []struct {
		segment *window.Segment
		text    string
	}{{third, "plain words\n"}, {second, "ber=SECRET\n"}, {first, "hello\ncard_num"}} {
		l := line{Line: new(inspect.Line), body: write.text}
		l.Kind, l.Segment = inspect.Output, write.segment
		must(0, m.add(l))
	}
	must(0, m.finish())
	if text := got.String(); strings.Contains(text, "SECRET") || !strings.Contains(text, "hello") || !strings.Contains(text, "plain words") {
		t.Errorf("got %q; want the secret gone, and the other lines there", text)
	}
}
