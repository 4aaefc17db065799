package web

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
)

const (
	// pullWait is how long a span that is still open is waited for.
	pullWait = 15 * time.Second
	// maxReasons is how many of each sort a span lists.
	maxReasons = 8
)

var errNoFleet = errors.New("no fleet is in sight; start `reprise ui` with --config to see its recording")

// A fleet is the live recording.
type fleet struct {
	config *config.Config

	mu      sync.Mutex // a catalog is for one goroutine
	catalog *catalog.Catalog
	faults  *inject.Controller // nil without an injector's certificate, which most engineers lack
}

func openFleet(cfg *config.Config) (*fleet, error) {
	c, err := catalog.Open(cfg)
	if err != nil {
		return nil, err
	}
	faults, err := inject.Open(cfg)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		c.Close()
		return nil, err
	}
	return &fleet{config: cfg, catalog: c, faults: faults}, nil
}

func (f *fleet) close() {
	f.catalog.Close()
	if f.faults != nil {
		f.faults.Close()
	}
}

func (f *fleet) inForce(ctx context.Context) ([]fault.Order, error) {
	if f.faults == nil {
		return nil, errors.New("only an injector's certificate shows which are still in force")
	}
	listing, err := f.faults.List(ctx)
	return listing.Orders, err
}

type recording struct {
	Now      int64          `json:"now"`
	Spans    []span         `json:"spans"`
	Clusters []cluster      `json:"clusters"`
	Alerts   []alerts.Alert `json:"alerts"`
	Faults   []injection    `json:"faults"`
	Doubt    string         `json:"doubt,omitempty"` // why some faults may not be listed
}

// A cluster's spans are the fleet's, each with only the reasons that lie in that cluster.
type cluster struct {
	Name    string `json:"name"`
	Hosts   int    `json:"hosts"`
	Failure string `json:"failure,omitempty"`
	Spans   []span `json:"spans"`
}

type span struct {
	catalog.SpanReport
	Reasons []string `json:"reasons"`
}

// An injection is a fault that is in force until To; or, with no To, one that was applied or cleared.
type injection struct {
	From int64  `json:"from"`
	To   int64  `json:"to,omitempty"`
	What string `json:"what"`
}

func describe(s seal.Span) span {
	r := catalog.Report(s)
	reasons := r.Reasons(maxReasons)
	r.Holes, r.WaitingFor = nil, nil // there may be thousands
	return span{r, reasons}
}

func describeAll(spans []seal.Span) []span {
	all := []span{}
	for _, s := range spans {
		all = append(all, describe(s))
	}
	return all
}

func (s *Server) recording(ctx context.Context, m *meter, q struct{ Seconds int64 }) (*recording, error) {
	f, last := s.fleet, time.Duration(q.Seconds)*time.Second
	if f == nil {
		return nil, errNoFleet
	}
	m.of("Asking the recorders")
	f.mu.Lock()
	defer f.mu.Unlock()
	status, err := f.catalog.Status(ctx)
	if err != nil {
		return nil, err
	}
	if !anyRecorderAnswers(status) {
		return nil, errors.New("no recorder answers, so nothing is being sealed; `reprise status` shows each of them")
	}
	spans, err := f.catalog.PromptSpans(ctx, last)
	if err != nil {
		return nil, err
	}
	spans, recent := withoutUsualLag(spans, status.Unsealed)
	r := &recording{Now: status.Now, Spans: describeAll(seal.Join(slices.Concat(spans, recent)))}
	for _, c := range status.Clusters {
		shown := cluster{Name: c.Manifest.Cluster, Hosts: len(c.Manifest.Stored)}
		if c.Failure != nil {
			shown.Failure = c.Failure.Error()
		}
		var own []seal.Span
		for _, s := range spans {
			own = append(own, blame(s, c.Manifest))
		}
		shown.Spans = describeAll(seal.Join(append(own, recent...)))
		r.Clusters = append(r.Clusters, shown)
	}
	r.Alerts = f.alerts(ctx)
	if r.Faults, err = f.injections(ctx, last); err != nil {
		r.Doubt = err.Error()
	}
	return r, nil
}

// withoutUsualLag parts the last few seconds from a span that has been open for longer. Every host is awaited for those,
// so the span would name healthy ones. Overdue is what the status says of the time before them.
func withoutUsualLag(spans []seal.Span, overdue seal.Span) (earlier, recent []seal.Span) {
	if len(spans) == 0 {
		return nil, nil
	}
	last := spans[len(spans)-1]
	last.Waits = slices.DeleteFunc(slices.Clone(last.Waits), func(w seal.Wait) bool { return !slices.Contains(overdue.Waits, w) })
	if last.State != seal.Open || len(last.Waits) == 0 || overdue.To < last.From || overdue.To >= last.To {
		return spans, nil
	}
	recent, last.To = []seal.Span{{From: overdue.To + 1, To: last.To, State: seal.Open}}, overdue.To
	return append(slices.Clone(spans[:len(spans)-1]), last), recent
}

// alerts lists those that are pinned. They are a convenience, so a cluster that cannot be read is no error.
func (f *fleet) alerts(ctx context.Context) []alerts.Alert {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	pins, _ := f.catalog.Pins(ctx)
	return alerts.Of(pins)
}

func anyRecorderAnswers(status *catalog.Status) bool {
	for _, c := range status.Clusters {
		for _, r := range c.Recorders {
			if r.HealthResponse != nil {
				return true
			}
		}
	}
	return false
}

// blame returns a span with only those of its reasons that lie in one cluster, and the state that
// they alone would give it.
func blame(s seal.Span, m seal.Manifest) seal.Span {
	own := seal.Span{
		From: s.From, To: s.To,
		Holes: slices.DeleteFunc(slices.Clone(s.Holes), func(h seal.Hole) bool { return h.Process.Cluster != m.Cluster }),
		Waits: slices.DeleteFunc(slices.Clone(s.Waits), func(w seal.Wait) bool { return w.Cluster != "" && w.Cluster != m.Cluster }),
		Absent: slices.DeleteFunc(slices.Clone(s.Absent), func(host string) bool {
			// A cluster that cannot be read has no roster, so any absent host may be its own.
			return len(m.Roster.Members) > 0 && !slices.ContainsFunc(m.Roster.Members, func(m roster.Member) bool { return m.Host == host })
		}),
	}
	lost := slices.ContainsFunc(own.Holes, func(h seal.Hole) bool { return !h.Messages })
	for state, applies := range map[seal.State]bool{max(s.State, seal.Broken): lost, seal.Open: len(own.Waits) > 0, seal.Partial: len(own.Absent)+len(own.Holes) > 0} {
		if applies {
			own.State = max(own.State, state)
		}
	}
	return own
}

// injections lists the faults that are in force, and what the audit log has of earlier ones.
func (f *fleet) injections(ctx context.Context, last time.Duration) ([]injection, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second) // a cluster that is cut off must not hide the spans
	defer cancel()
	all := []injection{}
	entries, err := f.catalog.Audit(ctx, last)
	orders, other := f.inForce(ctx)
	for _, e := range entries {
		inForce := slices.ContainsFunc(orders, func(o fault.Order) bool { return e.Detail == fmt.Sprintf("%x: %v", o.ID, o.Fault) })
		if disturbs(e.Action) && !inForce {
			all = append(all, injection{From: e.Time, What: strings.TrimSpace(fmt.Sprintf("%s by %s %s", e.Action, e.Who, e.Detail))})
		}
	}
	for _, o := range orders {
		all = append(all, injection{From: o.Applied + o.After.Microseconds(), To: o.Expires(), What: "in force: " + o.String()})
	}
	return all, errors.Join(err, other)
}

// disturbs reports whether an action changed the live fleet. The others only read its recording.
func disturbs(a audit.Action) bool { return a == audit.Apply || a == audit.Clear || a == audit.Mode }

type pullQuestion struct {
	From, To int64
	Partial  bool // take what there is of a span that is not sealed
}

// request is one that fetches into a folder, and reports to a meter.
func request(dir string, m *meter) catalog.Request {
	tell := m.of("Fetching the window")
	return catalog.Request{
		Dir: dir, Wait: pullWait,
		Waiting: func(s seal.Span) { m.of("Not sealed yet: " + strings.Join(catalog.Report(s).Reasons(1), "; ")) },
		Fetched: func(chunks, of int, _ int64) { tell(uint64(chunks), uint64(of)) },
	}
}

// pull fetches a window, and returns its address.
func (s *Server) pull(ctx context.Context, m *meter, q pullQuestion) (string, error) {
	if s.fleet == nil {
		return "", errNoFleet
	}
	if q.To <= q.From {
		return "", errors.New("the span ends before it begins; choose it again")
	}
	c, err := catalog.Open(s.fleet.config)
	if err != nil {
		return "", err
	}
	defer c.Close()
	dir, err := s.windowRegistry.place(pulledPrefix)
	if err != nil {
		return "", err
	}
	r := request(dir, m)
	r.Span, r.Partial = func(int64) (int64, int64) { return q.From, q.To }, q.Partial
	if _, _, err = c.Pull(ctx, r); err != nil {
		return "", errors.Join(err, os.RemoveAll(dir))
	}
	w, err := window.Open(dir)
	if err != nil {
		return "", err
	}
	return s.windowRegistry.add(w, false).address(), nil
}
