package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// In random fleets, a story passes from process to process, and some hosts are silent or have lost frames.
// Each event has a second to itself, and its number is that second's.
func TestASearchReplaysOrListsAllThatNoHostScannedAndLosesNoMessage(t *testing.T) {
	const hosts, perHost, epochs, length = 9, 3, 3, 20
	skippedAny := 0
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var silent [hosts]bool
		for range dice.IntN(4) {
			silent[dice.IntN(hosts)] = true
		}
		w := &Widening{Gap: 5 * time.Second, SpareEvents: 4 * 3 * length * (seed % 5), scanner: &scanner{source: &fakeCaches{}, failed: map[hostid.ID]string{}}}
		w.latest = &scan{Coverage: &caches.Coverage{
			From: second, To: epochs * length * second, Scanned: map[format.ProcessID]caches.Ranges{}, Accounts: map[hostid.ID]*caches.Account{},
		}}
		m, planned := &window.Manifest{From: w.latest.From, To: w.latest.To}, map[format.ProcessID]*window.Process{}
		for i := range hosts * perHost {
			p := &window.Process{Process: format.Process{ID: format.ProcessID(i + 1), Name: fmt.Sprint("p", i), Host: fmt.Sprint("h", i/perHost)}}
			for seq := uint64(1); seq <= epochs*length; seq++ {
				at := int64(seq) * second
				if seq%length == 1 {
					p.Segments = append(p.Segments, &window.Segment{Process: p, Checkpoint: seq, First: seq, From: at})
				}
				s := p.Segments[len(p.Segments)-1]
				s.Last, s.To, s.Logs = seq, at, append(s.Logs, window.Part{Last: seq, From: at, To: at})
				if !silent[i/perHost] && dice.IntN(400) > 0 {
					w.latest.Scanned[p.ID] = w.latest.Scanned[p.ID].With(caches.Range{First: seq, Last: seq})
				}
			}
			switch {
			case !silent[i/perHost]:
				w.latest.Accounts[p.HostID()] = &caches.Account{Listed: seal.Stretches{{From: m.From, To: m.To}}}
			case seed%2 == 0:
				w.scanner.failed[p.HostID()] = "the host did not answer"
			default:
				w.latest.Accounts[p.HostID()] = new(caches.Account)
			}
			m.Processes, planned[p.ID] = append(m.Processes, p), p
		}

		var story []caches.Hit // both ends of each message
		from := format.ProcessID(1 + slices.Index(silent[:], false)*perHost)
		for seq := uint64(2 + dice.IntN(40)); len(story) < 12; seq++ {
			to := format.ProcessID(1 + dice.IntN(hosts*perHost))
			if seq%length != 1 {
				story = append(story, caches.Hit{Process: from, Peer: to, Seq: seq, Time: int64(seq) * second}, caches.Hit{Process: to, Peer: from, Seq: seq, Time: int64(seq) * second})
				from = to
			}
		}
		for _, h := range story {
			if w.latest.Covers(h.Process, h.Seq, h.Seq) {
				w.latest.hits = append(w.latest.hits, h)
			}
		}

		isReplayed := func(id format.ProcessID, seq uint64) bool { return w.suspects.chosen[idOf(planned[id].Segment(seq))] }
		w.swept.followed = true
		for again := true; again; {
			w.addSuspects(m, planned, func(*window.Segment) bool { return true })
			var leads []caches.Lead
			for _, h := range story {
				if isReplayed(h.Process, h.Seq) {
					leads = append(leads, caches.Lead{Peer: h.Peer, Time: h.Time})
				}
			}
			again, _, _ = new(Catalog).Follow(t.Context(), w, leads)
		}

		for _, h := range story {
			if !isReplayed(h.Process, h.Seq) {
				t.Errorf("seed %d: %+v is not replayed", seed, h)
			}
		}
		gaps, _ := w.suspects.describeSkipped(seal.Stretch{From: m.From, To: m.To})
		skippedAny += min(len(gaps), 1)
		replayed := uint64(0) // the events of unscanned segments, on hosts that answer
		for id, p := range planned {
			for _, s := range p.Segments {
				if !silent[(id-1)/perHost] && len(w.latest.uncovered(s)) > 0 && w.suspects.chosen[idOf(s)] {
					replayed += s.Last - s.First
				}
			}
		}
		for _, s := range w.suspects.skipped {
			isSilent := silent[(s.process.ID-1)/perHost]
			if w.isNamed(s, w.suspects.leads) || !isSilent && replayed+length-1 <= w.SpareEvents/4 {
				t.Errorf("seed %d: %+v is skipped, though it is named, or its host answers and there is room for it", seed, s)
			}
		}
		for id, p := range planned {
			for seq := uint64(1); seq <= epochs*length; seq++ {
				isListed := slices.ContainsFunc(gaps, func(g window.Gap) bool { return g.ID == id && g.Overlaps(int64(seq)*second, int64(seq)*second) })
				if isListed && isReplayed(id, seq) || !isListed && seq%length != 1 && !w.latest.Covers(id, seq, seq) && !isReplayed(id, seq) {
					t.Fatalf("seed %d: event %d of %s is wrongly listed or left out: %v", seed, seq, p.Name, gaps)
				}
			}
		}
	}
	if skippedAny < 100 {
		t.Errorf("only %d searches skipped anything", skippedAny)
	}
}

// largeFleet has 1,000 processes, each on a host of its own, with one segment of so many events. The story has a hit in the last.
func largeFleet(events uint64, silent, cores int) (w *Widening) {
	w = &Widening{Gap: 5 * time.Second, SpareEvents: threshold.Of.SpareEvents, Cores: cores, scanner: &scanner{source: &fakeCaches{}, failed: map[hostid.ID]string{}}}
	w.latest = &scan{Coverage: &caches.Coverage{From: second, To: 60 * second, Scanned: map[format.ProcessID]caches.Ranges{}, Accounts: map[hostid.ID]*caches.Account{}}}
	m, planned := &window.Manifest{From: w.latest.From, To: w.latest.To}, map[format.ProcessID]*window.Process{}
	for i := range 1000 {
		p := &window.Process{Process: format.Process{ID: format.ProcessID(i + 1), Name: fmt.Sprint("p", i), Host: fmt.Sprint("h", i)}}
		p.Segments = []*window.Segment{{Process: p, Checkpoint: 1, First: 1, Last: events, From: m.From, To: m.To}}
		p.Segments[0].Logs = []window.Part{{Last: events, From: m.From, To: m.To}}
		if w.latest.Accounts[p.HostID()] = new(caches.Account); i >= silent {
			w.latest.Accounts[p.HostID()].Listed, w.latest.Scanned[p.ID] = seal.Stretches{{From: m.From, To: m.To}}, caches.Ranges{{First: 1, Last: events}}
		}
		m.Processes, planned[p.ID] = append(m.Processes, p), p
	}
	w.latest.hits = []caches.Hit{{Process: 1000, Seq: 2, Time: 30 * second}}
	w.addSuspects(m, planned, func(*window.Segment) bool { return true })
	return w
}

func TestASilentHostsProcessesAreReplayedIfTheCoresCanAffordThat(t *testing.T) {
	perCore := threshold.Of.SparePerCore
	for name, c := range map[string]struct{ silent, cores, skipped int }{
		"one host":                       {5, 8, 0},
		"more than its cores can do":     {50, 8, 10},
		"more than one machine can hold": {300, 256, 300},
		"yesterday's fleet, on workers":  {999, 256, 0},
	} {
		if w := largeFleet(perCore/5+1, c.silent, c.cores); len(w.suspects.skipped) != c.skipped {
			t.Errorf("of %s, %d processes are skipped, and not %d", name, len(w.suspects.skipped), c.skipped)
		}
	}
}
