package promises

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// healing is how soon sealing must resume. A hole may take an epoch more.
const healing = time.Minute + epoch

// A span is a line of `reprise windows`, or the answer of `reprise pull`. Both ends are in it.
type span struct {
	From, To   time.Time
	State      string
	Holes      []hole
	Absent     []string
	Missing    gaps
	WaitingFor []object `json:"waiting_for"`
}

type hole struct{ Process, Host, Cause, Level string }

func (s span) String() string { return fmt.Sprintf("%s %s..%s", s.State, show(s.From), show(s.To)) }

func (s span) holds(t time.Time) bool { return !t.Before(s.From) && !t.After(s.To) }

func (s span) overlaps(o span) bool { return !s.From.After(o.To) && !o.From.After(s.To) }

func (s span) covers(o span) bool { return s.holds(o.From) && s.holds(o.To) }

func (s span) length() time.Duration { return s.To.Sub(s.From) }

func (s span) flags() []string {
	return []string{"--from", s.From.Format(time.RFC3339Nano), "--to", s.To.Format(time.RFC3339Nano)}
}

// A window is a span that was pulled.
type window struct {
	span
	dir  string
	only string // the witness that it was pulled for, if not all
}

// spans asks how the recording stands. The answer is empty if no recorder can be reached.
func (f *fleet) spans() []span { return list[span](f.T, f.ask("windows")) }

// hasGap reports whether any of a span is not sealed.
func (f *fleet) hasGap(in span) bool {
	return slices.ContainsFunc(f.spans(), func(s span) bool { return s.State != "sealed" && s.overlaps(in) })
}

// callsSealed reports whether all of a span is listed as sealed.
func (f *fleet) callsSealed(in span) bool {
	return slices.ContainsFunc(f.spans(), func(s span) bool { return s.State == "sealed" && s.covers(in) })
}

// newWindow names a folder that does not exist.
func (f *fleet) newWindow() string {
	return filepath.Join(f.dir, fmt.Sprint("window-", f.windows.Add(1)))
}

func (f *fleet) pull(s span, flags ...string) (window, outcome) {
	w := window{dir: f.newWindow()}
	o := f.ask(slices.Concat([]string{"pull", "-o", w.dir}, s.flags(), flags)...)
	if o.code == 0 || o.code == refused {
		w.span = one[span](f.T, o)
	}
	if _, err := os.Stat(w.dir); o.code != 0 && err == nil {
		f.Errorf("PASSED OFF: a pull that failed left a window behind: %v", o)
	}
	if o.code == 0 {
		f.checkLabel(w, o, slices.ContainsFunc(flags, func(flag string) bool {
			return flag == "--partial" || flag == "--process" || flag == "--accept-absent"
		}))
	}
	if o.code == 0 && !w.covers(s) {
		f.Errorf("PASSED OFF: asked for %v, and got only %v", s, w)
	}
	return w, o
}

// A watch is an engineer who cannot wait. All through the faults it notes what is said to be
// sealed, and pulls the very newest of it, where a false seal is likeliest.
type watch struct {
	stop   func()
	sealed []span
	pulled []window
}

func (f *fleet) watch() *watch {
	w, dice := &watch{}, f.dice("watch")
	w.stop = background(func(stopped <-chan struct{}) {
		for pulled := now(); sleep(upTo(dice, 2*time.Second), stopped); {
			var newest span
			for _, s := range f.spans() {
				if s.State == "sealed" {
					w.sealed, newest = append(w.sealed, s), s
				} else if i := slices.IndexFunc(w.sealed, s.overlaps); i >= 0 {
					f.Errorf("UNSEALED: %v is now %v: %v %v %v", w.sealed[i], s, s.Holes, s.Absent, s.WaitingFor)
				}
			}
			if newest.To.Sub(pulled) < max(2*epoch, *long/20) {
				continue
			}
			if newest.length() > epoch {
				newest.From = newest.To.Add(-epoch)
			}
			if window, o := f.pull(newest); o.code == 0 { // its recorders may be out of reach by now
				w.pulled, pulled = append(w.pulled, window), newest.To
			}
		}
	})
	f.Cleanup(w.stop)
	return w
}

// awaitSealing waits for an epoch after now to be sealed, and for all before it to be decided.
func (f *fleet) awaitSealing() (spans []span) {
	healed := now()
	if !within(healing, func() bool {
		spans = f.spans()
		for i, s := range spans {
			if s.State == "open" {
				break
			}
			if s.State == "sealed" && s.To.Sub(healed) > epoch && s.length() > epoch {
				spans = spans[:i+1]
				return true
			}
		}
		return false
	}) {
		f.Errorf("NO HEALING: %v after the last fault: %v\n%v", healing, spans, f.ask("status"))
		if spans == nil {
			f.FailNow()
		}
		return spans
	}
	f.Logf("an epoch after the last fault was sealed in %v", now().Sub(healed).Round(100*time.Millisecond))
	return spans
}

// awaitWhole is awaitSealing after faults that lose nothing.
func (f *fleet) awaitWhole() []span {
	spans := f.awaitSealing()
	if i := slices.IndexFunc(spans, func(s span) bool { return s.State != "sealed" }); i >= 0 {
		f.Errorf("NOT SEALED: nothing was lost, yet there is %v: %.1500v", spans[i], fmt.Sprint(spans[i].Holes))
	}
	return spans
}

// checkRefusal checks that a span which is not sealed cannot be had, and that the refusal says why.
func (f *fleet) checkRefusal(s span) {
	w, o := f.pull(s)
	f.count("refusals", 1)
	unexplained := func(h hole) bool {
		if h.Process == "" && slices.Contains(clusters, h.Host) { // only its clocks are a cluster's own, and only once they were put out
			return !f.clocksSplit || !strings.Contains(h.Cause, "clocks")
		}
		return h.Cause == "" || hosts[h.Host] == "" || !strings.HasPrefix(h.Process, h.Host) && h.Process != ""
	}
	switch {
	case o.code == 0 && s.State != "broken": // what was missing has come since
		f.audit(w, nil)
	case o.code != refused:
		f.Errorf("PASSED OFF: %v is not refused: %v", s, o)
	case len(w.Holes)+len(w.Absent)+len(w.WaitingFor) == 0, w.State == "broken" && len(w.Holes) == 0, slices.ContainsFunc(w.Holes, unexplained):
		f.Errorf("UNEXPLAINED: the refusal of %v does not name the gap: %v", s, o)
	}
}

// auditAll ends the run. It pulls all that is sealed, in windows that touch, and checks each against
// the truth. Whatever else there is must be refused, and is then audited in partial windows.
func (f *fleet) auditAll(spans []span, w *watch, c *client) {
	c.stop()
	w.stop()
	if f.topology != nil {
		freeze(f.nodes(func(n node) bool { return n.Kind == "service" })...) // or their checkpoints would fill the disk
	}
	if *long > 0 {
		f.checkCrashes()
	}
	for _, once := range w.sealed {
		if once.To.After(spans[len(spans)-1].To) {
			once.To = spans[len(spans)-1].To
		}
		if once.length() >= 0 && !slices.ContainsFunc(spans, func(s span) bool { return s.State == "sealed" && s.covers(once) }) {
			f.Errorf("UNSEALED: %v is now among %v", once, spans)
			break
		}
	}
	f.readTruth()
	f.truth.final = true

	var audits sync.WaitGroup
	turns := make(chan struct{}, cmp.Or(*atOnce, 1+min(5, int(*long/time.Minute)))) // a long run has the machine to itself
	begin := func(audit func()) {
		turns <- struct{}{}
		audits.Go(func() {
			defer func() { <-turns }()
			audit()
		})
	}
	for _, window := range w.pulled {
		begin(func() { f.audit(window, c) })
	}
	type piece struct {
		window
		extent
	}
	var touching [][]piece
	dice, pulled := f.dice("windows"), 0
	auditPieces := func(s span, slow []func(window, *client, replay), flags ...string) {
		parts := s.split(dice)
		pieces := make([]piece, len(parts))
		touching = append(touching, pieces)
		for i, part := range parts {
			var further []func(window, *client, replay)
			if pulled++; *long > 0 && pulled%4 == 2 || len(flags) > 0 && (i == 0 || *long > 0) {
				further = slow
			}
			begin(func() {
				if got, o := f.pull(part, append([]string{"--wait", "30s"}, flags...)...); o.code != 0 {
					f.Errorf("LOST: %v cannot be pulled: %v", part, o)
				} else {
					pieces[i] = piece{got, f.audit(got, c, further...)}
				}
			})
		}
	}
	for _, s := range spans {
		if f.count("ms "+s.State, int(s.length().Milliseconds())); s.State == "sealed" {
			auditPieces(s, f.everything())
		} else {
			f.checkRefusal(s)
		}
	}
	for _, s := range unsealed(spans) {
		auditPieces(s, []func(window, *client, replay){f.checkPartialQuestions}, "--partial")
	}
	for _, witness := range recorded {
		if unsealed(spans) == nil || *long == 0 && f.counted("single witnesses") > 0 {
			break
		}
		if s, any := f.sealedFor(witness, spans, dice); any {
			f.count("single witnesses", 1)
			begin(func() {
				if got, o := f.pullProcess(s, witness, "--wait", "30s"); o.code != 0 {
					f.Errorf("LOST: %v is sealed for %s, and cannot be pulled: %v", s, witness, o)
				} else {
					f.audit(got, c)
				}
			})
		}
	}
	audits.Wait()
	for _, pieces := range touching {
		var before extent
		var both window
		for _, p := range pieces {
			both.Missing = append(both.Missing, p.Missing...)
			both.From, both.To, both.State = p.From, p.To, p.State
			before = f.checkSeam(before, p.extent, both)
		}
	}
}

// split cuts a span into parts of a few epochs, which touch.
func (s span) split(dice *rand.Rand) (parts []span) {
	for part := s; !part.From.After(s.To); part.From = part.To.Add(time.Microsecond) {
		if part.To = part.From.Add(2*epoch + upTo(dice, 4*epoch)).Truncate(time.Microsecond); part.To.After(s.To) {
			part.To = s.To
		}
		parts = append(parts, part)
	}
	return parts
}
