package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// This file chooses the segments that a search replays: those with a hit, and those that their hosts did not scan.
//
// A SILENT host is one that does not answer, or has lost its cache. Its segments replay only once all their senders have, which in
// a large fleet may be most of it. But every message is cached at both ends. So its processes are replayed where a message of the story
// names them, and otherwise the cheapest first, within a budget. The rest are SKIPPED. So are the largest of the other unscanned segments.
// The invariant: each event of a Scanned's time was scanned, is in a suspect, or
// is in a gap that the answer lists. See journal/silent-hosts.md.

type suspects struct {
	chosen  map[segmentID]bool                 // by any step so far
	inStory map[segmentID]bool                 // those of them that have a hit, or that a message names
	events  map[format.ProcessID]caches.Ranges // theirs
	skipped []skipped                          // by the latest
	leads   []caches.Lead                      // that replays have found
	steps   int
	// all says that nothing is to be skipped.
	all bool
}

func (all *suspects) add(s *window.Segment, inStory bool) {
	if all.chosen == nil {
		all.chosen, all.inStory, all.events = map[segmentID]bool{}, map[segmentID]bool{}, map[format.ProcessID]caches.Ranges{}
	}
	all.chosen[idOf(s)], all.inStory[idOf(s)] = true, inStory || all.inStory[idOf(s)]
	all.events[s.Process.ID] = all.events[s.Process.ID].With(caches.Range{First: s.First, Last: s.Last})
}

// has reports whether all of a hit's text is known to be in the chosen segments.
func (all *suspects) has(h caches.Hit) bool {
	return h.Began == 0 && all.events[h.Process].Cover(caches.Range{First: h.Seq, Last: h.Seq})
}

// A skipped is the time of a segment that is neither scanned nor replayed.
type skipped struct {
	process format.Process
	times   seal.Stretches
	why     string // its host did not scan it
}

// NotSearched begins the cause of a gap that a history has skipped.
const NotSearched = "no message of the story names it, and its host could not search it: "

// addSuspects adds those of the latest scan. It names the hosts that did not scan all of their exact segments.
func (w *Widening) addSuspects(m *window.Manifest, planned map[format.ProcessID]*window.Process, holds func(*window.Segment) bool) []string {
	full, all := w.latest, &w.suspects
	// The sweep began earlier, and so has the texts that began before the latest scan did.
	hits := slices.Concat(full.hits, full.replies, w.swept.hits)
	leads := slices.Clone(all.leads)
	for _, h := range hits {
		if h.Peer != 0 {
			leads = append(leads, caches.Lead{Peer: h.Peer, Time: h.Time})
		}
	}
	for id, hits := range byProcess(hits) {
		if p := planned[id]; p != nil {
			for _, s := range p.Segments {
				if slices.ContainsFunc(hits, func(h caches.Hit) bool { return isNear(s, h) }) {
					all.add(s, true)
				}
			}
		}
	}

	type candidate struct {
		*window.Segment
		skipped
		needsSenders bool
	}
	var rest []candidate
	unscanned, named := map[*window.Process]bool{}, map[string]bool{}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			times := full.uncovered(s)
			if !holds(s) || len(times) == 0 {
				continue
			}
			silence := w.silence(p.HostID(), times)
			why := cmp.Or(silence, "its cache lacks some of that time, or some of it takes a replay to decode")
			if !s.IsExact() {
				why = "what is recorded at the messages level is not cached"
			} else if w.scanner.source != nil {
				named[p.Host+": "+why] = true
			}
			rest, unscanned[p] = append(rest, candidate{s, skipped{p.Process, times, why}, silence != "" && s.IsExact()}), true
		}
	}
	// With no hits nothing is named, and where most processes are unscanned too little is.
	const smallShare = 4 // of SpareEvents, which a step may cost with no more reason than that it is cheap
	spare := w.SpareEvents / smallShare
	events, mostUnscanned := m.CountEvents(m.From, m.To), 2*len(unscanned) > len(m.Processes)
	w.mostUnscanned = mostUnscanned
	isHopeless := mostUnscanned && events > w.mostReplayed()
	mustSearch := all.all || w.Thorough || !isHopeless && (len(hits) == 0 && all.steps == 0 || mostUnscanned)
	maySkip := !mustSearch && events > spare
	all.skipped, all.steps = nil, all.steps+1
	slices.SortStableFunc(rest, func(a, b candidate) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
	silent := map[*window.Process]bool{}
	for _, u := range rest {
		silent[u.Process] = silent[u.Process] || u.needsSenders
	}
	budget := w.newBudget(m, spare, count(silent))
	for _, u := range rest {
		isNeeded := !maySkip || all.chosen[idOf(u.Segment)] || w.isNamed(u.skipped, leads)
		if !isNeeded && !budget.affords(u.Segment, u.needsSenders) {
			continue
		}
		inStory := w.isNamed(u.skipped, slices.DeleteFunc(slices.Clone(leads), func(l caches.Lead) bool { return l.Peer == 0 }))
		// A text, or a call and its reply, may lie across a checkpoint.
		for _, near := range u.Process.Segments {
			if near.To >= u.times[0].From-caches.Margin && near.From <= u.times[len(u.times)-1].To+caches.Margin {
				all.add(near, inStory)
			}
		}
	}
	for _, u := range rest {
		if !all.chosen[idOf(u.Segment)] {
			all.skipped = append(all.skipped, u.skipped)
		}
	}
	return slices.Sorted(maps.Keys(named))
}

// mostReplayed is how many events a step may have for all of it to be replayed, because most hosts could not scan it.
func (w *Widening) mostReplayed() uint64 {
	const times = 5
	return max(threshold.Of.MostReplayed, times*threshold.Of.SparePerCore*uint64(w.Cores))
}

// A replayBudget is what one step may spend on the segments that nothing names.
type replayBudget struct {
	events, largest uint64                                                // in all, and of one segment, since the answer waits for the longest replay
	senders         func(*window.Segment, window.Cover) []*window.Segment // nil if none that needs its senders is replayed
	counted         map[*window.Segment]bool
}

// newBudget is given the least that it may be, and how many processes are on silent hosts.
func (w *Widening) newBudget(m *window.Manifest, least uint64, silent int) *replayBudget {
	const mostSilent = 100 // those that need each other must fit on one machine
	b := &replayBudget{events: max(least, threshold.Of.SparePerCore*uint64(w.Cores)), largest: 2 * least, counted: map[*window.Segment]bool{}}
	if w.Cores > 0 && silent <= mostSilent {
		b.senders = m.Senders()
	}
	return b
}

// affords reports whether a segment fits in what is left, and takes its cost if so. A sender is replayed once for all its readers.
func (b *replayBudget) affords(s *window.Segment, needsSenders bool) bool {
	if needsSenders && b.senders == nil || s.Events() > b.largest {
		return false
	}
	cost, senders := s.Last-s.First, []*window.Segment(nil)
	if needsSenders {
		senders = slices.DeleteFunc(b.senders(s, window.CoversAll), func(sender *window.Segment) bool { return b.counted[sender] })
	}
	for _, sender := range senders {
		cost += sender.Events()
	}
	if cost > b.events {
		return false
	}
	for _, sender := range senders {
		b.counted[sender] = true
	}
	b.events -= cost
	return true
}

func count[K comparable](set map[K]bool) (n int) {
	for _, is := range set {
		if is {
			n++
		}
	}
	return n
}

func byProcess(hits []caches.Hit) map[format.ProcessID][]caches.Hit {
	grouped := map[format.ProcessID][]caches.Hit{}
	for _, h := range hits {
		grouped[h.Process] = append(grouped[h.Process], h)
	}
	return grouped
}

// isNear reports whether a segment has a hit of its process, or some piece of its text, or may have the rest of its call.
func isNear(s *window.Segment, h caches.Hit) bool {
	return s.First <= h.Seq && h.Seq <= s.Last || s.To >= cmp.Or(h.Began, h.Time)-caches.Margin && s.From <= h.Time+caches.Margin
}

// silence returns why a host was silent on some times that the latest scan did not cover, or "" if it was not.
func (w *Widening) silence(host hostid.ID, times seal.Stretches) string {
	account := w.latest.Accounts[host]
	if why := w.scanner.failure(host); why != "" && account == nil {
		return why
	}
	if account != nil && len(account.Listed.Within(times[0].From, times[len(times)-1].To)) == 0 {
		return "its cache does not reach that time"
	}
	return ""
}

// isNamed reports whether any of some leads may end in what would be skipped.
func (w *Widening) isNamed(s skipped, leads []caches.Lead) bool {
	reach := max(w.margin(), caches.Margin)
	return slices.ContainsFunc(leads, func(l caches.Lead) bool {
		return (l.Peer == 0 || l.Peer == s.process.ID) && len(s.times.Within(l.Time-reach, l.Time+reach)) > 0
	})
}

// describeSkipped returns a gap for each segment that is skipped within some time, and a sentence for each host.
func (all *suspects) describeSkipped(within seal.Stretch) (gaps []window.Gap, sentences []string) {
	names := map[string][]string{}
	for _, s := range all.skipped {
		if times := s.times.Within(within.From, within.To); len(times) > 0 {
			gaps = append(gaps, window.NewGap(s.process, times[0].From, times[len(times)-1].To, format.LevelMissing, NotSearched+s.why))
			names[s.process.Host] = append(names[s.process.Host], s.process.Name)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(names)) {
		sentences = append(sentences, fmt.Sprintf("in %s, on %s: their output, and what they exchanged with each other or with the outside, were not searched; %s",
			someOf(names[host]), host, askForReplay))
	}
	return gaps, sentences
}

const askForReplay = "--thorough has that replayed"

// someOf lists the first few of some names.
func someOf(names []string) string {
	const most = 8
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if more := len(names) - most; more > 0 {
		names = append(names[:most], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
