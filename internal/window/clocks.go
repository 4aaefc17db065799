package window

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/parallel"
)

// Clocks is what the exchanges between agents and recorders showed of the clocks of a window's hosts.
// It is empty in a window from before 0.6.
type Clocks struct {
	// Shared lists the sets of hosts that were proved to run on one kernel, as under `reprise up`.
	Shared [][]string `json:"shared,omitempty"`
	// Unmeasured lists the hosts whose agents logged no exchanges for some of the time.
	Unmeasured []string `json:"unmeasured,omitempty"`
	// Resolution is how far apart the estimate may have put two hosts' clocks, in µs, outside the Blind times. Before 0.8
	// a window stored a figure that passed over such times without listing them, under another name, which is not read.
	Resolution int64 `json:"accuracy,omitempty"`
	// Blind lists the times in which no exchange placed a host's clock.
	Blind []BlindTime `json:"blind,omitempty"`
	// ClosedByWatermark says that the cut was closed with no assumption about the clocks' rates.
	ClosedByWatermark bool `json:"closed,omitempty"`
	// Unclosed lists the hosts whose logs or exchanges after the cut were lacking.
	Unclosed []string `json:"unclosed,omitempty"`
	// Unlogged names the processes, or their places, that may have read a write of the window's in a log before its start that is lacking.
	Unlogged []string `json:"unlogged,omitempty"`
	// Overtaken is how long before the window's start an event may be stamped, in µs, and yet follow one that is stamped after it.
	Overtaken int64 `json:"overtaken,omitempty"`
	// Watermarks are by the window's own stamps. There are none if some host is unmeasured.
	Watermarks Watermarks `json:"watermarks,omitzero"`
}

// A BlindTime is a time in which the estimate may have misplaced a host's events by any amount.
type BlindTime struct {
	Host string    `json:"host"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (c *Clocks) noteAccuracy(a clockbounds.Accuracy) {
	c.Resolution = a.Resolution
	for _, b := range a.Blind {
		c.Blind = append(c.Blind, BlindTime{b.Host.Name, Time(b.From), Time(b.To)})
	}
}

// unloggedAtStart returns whose lacking events no watermark proves to precede all of a span's.
func unloggedAtStart(span Span, watermarks clockbounds.Watermarks) (whose []string) {
	for _, g := range span.Preceding {
		if g.Level == format.LevelMissing && g.Overlaps(watermarks.Earliest(span.From), span.From) {
			whose = append(whose, g.Whose())
		}
	}
	slices.Sort(whose)
	return slices.Compact(whose)
}

// machine returns a name that is equal for the hosts that share a kernel.
func (c *Clocks) machine(host string) string {
	for _, hosts := range c.Shared {
		if slices.Contains(hosts, host) {
			return hosts[0]
		}
	}
	return host
}

// A Clock is a monotonic clock that some processes are proved to share.
type Clock struct {
	Machine string
	Kernel  uint64 // 0 if the log does not say
}

// ProcessClocks returns the clock of each process. Damage is left for the readers of the logs to report.
func (w *Window) ProcessClocks() []Clock {
	clocks := make([]Clock, len(w.Processes))
	parallel.For(len(clocks), func(i int) {
		s := w.Processes[i].Segments[0]
		clocks[i].Machine = w.Clocks.machine(s.Process.Host)
		if c := w.RecordsFrom(s, s.Checkpoint); w.Derived == "" && c.Next() { // a rerun simulates each process's clock
			clocks[i].Kernel = c.Record.Stream
		}
	})
	return clocks
}

// MeasuredClocks reports whether exchanges relate the clocks of all the window's hosts.
func (m *Manifest) MeasuredClocks() bool { return len(m.Clocks.Watermarks.Watermarks) > 0 }

// Watermarks are stored as base64 of varints, each less the same field of the watermark before.
type Watermarks struct{ clockbounds.Watermarks }

// MarshalJSON implements json.Marshaler.
func (w Watermarks) MarshalJSON() ([]byte, error) {
	var e encoder
	var last clockbounds.Watermark
	for _, next := range w.Watermarks {
		e.ints(next.Before-last.Before, next.After-last.After)
		last = next
	}
	return json.Marshal([]byte(e))
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Watermarks) UnmarshalJSON(text []byte) error {
	var d decoder
	if err := json.Unmarshal(text, &d.b); err != nil {
		return err
	}
	w.Watermarks = nil
	for last := (clockbounds.Watermark{}); len(d.b) > 0; {
		next := clockbounds.Watermark{Before: last.Before + d.int(), After: last.After + d.int()}
		if len(w.Watermarks) > 0 && (next.Before < last.Before || next.After < last.After) {
			return errors.New("its watermarks are out of order")
		}
		w.Watermarks, last = append(w.Watermarks, next), next
	}
	return d.end()
}

// An End says what it takes to close a planned window's cut: to hold every cause of the events before it.
type End struct {
	// Through is the stamp up to which the logs are needed, or clockbounds.Never if that is not known.
	Through int64
	// Assumed says that some host is unmeasured, and its stamps are taken to be as its agent reported them.
	Assumed bool
}

// End returns that of a manifest which has just been planned.
func (m *Manifest) End() End { return m.end }

// unmeasuredSkew is how far apart the stamps of agents from before 0.6 are taken to be, in µs, beyond the errors that they reported.
const unmeasuredSkew = 250_000

// clockEvidence is what a Digest keeps of its summaries' Clocks.
type clockEvidence struct {
	clockbounds.Evidence
	ahead, behind int64 // the greatest and the least ClockError
}

func (c *clockEvidence) add(s *format.Summary, from, to int64) {
	s.AddClocksTo(&c.Evidence)
	// Beyond this error, the host's time is a hole or is left out.
	if s.Since < to && s.Time >= from && max(s.ClockError, -s.ClockError) <= 2*pairing.MaxSkew {
		c.ahead, c.behind = max(c.ahead, s.ClockError), min(c.behind, s.ClockError)
	}
}

// measure fills in what the clocks give a manifest that has its processes.
func (c *clockEvidence) measure(m *Manifest, span Span) {
	first, absent := m.From, map[hostid.ID]bool{}
	for _, p := range m.Processes {
		first, absent[p.HostID()] = min(first, p.Segments[0].From), m.isOnAbsentHost(p)
	}
	for host := range absent {
		absent[host] = absent[host] || span.End != nil && slices.Contains(span.End.Absent, host)
	}
	var hosts []clockbounds.Host
	var unmeasured []hostid.ID
	for _, host := range slices.SortedFunc(maps.Keys(absent), hostid.Compare) {
		if !c.Measured(host, first, m.To) {
			unmeasured = append(unmeasured, host)
		}
		hosts = append(hosts, c.Hosts(host, m.To, absent[host])...)
	}
	m.Clocks.Unmeasured = hostid.Names(unmeasured)
	graph := c.Graph()
	estimate, prover := graph.Estimate(), graph.Prover(hosts)
	m.Clocks.Shared, m.scales = sharedKernels(graph, hosts), estimate.Scales()
	m.Clocks.noteAccuracy(estimate.Accuracy(hosts, m.From, m.To))
	m.Clocks.Overtaken = min(m.From-c.Overtaken(estimate, m.From), pairing.MaxSkew)

	watermarks := prover.Watermarks(first, m.To)
	end := span.End
	if end == nil {
		end = &clockbounds.Cut{Through: watermarks.Latest(m.To)}
	}
	m.end.Through = end.Through
	m.Clocks.Unclosed = hostid.Names(slices.DeleteFunc(slices.Clone(end.Awaited), func(host hostid.ID) bool { return slices.Contains(m.Absent, host.Name) }))
	m.Clocks.Unlogged = unloggedAtStart(span, watermarks)
	if m.end.Assumed = len(m.Clocks.Unmeasured) > 0; m.end.Assumed {
		m.end.Through = max(m.end.Through, m.To+min(unmeasuredSkew+c.ahead-c.behind, pairing.MaxSkew))
	} else {
		m.Clocks.Watermarks.Watermarks = watermarks
		m.Clocks.ClosedByWatermark = end.Through != clockbounds.Never && len(m.Clocks.Unclosed) == 0
	}
}

// sharedKernels returns the sets of hosts that have had only one clock each, and the same one.
func sharedKernels(graph *clockbounds.Graph, hosts []clockbounds.Host) (shared [][]string) {
	clocks, byVertex := map[string]int{}, map[int][]string{}
	for _, h := range hosts {
		clocks[h.Of.Name]++
	}
	for _, h := range hosts {
		if v, known := graph.Vertex(h.ID); known && clocks[h.Of.Name] == 1 {
			byVertex[v] = append(byVertex[v], h.Of.Name)
		}
	}
	for _, names := range byVertex {
		if len(names) > 1 {
			shared = append(shared, names)
		}
	}
	slices.SortFunc(shared, func(a, b []string) int { return cmp.Compare(a[0], b[0]) })
	return shared
}

// allowForRaises keeps the watermarks true once stamps have risen by some µs at most.
func (c *Clocks) allowForRaises(most int64) {
	raised := slices.Clone(c.Watermarks.Watermarks)
	for i := range raised {
		if raised[i].After != clockbounds.Always {
			raised[i].After += most
		}
	}
	c.Watermarks.Watermarks = raised
}
