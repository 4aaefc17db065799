package verdicts

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

// Two guests get the last bed, by a race that memcached and MongoDB decide, while others book.
func TestAnOverbookingIsExplainedAndItsFixConfirmed(t *testing.T) {
	const front, symptom, pause = 7300, "OVERBOOKED", time.Second
	f := newFleet(t)
	live := f.folder()
	f.must(os.MkdirAll(live+"/dump/hotel", 0o755))
	f.must(os.WriteFile(live+"/dump/hotel/bookings.bson", nil, 0o644)) // it can be empty, since no room is asked about later
	f.serve(f.folder(), needs.MongoDB+"/mongod", "--dbpath", ".", "--bind_ip", f.host, "--nounixsocket", "--wiredTigerCacheSizeGB", "0.25")
	f.serve(live, "memcached", "-l", f.host)
	f.awaitListener(27017)
	f.awaitListener(11211)
	f.scratch = live + "/stores.yaml"
	f.must(os.WriteFile(f.scratch, fmt.Appendf(nil, `stores:
- {address: %q, kind: mongodb, dump: dump, bindir: %q, only_recorded_clients: true}
- {address: %q, kind: memcached, only_recorded_clients: true, no_expiry: ["*"]}
`, f.at(27017), needs.MongoDB, f.at(11211)), 0o644))
	// The pool has connections to spare. The driver looks for a file as it opens one, and a window may not have the answer.
	env := map[string]string{"MONGODB": "mongodb://" + f.at(27017) + "/?minPoolSize=4", "MEMCACHED": f.at(11211), "BOOKINGS": f.at(front+1) + "," + f.at(front+2)}
	for i, service := range []string{"front", "booking", "booking"} {
		f.processes = append(f.processes, map[string]any{
			"name": fmt.Sprint(service, "-", i), "service": service, "host": "us-1", "command": []string{binaries + "/rooms", service, f.at(front + i)}, "env": env,
		})
	}
	f.up(front, front+1, front+2)

	var rooms atomic.Int64
	reserve := func(room, guest string, pause time.Duration) {
		f.call("POST", front, fmt.Sprintf("/reserve?room=%s&guest=%s-%s&pause=%v", room, guest, room, pause))
	}
	f.traffic = func(n int) { reserve(fmt.Sprint("other-", rooms.Add(1)), []string{"first", "another"}[n%2], 0) }
	f.amidTraffic(func() {}, 4*time.Second) // so that the connections are older than the window
	// The dump lacks those guests, so none may be half served at a checkpoint from which the window runs up.
	f.eventually("every process has a checkpoint since the last guest", func() bool {
		now := time.Now()
		return len(list[event](f, "find", f.pull(fresh("quiet"), now, now.Add(near)), "other-")) == 0
	})
	var room string
	window := f.recordCalmly(3*pause, func() {
		time.Sleep(time.Second) // for the restart
		for room = ""; room == "" || !f.printed(symptom+" "+room); {
			room = fmt.Sprintf("suite-%05d", rooms.Add(1))
			var both sync.WaitGroup
			both.Go(func() { reserve(room, "first", pause) })
			f.eventually("the first guest has checked", func() bool { return f.printed("checked " + room) })
			time.Sleep(pause / 4)
			reserve(room, "second", pause)
			both.Wait()
		}
	})
	f.ok("down", "--dir", "fleet")

	x := f.explain(window, symptom, "--about", room, "--scratch", f.scratch)
	isOfAGuest := func(e event) bool { return len(x.Causes) > 0 && e.ID == x.Causes[0].Message }
	if !slices.ContainsFunc(f.find(window, "room="+room), isOfAGuest) || !x.Causes[0].Confirmed {
		t.Errorf("the explanation is %+v", x)
	}
	if o := f.judge(window, f.delivery(window, "booking", "second-"+room), "1500ms", symptom, room, "late"); o.Verdict != "cured" || !o.Confirmed {
		t.Errorf("a late second guest gives %+v", o)
	}
	f.expectOfBuild(window, "booking", "rooms-fixed", symptom, room, "cured", "", "--scratch", f.scratch)
}
