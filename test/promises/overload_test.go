package promises

import (
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/promises/fact"
)

// overwork has some clients each send a witness a request like the given one, pause, and repeat. Every answer must be right.
func (f *fleet) overwork(witness string, clients int, pause time.Duration, like fact.Message) (stop func()) {
	f.note("overwork", witness)
	round := f.counted("overwork")
	web := &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: clients}}
	var sent atomic.Int64
	return background(func(stopped <-chan struct{}) {
		var running sync.WaitGroup
		for range clients {
			running.Go(func() {
				for request := like; sleep(pause, stopped); f.count("answers checked", 1) {
					request.ID, request.Route = fmt.Sprint("toil-", round, "-", sent.Add(1)), []fact.Hop{{Witness: f.address(witness)}}
					if _, err := post(web, request); err != nil {
						f.Errorf("HARM: %v", err)
						return
					}
				}
			})
		}
		running.Wait()
	})
}

// A fleet is overloaded on one core, where its agents and recorders give way, and meanwhile an agent is killed.
// Every request must be answered, all that was lost must be listed, and sealing must resume by itself.
func TestAFleetThatFillsItsOneCore(t *testing.T) {
	onlyIfLong(t, "it keeps a core full")
	const victim = "us-2a"
	settings := object{}
	for _, name := range forking {
		settings[name] = object{"REPRISE_PAUSE_MS": "50"} // they grow under the load
	}
	var all, one unix.CPUSet
	runtime.LockOSThread() // so that the fleet inherits this thread's cores
	must(t, unix.SchedGetaffinity(0, &all))
	for core := 1023; core >= 0 && one.Count() == 0; core-- {
		if all.IsSet(core) {
			one.Set(core)
		}
	}
	must(t, unix.SchedSetaffinity(0, &one))
	f := up(t, recorded, settings)
	must(t, unix.SchedSetaffinity(0, &all))

	c, w := f.load(recorded, f.withProxies()...), f.watchPartial(f.watch())
	time.Sleep(epoch)
	began := now()
	c.rate.Store(5 * usualRate)
	stop := f.overwork(victim, 64, time.Millisecond, fact.Message{Rounds: 5000})
	time.Sleep(2 * epoch)
	f.note("kill agent", hostOf(victim))
	signal(unix.SIGKILL, f.node(f.agentOf(hostOf(victim))))
	time.Sleep(epoch)
	stop()
	c.rate.Store(1) // other work may keep the core full
	spans := f.awaitSealing()
	f.auditAll(spans, w, c)
	f.checkHistories(c, span{From: began, To: spans[len(spans)-1].To.Add(-epoch)}, 10)
}

// A witness has a data race while it offloads. Only its own replay may diverge, and every history is still whole.
func TestADataRaceSpoilsNoOtherProcess(t *testing.T) {
	onlyIfLong(t, "it keeps several cores busy")
	const racer = "us-2a"
	f := up(t, recorded, object{"outgrow_after": "1m"})
	c := f.load(recorded, f.withProxies()...)
	time.Sleep(epoch)
	began := now().Truncate(time.Microsecond)
	stop := f.overwork(racer, 3, 20*time.Millisecond, fact.Message{Racing: 10_000_000})
	time.Sleep(4 * epoch)
	stop()
	raced := span{From: began, To: now().Truncate(time.Microsecond)}
	f.awaitSealing()
	c.stop()
	freeze(f.nodes(func(n node) bool { return n.Kind == "service" })...)

	whole, o := f.pull(raced, "--partial")
	if o.code != 0 {
		t.Fatal(o)
	}
	blames := func(o outcome) bool {
		return o.code == diverged && one[struct{ Process string }](t, o).Process == racer
	}
	o = run("replay", whole.dir)
	if !blames(o) {
		t.Errorf("NO FAULT: %s does not diverge: %v", racer, o)
	}
	f.checkSearches(whole, c, replay{})
	f.checkHistories(c, raced, 15)
	live, outputs := f.readTruth(), f.outputsOf(whole)
	for _, name := range recorded {
		listed := newTestimony()
		for _, e := range outputs {
			if e.Process == name && !e.RunUp {
				listed.add(f, []byte(e.Text))
			}
		}
		f.checkTestimony(whole, name, live[name], listed)
	}
	f.checkOrder(whole, live, nil, outputs)
	// The window of another witness may need the racer as a sender, and then reports its divergence too.
	for _, name := range allBut(racer) {
		w, o := f.pullProcess(raced, name)
		if o.code != 0 {
			t.Fatalf("LOST: %v", o)
		}
		o = run("replay", w.dir, "--logs", w.dir+".logs")
		if o.code != 0 && !blames(o) {
			t.Errorf("NOT EXACT: %v", o)
		}
		f.checkTestimony(w, name, live[name], f.readLogs(w.dir + ".logs")[name])
	}
}
