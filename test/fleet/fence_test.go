package fleet

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// doesWithout freezes some nodes, among them all that would report on host ap-1. The others must
// have partial windows meanwhile, and everything must be sealed once the nodes thaw.
func doesWithout(t *testing.T, prefixes ...string) {
	f, finish := busy(t, "fence_after: 10s")
	from := time.Now()
	var frozen []node
	for _, prefix := range prefixes {
		frozen = append(frozen, f.nodes(prefix)...)
	}
	f.signal(syscall.SIGSTOP, frozen...)

	// Services that go on reading from the host keep its payloads, from their next checkpoints on.
	// A host that the machine stalls is rightly fenced too, until it has caught up.
	var s span
	f.eventually("a span is partial, and lacks only ap-1", func() bool {
		s = next(epoch)
		time.Sleep(epoch)
		return f.lacksOnly(s, "ap-1")
	})
	for _, flags := range [][]string{nil, {"--accept-absent", "eu-1"}} {
		r, a := f.refused(s, flags...)
		if absent, _ := json.Marshal(r.Absent); string(absent) != `["ap-1"]` || !strings.Contains(a.stderr, "--accept-absent ap-1") {
			t.Errorf("want ap-1 to be absent from %v", a)
		}
	}
	partial := window{s, f.path("partial")}
	if got := one[span](f, f.ok(s.pull(partial.path, "--accept-absent", "ap-1")...)); got.State != "partial" {
		t.Errorf("the window is labelled %q", got.State)
	}

	f.signal(syscall.SIGCONT, frozen...)
	all := since(from)
	finish(true)
	f.proves(all)
	f.replaysExactly(partial, slices.DeleteFunc(f.services(), func(n node) bool { return n.Host == "ap-1" }))
}

// lacksOnly reports whether `windows` calls all of a span partial, for want of one host.
func (f *fleet) lacksOnly(s span, host string) (only bool) {
	type listed struct {
		span
		Absent []string
	}
	for _, w := range list[listed](f, f.ok("windows")) {
		if w.From.Before(s.To) && w.To.After(s.From) {
			if only = w.State == "partial" && slices.Equal(w.Absent, []string{host}); !only {
				return false
			}
		}
	}
	return only
}

func TestSilentHostIsFenced(t *testing.T) { doesWithout(t, "agent-ap-1") }

func TestSilentClusterIsFenced(t *testing.T) { doesWithout(t, "recorder-ap-") }

func TestSealingOutlastsAFrozenRecorderInEachCluster(t *testing.T) {
	f, finish := busy(t)
	f.signal(syscall.SIGSTOP, f.node("recorder-us-1"), f.node("recorder-eu-2"), f.node("recorder-ap-3"))
	s := next(2 * epoch)
	f.eventually("status shows the seal", func() bool { return f.status().SealedThrough.After(s.To) })
	finish(true)
	f.proves(s)
}

func TestSealIsRememberedAcrossACutLink(t *testing.T) {
	f, finish := busy(t)
	defer finish(true)
	s := next(time.Second)
	f.eventually("the span is sealed", func() bool { return f.status().SealedThrough.After(s.To) })
	f.ok("link", "cut", "us", "eu", "--dir", f.path("fleet"))
	time.Sleep(blur)
	if states, through := f.states(s), f.status().SealedThrough; !slices.Equal(states, []string{"sealed"}) || through.Before(s.To) {
		t.Errorf("a span that was sealed is now %v, and the fleet is sealed through %v", states, through)
	}
	f.refused(s) // its chunks are behind the cut
}

// A cluster that starts again on empty disks has an empty roster. That must not read as a cluster
// which never had a host, and whose part of every window is therefore complete.
func TestClusterThatLostEveryDiskIsNotSealedWithout(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12) // with no load, nobody has heard from ap, and so nobody misses it
	past := next(epoch)
	f.pull(past)
	time.Sleep(12 * time.Second) // the other clusters look every 10 s

	recorders := f.nodes("recorder-ap-")
	f.signal(syscall.SIGSTOP, recorders...)
	for _, n := range recorders {
		f.must(os.Rename(n.DataDir, f.path("lost-"+n.Name)))
	}
	f.restart(syscall.SIGKILL, recorders...)
	restarted := time.Now()
	f.eventually("sealing resumes", func() bool {
		recent := span{From: time.Now().Add(-2 * epoch), To: time.Now().Add(-epoch)}
		return recent.From.After(restarted) && slices.Equal(f.states(recent), []string{"sealed"})
	})

	if _, a := f.refused(past); !strings.Contains(a.stdout, "ap-1") {
		t.Errorf("want ap-1 to be named by %v", a)
	}
	time.Sleep(2 * epoch)
	again := f.pull(next(epoch))
	if a := f.ok("replay", again.path); !strings.Contains(a.stdout, "ledger-ap-1") {
		t.Errorf("%v after the loss, a sealed window lacks ap: %v", time.Since(restarted), a)
	}
}
