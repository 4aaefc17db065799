//go:build measure

package fleet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// These measure how far a rerun can be believed. They take minutes, so only `make measure-reruns` runs them.
// journal/rerun-measures.md has the results.

var tries = flag.Int("tries", 100, "how many reruns each measure makes")

// A trial is one rerun.
type trial struct {
	flags []string
	outcome
	Ended   string
	printed string // by every process
}

// try makes the reruns, four at a time.
func (f *fleet) try(w window, trials []trial) {
	var workers sync.WaitGroup
	var taken atomic.Int32
	for range 4 {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(trials); i = int(taken.Add(1)) - 1 {
				path, flags := f.path(fmt.Sprint("trial-", i)), trials[i].flags
				a := f.run(slices.Concat([]string{"rerun", w.path, "--json", "-o", path}, flags)...)
				if a.code != 0 {
					f.Error(a)
					continue
				}
				trials[i] = one[trial](f, a)
				trials[i].flags, trials[i].printed = flags, f.allPrinted(path)
				f.must(os.RemoveAll(path))
			}
		})
	}
	workers.Wait()
}

func (f *fleet) allPrinted(path string) string {
	var all strings.Builder
	for _, m := range list[message](f, f.ok("events", path, "--kind", "output")) {
		all.WriteString(m.Text)
	}
	return all.String()
}

// keepsIncidents delays by 1 µs a random message that came 2 s before a line which matches a pattern, and counts how often the match is still printed.
func (f *fleet) keepsIncidents(w window, pattern string) {
	const lead, spread = 2 * time.Second, 200 * time.Millisecond
	deliveries, alarm := list[message](f, f.ok("events", w.path, "--kind", "deliver")), regexp.MustCompile(pattern)
	incidents := slices.DeleteFunc(list[message](f, f.ok("events", w.path, "--kind", "output")), func(m message) bool {
		return !alarm.MatchString(m.Text) || m.Time.Before(w.From.Add(lead+spread)) || m.Time.After(w.To.Add(-2*time.Second))
	})
	if len(incidents) == 0 {
		f.Fatal("the window has no incident")
	}
	trials := make([]trial, *tries)
	for i := range trials {
		at := incidents[i%len(incidents)].Time.Add(-lead - rand.N(spread))
		late := deliveries[slices.IndexFunc(deliveries, func(m message) bool { return m.Time.After(at) })]
		trials[i].flags = []string{"--delay=" + late.ID + "=1us", "--for=3.5s"}
	}
	f.try(w, trials)
	kept := 0
	for i, t := range trials {
		if want := alarm.FindString(incidents[i%len(incidents)].Text); strings.Contains(t.printed, want) {
			kept++
		} else {
			f.Logf("%q is gone after %v; ended %q; assumed %v; unanswered %v", want, t.flags, t.Ended, t.Assumed, t.Unanswered)
		}
	}
	f.Logf("RESULT: %d incidents, kept in %d of %d reruns", len(incidents), kept, len(trials))
	if kept*100 < len(trials)*99 {
		f.Fail()
	}
}

func smallSystem(t *testing.T, commands ...string) *fleet {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	topology := "checkpoint_every: 4s\nclusters: [{name: us, recorders: 1}]\nhosts: [{name: us-1, cluster: us}]\nprocesses:\n"
	fill := strings.NewReplacer("$IP", loopback()+".1")
	built := map[string]string{}
	for _, command := range commands {
		words := strings.Fields(fill.Replace(command)) // a name, a folder, a program and its arguments
		if built[words[2]] == "" {
			built[words[2]] = f.build(words[1], words[2])
		}
		topology += fmt.Sprintf("  - {name: %s, host: us-1, command: [%s, \"%s\"]}\n", words[0], built[words[2]], strings.Join(words[3:], `", "`))
	}
	f.start(topology)
	time.Sleep(epoch)
	return f
}

func replicas(t *testing.T, storage string) *fleet {
	var commands []string
	for _, name := range []string{"a", "b", "c"} {
		commands = append(commands, fmt.Sprintf("%s ../conformance/programs replica %s %[1]s a=$IP:7001 b=$IP:7002 c=$IP:7003", name, storage))
	}
	return smallSystem(t, commands...)
}

func (f *fleet) livePrinted() (all string) {
	for _, n := range f.services() {
		all += f.read(n.Stdout)
	}
	return all
}

// leader is the replica that won the latest election.
func (f *fleet) leader() node {
	var name string
	var latest int
	for _, line := range testimonyOf(f.livePrinted()).where("leader", ".") {
		var term int
		if _, err := fmt.Sscan(line["term"], &term); err == nil && term > latest {
			name, latest = line["leader"], term
		}
	}
	return f.node(name)
}

func TestMeasureANegligibleDelay(t *testing.T) {
	recorded := func(f *fleet, meanwhile func()) window {
		began := time.Now()
		meanwhile()
		w := f.pull(since(began))
		f.down()
		return w
	}
	t.Run("larkspur", func(t *testing.T) {
		t.Parallel()
		f := larkspur(t, 12)
		f.load()
		time.Sleep(epoch)
		f.keepsIncidents(recorded(f, func() {
			for range 5 {
				time.Sleep(2500 * time.Millisecond)
				f.collide()
			}
			time.Sleep(3 * time.Second)
		}), `DOUBLE BOOKING" shipment=\S+`)
	})
	for name, roles := range map[string][2]string{"leases": {"locks", "holder"}, "queue": {"queue", "consumer"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := smallSystem(t, "server . incidents "+roles[0]+" $IP:7001 server",
				"a . incidents "+roles[1]+" $IP:7001 a", "b . incidents "+roles[1]+" $IP:7001 b")
			f.keepsIncidents(recorded(f, func() { time.Sleep(20 * time.Second) }), `INCIDENT job=\S+ `)
		})
	}
	t.Run("election", func(t *testing.T) {
		t.Parallel()
		f := replicas(t, "bolt")
		f.keepsIncidents(recorded(f, func() {
			for range 5 {
				time.Sleep(3 * time.Second)
				leader := f.leader()
				f.signal(syscall.SIGSTOP, leader)
				time.Sleep(1500 * time.Millisecond)
				f.signal(syscall.SIGCONT, leader)
			}
			time.Sleep(3 * time.Second)
		}), `leader=\S+ term=\d+\n`)
	})
}

// raftViolations compares all that replicas printed for each index and each term, and looks for crashes.
func raftViolations(printed string) (comparisons int, violations []string) {
	seen := map[string]string{}
	compare := func(key, value string) {
		if first, ok := seen[key]; !ok {
			seen[key] = value
		} else if comparisons++; first != value {
			violations = append(violations, fmt.Sprintf("%s is %s and %s", key, first, value))
		}
	}
	for _, line := range testimonyOf(printed) {
		if line["index"] != "" {
			compare("index "+line["index"], line["state"])
		} else if line["leader"] != "" {
			compare("the leader of term "+line["term"], line["leader"])
		}
	}
	return comparisons, append(violations, regexp.MustCompile(`(panic|insane): .*`).FindAllString(printed, -1)...)
}

func TestMeasureRaftAcrossRestarts(t *testing.T) {
	for _, storage := range []string{"bolt", "journal", "snapshots"} {
		t.Run(storage, func(t *testing.T) {
			t.Parallel()
			f := replicas(t, storage)
			began := time.Now()
			for i := range 6 { // the leader, and then each in turn
				time.Sleep(2500 * time.Millisecond)
				victim := f.leader()
				if i%2 == 1 {
					victim = f.services()[i/2]
				}
				f.restart(syscall.SIGKILL, victim)
			}
			time.Sleep(3 * time.Second)
			w := f.pull(since(began))
			f.down()
			if _, violations := raftViolations(f.allPrinted(w.path)); len(violations) > 0 {
				t.Fatalf("live: %v", violations)
			}

			deliveries := slices.DeleteFunc(list[message](f, f.ok("events", w.path, "--kind", "deliver")), func(m message) bool {
				return m.Time.Before(began) || m.Time.After(w.To.Add(-4*time.Second))
			})
			trials := make([]trial, *tries)
			for i := range trials {
				by := []string{"1us", "1us", "50ms", "1s"}[i%4]
				trials[i].flags = []string{"--delay=" + deliveries[rand.N(len(deliveries))].ID + "=" + by, "--for=8s"}
			}
			f.try(w, trials)
			var comparisons, violated, early int
			for _, trial := range trials {
				n, violations := raftViolations(trial.printed)
				if comparisons += n; trial.Ended != "" {
					early++
				}
				if len(violations) > 0 {
					violated++
					t.Errorf("after %v, %d violations, first %s; assumed %v; unanswered %v", trial.flags, len(violations), violations[0], trial.Assumed, trial.Unanswered)
				}
			}
			t.Logf("RESULT: a violation in %d of %d reruns, with %d comparisons; %d reruns ended early", violated, len(trials), comparisons, early)
		})
	}
}
