package window

import (
	"cmp"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/parallel"
)

// A Digest is what planning needs of a span's summaries, which is little more than the window's tables.
// It keeps no pointer into a summary's reports, so summaries can be added a few at a time and then freed.
type Digest struct {
	from, to    int64
	processes   map[format.ProcessID]*history
	hosts       map[string]bool // those that account for some of the span
	outside     map[string]bool
	clocks      clockEvidence
	inventories inventories
	// needed has the last event by which a process wrote or read bytes that an epoch's replay must regenerate.
	needed  map[participant]uint64
	uploads format.Uploads
}

// A participant is a process in an epoch.
type participant struct {
	process format.ProcessID
	epoch   int64
}

// A history is all that the summaries say of one process.
type history struct {
	format.Process
	runs    []storedRun // in order of First
	late    []lateRun   // those long after the span, but for the first of them once the runs are in order
	images  map[uint64]format.Image
	callers []format.ProcessID
	latest  format.Report // the Next, Exited and Gap of the one that knows of the most events
	heard   int64         // the Time of its summary
	hosted  int64         // the Since of the summary that gave its host
	lost    string        // why its host lost summaries, if it said so

	// quiet has, for each event that a report awaited, a time through which it had not happened.
	quiet map[uint64]int64
}

type storedRun struct {
	format.Run // without its Heard
	heard      []Heard
	chunk      format.Hash
	inputs     inputs
	// A report counts tags for all of its runs together, so each run gets a share, by its events.
	tagBytes, taggedWrites uint64
}

// A lateRun is what closing a cut needs of a run. A cut in a silence needs minutes of them.
type lateRun struct {
	first, last, segment uint64
	from                 int64
	hole                 *format.Hole
	chunk                format.Hash
}

// lateAfter is how long after a span's end its runs are late, in µs. No window's segment has any such.
const lateAfter = 2 * pairing.MaxSkew

func (r lateRun) stored() storedRun {
	return storedRun{Run: format.Run{First: r.first, Last: r.last, Segment: r.segment, From: r.from, To: r.from, Hole: r.hole}, chunk: r.chunk}
}

func compareRuns(a, b storedRun) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last), slices.Compare(a.chunk[:], b.chunk[:]))
}

// NewDigest returns an empty digest for the window from one time through another.
func NewDigest(from, to int64) *Digest {
	return &Digest{
		from: from, to: to, processes: map[format.ProcessID]*history{},
		hosts: map[string]bool{}, inventories: inventories{}, outside: map[string]bool{}, needed: map[participant]uint64{}, uploads: format.Uploads{},
	}
}

// Add takes in some summaries. They may overlap, repeat earlier ones, and come in any order.
func (d *Digest) Add(summaries []*format.Summary) {
	for _, peer := range format.OutsidePeers(summaries, d.from, d.to) {
		d.outside[peer] = true
	}
	var histories []*history
	reports := map[*history][]reportIn{}
	for _, s := range summaries {
		if s.Since < d.to && s.Time >= d.from {
			d.hosts[s.Host] = true
		}
		d.inventories.add(s, d.from, d.to)
		d.uploads.Add(s)
		d.clocks.add(s, d.from, d.to)
		for i := range s.Reports {
			h := d.historyOf(s, &s.Reports[i])
			if reports[h] == nil {
				histories = append(histories, h)
			}
			reports[h] = append(reports[h], reportIn{&s.Reports[i], s})
		}
	}
	needed := make([]map[participant]uint64, len(histories))
	parallel.For(len(histories), func(i int) {
		h := histories[i]
		if needed[i] = map[participant]uint64{}; reports[h][0].summary.Since <= d.to {
			h.runs = slices.Grow(h.runs, len(reports[h])*17/16) // most have one run
		}
		for _, r := range reports[h] {
			h.add(r.summary, r.Report, d.to, needed[i])
		}
	})
	for _, some := range needed {
		for p, last := range some {
			d.needed[p] = max(d.needed[p], last)
		}
	}
}

// AddStatement takes in only the Statement of a summary.
func (d *Digest) AddStatement(s *format.Summary) { d.inventories.add(s, d.from, d.to) }

// AddUploads takes in only the Uploads of some summaries.
func (d *Digest) AddUploads(summaries []*format.Summary) {
	for _, s := range summaries {
		d.uploads.Add(s)
	}
}

type reportIn struct {
	*format.Report
	summary *format.Summary
}

func (d *Digest) historyOf(s *format.Summary, r *format.Report) *history {
	if d.processes[r.ID] == nil {
		d.processes[r.ID] = &history{Process: r.Process, images: map[uint64]format.Image{}, quiet: map[uint64]int64{}, heard: s.Time - 1, hosted: s.Since}
	}
	return d.processes[r.ID]
}

// add takes in a report. It adds to needed, which is as in a Digest, what the runs up to a time need.
func (h *history) add(s *format.Summary, r *format.Report, to int64, needed map[participant]uint64) {
	if cmp.Or(cmp.Compare(r.Next, h.latest.Next), cmp.Compare(s.Time, h.heard)) > 0 {
		h.latest, h.heard = format.Report{Next: r.Next, Exited: r.Exited, Gap: r.Gap}, s.Time
	}
	if r.HostID() != h.HostID() && isNearerEnd(s.Since, h.hosted, to) { // its machine may be renamed
		h.Host, h.Cluster, h.hosted = r.Host, r.Cluster, s.Since
	}
	// A later agent ships the summaries in a spool of 0.1 again, in a layout that cannot say this.
	h.Legacy = h.Legacy || r.Legacy
	h.lost = max(h.lost, s.Lost)
	if r.Gap == nil {
		h.quiet[r.Next] = max(h.quiet[r.Next], s.Time)
	} else {
		h.quiet[r.Next] = max(h.quiet[r.Next], r.Gap.From-1)
	}
	events := func(run format.Run) uint64 { return run.Last - run.First + 1 }
	var total, done uint64
	for _, run := range r.Runs {
		total += events(run)
	}
	for _, run := range r.Runs {
		share := func(n uint64) uint64 { return n*(done+events(run))/max(total, 1) - n*done/max(total, 1) }
		if run.From > to+lateAfter {
			h.late, h.callers = append(h.late, lateRun{run.First, run.Last, run.Segment, run.From, run.Hole, s.LogOf(r.ID)}), addCallers(h.callers, run.Callers)
			done += events(run)
			continue
		}
		stored := storedRun{Run: run, heard: make([]Heard, len(run.Heard)), chunk: s.LogOf(r.ID), tagBytes: share(r.TagBytes), taggedWrites: share(r.TaggedWrites)}
		for i, heard := range run.Heard {
			stored.heard[i] = Heard{Sender: heard.Sender, Highest: heard.Highest}
			if heard.LastNeeded != 0 && run.From <= to {
				reader, writer := participant{r.ID, run.Epoch}, participant{heard.Sender, run.Epoch}
				needed[reader] = max(needed[reader], run.Last)
				needed[writer] = max(needed[writer], heard.LastNeeded)
			}
		}
		stored.inputs = inputsOf(&run)
		h.callers = addCallers(h.callers, run.Callers)
		stored.Heard, stored.Callers, stored.Answerers = nil, nil, nil
		h.runs, done = append(h.runs, stored), done+events(run)
	}
	for _, image := range r.Images {
		if known, ok := h.images[image.Seq]; !ok || known.Lost != "" {
			h.images[image.Seq] = image
		}
	}
}

// isNearerEnd reports whether one time is nearer to the window's end than another. Any time before the end is nearer than all after it.
func isNearerEnd(t, other, end int64) bool {
	if other < end {
		return other < t && t < end
	}
	return t < other
}

// histories returns those of all processes, in order.
func (d *Digest) histories() []*history {
	all := slices.SortedFunc(maps.Values(d.processes), func(a, b *history) int { return cmp.Compare(a.ID, b.ID) })
	parallel.For(len(all), func(i int) {
		h := all[i]
		for i := range h.runs {
			if frame := d.uploads.Of(&h.Process, &h.runs[i].Run); !frame.IsZero() {
				h.runs[i].inputs = inputs{frame: frame, uploaded: true}
			}
		}
		if len(h.late) > 0 { // the first may tell what became of the events before it
			slices.SortFunc(h.late, func(a, b lateRun) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
			h.runs, h.late = append(h.runs, h.late[0].stored()), h.late[1:]
		}
		slices.SortFunc(h.runs, compareRuns)
	})
	return all
}
