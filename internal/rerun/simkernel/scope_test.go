package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAConnectionThatClosesEarlyIsAGuessOnlyIfItHasAnAdmittedRequest(t *testing.T) {
	for _, admitted := range []bool{false, true} {
		client := opening(4, abi.Stream)
		client.HTTP1, client.Requests = true, []baseline.Request{{Seq: 8}}
		client.Exchanges = []*baseline.Exchange{{Opening: client, Answers: []baseline.Input{{Record: abi.Record{Seq: 7, Time: 10 * ms, Result: 4}, Payload: []byte("POST")}}}}
		w, ps := changed(lifeOf("server", "a", client))
		w.Scope = Scope{ps[0].eventID(8): admitted}
		ps[0].departs()
		ps[0].close(4)
		if guessed := w.assumes("closed earlier") || len(ps[0].doubts) > 0; guessed != admitted {
			t.Errorf("with admitted %v, it is a guess: %v", admitted, guessed)
		}
	}
}
