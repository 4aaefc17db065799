package verdicts

import (
	"fmt"
	"testing"
	"time"
)

func TestADelayCrossesAQueue(t *testing.T) {
	const otherTill = 7901
	f := newFleet(t)
	f.serve(f.folder(), "/usr/sbin/nats-server", "-a", f.host)
	f.awaitListener(4222)
	env := map[string]string{"NATS": f.at(4222)}
	f.add("till-1", till, env)
	f.add("till-2", otherTill, env)
	f.add("ledger", ledger, env)
	f.up(till, otherTill, ledger)
	f.pull("before", time.Now(), time.Now().Add(4*time.Second)) // the connections are then older than the window, as a service's usually are
	var window, seat, spare string
	f.eventually("a recording has no late claim", func() bool {
		window = f.recordCalmly(aftermath, func() {
			seat, spare = fresh("seat"), fresh("spare")
			f.call("POST", till, "/claim?who=first&seat="+seat)
			f.eventually("the first claim wins", func() bool { return f.printed("first won " + seat) })
			time.Sleep(near)
			f.call("POST", otherTill, "/claim?who=second&seat="+seat)
			f.call("POST", otherTill, "/claim?complain=claims.new&who=third&seat="+spare)
			f.call("POST", otherTill, "/claim?complain=claims.late&who=fourth&seat="+spare)
		})
		return !f.printed("about-" + spare)
	})
	first := f.delivery(window, "till-1", seat)
	gap := f.delivery(window, "ledger", "second "+seat).Time.Sub(first.Time)
	if cured := f.expect(window, first, fmt.Sprint(gap+near), "first won", seat, "cured", ""); len(f.find(cured, "second won "+seat)) != 1 {
		t.Error("the second claim should have won")
	}
	// The recording shows where a new message goes only if it has one of that subject.
	f.expect(window, f.delivery(window, "till-2", "who=third"), "2s", "complaint won", spare, "caused", "")
	f.expect(window, f.delivery(window, "till-2", "who=fourth"), "2s", "complaint won", spare, "inconclusive", "who subscribes to claims.late")
}
