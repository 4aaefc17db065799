//go:build root

package kubernetes

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"
)

type event struct {
	ID, Process, Kind, Peer, Method, Text, Body string
	Time                                        time.Time
	Reply, Outside, Unlinked                    bool
	RunUp                                       bool `json:"run_up"` // for the log of a failure
}

type gap struct{ Host, Process, Level, Cause string }

func (c *cluster) pull(name string, from, to time.Time, flags ...string) (missing []gap) {
	c.Helper()
	args := []string{"pull", "--from", stamp(from), "--to", stamp(to), "--wait", "1m", "-o", c.file(name)}
	return ask[struct{ Missing []gap }](c, append(args, flags...)...)[0].Missing
}

type replayed struct {
	Deliveries int
	Processes  []struct {
		Name     string
		Messages string `json:"message_digest"`
		State    string `json:"state_digest"`
	}
}

// checkTheWholeRun replays all that is called exact. Just some processes may be missing, and they must be.
func (c *cluster) checkTheWholeRun(from, to time.Time, wantMissing []string) {
	c.say("checking the recording")
	var linked, unlinked int
	for i, s := range c.sealed {
		name := fmt.Sprint("sealed-", i)
		c.pull(name, s.From, s.To)
		for _, e := range ask[event](c, "events", c.file(name), "--kind", "deliver") {
			fromCustomer := strings.HasPrefix(e.Process, "gateway-") && !e.Reply
			fromOutsideDesk := (strings.HasPrefix(e.Process, "customs-") || strings.HasPrefix(e.Process, largeDesk)) && e.Reply
			switch {
			case e.Peer == "service/kube-dns.kube-system" && e.Method == "":
			case fromCustomer || fromOutsideDesk:
				if !e.Outside || fromOutsideDesk && e.Peer != outsideDesksName {
					c.Fatalf("%+v came from an outside peer", e)
				}
			case e.Outside || e.Unlinked || !strings.HasSuffix(e.Peer, ".larkspur"):
				unlinked++
			default:
				linked++
			}
		}
	}
	c.say("%d deliveries between recorded services are linked, and %d are not", linked, unlinked)
	if linked == 0 || 1000*unlinked > linked+unlinked {
		c.Error("fewer than 99.9% are linked")
	}

	var missing []string
	for _, g := range c.pull("whole", from, to, "--partial", "--wait", "0s") {
		if g.Process != "" && !slices.Contains(missing, g.Process) {
			c.Logf("%+v", g)
			missing = append(missing, g.Process)
		}
	}
	for _, process := range wantMissing {
		if !slices.Contains(missing, process) {
			c.Errorf("%s is not listed as missing", process)
		}
	}
	ask[any](c, "check", c.file("whole"))
	r := ask[replayed](c, "replay", c.file("whole"))[0]
	c.say("%d deliveries to %d processes replay exactly", r.Deliveries, len(r.Processes))
}

// An incident is a double booking.
type incident struct {
	from, to            time.Time
	shipment            string
	first, rival        string // the orders
	firstPod, rivalsPod pod
}

// bookTwice drops the packets of one region's notices until another has booked the same shipment.
func (c *cluster) bookTwice() incident {
	c.say("booking a shipment twice")
	c.await(func() error { // connections to the dead node take a while to fail
		if r := decode[loadReport](c, c.run(load("-for", "1s", "-rate", "30", "-contested", "0")...))[0]; r.Errors > 0 {
			return fmt.Errorf("%d of %d requests went unanswered", r.Errors, r.Requests)
		}
		return nil
	})
	in := incident{firstPod: c.podOf("booking-eu-1"), rivalsPod: c.podOf("booking-ap-1")}
	firewall := func(verb string) {
		c.run("./cluster.sh", "on-node", strings.TrimPrefix(in.firstPod.Spec.NodeName, "node"), "iptables", "-t", "mangle", verb, "FORWARD",
			"-s", in.firstPod.Status.PodIP, "-d", in.rivalsPod.Status.PodIP, "-p", "tcp", "--dport", port, "-j", "DROP")
	}
	// If the machine stalls the first order, its rival's notice overtakes it. A long stall rightly gets no verdict.
	c.await(func() error {
		in.from = time.Now().Add(-time.Second)
		firewall("--insert")
		report := decode[loadReport](c, c.run(load("-collide", "-lag", "100ms")...))[0]
		firewall("--delete")
		if len(report.DoubleBookings) != 1 {
			return fmt.Errorf("the customers saw %+v", report)
		}
		race := report.DoubleBookings[0]
		in.shipment, in.first, in.rival = race.Shipment, race.First.Order, race.Rival.Order
		c.awaitOutput(`too late" shipment=`+in.shipment, "kubectl", "-n", "larkspur", "logs", in.rivalsPod.Metadata.Name)
		c.awaitOutput(alarm+`" shipment=`+in.shipment, "kubectl", "-n", "larkspur", "logs", "deployment/ledger-ap-1")
		in.to = time.Now().Add(3 * time.Second) // a rerun needs some time after the alarm
		c.ok(os.RemoveAll(c.file("incident")))
		c.pull("incident", in.from, in.to)
		if stalled := c.mostStalled(c.file("incident")); stalled >= 750*time.Millisecond {
			return fmt.Errorf("a process stood still for %v of one second", stalled)
		}
		return nil
	})
	return in
}

// mostStalled is the longest that the machine held up one of a window's processes within a second.
func (c *cluster) mostStalled(window string) time.Duration {
	c.ok(os.WriteFile(c.file("nothing.yaml"), []byte(`faults: [{kind: drop, to: "*", probability: 0}]`), 0o600))
	return ask[struct {
		MostStalled time.Duration `json:"most_stalled_ns"`
	}](c, "rerun", window, "--faults", c.file("nothing.yaml"), "-o", c.file("unchanged"))[0].MostStalled
}

const alarm = "DOUBLE BOOKING"

func (c *cluster) findTheCause(in incident) {
	c.say("finding the cause")
	window := c.file("incident")
	events := ask[event](c, "find", window, in.shipment)
	arrival := func(at pod, method, order string) event {
		c.Helper()
		i := slices.IndexFunc(events, func(e event) bool {
			return e.Process == at.process() && e.Kind == "deliver" && !e.Reply && e.Method == method && strings.Contains(e.Body, order)
		})
		if i < 0 {
			c.Fatalf("find does not list the %s of %s: %+v", method, order, events)
		}
		return events[i]
	}
	first, rival := arrival(in.firstPod, "/larkspur.Booking/Book", in.first), arrival(in.rivalsPod, "/larkspur.Booking/Book", in.rival)
	notice := arrival(in.rivalsPod, "/larkspur.Booking/Announce", in.first)
	if notice.Peer != in.firstPod.process() {
		c.Errorf("the notice is said to be from %s", notice.Peer)
	}
	for _, earlier := range []event{first, rival} {
		if got := ask[struct{ Relation string }](c, "why", window, earlier.ID, notice.ID)[0]; got.Relation != "before" {
			c.Errorf("%+v is %s the notice", earlier, got.Relation)
		}
	}
	if state := c.run(c.file("reprise"), "state", window, c.lateLine(events, in).ID, "--print", fmt.Sprintf("b.holds.young[%q].order", in.shipment)); !strings.Contains(state, ` = "`+in.rival+`"`) {
		c.Errorf("the rival did not hold the shipment when the notice came:\n%s", state)
	}

	delay := notice.Time.Sub(rival.Time) + 150*time.Millisecond
	got := ask[struct{ Verdict, Reason string }](c, "rerun", window, "--delay", fmt.Sprintf("%s=%v", rival.ID, delay),
		"--symptom", alarm, "--about", in.shipment, "-o", c.file("what-if"))[0]
	c.say("with the rival's order %v later: %+v", delay, got)
	if got.Verdict != "cured" {
		c.Error("that is no cure")
	}
}

func (c *cluster) lateLine(events []event, in incident) event {
	i := slices.IndexFunc(events, func(e event) bool { return e.Process == in.rivalsPod.process() && strings.Contains(e.Text, "too late") })
	if i < 0 {
		c.Fatalf("find does not list the line about the late notice: %+v", events)
	}
	return events[i]
}

func (c *cluster) replayAsAJob(from, to time.Time) {
	c.say("replaying as a Job")
	c.apply(c.helm("template", "--show-only", "templates/replay.yaml", "--set", "replay.parts=2,replay.from="+stamp(from)+",replay.to="+stamp(to)))
	c.pull("here", from, to)
	want := ask[replayed](c, "replay", c.file("here"))
	c.kubectl("-n reprise wait --for condition=Complete job/reprise-replay --timeout %v", patience)
	verdicts := c.kubectl("-n reprise logs -l job-name=reprise-replay --tail -1")
	c.ok(os.WriteFile(c.file("verdicts.json"), []byte(verdicts), 0o600))
	if got := ask[replayed](c, "merge", c.file("verdicts.json")); !reflect.DeepEqual(got, want) || got[0].Deliveries == 0 {
		c.Errorf("the Job's verdict is %+v, and a replay here gives %+v", got, want)
	}

	c.say("replaying on workers, of which there are none yet")
	c.run(c.file("reprise"), "open", "--from", stamp(from), "--to", stamp(to), "-o", c.file("opened"))
	answer := c.run(c.file("reprise"), "--json", "replay", c.file("opened"))
	if got := decode[replayed](c, answer); !reflect.DeepEqual(got, want) || !strings.Contains(answer, `"worker":"reprise-worker-`) {
		c.Errorf("the workers' verdict is %s, and a replay here gives %+v", answer, want)
	}
	c.awaitPods(0, "-n reprise -l app=reprise-worker")
}
