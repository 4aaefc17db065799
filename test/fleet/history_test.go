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
	Linking, Reply, Unlinked              bool
	Time                                  time.Time
	SentAt                                string `json:"sent_at"`
	DeliveredAt                           string `json:"delivered_at"`
	RepliedAt                             string `json:"replied_at"`
	RequestedAt                           string `json:"requested_at"`
	BegunAt                               string `json:"begun_at"`
}

func (m mention) isPending() bool {
	return m.Unlinked || m.DeliveredAt != "" && !m.Reply && m.RepliedAt == ""
}

func (m mention) isPart() bool { return m.BegunAt != "" }

type history struct {
	Events    []mention
	Missing   []lack
	Unscanned []string
	Replayed  int `json:"replayed_processes"`
}

// comparable returns the mentions that hold the text within the whole window's time. It leaves out their stamps, which each window corrects for itself.
// Those also decide whether a body is listed at its head or by its parts, so a true part stands for the story's whole message.
func (s story) comparable(mentions []mention) []mention {
	mentions = slices.DeleteFunc(slices.Clone(mentions), func(m mention) bool { return m.Linking || m.Time.After(s.whole.To.Add(-blur)) })
	for i, m := range mentions {
		isItsMessage := func(whole mention) bool {
			return whole.ID == m.BegunAt && strings.Contains(whole.Body, strings.TrimPrefix(m.Body, "..."))
		}
		if at := slices.IndexFunc(s.mentions, isItsMessage); at >= 0 {
			mentions[i] = s.mentions[at]
		}
		mentions[i].Time = time.Time{}
	}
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

// newStory stages a story, all of whose calls end well within a window, which lists each of their messages whole.
func (f *fleet) newStory() story {
	s := story{fleet: f}
	f.eventually("a shipment's story has ended", func() bool {
		race := f.collide()
		s.shipment, s.whole = race.Shipment, f.pull(span{From: race.First.Sent.Add(-blur), To: time.Now().Add(epoch)})
		s.mentions = list[mention](f, f.ok("find", s.whole.path, s.shipment))
		s.during = span{From: s.mentions[0].Time, To: s.mentions[len(s.mentions)-1].Time}
		return s.whole.To.Sub(s.during.To) > 2*blur && !slices.ContainsFunc(s.mentions, mention.isPending) && !slices.ContainsFunc(s.mentions, mention.isPart)
	})
	return s
}

// isTold asks for the story's history, which must list just what find does. Flags override the usual ones.
func (s story) isTold(folder string, flags ...string) history {
	s.Helper()
	around, gap := s.during.From.Format(time.RFC3339Nano), (s.during.To.Sub(s.during.From) + blur).String()
	flags = append([]string{"--around", around, "--gap", gap}, flags...)
	var h history
	s.eventually("no host lags", func() bool {
		h = one[history](s.fleet, s.ok(append([]string{"history", s.shipment, "-o", s.path(folder)}, flags...)...))
		return !slices.ContainsFunc(h.Missing, func(l lack) bool { return !l.From.After(s.whole.To) && !l.To.Before(s.whole.From) })
	})
	if got, want := s.comparable(h.Events), s.comparable(s.mentions); !slices.Equal(got, want) {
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

// damageCache rewrites each file of frames in an agent's cache.
func (f *fleet) damageCache(agent node, damage func(frames []byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(agent.DataDir, "cache", "*.frames"))
	if err != nil || len(paths) == 0 {
		f.Fatalf("%s has no cache: %v", agent.Name, err)
	}
	for _, path := range paths {
		f.must(os.WriteFile(path, damage([]byte(f.read(path))), 0o600))
	}
}

func TestAHistoryFetchesOnlyItsStoryWhateverBecomesOfTheCaches(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 24, "outgrow_after: 0s", "search_when_busy: true")
	f.pull(next(2 * blur)) // so that a window can begin before the story
	var s story
	var h history
	f.eventually("every host has scanned a story's time", func() bool {
		s = f.newStory()
		h = s.isTold("lazy", "--within", (s.during.To.Sub(s.during.From) + 2*blur).String()) // a frame of an earlier try may be lost
		return len(h.Unscanned) == 0
	})
	bystanders := slices.DeleteFunc(f.services(), func(n node) bool { return s.hasProcess(n.Name) })
	if len(bystanders) == 0 || h.Replayed != len(f.services())-len(bystanders) {
		t.Fatalf("%d processes were replayed, though %d of %d are not in the story", h.Replayed, len(bystanders), len(f.services()))
	}
	if wide := s.isTold("wide"); len(wide.Unscanned) == 0 && wide.Replayed != h.Replayed {
		t.Errorf("by default %d processes were replayed, and not the story's %d", wide.Replayed, h.Replayed)
	}
	for _, command := range []string{"check", "replay"} {
		missing := one[struct{ Missing []lack }](f, f.ok(command, f.path("lazy"))).Missing
		if !slices.ContainsFunc(missing, func(l lack) bool { return l.Process == bystanders[0].Name }) {
			t.Errorf("%s does not say that the window lacks %s: %+v", command, bystanders[0].Name, missing)
		}
	}

	s.isTold("from-afar", "--around", s.during.To.Add(epoch).Format(time.RFC3339Nano))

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
	if found := list[mention](f, f.ok("find", f.path("lazy"), s.shipment)); !slices.Equal(s.comparable(found), s.comparable(s.mentions)) {
		t.Errorf("find in the lazy window has %+v", found)
	}
	type trace struct{ Spans []struct{ ID, Parent string } }
	if got, want := one[trace](f, f.ok("trace", f.path("lazy"), sent.ID)), one[trace](f, f.ok("trace", s.whole.path, sent.ID)); len(want.Spans) < 3 || !slices.Equal(got.Spans[:3], want.Spans[:3]) {
		t.Errorf("the trace in the lazy window is %v, and in the whole one %v", got, want)
	}
	f.ok("rerun", f.path("lazy"), "--delay", sent.ID+"=20ms", "--for", "200ms", "-o", f.path("rerun"))
	f.ok("diff", f.path("lazy"), f.path("rerun"))

	// One cache has bits flipped, one is cut short, and one is deleted.
	agents := f.nodes("agent-")
	f.damageCache(agents[0], func(frames []byte) []byte {
		for at := 0; at < len(frames); at += len(frames)/50 + 1 {
			frames[at] ^= 4
		}
		return frames
	})
	f.damageCache(agents[1], func(frames []byte) []byte { return frames[:len(frames)/4] })
	f.must(os.Rename(filepath.Join(agents[2].DataDir, "cache"), f.path("deleted")))
	named := func(h history, agent node) bool {
		return slices.ContainsFunc(h.Unscanned, func(line string) bool { return strings.HasPrefix(line, agent.Host+": ") })
	}
	if h := s.isTold("damaged", "--gap", "1h", "--within", (s.during.To.Sub(s.during.From) + blur).String()); !named(h, agents[2]) {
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
