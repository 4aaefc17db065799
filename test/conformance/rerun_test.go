package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

type doubt struct {
	Process, Peer, Why string
	First              format.EventID
	Decisive           bool
}

// A derived is a rerun that has passed check, and has been replayed.
type derived struct {
	Assumed, Unanswered []doubt
	Premises            []string
	window              *window.Window
	processes           []replayed
}

func rerun(t *testing.T, w *window.Window, event format.EventID, by time.Duration, flags ...string) (d derived) {
	t.Helper()
	dir := w.Dir() + ".rerun"
	args := append([]string{"rerun", w.Dir(), "--json", "-o", dir, fmt.Sprintf("--delay=%v=%v", event, by)}, flags...)
	reprise(t, args...).expect(t, 0).decode(t, &d)
	reprise(t, "check", dir).expect(t, 0)
	d.window, d.processes = windowtest.Open(t, dir), replay(t, dir)
	return d
}

func process(w *window.Window, name string) *window.Process {
	return w.Processes[slices.IndexFunc(w.Processes, func(p *window.Process) bool { return p.Name == name })]
}

// deliveries lists the messages that reach a process.
func deliveries(t *testing.T, w *window.Window, name string) (all []abi.Record) {
	for r := range events(t, w, process(w, name)) {
		if format.IsDelivery(r) {
			all = append(all, *r)
		}
	}
	return all
}

// carriesOn delays a message a third of the way through a server's load, and requires that the
// simulated kernel keeps the programs at work. They check their own bytes, and stop if one is wrong.
func carriesOn(t *testing.T, w *window.Window) derived {
	t.Helper()
	const by = 3 * time.Millisecond
	was := deliveries(t, w, "server")
	late, end := was[len(was)/3], was[len(was)*2/3]
	length := time.Duration(end.Time-late.Time) * time.Microsecond
	d := rerun(t, w, process(w, "server").Event(late.Seq), by, "--for", length.String())

	for i, p := range d.window.Processes {
		for r := range events(t, d.window, p) {
			if r.Kind == abi.Exit {
				t.Errorf("%s ended in the rerun with %d: %.500s\nassumed: %+v", p.Name, r.Result, d.processes[i].stderr, d.Assumed)
			}
		}
	}
	is := deliveries(t, d.window, "server")
	t.Logf("the server took %d messages after the change, and %d in the same %v live", len(is)-len(was)/3, len(was)/3, length)
	if after := len(is) - len(was)/3; after < len(was)/6 {
		t.Errorf("the server took %d messages after the change, and %d in the same time live: %+v", after, len(was)/3, d.Unanswered)
	}
	return d
}

func TestRerunCarriesOn(t *testing.T) {
	// These need what a rerun does not model: signals between processes, passed descriptors, and netlink.
	beyond := []string{"signals", "descriptors", "dns"}
	each(t, func(p program) bool { return p.pair && !slices.Contains(beyond, p.name) }, func(t *testing.T, p program) {
		_, w := p.record(t, usual, "")
		carriesOn(t, w)
	})
}

func TestRerunKeepsServingOutsideClients(t *testing.T) {
	served := []string{"tcp", "tls", "unix", "udp", "http1", "h2c", "http2", "grpc", "grpctls"}
	each(t, func(p program) bool { return slices.Contains(served, p.name) }, func(t *testing.T, p program) {
		_, w := p.record(t, usual, "client")
		if d := carriesOn(t, w); len(d.Unanswered) > 0 {
			t.Errorf("unanswered: %+v", d.Unanswered)
		}
	})
}

func TestRerunMakesPipesSocketPairsAndCopiesOfSockets(t *testing.T) {
	t.Parallel()
	_, w := program{name: "copies", from: plain, pair: true}.record(t, usual, "client")
	first := deliveries(t, w, "server")[0] // which comes before any pair is made
	d := rerun(t, w, process(w, "server").Event(first.Seq), time.Millisecond)
	if served := strings.Count(d.processes[0].stdout, "served"); served < 50 || len(d.Unanswered) > 0 {
		t.Errorf("the server answered %d of 50 requests: %+v\n%.300s", served, d.Unanswered, d.processes[0].stderr)
	}
}

// The server sends no reply while an item is held, and the client's recorded pings keep coming.
func TestRerunKeepsAnOutsideClientWhosePingsComeBeforeTheReplies(t *testing.T) {
	t.Parallel()
	_, w := program{name: "grpcpings", from: borrowed, pair: true}.record(t, usual, "client")
	was := deliveries(t, w, "server")
	until := func(i int) time.Duration { return time.Duration(was[i].Time-was[10].Time) * time.Microsecond }
	d := rerun(t, w, process(w, "server").Event(was[10].Seq), until(50), "--for", until(250).String())
	if is := deliveries(t, d.window, "server"); len(is) < 50 || len(d.Unanswered) > 0 {
		t.Errorf("the server took %d of 250 items: %+v\n%.300s", len(is), d.Unanswered, d.processes[0].stderr)
	}
	if !slices.ContainsFunc(d.Assumed, func(d doubt) bool { return strings.Contains(d.Why, "pings") }) {
		t.Errorf("the pings are not among what is assumed: %+v", d.Assumed)
	}
}

// The program writes A and then B to one row, and reads it. If A is late enough to land last,
// PostgreSQL would have answered A; the recording only knows B, and must not pass that off.
func TestRerunOwnsUpToWhatItAssumes(t *testing.T) {
	t.Parallel()
	p := named("lastwrite")
	_, w := p.record(t, usual, "")
	writesIn := func(w *window.Window) []abi.Record {
		return slices.DeleteFunc(deliveries(t, w, p.name), func(r abi.Record) bool {
			return string(r.Data) != "POST /write" || r.Flags&abi.Reply != 0
		})
	}
	writes := writesIn(w)
	a, b := writes[len(writes)/4*2], writes[len(writes)/4*2+1]
	gap := time.Duration(b.Time-a.Time) * time.Microsecond
	fromPostgres := func(d doubt) bool { return strings.HasSuffix(d.Peer, ":"+postgresPort) }

	// A short delay keeps the order, but even then the server's answer at another time is a guess.
	// A rerun that is a little quicker than the live run may get to a round that was never recorded.
	d := rerun(t, w, w.Processes[0].Event(a.Seq), gap/10)
	isLate := func(d doubt) bool { return fromPostgres(d) && strings.Contains(d.Why, "ms late") }
	if !slices.ContainsFunc(d.Assumed, isLate) {
		t.Errorf("a late write's recorded answer was not called assumed: %+v", d.Assumed)
	}
	isOfOrder := func(d doubt) bool {
		return fromPostgres(d) && !isLate(d) && !strings.Contains(d.Why, "a write to this store that has moved")
	}
	doubts := slices.Concat(d.Unanswered, slices.DeleteFunc(d.Assumed, func(d doubt) bool { return !isOfOrder(d) }))
	again := writesIn(d.window)
	for _, doubt := range doubts {
		if len(again) <= len(writes) || doubt.First.Seq < again[len(writes)].Seq {
			t.Errorf("the database was asked the same things in the same order, yet: %+v", doubt)
		} else {
			t.Logf("beyond the recording: %+v", doubt)
		}
	}
	d = rerun(t, w, w.Processes[0].Event(a.Seq), 2*gap)
	if !slices.ContainsFunc(d.Assumed, isOfOrder) {
		t.Errorf("the writes were reordered, and the database's answers were not called assumed for that: %+v", d.Assumed)
	}
	if !strings.Contains(d.processes[0].stdout, "B then A") {
		t.Errorf("the writes were not reordered:\n%s", d.processes[0].stdout)
	}
}
