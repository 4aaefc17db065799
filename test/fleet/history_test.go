package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A mention is what history and find must agree on.
type mention struct {
	ID, Process, Kind, Peer, Method, Body string
	Linking                               bool
	SentAt                                string `json:"sent_at"`
	DeliveredAt                           string `json:"delivered_at"`
	RepliedAt                             string `json:"replied_at"`
	RequestedAt                           string `json:"requested_at"`
}

type history struct {
	Events    []mention
	Missing   []lack
	Unscanned []string
	Replayed  int `json:"replayed_processes"`
}

func byID(mentions []mention) []mention {
	mentions = slices.DeleteFunc(slices.Clone(mentions), func(m mention) bool { return m.Linking })
	slices.SortStableFunc(mentions, func(a, b mention) int { return strings.Compare(a.ID, b.ID) })
	return mentions
}

// A story is all that holds a shipment's id, in time that is sealed.
type story struct {
	*fleet
	shipment string
	during   span
	whole    window
	mentions []mention // in the stored order
}

func (f *fleet) newStory() story {
	race := f.collide()
	s := story{fleet: f, shipment: race.Shipment}
	f.eventually("the shipment's story has ended", func() bool {
		s.whole = f.pull(span{From: race.First.Sent.Add(-epoch), To: time.Now().Add(epoch)})
		answer := f.ok("find", s.whole.path, s.shipment)
		times := list[message](f, answer)
		s.mentions, s.during = list[mention](f, answer), span{From: times[0].Time, To: times[len(times)-1].Time}
		return s.whole.To.Sub(s.during.To) > epoch/2
	})
	return s
}

// isTold asks for the story's history, which must list just what find does.
func (s story) isTold(folder string) history {
	s.Helper()
	around, reach := s.during.From.Format(time.RFC3339Nano), (s.during.To.Sub(s.during.From) + epoch/2).String()
	var h history
	s.eventually("no host lags", func() bool {
		h = one[history](s.fleet, s.ok("history", s.shipment, "--around", around, "--gap", "1h", "--within", reach, "-o", s.path(folder)))
		return !slices.ContainsFunc(h.Missing, func(l lack) bool { return !l.From.After(s.whole.To) && !l.To.Before(s.whole.From) })
	})
	if got, want := byID(h.Events), byID(s.mentions); !slices.Equal(got, want) {
		s.Fatalf("the history in %s is\n%+v\nand find has\n%+v", folder, got, want)
	}
	return h
}

func (s story) hasProcess(name string) bool {
	return slices.ContainsFunc(s.mentions, func(m mention) bool { return m.Process == name })
}

// hasTheSameState checks an event's state in a folder against the whole window's.
func (s story) hasTheSameState(folder, event string) {
	s.Helper()
	type state struct {
		Digest string `json:"state_digest"`
	}
	if got, want := one[state](s.fleet, s.ok("state", s.path(folder), event)), one[state](s.fleet, s.ok("state", s.whole.path, event)); got != want {
		s.Errorf("at %s, %s has the state %v, and the whole window %v", event, folder, got, want)
	}
}

func TestAHistoryFetchesOnlyItsStoryWhateverBecomesOfTheCaches(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 24, "outgrow_after: 0s", "search_when_busy: true")
	var s story
	var h history
	f.eventually("every host has scanned a story's time", func() bool {
		s = f.newStory()
		h = s.isTold("lazy")
		return len(h.Unscanned) == 0
	})
	bystanders := slices.DeleteFunc(f.services(), func(n node) bool { return s.hasProcess(n.Name) })
	if len(bystanders) == 0 || h.Replayed != len(f.services())-len(bystanders) {
		t.Fatalf("%d processes were replayed, though %d of %d are not in the story", h.Replayed, len(bystanders), len(f.services()))
	}
	for _, command := range []string{"check", "replay"} {
		missing := one[struct{ Missing []lack }](f, f.ok(command, f.path("lazy"))).Missing
		if !slices.ContainsFunc(missing, func(l lack) bool { return l.Process == bystanders[0].Name }) {
			t.Errorf("%s does not say that the window lacks %s: %+v", command, bystanders[0].Name, missing)
		}
	}

	// Other commands fetch what they need.
	from := s.during.From.Format(time.RFC3339Nano)
	elsewhere := list[message](f, f.ok("events", s.whole.path, "--process", bystanders[0].Name, "--kind", "checkpoint", "--to", from))
	first, last, other := s.mentions[0].ID, s.mentions[len(s.mentions)-1].ID, elsewhere[len(elsewhere)-1].ID
	s.hasTheSameState("lazy", last)
	s.hasTheSameState("lazy", other)
	sent := s.mentions[slices.IndexFunc(s.mentions, func(m mention) bool { return m.DeliveredAt != "" })]
	if why := one[struct{ Relation string }](f, f.ok("why", f.path("lazy"), sent.ID, sent.DeliveredAt)); why.Relation != "before" {
		t.Errorf("a send is %s its delivery", why.Relation)
	}
	if why := one[struct{ Relation string }](f, f.ok("why", f.path("lazy"), other, last)); why.Relation == "after" {
		t.Errorf("%s is after %s", other, last)
	}
	if found := list[mention](f, f.ok("find", f.path("lazy"), s.shipment)); !slices.Equal(byID(found), byID(s.mentions)) {
		t.Errorf("find in the lazy window has %+v", found)
	}
	f.ok("rerun", f.path("lazy"), "--delay", sent.ID+"=20ms", "--for", "200ms", "-o", f.path("rerun"))
	f.ok("diff", f.path("lazy"), f.path("rerun"))

	// One cache has bits flipped, one is cut short, and one is deleted.
	agents, caches := f.nodes("agent-"), &cachedWindow{fleet: f}
	caches.damage(agents[0], "*", flipBits)
	caches.damage(agents[1], "*.frames", func(file *os.File, size int64) error { return file.Truncate(size / 4) })
	f.must(os.Rename(filepath.Join(agents[2].DataDir, "cache"), f.path("deleted")))
	named := func(h history, agent node) bool {
		return slices.ContainsFunc(h.Unscanned, func(line string) bool { return strings.HasPrefix(line, agent.Host+": ") })
	}
	if h := s.isTold("damaged"); !named(h, agents[2]) {
		t.Errorf("%s has lost its cache, and these are named: %q", agents[2].Host, h.Unscanned)
	}
	s.hasTheSameState("damaged", first)
	f.ok(s.whole.pull(f.path("reads"), "--reads")...)
	if one[struct {
		Cached int `json:"cached_bytes"`
	}](f, f.ok("check", f.path("lazy"))).Cached == 0 {
		t.Error("the lazy window has no cached reads")
	}

	// A host is paused, once all the time that a history covers is sealed.
	f.pull(span{From: s.whole.To, To: s.during.To.Add(2 * epoch)})
	f.signal(syscall.SIGSTOP, agents[0])
	h = s.isTold("paused")
	f.signal(syscall.SIGCONT, agents[0])
	if !named(h, agents[0]) {
		t.Errorf("%s is paused, and these are named: %q", agents[0].Host, h.Unscanned)
	}

	// With no source, a lazy window refuses to pass for the whole.
	f.down()
	f.replaysExactly(window{s.whole.span, f.path("reads")}, f.services())
	f.must(os.RemoveAll(filepath.Join(f.path("lazy"), "cache")))
	if a := f.exits(1, "find", f.path("lazy"), s.shipment, "--config", ""); !strings.Contains(a.stderr, "cannot be fetched") {
		t.Errorf("with no source: %v", a)
	}
	if a := f.ok("find", f.path("lazy"), s.shipment, "--offline"); !strings.Contains(a.stderr, "have not been fetched") {
		t.Errorf("offline: %v", a)
	}
	s.hasTheSameState("lazy", first)
}
