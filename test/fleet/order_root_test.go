//go:build root

package fleet

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The wall clocks differ, so the fleet's time is being steered throughout, and the hosts disagree about it.
const twoClocks = `checkpoint_every: 10s
machines: [{name: 10.99.0.1}, {name: 10.99.0.2}]
clusters:
  - {name: us, recorders: 3, machines: [10.99.0.1], clock_offset: -100ms}
  - {name: eu, recorders: 3, machines: [10.99.0.2], clock_offset: 100ms}
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: first, host: us-1, command: [$PEER, serve, first, "http://10.99.0.1:7001"]}
  - {name: second, host: eu-1, command: [$PEER, serve, second, "http://10.99.0.2:7001"]}
`

// startTwoClocks starts twoClocks, on machines that each have a network and a monotonic clock of their own.
func startTwoClocks(t *testing.T) (us, eu *fleet) {
	us, eu = linkedMachines(t)
	eu.within = append(eu.within, "unshare", "--time", "--monotonic", "1000", "--fork")
	upOnBoth(t, us, eu, twoClocks)
	for _, m := range []*fleet{us, eu} {
		m.eventually("the server listens", func() bool { return m.sockets("listening", "sport = :7001") == 1 })
	}
	return us, eu
}

// dial connects from inside the fleet's network namespace.
func (f *fleet) dial(_ context.Context, network, address string) (c net.Conn, err error) {
	namespace, err := os.Open(strings.TrimPrefix(f.within[1], "--net="))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	var dialling sync.WaitGroup
	dialling.Go(func() {
		runtime.LockOSThread() // the thread ends with this goroutine
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			c, err = net.Dial(network, address)
		}
	})
	dialling.Wait()
	return c, err
}

// A client that is not recorded waits for each answer before it asks the other machine, so each step causes the next.
// No design can order a step that is quicker than every exchange between the machines. So a step may be out of
// order only if it is marked, and it followed the last within the resolution that check reports.
func TestStepsThroughAClientAreStoredInOrderAcrossMachines(t *testing.T) {
	t.Parallel()
	const steps = 3000
	us, _ := startTwoClocks(t)
	web := &http.Client{Transport: &http.Transport{DialContext: us.dial}}
	defer web.CloseIdleConnections()
	us.eventually("some time is sealed", func() bool { return us.status().SealedThrough.Unix() > 0 })
	from, stepOf := us.status().SealedThrough, map[string]int{}
	for step := range steps {
		text := "hello from " + strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(step))
		stepOf[text] = step
		answer, err := web.Post(fmt.Sprintf("http://10.99.0.%d:7001", 1+step%2), "text/plain", strings.NewReader(text))
		us.must(err)
		_, err = io.Copy(io.Discard, answer.Body)
		us.must(err)
		us.must(answer.Body.Close())
		if step%10 == 9 { // the steps span many estimates
			time.Sleep(20 * time.Millisecond)
		}
	}
	w := us.pull(span{From: from, To: time.Now().Add(200 * time.Millisecond)})

	type event struct {
		ID, Text  string
		Time      time.Time
		Wall      time.Time `json:"wall_time"` // the hosts share the kernel's wall clock, so this is the truth
		Uncertain bool      `json:"order_uncertain"`
		place     int
	}
	var stored [steps]*event
	for place, e := range list[event](us, us.ok("events", w.path, "--kind", "output")) {
		_, quoted, _ := strings.Cut(e.Text, `text="`)
		if step, ours := stepOf[strings.TrimRight(quoted, "\"\n")]; ours {
			e.place, stored[step] = place, &e
		}
	}
	// A host's clock is unmeasured until its first exchange, and the resolution of the other time then has another name.
	clocks := one[struct {
		Everywhere int64  `json:"clock_resolution_us"`
		Elsewhere  int64  `json:"clock_resolution_elsewhere_us"`
		Unmeasured []span `json:"unmeasured_times"`
	}](us, us.ok("check", w.path))
	resolution := time.Duration(max(clocks.Everywhere, clocks.Elsewhere)) * time.Microsecond
	unmeasured := func(e *event) bool {
		return slices.ContainsFunc(clocks.Unmeasured, func(s span) bool { return !e.Time.Before(s.From) && !e.Time.After(s.To) })
	}
	early, unexcused, measured, leastGap := 0, 0, 0, time.Hour
	for step, e := range stored {
		if e == nil {
			t.Fatalf("the window lacks step %d", step)
		}
		if step == 0 {
			continue
		}
		gap := e.Wall.Sub(stored[step-1].Wall)
		leastGap = min(leastGap, gap)
		bounded := !unmeasured(e) && !unmeasured(stored[step-1])
		if bounded {
			measured++
		}
		if e.place < stored[step-1].place {
			early++
			if !e.Uncertain || bounded && gap > resolution {
				unexcused++
			}
		}
	}
	t.Logf("%d of %d steps are stored before their cause; the least gap is %v, and the resolution %v for %d", early, steps, leastGap, resolution, measured)
	if resolution == 0 || measured < steps/10 {
		t.Errorf("only %d steps were made under measured clocks: %+v", measured, clocks)
	}
	if unexcused > 0 {
		t.Errorf("%d steps are stored before their cause, and are unmarked or were slower than the resolution", unexcused)
	}
	for step := 1; step < steps; step += 300 {
		if why := one[struct{ Relation string }](us, us.ok("why", w.path, stored[step-1].ID, stored[step].ID)); why.Relation != "unknown" {
			t.Errorf("why says %s of steps %d and %d", why.Relation, step-1, step)
		}
	}
}
