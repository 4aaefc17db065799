package fleet

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

const hostless = `checkpoint_every: 4s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [$PEER, serve, server, "tcp://127.0.0.1:$PORT", "udp://127.0.0.1:$PORT"]}
  - {name: caller, host: us-1, command: [$PEER, call, caller, "tcp://:$PORT", "udp://:$PORT"]}
`

// An address such as ":7001" is 0.0.0.0 to Go, which the kernel takes to mean 127.0.0.1.
func TestAnAddressWithNoHostReachesARecordedProcess(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	f.must(err)
	_, port, _ := strings.Cut(l.Addr().String(), ":")
	f.must(l.Close())
	f.start(strings.NewReplacer("$PEER", program("peer"), "$PORT", port).Replace(hostless))
	answers := func(path, network string) int { return strings.Count(f.read(path), "msg=heard over="+network) }
	live := f.node("caller").Stdout
	f.eventually("the server answers", func() bool { return answers(live, "tcp") > 0 && answers(live, "udp") > 0 })
	time.Sleep(2 * blur)
	w := f.pull(next(epoch))
	f.down()

	type delivery struct{ ID, Peer, Tag string }
	all := list[delivery](f, f.ok("events", w.path, "--kind", "deliver", "--from", w.From.Format(time.RFC3339Nano)))
	if i := slices.IndexFunc(all, func(m delivery) bool { return m.Peer == "outside" || m.Tag == "none" }); i >= 0 {
		t.Fatalf("%s came with no tags", all[i].ID)
	}
	o := f.rerun(w.path, "--faults", f.faultFile(`{kind: delay, to: caller, by: 1ms}`))
	if o.FirstDifference == nil || len(f.assumedBesidesStalls(w, o))+len(o.Unanswered) > 0 {
		t.Errorf("the rerun did not find the server: %+v", o)
	}
	after := list[message](f, f.ok("events", o.path, "--kind", "output", "--process", "caller", "--from", w.From.Format(time.RFC3339Nano)))
	for _, network := range []string{"tcp", "udp"} {
		if !slices.ContainsFunc(after[len(after)/2:], func(m message) bool { return strings.Contains(m.Text, "msg=heard over="+network) }) {
			t.Errorf("the rerun's server stopped answering over %s", network)
		}
	}
}

// assumedBesidesStalls is what a rerun assumes, less what it truthfully says of a busy machine: that it copied a stall,
// where the window shows one. The processes must be ones that are otherwise never quiet for 0.1 s.
func (f *fleet) assumedBesidesStalls(w window, o outcome) (others []string) {
	const stall = 100 * time.Millisecond
	stalled, last := map[string]bool{}, map[string]time.Time{}
	// A stall of a fraction of a millisecond can change the order of two messages. A rerun must then say which it means.
	const hitch = 250 * time.Microsecond
	type moment struct {
		process string
		at      int64
	}
	resumed := map[moment]bool{}
	for _, e := range list[message](f, f.ok("events", w.path, "--all", "--no-text")) {
		if previous, ok := last[e.Process]; ok && e.Time.Sub(previous) >= hitch {
			resumed[moment{e.Process, e.Time.UnixMicro()}] = true
		}
		if previous, ok := last[e.Process]; ok && e.Time.Sub(previous) >= stall {
			stalled[e.Process] = true
		}
		last[e.Process] = e.Time
	}
	for process, at := range last {
		if w.To.Sub(at) >= stall {
			stalled[process] = true
		}
	}
	for _, a := range o.Assumed {
		copied := a.Peer == "its host" && stalled[a.Process] || a.Peer == "the network" && len(stalled) > 0
		crossed := a.Peer == "its host" && resumed[moment{a.Process, a.StallEnded.UnixMicro()}] &&
			(strings.Contains(a.Why, "on the other side of a stall") || strings.Contains(a.Why, "missed a stall"))
		if !copied && !crossed {
			others = append(others, a.Why)
		}
	}
	return others
}
