package export

import (
	"errors"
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
	}{{third, "plain words\n"}, {second, "ber=SECRET cents=3\n"}, {first, "hello\ncard_num"}} {
		l := line{Line: new(inspect.Line), body: write.text}
		l.Kind, l.Segment = inspect.Output, write.segment
		must(0, m.add(l))
	}
	must(0, m.finish())
	if text := got.String(); strings.Contains(text, "SECRET") || !strings.Contains(text, "hello") || !strings.Contains(text, "plain words") {
		t.Errorf("got %q; want the secret gone, and the other lines there", text)
	}
}

func TestAValueThatGoesOnLongAfterACheckpointIsWithheld(t *testing.T) {
	p := new(window.Process)
	first, second := &window.Segment{Process: p}, &window.Segment{Process: p, First: 10}
	export := func(opening string, earlier Overrun) (string, error) {
		var got strings.Builder
		m := newMasker(mask.New([]string{"card_number"}), func(l line) error {
			got.WriteString(l.body)
			return nil
		})
		m.overrun = earlier
		write := func(segment *window.Segment, text string) {
			l := line{Line: new(inspect.Line), body: text}
			l.Kind, l.Segment = inspect.Output, segment
			must(0, m.add(l))
		}
		for range 2 * heldWrites {
			write(second, "SECRET\n")
		}
		write(first, "hello\n"+opening)
		err := m.finish()
		return got.String(), err
	}
	if _, err := export("card_number=[]\n", nil); err != nil {
		t.Errorf("after a value that ended: %v", err)
	}
	_, err := export("card_number=[\n", nil)
	overrun, ok := errors.AsType[Overrun](err)
	if !ok {
		t.Fatalf("the first attempt gave %v", err)
	}
	if got, err := export("card_number=[\n", overrun); err != nil || strings.Contains(got, "SECRET") || !strings.Contains(got, "hello") {
		t.Errorf("the second gave %v and %.200q", err, got)
	}
}

func TestAValueOnASocketThatACheckpointCutsIsWithheld(t *testing.T) {
	p := new(window.Process)
	export := func(opening string, earlier Overrun) (string, error) {
		var got strings.Builder
		m := newMasker(mask.New([]string{"cards"}), func(l line) error {
			got.WriteString(l.body)
			return nil
		})
		m.overrun = earlier
		for first, text := range []string{`{"a":"hello"}`, opening, ",", `{"digits":"SECRET"}`} {
			l := line{Line: new(inspect.Line), body: text}
			l.Kind, l.Segment = inspect.Send, &window.Segment{Process: p, First: uint64(first)}
			must(0, m.add(l))
		}
		err := m.finish()
		return got.String(), err
	}
	if _, err := export(`{"cards":[]} {`+"}\n", nil); err != nil {
		t.Errorf("after a value that ended: %v", err)
	}
	_, err := export(`{"cards":[`, nil)
	overrun, ok := errors.AsType[Overrun](err)
	if !ok {
		t.Fatalf("the first attempt gave %v", err)
	}
	if got, err := export(`{"cards":[`, overrun); err != nil || strings.Contains(got, "SECRET") || !strings.Contains(got, "hello") {
		t.Errorf("the second gave %v and %q", err, got)
	}
}
