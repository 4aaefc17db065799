package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// Live, each of a client's pings followed a reply. In the rerun the server has yet to reply, and after the fourth it would drop the client.
func TestAClientThatPingsWithNoReplyBetweenIsDroppedOnlyWhereItWasLive(t *testing.T) {
	const fourth, fifth = 9, 11
	for pingedOut, want := range map[uint64]bool{0: true, fourth: false, fifth: true} {
		o := opening(3, abi.Stream)
		o.FreeFrom, o.PingedOut = 1, pingedOut
		for i := range uint64(5) {
			ping := baseline.Input{Record: abi.Record{Seq: 2*i + 3, Result: 4}, Payload: []byte("ping")}
			o.Exchanges = append(o.Exchanges, &baseline.Exchange{Asks: []abi.Record{{Seq: 2*i + 2, Result: 100}}, Answers: []baseline.Input{ping}})
		}
		w, ps := changed(lifeOf("a", "h", o))
		p := ps[0]
		p.leave(0, "")
		for i := range 4 {
			p.dueFor(&Question{Record: abi.Record{Op: abi.OpWait}})
			if p.model(ms, question(unix.SYS_READ, 3, "a buffer")).Result <= 0 {
				t.Fatalf("ping %d does not come", i)
			}
		}
		if kept := p.model(ms, question(abi.OpPings, 3, "")).Result == 1; kept != want || w.assumes("pings") != want {
			t.Errorf("dropped live after event %d: kept is %v and assumed is %v, want %v", pingedOut, kept, w.assumes("pings"), want)
		}
	}
}
