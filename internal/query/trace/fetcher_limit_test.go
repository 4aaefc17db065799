package trace

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/threshold"
)

func TestAStorySaysWhichHitsTheLimitLeftUntraced(t *testing.T) {
	var holding []format.EventID
	for seq := range uint64(threshold.Of.MostTraced + 10) {
		holding = append(holding, format.EventID{Seq: seq})
	}
	isTraced := func(id format.EventID) bool { return id.Seq != 7 && id.Seq < uint64(threshold.Of.MostTraced+2) } // one is background work
	if said := pastTheLimit(holding, isTraced); len(said) != 1 || !strings.Contains(said[0], "of 8 events, from "+holding[threshold.Of.MostTraced+2].String()) {
		t.Errorf("it says %q", said)
	}
	if said := pastTheLimit(holding[:threshold.Of.MostTraced+2], isTraced); said != nil {
		t.Errorf("within the limit it says %q", said)
	}
}
