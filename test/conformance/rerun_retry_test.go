package conformance

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAFailedReplyIsRetriedAndTracedAsAnError(t *testing.T) {
	t.Parallel()
	borrowed.build(t)
	r := record(t, pace{length: time.Hour, epoch: endless})
	program{name: "grpcretry", from: borrowed, pair: true}.launch(r.stage, "")
	r.wait(0)
	w := r.finish()
	client := process(w, "client")
	reply, failed := client.Event(deliveries(t, w, "client")[0].Seq).String(), r.in("failed")
	reprise(t, "rerun", w.Dir(), "--fail", reply, "--symptom", "booked twice", "--expect", "caused", "-o", failed).expect(t, 0)
	if again := replay(t, failed); !strings.Contains(again[0].stdout+again[1].stdout, "the booking ended with <nil>") {
		t.Errorf("the retry did not succeed: %+v", again)
	}
	for e := range events(t, w, client) {
		if e.Kind != abi.Send {
			continue
		}
		traced := reprise(t, "trace", failed, client.Event(e.Seq).String()).expect(t, 0, "→ Unavailable: "+abi.RefusedText)
		if strings.Contains(traced.stdout, "no reply") {
			t.Errorf("the trace says that a call had no reply:\n%v", traced)
		}
	}
}
