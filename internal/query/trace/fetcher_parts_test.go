package trace

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
)

func TestAnAnswerThatTookTwoReadsIsShownOnce(t *testing.T) {
	span := &Span{Protocol: protocols.MongoDB, Statement: "find", Answer: "none"}
	spans, messages := map[format.EventID]*Span{}, make([]inspect.Message, 3)
	for i, kind := range []inspect.Kind{inspect.Send, inspect.Deliver, inspect.Deliver} {
		messages[i].ID.Seq, messages[i].Kind = uint64(i+1), kind
		span.Events, spans[messages[i].ID] = append(span.Events, messages[i].ID), span
	}
	reads := nameOperations(messages[1:], spans, messages[:1])
	if !reads[0].Part || *reads[0].Body != "" || reads[1].Part || *reads[1].Body != "none" {
		t.Errorf("the reads are %+v", reads)
	}
}
