package trace

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

func TestAStoryTakesOnlyAStreamThatWasOpenedForIt(t *testing.T) {
	e := []format.EventID{{Seq: 1}, {Seq: 2}, {Seq: 3}}
	for name, c := range map[string]struct {
		root    Span
		holding []format.EventID
		shared  bool
	}{
		"one item holds the text":    {Span{Events: e}, e[1:2], true},
		"the stream's request does":  {Span{Events: e}, e[:1], false},
		"a call's reply does":        {Span{Events: e[:2]}, e[1:2], false},
		"that call has a timer, too": {Span{Events: e, Marks: []Mark{{ID: e[1], Kind: "timer"}}}, e[2:], false},
	} {
		if got := isSharedStream(&c.root, c.holding); got != c.shared {
			t.Errorf("%s: shared is %v", name, got)
		}
	}
}
