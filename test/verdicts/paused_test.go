package verdicts

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The ledger is stopped for five epochs, with a request on its way to it. The window begins before it goes on,
// so it has the epoch in which the till sent that request, and not the next ones.
func TestARerunBeginsWhileAProcessIsLongPaused(t *testing.T) {
	if !*large {
		t.Skip("this is part of make soak; run it with -large")
	}
	const otherTill, epoch = 7901, 2 * time.Second
	f := newFleet(t)
	for i, port := range []int{till, otherTill} {
		f.add(fmt.Sprint("till-", i+1), port, map[string]string{"LEDGER": "http://" + f.at(ledger)})
	}
	f.add("ledger", ledger, nil)
	f.up(till, otherTill, ledger)
	type node struct {
		Name string
		PID  int
	}
	nodes := list[node](f, "ps", "--dir", "fleet")
	paused := nodes[slices.IndexFunc(nodes, func(n node) bool { return n.Name == "ledger" })].PID
	defer f.background(func(n int) { f.call("GET", []int{till, otherTill}[n%2], "/nothing") })()
	time.Sleep(time.Until(time.Now().Truncate(epoch).Add(2*epoch + epoch/2)))
	f.call("POST", till, "/reserve?who=bystander&seat="+fresh("stall"))

	seat := fresh("seat")
	var calls sync.WaitGroup
	f.must(syscall.Kill(paused, syscall.SIGSTOP))
	calls.Go(func() { f.call("POST", till, "/reserve?who=patient&seat="+fresh("stall")) })
	time.Sleep(5 * epoch)
	from := time.Now()
	time.Sleep(near)
	calls.Go(func() { f.call("POST", otherTill, "/reserve?who=first&seat="+seat) })
	time.Sleep(near)
	f.must(syscall.Kill(paused, syscall.SIGCONT))
	calls.Wait()
	time.Sleep(near)
	f.call("POST", till, "/reserve?who=rival&seat="+seat)
	window := f.pull("window", from, time.Now().Add(epoch))

	order := f.delivery(window, "till-2", "who=first")
	delay := fmt.Sprint(order.ID, "=", f.delivery(window, "ledger", "who=rival").Time.Sub(order.Time)+near)
	t.Log(f.ok("rerun", window, "--delay", delay, "-o", "again"))
	f.ok("check", "again")
	f.ok("replay", "again")
	for _, line := range []string{"patient won", "rival won", "first lost"} {
		if n := len(f.find("again", line)); n != 1 {
			t.Errorf("the rerun says %q %d times", line, n)
		}
	}
}
