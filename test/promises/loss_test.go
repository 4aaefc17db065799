package promises

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestLostHost(t *testing.T) {
	checkLoss(t, "us-2", func(n node) bool { return n.Host == "us-2" })
}

func TestLostCluster(t *testing.T) {
	checkLoss(t, "ap-1", func(n node) bool { return n.Cluster == "ap" })
}

// Its services go on talking to the others, and nothing that they do is stored.
func TestLostAgent(t *testing.T) {
	checkLoss(t, "eu-1", func(n node) bool { return n.Host == "eu-1" && n.Kind == "agent" })
}

// checkLoss silences some nodes. The rest must get partial windows, which are true as far as they
// go, and which only someone who names the absent host can have. Then the nodes come back.
func checkLoss(t *testing.T, host string, lost func(node) bool) {
	const fenceAfter = 5 * time.Second
	f := up(t, recorded, object{"fence_after": fenceAfter.String()})
	c, w := f.load(recorded), f.watchPartial(f.watch())
	time.Sleep(epoch + upTo(f.dice("loss"), epoch))
	f.note("lose", host)
	freeze(f.nodes(lost)...)
	lostAt := now()

	var partial span
	if !within(fenceAfter+healing, func() bool {
		spans := f.spans()
		if i := slices.IndexFunc(spans, func(s span) bool { return s.State == "sealed" && s.To.After(lostAt.Add(margin)) }); i >= 0 {
			t.Fatalf("FALSE SEAL: %s was lost at %s, yet there is %v", host, show(lostAt), spans[i])
		}
		// A host that the machine stalls is rightly fenced too, until it has caught up.
		i := slices.IndexFunc(spans, func(s span) bool {
			return s.State == "partial" && s.length() > epoch && slices.Equal(s.Absent, []string{host})
		})
		if i >= 0 {
			partial = spans[i]
		}
		return i >= 0
	}) {
		t.Fatalf("NO HEALING: the others get no partial window that lacks only %s: %v\n%v", host, f.spans(), f.ask("status"))
	}
	for _, flags := range [][]string{nil, {"--accept-absent", "us-1"}} {
		if got, o := f.pull(partial, flags...); o.code != refused || !slices.Equal(got.Absent, []string{host}) {
			t.Errorf("PASSED OFF: %v is not refused for want of %s: %v", partial, host, o)
		}
	}
	if got, o := f.pull(partial, "--accept-absent", host); o.code != 0 || got.State != "partial" || !slices.Equal(got.Absent, []string{host}) {
		t.Errorf("LOST: %v cannot be had without %s: %v", partial, host, o)
	} else {
		f.audit(got, c)
	}
	if *long > 0 {
		for _, n := range f.nodes(func(n node) bool { return n.Kind == "service" && n.Host == host }) {
			f.lost[n.Name] = lostAt
		}
		f.rerunFrom(partial, c, "--accept-absent", host)
		clear(f.lost)
	}

	f.note("bring back", host)
	signal(syscall.SIGCONT, f.nodes(lost)...)
	f.auditAll(f.awaitSealing(), w, c)
}

// Each recorder in turn is the only one whose disk survives, so each must have come to hold everything.
func TestLastCopy(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	spans := f.awaitSealing()
	for survivor := range 3 {
		for _, cluster := range clusters {
			f.awaitRecorders(cluster)
		}
		time.Sleep(2 * epoch) // the third copy follows the other two
		for _, cluster := range clusters {
			doomed := slices.Delete(f.nodes(func(n node) bool { return n.Kind == "recorder" && n.Cluster == cluster }), survivor, survivor+1)
			freeze(doomed...)
			for _, n := range doomed {
				f.note("empty recorder", n.Name)
				tamper(n, f.empty)
			}
		}
		if window, o := f.pull(spans[0], "--wait", healing.String()); o.code != 0 {
			t.Errorf("LOST: one copy of %v survives: %v", spans[0], o)
		} else {
			f.audit(window, c)
		}
	}
	f.awaitSealing()
	w.stop()
}
