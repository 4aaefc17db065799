// Package alerts pins the time around each alert that Alertmanager sends. The pins are the only record of the alerts.
package alerts

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

const (
	// Before is how much is pinned before an alert's condition first held, and After how much after the alert fired.
	Before, After = 15 * time.Minute, 5 * time.Minute
	// Alerts of one name that start closer together than this share a pin, if it has all their time.
	sameIncident = 2 * time.Minute
)

// An Alert is an Alertmanager alert whose time has been pinned.
type Alert struct {
	Name string    `json:"name"`
	At   time.Time `json:"at"` // in the fleet's time
	// From and To are those of its pin.
	From time.Time `json:"-"`
	To   time.Time `json:"-"`
}

// Covers reports whether an alert of this name that fired at a time is of the same incident.
func (a Alert) Covers(at time.Time) bool { return a.At.Sub(at).Abs() < sameIncident }

// Name returns the name under which an alert with some alertname is listed.
func Name(alertname string) string {
	return cmp.Or(fmt.Sprintf("%.100s", notInNames.ReplaceAllString(alertname, "-")), "unnamed")
}

var (
	pinName    = regexp.MustCompile(`^` + retention.AlertPrefix + `([\w.:-]+)/(\S+)$`)
	notInNames = regexp.MustCompile(`[^\w.:-]+`)
)

func (a Alert) pinName() string {
	return retention.AlertPrefix + a.Name + "/" + a.At.Format(time.RFC3339Nano)
}

// Of returns the alerts that some pins are for, the latest first.
func Of(pins []catalog.Pin) []Alert {
	all := []Alert{}
	for _, p := range pins {
		if parts := pinName.FindStringSubmatch(p.Name); parts != nil {
			if at, err := time.Parse(time.RFC3339, parts[2]); err == nil {
				all = append(all, Alert{parts[1], at, time.UnixMicro(p.From).UTC(), time.UnixMicro(p.To).UTC()})
			}
		}
	}
	slices.SortFunc(all, func(a, b Alert) int { return b.At.Compare(a.At) })
	return all
}

// Pins is the part of a catalog.Catalog that a Receiver uses.
type Pins interface {
	ReachablePins(context.Context) (pins []catalog.Pin, unsure, unread error)
	Pin(ctx context.Context, name string, from, to int64) error
	Unpin(ctx context.Context, name string) error
	PresentOffset(context.Context) (offset time.Duration, known bool)
}

// A Receiver is an Alertmanager webhook. It pins nothing until it has Pins.
type Receiver struct {
	Pins     Pins
	Token    string           // that the sender must bear
	Settings config.Recording // the fleet's
	KeepFor  time.Duration    // how long an alert's pin stays
	// LongestFor stands in for the "for" of a rule whose alerts do not state it.
	LongestFor time.Duration
	Log        *slog.Logger

	mu sync.Mutex // Pins is for one goroutine
}

// Serve takes alerts until ctx ends.
func (r *Receiver) Serve(ctx context.Context, listener net.Listener) error {
	const maxConnections = 64
	mux := http.NewServeMux()
	mux.Handle("POST /alerts", r)
	server := &http.Server{Handler: mux, ReadTimeout: 30 * time.Second, BaseContext: func(net.Listener) context.Context { return ctx }}
	ended := make(chan error, 1)
	go func() { ended <- server.Serve(connlimit.New(listener, maxConnections)) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return server.Close()
	}
}

// Use has alerts pinned in a fleet from now on, calls ready, and removes their pins in time until ctx ends.
func (r *Receiver) Use(ctx context.Context, pins Pins, settings config.Recording, ready func()) {
	r.mu.Lock()
	r.Pins, r.Settings = pins, settings
	r.mu.Unlock()
	ready()
	for ok := true; ok; ok = client.Sleep(ctx, time.Hour) {
		if err := r.Expire(ctx); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot remove the pins of old alerts; trying again in an hour", "error", err)
		}
	}
}

// A firing is an alert, and how long its condition had held by then.
type firing struct {
	Alert
	pending time.Duration
}

// parse decodes one alert of a notification. Prometheus gives as startsAt the time of firing, and leaves out the
// rule's "for", so that comes from an annotation.
func (r *Receiver) parse(text []byte) (firing, error) {
	var a struct {
		Labels      struct{ Alertname string }
		Annotations struct{ For string }
		StartsAt    time.Time
	}
	if err := json.Unmarshal(text, &a); err != nil {
		return firing{}, err
	}
	name := Name(a.Labels.Alertname)
	if a.StartsAt.IsZero() || time.Until(a.StartsAt) > After {
		return firing{}, fmt.Errorf("the startsAt of alert %s is missing, or in the future", name)
	}
	pending, err := quantity.Duration(a.Annotations.For)
	if err != nil || pending < 0 {
		pending = r.LongestFor
	}
	return firing{Alert{Name: name, At: a.StartsAt.UTC().Truncate(time.Second)}, pending}, nil
}

// ServeHTTP answers with a failure unless every well-formed alert is pinned, so that Alertmanager sends them again.
func (r *Receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	const maxBody = 16 << 20
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.Token)) != 1 {
		http.Error(w, "The bearer token is missing or wrong.", http.StatusUnauthorized)
		return
	}
	var n struct{ Alerts []json.RawMessage }
	if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxBody)).Decode(&n); err != nil || len(n.Alerts) == 0 {
		http.Error(w, "This is not a notification from Alertmanager.", http.StatusBadRequest)
		return
	}
	var alerts []firing
	var malformed error
	for _, text := range n.Alerts {
		if a, err := r.parse(text); err != nil {
			malformed = cmp.Or(malformed, err)
		} else {
			alerts = append(alerts, a)
		}
	}
	if malformed != nil {
		r.Log.Warn("ignoring an alert", "error", malformed)
	}
	if len(alerts) == 0 {
		http.Error(w, malformed.Error(), http.StatusBadRequest)
		return
	}
	if err := r.pin(request.Context(), alerts); err != nil {
		r.Log.Warn("cannot pin an alert", "error", err)
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// offset turns the time of a wall clock, such as Alertmanager's, into the fleet's, by which pins go.
func (r *Receiver) offset(ctx context.Context) (time.Duration, error) {
	if r.Pins == nil {
		return 0, errors.New("it has yet to read its config")
	}
	switch offset, known := r.Pins.PresentOffset(ctx); {
	case !known:
		return 0, errors.New("no cluster tells the fleet's time")
	case offset.Abs() < catalog.FarOff:
		return 0, nil
	default:
		return offset.Round(time.Second), nil
	}
}

func (r *Receiver) pin(ctx context.Context, alerts []firing) (failures error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	offset, err := r.offset(ctx)
	if err != nil {
		return err
	}
	pins, _, _ := r.Pins.ReachablePins(ctx) // the clusters that answer must take the pin all the same, and Pin reports the others
	tried := map[string]bool{}
	for _, a := range alerts {
		a.At = a.At.Add(offset)
		kept := time.Now().Add(offset - min(r.Settings.KeepFor, r.KeepFor)*9/10).UnixMicro()
		if a.At.UnixMicro() < kept { // a lasting alert is sent again and again
			continue
		}
		p := pinFor(a, pins, kept)
		if tried[p.Name] { // one that is listed is tried too, since it may be lacking in some cluster
			continue
		}
		tried[p.Name] = true
		others := slices.DeleteFunc(slices.Clone(pins), func(other catalog.Pin) bool { return other.Name == p.Name })
		displaced := r.displaced(others, p)
		if slices.ContainsFunc(displaced, func(old Alert) bool { return old.At.After(a.At) }) {
			continue // a lasting alert does not displace those that displaced it
		}
		// An old pin may have the only copy of its time, so it goes only once the limit is all that is in the way.
		err := r.Pins.Pin(ctx, p.Name, p.From, p.To)
		if retention.IsOverLimit(err) && len(displaced) > 0 {
			for _, old := range displaced {
				r.Log.Warn("the alerts' pins have reached pin_limit; removing the oldest", "pin", old.pinName())
				failures = errors.Join(failures, r.Pins.Unpin(ctx, old.pinName()))
				others = slices.DeleteFunc(others, func(p catalog.Pin) bool { return p.Name == old.pinName() })
			}
			err = r.Pins.Pin(ctx, p.Name, p.From, p.To)
		}
		pins, failures = append(others, p), errors.Join(failures, err)
	}
	return failures
}

// pinFor returns a pin with all of an alert's time from an instant on: one of the same incident, or else a new one.
// A pin cannot be widened. So one that follows another of its name is made wider at once, and the next few alerts share it.
func pinFor(a firing, pins []catalog.Pin, kept int64) catalog.Pin {
	from, to := a.At.Add(-a.pending).Add(-Before).UnixMicro(), a.At.Add(After).UnixMicro()
	var spare int64
	for _, p := range pins {
		known := Of([]catalog.Pin{p})
		if len(known) == 0 || known[0].Name != a.Name {
			continue
		}
		if known[0].Covers(a.At) && p.From <= max(from, kept) && to <= p.To {
			return p
		}
		if known[0].At.Sub(a.At).Abs() < After {
			spare = sameIncident.Microseconds()
		}
	}
	for slices.ContainsFunc(pins, func(p catalog.Pin) bool { return p.Name == a.pinName() }) { // two rules fired in one second
		a.At = a.At.Add(time.Millisecond)
	}
	return catalog.Pin{Name: a.pinName(), From: max(kept, from-spare), To: to + spare}
}

// displaced returns the oldest alerts, whose pins must go if another is to fit within pin_limit.
func (r *Receiver) displaced(pins []catalog.Pin, next catalog.Pin) []Alert {
	fits := func(gone []Alert) bool {
		counted := []retention.Pin{{From: next.From, To: next.To}}
		for _, p := range pins {
			pin := retention.Pin{Name: p.Name, From: p.From, To: p.To}
			if pin.ForAlert() && !slices.ContainsFunc(gone, func(a Alert) bool { return a.pinName() == p.Name }) {
				counted = append(counted, pin)
			}
		}
		return r.Settings.PinLimit == 0 || retention.Cost(counted, r.Settings.PinMargin().Microseconds()) <= r.Settings.PinLimit.Microseconds()
	}
	alerts := Of(pins)
	for stay := len(alerts); stay >= 0; stay-- {
		if fits(alerts[stay:]) {
			return alerts[stay:]
		}
	}
	return nil // nothing would make room, and the recorders say so
}

// Expire removes the pins of the alerts that started over KeepFor ago.
func (r *Receiver) Expire(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	offset, err := r.offset(ctx)
	if err != nil {
		return err
	}
	pins, unsure, unread := r.Pins.ReachablePins(ctx)
	err = errors.Join(unsure, unread)
	for _, a := range Of(pins) {
		if time.Since(a.At)+offset > r.KeepFor {
			err = errors.Join(err, r.Pins.Unpin(ctx, a.pinName()))
		}
	}
	return err
}
