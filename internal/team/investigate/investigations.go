package investigate

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/pastedtime"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// An investigation is a stretch of time, and the steps and notes that people have added to it.

const (
	// reach is how much time, each way, an investigation has if no alert gives it its own.
	reach = 10 * time.Minute
	// widestSearch bounds how far a history looks unless it is told.
	widestSearch = alerts.Before
	// briefly is how long a person is kept waiting for a cluster that may be cut off.
	briefly = 3 * time.Second

	maxNote, maxTitle = 16 << 10, 200
	mostListed        = 200
)

// A Fleet is what investigations need of the recorders. Its times are the fleet's.
type Fleet interface {
	// Offset is what to add to a wall clock's time near an instant. It is 0 unless the two are far apart.
	Offset(ctx context.Context, at time.Time) (time.Duration, error)
	// Now is the present.
	Now(context.Context) (time.Time, error)
	// Pin and Unpin are safe to repeat.
	Pin(ctx context.Context, name string, from, to time.Time) error
	Unpin(ctx context.Context, name string) error
	// Pins returns the names of all that there are, or fails.
	Pins(context.Context) ([]string, error)
	// Verify says why a pull of some of these pins is refused for good, or returns "". It costs as much as judging their time.
	Verify(ctx context.Context, names []string) (problem string, _ error)
	// Alerts lists those that are pinned, the latest first. With an error, there may be others.
	Alerts(context.Context) ([]alerts.Alert, error)
}

type investigation struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	author
	At     time.Time `json:"at"`
	Alert  string    `json:"alert,omitempty"`
	Around time.Time `json:"around"` // these three are in the fleet's time
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	// Offset turns the times that callers give into the fleet's.
	Offset time.Duration `json:"offset_ns,omitempty"`
	// Beyond has the times of the stories that were found outside From and To.
	Beyond []span `json:"beyond,omitempty"`

	ClosedBy   string   `json:"closed_by,omitempty"`
	Pin        pinState `json:"pin"`
	PinFailure string   `json:"pin_failure,omitempty"`
}

// An author is whoever made a record.
type author struct {
	By      string `json:"by"`
	Subject string `json:"subject,omitempty"` // as in an access.Person
}

func (c *call) author() author { return author{c.by.Name, c.by.Subject} }

// is goes by the subject of someone who has signed in, since two accounts can have one e-mail address.
func (a author) is(p access.Person) bool {
	return a.Subject == p.Subject && (a.Subject != "" || a.By == p.Name)
}

type note struct {
	Investigation string `json:"investigation"`
	author
	At    time.Time `json:"at"`
	Text  string    `json:"text"`
	Event string    `json:"event,omitempty"`
}

// address is that of an investigation's page, at one of its steps if that is given. A step in none has a page of its own.
func (s *Service) address(investigation, step string) string {
	if s.URL == "" {
		return ""
	}
	return s.URL + "/" + strings.Trim(investigation+"/"+step, "/")
}

func parseTime(text string) (time.Time, error) {
	t, err := pastedtime.Parse(text, time.Now())
	if err != nil {
		return t, invalid("%.300s", err.Error())
	}
	return t.UTC(), nil
}

// change applies a change to an investigation's record, and stores it if it differs.
func (s *Service) change(id string, apply func(*investigation) error) error {
	mu, _ := s.changing.LoadOrStore(id, new(sync.Mutex))
	mu.(*sync.Mutex).Lock()
	defer mu.(*sync.Mutex).Unlock()
	was, found := s.investigations.get(id)
	if !found {
		return noSuch(id)
	}
	is := was
	if err := apply(&is); err != nil || reflect.DeepEqual(is, was) {
		return err
	}
	return s.investigations.put(id, is)
}

// findOrOpen returns the earliest investigation that will do. Or else it stores a new one, and begins to pin it.
func (c *call) findOrOpen(ctx context.Context, wait time.Duration, willDo func(investigation) bool, fresh investigation) (investigation, error) {
	c.opening.Lock()
	if found := c.investigations.where(willDo); len(found) > 0 {
		c.opening.Unlock()
		return slices.MinFunc(found, func(a, b investigation) int { return a.At.Compare(b.At) }), nil
	}
	fresh.ID, fresh.author, fresh.At, fresh.Pin = newID("i"), c.author(), time.Now().UTC(), pinWanted
	err := c.investigations.put(fresh.ID, fresh)
	c.opening.Unlock()
	if err != nil {
		return fresh, err
	}
	c.beginToSettlePin(ctx, fresh.ID, wait)
	return fresh, nil
}

// around returns a new investigation of a time, which is a wall clock's unless it is said to be the fleet's.
func (c *call) around(ctx context.Context, at time.Time, isFleets bool) (investigation, error) {
	offset, err := c.Fleet.Offset(ctx, at)
	if isFleets {
		at = at.Add(-offset)
	}
	fleets := at.Add(offset)
	return investigation{Title: "Around " + at.Format(time.DateTime) + " UTC", Around: fleets, From: fleets.Add(-reach), To: fleets.Add(reach), Offset: offset}, err
}

// investigationFor returns the one in which a history is to be: that with an id, or else the caller's own of about that time.
func (c *call) investigationFor(ctx context.Context, id string, at time.Time, isFleets bool) (investigation, error) {
	if id != "" {
		in, found := c.investigations.get(id)
		if !found {
			return in, noSuch(id)
		}
		if in.ClosedBy != "" {
			return in, invalid("%s is closed; leave out investigation, and a new one is opened", id)
		}
		return in, nil
	}
	fresh, err := c.around(ctx, at, isFleets)
	if err != nil {
		return fresh, err
	}
	return c.findOrOpen(ctx, 0, func(in investigation) bool {
		return in.is(c.by) && in.Alert == "" && in.ClosedBy == "" && in.Around.Sub(fresh.Around).Abs() <= reach/2
	}, fresh)
}

type openQuestion struct {
	noMore
	Around string `json:"around,omitempty" jsonschema:"when it happened, or when the alert fired"`
	Alert  string `json:"alert,omitempty" jsonschema:"an alert's name"`
	Title  string `json:"title,omitempty"`
}

func (q *openQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	if len(q.Title) > maxTitle {
		return nil, invalid("a title has at most %d bytes", maxTitle)
	}
	at, err := parseTime(q.Around)
	if err != nil {
		return nil, err
	}
	fresh, err := c.around(ctx, at, false)
	if err != nil {
		return nil, err
	}
	if time.Until(at) > reach {
		return nil, invalid("%s is in the future", answer.Instant(at))
	}
	willDo := func(investigation) bool { return false }
	if q.Alert != "" {
		if fresh, err = q.ofAlert(ctx, c, fresh); err != nil {
			return nil, err
		}
		willDo = func(in investigation) bool { return in.Alert == fresh.Alert && in.Around.Equal(fresh.Around) }
	}
	fresh.Title = cmp.Or(q.Title, fresh.Title)
	in, err := c.findOrOpen(ctx, briefly, willDo, fresh)
	if err != nil {
		return nil, err
	}
	return c.showInvestigation(in.ID)
}

// ofAlert returns an investigation of the alert that fired at about the time of another, or of the latest if no time was given.
// Only an alert that has been received will do, so a link from anywhere can pin no other time.
func (q *openQuestion) ofAlert(ctx context.Context, c *call, near investigation) (investigation, error) {
	name := alerts.Name(q.Alert)
	var known []alerts.Alert
	opened := c.investigations.where(func(in investigation) bool { return in.Alert == name }) // these outlast the alerts' own pins
	slices.SortFunc(opened, func(a, b investigation) int { return a.At.Compare(b.At) })
	for _, in := range opened {
		known = append(known, alerts.Alert{Name: name, At: in.Around, From: in.From, To: in.To})
	}
	fits := func(a alerts.Alert) bool { return a.Name == name && (q.Around == "" || a.Covers(near.Around)) }
	if i := slices.IndexFunc(known, fits); i >= 0 && q.Around != "" {
		known = known[i : i+1] // the first that was opened, so that no later one changes where a link leads
	} else {
		pinned, err := c.alertsWithin(ctx, briefly)
		if err != nil && !slices.ContainsFunc(pinned, fits) {
			pinned, err = c.alertsWithin(ctx, time.Minute)
		}
		if err != nil && !slices.ContainsFunc(pinned, fits) {
			return near, err
		}
		known = append(known, pinned...)
	}
	known = slices.DeleteFunc(known, func(a alerts.Alert) bool { return !fits(a) })
	if len(known) == 0 {
		return near, answer.Refuse(answer.Absent, "no alert named %.100q has been received for that time; open an investigation of the time itself", name)
	}
	a := slices.MinFunc(known, func(a, b alerts.Alert) int {
		return cmp.Compare(a.At.Sub(near.Around).Abs(), b.At.Sub(near.Around).Abs())
	})
	return investigation{Title: a.Name, Alert: a.Name, Around: a.At, From: a.From, To: a.To, Offset: near.Offset}, nil
}

func (c *call) alertsWithin(ctx context.Context, limit time.Duration) ([]alerts.Alert, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return c.Fleet.Alerts(ctx)
}

type noteQuestion struct {
	noMore
	Investigation string `json:"investigation"`
	Text          string `json:"text"`
	Event         string `json:"event,omitempty"`
}

func (q *noteQuestion) answer(_ context.Context, c *call) (*answer.Answer, error) {
	if _, found := c.investigations.get(q.Investigation); !found {
		return nil, noSuch(q.Investigation)
	}
	if strings.TrimSpace(q.Text) == "" || len(q.Text) > maxNote {
		return nil, invalid("a note has some text, and at most %d bytes", maxNote)
	}
	if q.Event != "" {
		if err := checkEvents(q.Event); err != nil {
			return nil, err
		}
	}
	if err := c.notes.put(newID("note"), note{q.Investigation, c.author(), time.Now().UTC(), q.Text, q.Event}); err != nil {
		return nil, err
	}
	return &answer.Answer{Investigation: q.Investigation, Address: c.address(q.Investigation, ""), Lines: []answer.Line{answer.Say(answer.Summary, "The note is saved.")}}, nil
}

type closeQuestion struct {
	Investigation string `json:"investigation"`
}

func (q *closeQuestion) needs(c *call) need {
	steps := c.steps.where(func(st step) bool { return st.Investigation == q.Investigation && !st.is(c.by) })
	notes := c.notes.where(func(n note) bool { return n.Investigation == q.Investigation && !n.is(c.by) })
	in, found := c.investigations.get(q.Investigation)
	if found && in.Alert != "" { // its link leads everyone there, for good
		return need{rights: seeAll, why: "closing an alert's investigation"}
	}
	if found && (!in.is(c.by) || len(steps)+len(notes) > 0) {
		return need{rights: seeAll, why: "closing an investigation that others have worked on"}
	}
	return need{}
}

func (q *closeQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	if err := c.close(q.Investigation, c.by.Name); err != nil {
		return nil, err
	}
	c.beginToSettlePin(ctx, q.Investigation, briefly)
	return c.showInvestigation(q.Investigation)
}

// close marks an investigation's pin as unwanted, and deletes its windows.
func (s *Service) close(id, by string) error {
	steps := s.steps.where(func(st step) bool { return st.Investigation == id })
	err := s.change(id, func(in *investigation) error {
		if i := slices.IndexFunc(steps, func(st step) bool { return s.job(st.ID) != nil }); i >= 0 {
			return answer.Refuse(answer.Busy, "%s is still running; wait for it, or cancel it", steps[i].ID)
		}
		if in.ClosedBy == "" {
			in.ClosedBy, in.Pin = by, pinUnwanted
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, st := range steps {
		s.removeWindow(st.ID)
	}
	return nil
}

// closeIdle closes the investigations that have been forgotten. Their pins would fill the fleet's pin_limit, and nobody could then pin the next incident.
func (s *Service) closeIdle(now time.Time) {
	isRecent := func(at time.Time) bool { return s.CloseAfter == 0 || now.Sub(at) < s.CloseAfter }
	active := map[string]bool{}
	for _, st := range s.steps.where(func(st step) bool { return isRecent(st.At) }) {
		active[st.Investigation] = true
	}
	for _, n := range s.notes.where(func(n note) bool { return isRecent(n.At) }) {
		active[n.Investigation] = true
	}
	for _, in := range s.investigations.where(func(in investigation) bool { return in.ClosedBy == "" && !isRecent(in.At) && !active[in.ID] }) {
		if err := s.close(in.ID, "The server"); err != nil {
			s.Log.Warn("cannot close an idle investigation", "id", in.ID, "error", err)
		}
	}
}

type showQuestion struct {
	ID string `json:"id,omitempty"`

	isStep bool // as needs found it
}

func (q *showQuestion) needs(c *call) need {
	st, found := c.steps.get(q.ID)
	if q.isStep = found; found {
		return need{rights: st.needs(), why: "an answer of " + st.Operation}
	}
	return need{rights: access.Read, why: "show"}
}

func (q *showQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	switch {
	case q.isStep:
		return c.showStep(ctx, q.ID)
	case q.ID == "":
		return c.showAll(ctx), nil
	}
	return c.showInvestigation(q.ID)
}

// showAll lists the alerts and the investigations, and the caller's steps that are in none.
func (c *call) showAll(ctx context.Context) *answer.Answer {
	all := c.investigations.where(func(investigation) bool { return true })
	slices.SortFunc(all, func(a, b investigation) int { return b.At.Compare(a.At) })
	lines := append([]answer.Line{answer.Say(answer.Summary, "This server has %s. The latest come first.", answer.Count(len(all), "investigation", "investigations"))}, c.damage()...)
	if c.Fleet == nil {
		lines[0].Text = "These are the answers so far."
	} else {
		pinned, err := c.alertsWithin(ctx, briefly)
		if err != nil {
			lines = append(lines, answer.Say(answer.Caveat, "Some alerts may not be listed.").With(err.Error()))
		}
		for _, a := range pinned[:min(len(pinned), mostListed/10)] {
			lines = append(lines, answer.Line{Kind: answer.Alert, Time: a.At, ID: a.Name, Text: "An alert fired"})
		}
	}
	for _, in := range all[:min(len(all), mostListed)] {
		l := answer.Line{Kind: answer.Case, Time: in.Around, ID: in.ID, Text: "Opened by " + in.By}.WithOpen(in.Title)
		if in.ClosedBy != "" {
			l.Text += ", and closed"
		}
		lines = append(lines, l)
	}
	return &answer.Answer{Lines: append(lines, c.trail(func(st step) bool { return st.Investigation == "" && st.is(c.by) }, nil)...)}
}

func (s *Service) damage() []answer.Line {
	if s.unreadable == 0 {
		return nil
	}
	return []answer.Line{answer.Say(answer.Caveat, "The server cannot read %d of its records, so a note or an answer may be missing. Its log names them.", s.unreadable)}
}

func (c *call) showInvestigation(id string) (*answer.Answer, error) {
	in, found := c.investigations.get(id)
	if !found {
		return nil, noSuch(id)
	}
	lines := []answer.Line{
		answer.Say(answer.Summary, "%s opened this investigation of %s to %s.", in.By, answer.Instant(in.From), answer.Instant(in.To)).WithOpen(in.Title),
		in.pinLine(c.CloseAfter),
	}
	if in.Offset != 0 {
		lines = append(lines, answer.Say(answer.Caveat, "The times shown are the fleet's, which are the wall clock's plus %v. Give times by the wall clock.", in.Offset))
	}
	trail := c.trail(func(st step) bool { return st.Investigation == id }, c.notes.where(func(n note) bool { return n.Investigation == id }))
	return &answer.Answer{ID: id, Investigation: id, Address: c.address(id, ""), Closed: in.ClosedBy != "", Lines: slices.Concat(lines, c.damage(), trail)}, nil
}

// trail lists some steps and notes, in the order that they were made.
func (c *call) trail(wanted func(step) bool, notes []note) []answer.Line {
	var entries [][]answer.Line
	for _, n := range notes {
		entries = append(entries, []answer.Line{answer.Line{Kind: answer.Note, Time: n.At, ID: n.Event, Text: n.By + " notes"}.WithOpen(n.Text)})
	}
	for _, st := range c.steps.where(wanted) {
		st, _, _ = c.standing(st.ID)
		entry := []answer.Line{{Kind: answer.Step, Time: st.At, ID: st.ID, Text: fmt.Sprintf("%s, by %s.", st.Operation, st.By)}}
		if c.by.Rights.Has(st.needs()) {
			entry[0].Text += " " + st.Summary
			for _, l := range c.context(st, false) {
				l.Depth = 1
				entry = append(entry, l)
			}
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b []answer.Line) int { return a[0].Time.Compare(b[0].Time) })
	return slices.Concat(entries...)
}
