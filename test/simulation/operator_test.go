package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

// An operator uses the fleet as the command line would, and holds it to its word.
type operator struct {
	*world
	catalog *catalog.Catalog
	life    *life
	listed  []config.Cluster // as the catalog has them
	dice    dice
	picks   dice           // for partial windows
	sealed  seal.Stretches // all that it was ever told is sealed
	spans   []seal.Span    // the latest that it was told
	pulls   int
}

// operate is the course of one run.
func (w *world) operate() error {
	var l *life
	w.locked(func() { l = w.operator.newLife() })
	o := &operator{world: w, life: l, dice: w.dice("operator"), picks: w.dice("partial windows")}
	err := o.followConfig()
	if err != nil {
		return err
	}
	defer func() { o.catalog.Close() }()
	// Some runs lose all but one copy in mid-storm, straight after a verdict, before anything is mended.
	until, sudden := w.calm(), o.dice.chance(0.25)
	if sudden {
		until = until.Add(-o.dice.upTo(storm / 2))
	}
	if err = o.weatherStorm(until); err == nil && sudden {
		_, err = o.look()
	} else if err == nil {
		err = o.awaitSealing()
	}
	for i := 0; i < 2 && err == nil && !sudden; i++ {
		err = o.pullPart(true)
	}
	if err != nil {
		return err
	}
	o.leaveOneCopy()
	sleep(o.ctx, time.Until(w.calm()))
	if err := o.followConfig(); err != nil {
		return err
	}
	return o.pullAll()
}

// look asks for the state of all time so far. It returns nothing if the fleet does not answer.
func (o *operator) look() ([]seal.Span, error) {
	if err := o.followConfig(); err != nil {
		return nil, err
	}
	spans, _ := o.catalog.Spans(o.ctx, time.Hour)
	line := ""
	for _, s := range spans {
		line += fmt.Sprintf(" %s %v", o.show(s.From), s.State)
		if s.State >= seal.Broken && !slices.Equal(o.sealed.Around(s.From, s.To), seal.Stretches{{From: s.From, To: s.To}}) {
			return nil, fmt.Errorf("a seal was taken back: %s", o.describe(s))
		}
		if s.State == seal.Sealed {
			o.sealed = o.sealed.With(seal.Stretch{From: s.From, To: s.To})
		}
	}
	if len(spans) > 0 {
		o.spans = spans
	}
	o.locked(func() { o.tell("SPANS%s", line) })
	return spans, nil
}

// weatherStorm looks on while the faults strike, and now and then pulls what has just been sealed,
// or is partial. A pull may fail in a storm, but one that does not must be true.
func (o *operator) weatherStorm(until time.Time) error {
	for sleep(o.ctx, o.dice.upTo(3*time.Second)) && time.Now().Before(until) {
		spans, err := o.look()
		if err != nil {
			return err
		}
		if o.picks.chance(0.15) {
			if err := o.pullPart(false); err != nil {
				return err
			}
		}
		spans = slices.DeleteFunc(spans, func(s seal.Span) bool { return s.State > seal.Partial })
		if len(spans) == 0 || !o.dice.chance(0.2) {
			continue
		}
		s := spans[len(spans)-1]
		if dir, err := o.pull(max(s.From, s.To-epoch.Microseconds()), s.To, s.Absent, 0); err == nil {
			if err := o.verify(dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitSealing waits until the storm's time has been accounted for, and the time after it seals.
func (o *operator) awaitSealing() error {
	var spans []seal.Span
	for ; time.Since(o.calm()) < resumeWithin; sleep(o.ctx, time.Second) {
		var err error
		if spans, err = o.look(); err != nil {
			return err
		}
		o.removeTheDead()
		// Only the present is ever open for long.
		open := slices.IndexFunc(spans, func(s seal.Span) bool { return s.State == seal.Open })
		if open < 1 {
			continue
		}
		last := spans[open-1]
		if last.State == seal.Sealed && last.To > max(last.From, o.calm().UnixMicro())+time.Second.Microseconds() && o.settled(spans[:open]) == nil {
			return nil
		}
	}
	if err := o.settled(spans); err != nil {
		return err
	}
	text := ""
	for _, s := range spans {
		text += "\n\t" + o.describe(s)
	}
	return fmt.Errorf("sealing has not resumed, %v after the last fault healed:%s", resumeWithin, text)
}

// removeTheDead makes the statement that silence cannot: a host that was destroyed, or a machine that lost both
// its memory and its disk, will never account for its time.
func (o *operator) removeTheDead() {
	listed, _ := o.catalog.Hosts(o.ctx) // the next look tries again
	for _, h := range o.hosts {
		i := slices.IndexFunc(listed, func(l catalog.Host) bool { return l.Name == h.name })
		var dead bool
		o.locked(func() {
			dead = i >= 0 && (h.retired && listed[i].State == "fenced" || o.harsh && listed[i].Machines > 1 && h.opened == h.boot+1 && h.running())
		})
		if dead {
			err := o.catalog.RemoveHost(o.ctx, h.name)
			o.locked(func() { o.tell("REMOVE %s: %v", h.name, err) })
		}
	}
}

// settled says what is wrong with the spans, if they are the fleet's last word.
func (o *operator) settled(spans []seal.Span) error {
	for _, s := range spans {
		if o.whole() && (s.State == seal.Broken || s.State == seal.Partial) && !o.absence.explains(s) {
			return fmt.Errorf("nothing was destroyed, and yet: %s", o.describe(s))
		}
		if s.State == seal.Broken && (len(s.Holes) == 0 || slices.ContainsFunc(s.Holes, func(h seal.Hole) bool { return h.Process.Host == "" || h.Cause == "" })) {
			return fmt.Errorf("a hole has no host, or no cause: %s", o.describe(s))
		}
		if err := o.holesAreNamed(s); err != nil {
			return err
		}
	}
	return nil
}

// leaveOneCopy does the worst that a seal must outlast. Every host is lost for good, every recorder
// loses its power, and one in each group its disk.
func (o *operator) leaveOneCopy() {
	o.locked(func() {
		o.tell("FAULT leaves one copy")
		for _, h := range o.hosts {
			h.cutPower(o.dice, time.Now().Add(24*time.Hour))
		}
		for _, c := range o.groups {
			c.blackOut(o.dice, time.Now)
			empty(c.unlucky, o.dice, time.Now())
		}
	})
}

// pullAll pulls all that was ever sealed, and a little window from within it, whose run-up is its own.
func (o *operator) pullAll() error {
	if len(o.sealed) == 0 {
		return nil
	}
	around := pick(o.dice, o.sealed...)
	from := around.From + o.dice.Int64N(around.To-around.From+1)
	for _, s := range append(o.sealed, seal.Stretch{From: from, To: min(around.To, from+o.dice.Int64N(epoch.Microseconds()))}) {
		dir, err := o.pull(s.From, s.To, nil, resumeWithin)
		if err == nil {
			err = o.verify(dir)
		} else if o.nothingHappened(s.From, s.To) {
			continue
		} else if refusal, refused := errors.AsType[*catalog.Refusal](err); refused {
			err = fmt.Errorf("a seal was taken back: %s", o.describe(refusal.Span))
		}
		if err != nil {
			return fmt.Errorf("the sealed span %s to %s: %w", o.show(s.From), o.show(s.To), err)
		}
		o.locked(func() { o.counts["sealed seconds"] += int((s.To - s.From + 5e5) / 1e6) })
	}
	if !o.measured() {
		return nil
	}
	if err := o.verifyHalves(around); err != nil {
		return err
	}
	return o.verifyDeferred()
}

// pullPart pulls what there is of some time around a span that is not sealed, or one process of that time. In a
// storm that may fail, but not because the window contradicts its seal. Once the fleet is calm, --partial must work.
func (o *operator) pullPart(calm bool) error {
	unsealed := slices.DeleteFunc(slices.Clone(o.spans), func(s seal.Span) bool { return s.State == seal.Sealed })
	if len(unsealed) == 0 {
		return nil
	}
	s := pick(o.picks, unsealed...)
	at := s.From + o.picks.Int64N(s.To-s.From+1)
	from, to := at-o.picks.Int64N(epoch.Microseconds()), min(at+o.picks.Int64N(epoch.Microseconds()), o.spans[len(o.spans)-1].To)
	r := catalog.Request{Partial: true}
	o.locked(func() {
		if len(o.processes) > 0 && o.picks.chance(0.4) {
			id := pick(o.picks, slices.Sorted(maps.Keys(o.processes))...)
			r = catalog.Request{Only: seal.Selection{o.processes[id].name}, Partial: o.picks.chance(0.3)}
		}
	})
	dir, err := o.request(from, to, r)
	_, broken := errors.AsType[*window.Broken](err)
	_, damaged := errors.AsType[*window.Damaged](err)
	switch {
	case err == nil:
		err = o.verify(dir)
	case !broken && !damaged && (!calm || r.Only != nil):
		return nil
	}
	if err == nil && !r.Partial {
		err = chosenAreWhole(dir, r.Only)
	}
	if err != nil {
		return fmt.Errorf("of %v from %s to %s: %w", r.Only, o.show(from), o.show(to), err)
	}
	return nil
}

// chosenAreWhole checks that a window has no gap in the processes that it was pulled for.
func chosenAreWhole(dir string, only seal.Selection) error {
	pulled, err := window.Open(dir)
	if err != nil {
		return err
	}
	for _, g := range pulled.Missing {
		if g.Process != "" && only.Has(g.Process) {
			return fmt.Errorf("it was taken for sealed, and lacks %v", g)
		}
	}
	return nil
}

func (o *operator) pull(from, to int64, absent []string, wait time.Duration) (dir string, err error) {
	return o.request(from, to, catalog.Request{Wait: wait, AcceptAbsent: absent})
}

func (o *operator) request(from, to int64, r catalog.Request) (dir string, err error) {
	o.pulls++
	r.Dir = filepath.Join(o.folder, fmt.Sprint("window", o.pulls))
	r.Span, r.Waiting, r.Fetched = func(int64) (int64, int64) { return from, to }, func(seal.Span) {}, func(int, int, int64) {}
	_, _, err = o.catalog.Pull(o.ctx, r)
	o.locked(func() {
		o.tell("PULL %s to %s (partial %v, of %v): %v", o.show(from), o.show(to), r.Partial, r.Only, err)
	})
	return r.Dir, err
}

func (w *world) describe(s seal.Span) string {
	text := fmt.Sprintf("%s to %s is %v", w.show(s.From), w.show(s.To), s.State)
	for _, h := range s.Holes {
		text += fmt.Sprintf("; %s %s lost %d to %d (%s to %s): %s", h.Process.Host, h.Process.Name, h.First, h.Last, w.show(h.From), w.show(h.To), h.Cause)
	}
	return fmt.Sprintf("%s; waits %v; absent %v", text, s.Waits, s.Absent)
}
