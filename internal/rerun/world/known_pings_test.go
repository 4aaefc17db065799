//go:build knownissues

package world

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/shim/abi"
)

// N-rerun-sends-pings-before-their-cause: live, each of a client's pings followed a reply. In the rerun the server has yet to reply.
func TestKnownIssueAClientPingsWithNoReplyBetween(t *testing.T) {
	o := opening(3, abi.Stream)
	o.FreeFrom = 1
	for i := range uint64(4) {
		ping := past.Input{Record: abi.Record{Seq: 2*i + 3, Result: 4}, Payload: []byte("ping")}
		o.Exchanges = append(o.Exchanges, &past.Exchange{Asks: []abi.Record{{Seq: 2*i + 2, Result: 100}}, Answers: []past.Input{ping}})
	}
	w, ps := changed(lifeOf("a", "h", o))
	p, pings := ps[0], 0
	p.leave(0, "")
	for range o.Exchanges {
		p.dueFor(&Question{Record: abi.Record{Op: abi.OpWait}})
		if p.model(ms, question(unix.SYS_READ, 3, "a buffer")).Result > 0 {
			pings++
		}
	}
	if pings == len(o.Exchanges) && !w.assumes("") {
		t.Errorf("the server reads %d pings in a row, and nothing is assumed", pings)
	}
}
