package promises

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"reprise.dev/promises/fact"
)

// margin is how far the fleet's time may be from the true time. It blurs only the outer edges of
// what is sealed: where two windows touch, the check is exact.
const margin = 250 * time.Millisecond

// A testimony is all that the lives of one witness printed.
type testimony struct {
	lines [][]byte
	facts []fact.Fact
	place map[fact.ID]int
}

func newTestimony() *testimony { return &testimony{place: map[fact.ID]int{}} }

// add takes in the whole lines of a text, and returns their length.
func (t *testimony) add(f *fleet, text []byte) (taken int) {
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		taken += len(line)
		// A kill can cut a write short, and the next life then carries on in the same line.
		line = line[max(0, bytes.LastIndex(line, []byte(`{"name"`))):]
		var said fact.Fact
		if err := json.Unmarshal(line, &said); err != nil {
			f.Errorf("FALSE STORY: no witness says %q", line)
			continue
		}
		t.place[said.ID] = len(t.facts)
		t.lines, t.facts = append(t.lines, line), append(t.facts, said)
	}
	return taken
}

// written returns a span that surely holds the writing of a line. A witness may be paused between
// reading the clock and writing, so only its next line shows that it had finished.
func (t *testimony) written(i int) span {
	if i+1 == len(t.facts) {
		return span{From: wall(t.facts[i].At), To: now()}
	}
	return span{From: wall(t.facts[i].At), To: wall(t.facts[i+1].At)}
}

// truth is the live testimony of each recorded witness, as far as it has been read.
type truth struct {
	of    map[string]*testimony
	read  map[string]int
	drawn map[uint64]fact.ID // each random number, and the fact that had it
	final bool               // no more is read, so any goroutine may ask
}

func (f *fleet) readTruth() map[string]*testimony {
	if f.truth.final {
		return f.truth.of
	} else if f.truth.of == nil {
		f.truth = truth{of: map[string]*testimony{}, read: map[string]int{}, drawn: map[uint64]fact.ID{}}
	}
	for name, path := range f.outputs {
		if f.truth.of[name] == nil {
			f.truth.of[name] = newTestimony()
		}
		text, err := os.ReadFile(path)
		must(f.T, err)
		known := len(f.truth.of[name].facts)
		f.truth.read[name] += f.truth.of[name].add(f, text[f.truth.read[name]:])
		f.checkDraws(f.truth.of[name].facts[known:])
	}
	return f.truth.of
}

// checkDraws wants no random number twice, whether in one life, two lives or two witnesses.
// Among a million numbers of 64 bits, chance gives a pair in one run of 30 million.
func (f *fleet) checkDraws(facts []fact.Fact) {
	for _, said := range facts {
		for i, number := range said.Draws {
			if earlier, seen := f.truth.drawn[number]; seen {
				f.Errorf("SAME NUMBERS: %v has %d from %s, and so had %v", said.ID, number, []string{"math/rand", "crypto/rand"}[i], earlier)
				return
			}
			f.truth.drawn[number] = said.ID
		}
	}
	f.count("draws", 2*len(facts))
}

// An extent says, for each witness, which of its live lines are the first and last of a replay.
type extent map[string][2]int

// audit checks a window against what the witnesses printed and their client was told.
// Then it is put to the further checks.
func (f *fleet) audit(w window, c *client, further ...func(window, *client, replay)) extent {
	complaints := f.counted("complaints")
	defer func() {
		if f.counted("complaints") == complaints {
			os.RemoveAll(w.dir)
			os.RemoveAll(w.dir + ".logs")
		}
	}()
	f.count("windows", 1)
	if len(w.Missing) > 0 {
		f.count("partial windows", 1)
	}
	if o := run("check", w.dir); o.code != 0 {
		f.Errorf("FALSE SEAL: %v does not pass its own check: %v", w, o)
	} else {
		f.checkRepeated(w, o)
	}
	r := f.replayTwice(w)
	if r.said == nil {
		return nil
	}
	live, found, outputs := f.readTruth(), extent{}, f.outputsOf(w)
	replayed := f.settleDoubts(w, live, r, outputs)
	for name := range live {
		if first, last, any := f.checkTestimony(w, name, live[name], replayed[name]); any {
			found[name] = [2]int{first, last}
		}
	}
	if c != nil {
		f.checkCalls(w, c, replayed)
	}
	f.checkGapTimes(w, live, outputs)
	f.checkOrder(w, live, replayed, outputs)
	for _, check := range further {
		check(w, c, r)
	}
	return found
}

// A report is the answer of `reprise replay`.
type report struct {
	Deliveries int
	Processes  []processReport
}

type processReport struct {
	Name        string
	Messages    string `json:"message_digest"`
	State       string `json:"state_digest"`
	Unconfirmed struct{ Event, Text string }
}

// A replay is a report, and what the witnesses printed.
type replay struct {
	report
	said map[string]*testimony
}

func (r replay) saysAs(other replay) bool {
	return maps.EqualFunc(r.said, other.said, func(a, b *testimony) bool { return slices.EqualFunc(a.lines, b.lines, bytes.Equal) })
}

// readLogs reads what a replay printed.
func (f *fleet) readLogs(dir string) map[string]*testimony {
	said := map[string]*testimony{}
	for _, name := range recorded {
		said[name] = newTestimony()
		text, _ := os.ReadFile(filepath.Join(dir, name+".out")) // one that is missing says nothing
		said[name].add(f, text)
	}
	return said
}

// replayTwice returns a replay, once a second one has agreed with it. One that fails is empty.
func (f *fleet) replayTwice(w window) replay {
	var both [2]replay
	for i, flags := range [][]string{nil, {"--epochs-at-once", "1"}} {
		o := run(append([]string{"replay", w.dir, "--logs", w.dir + ".logs"}, flags...)...)
		if o.code != 0 {
			f.Errorf("NOT EXACT: %v does not replay: %v", w, o)
			return replay{}
		}
		f.checkRepeated(w, o)
		both[i] = replay{one[report](f.T, o), f.readLogs(w.dir + ".logs")}
	}
	if !reflect.DeepEqual(both[0].report, both[1].report) || !both[0].saysAs(both[1]) {
		f.Errorf("NOT EXACT: two replays of %v differ: %v and %v", w, both[0].report, both[1].report)
	}
	f.count("deliveries", both[0].Deliveries)
	return both[0]
}

// settleDoubts returns what a replay printed, with those lines put back that it only quoted as
// unconfirmed, and that were printed live after all. No line may be doubted that another followed.
func (f *fleet) settleDoubts(w window, live map[string]*testimony, r replay, outputs []event) map[string]*testimony {
	settled := maps.Clone(r.said)
	for _, e := range outputs {
		name := e.said.Name
		_, printed := live[name].place[e.said.ID]
		if !printed && !e.Unconfirmed {
			f.Errorf("FALSE STORY: %s of %v is not marked as unconfirmed, and was never printed live: %s", e.ID, w, e.Text)
		}
		if !e.Unconfirmed || e.RunUp {
			continue
		}
		f.count(map[bool]string{true: "doubted lines that were printed", false: "doubted lines that were not"}[printed], 1)
		if !slices.ContainsFunc(r.Processes, func(p processReport) bool { return p.Unconfirmed.Event == e.ID && p.Unconfirmed.Text == e.Text }) {
			f.Errorf("UNEXPLAINED: the replay of %v does not quote %s, which is unconfirmed", w, e.ID)
		}
		t := settled[name]
		at := slices.IndexFunc(t.facts, func(said fact.Fact) bool {
			return said.Life > e.said.Life || said.Life == e.said.Life && said.N >= e.said.N
		})
		if at < 0 {
			at = len(t.facts)
		} else if t.facts[at].Life == e.said.Life {
			f.Errorf("FALSE STORY: the replay of %v doubts %v, and yet prints %v", w, e.said.ID, t.facts[at].ID)
			continue
		}
		if printed {
			settled[name] = newTestimony()
			settled[name].add(f, bytes.Join(slices.Insert(slices.Clone(t.lines), at, []byte(e.Text)), nil))
		}
	}
	return settled
}

// checkTestimony checks that a replay prints just what a witness printed live in a window's time:
// the same bytes, in the same order, with none left out but in a gap. It returns where they are among the live lines.
func (f *fleet) checkTestimony(w window, name string, live, replayed *testimony) (first, last int, any bool) {
	outer := w.widened(margin)
	for i, said := range replayed.facts {
		at, printed := live.place[said.ID]
		switch {
		case !printed || !bytes.Equal(live.lines[at], replayed.lines[i]):
			f.Errorf("FALSE STORY: the replay of %v prints what was never printed live: %s", w, replayed.lines[i])
			return 0, 0, false
		case !outer.overlaps(live.written(at)):
			f.Errorf("FALSE STORY: the replay of %v prints %v, which is from %s", w, said.ID, show(wall(said.At)))
			return 0, 0, false
		case any && at <= last:
			f.Errorf("FALSE STORY: the replay of %v prints %v after %v", w, said.ID, live.facts[last].ID)
			return 0, 0, false
		case any && w.unexcused(name, live, last+1, at-1) >= 0:
			f.Errorf("FALSE SEAL: the replay of %v goes from %v to %v, and lacks %d lines from %s on: %v",
				w, live.facts[last].ID, said.ID, at-last-1, show(wall(live.facts[last+1].At)), w.Missing)
		}
		if last = at; !any {
			first, any = at, true
		}
	}
	f.count("lines", len(replayed.facts))
	for i, said := range live.facts {
		if _, found := replayed.place[said.ID]; !found && w.inner().covers(live.written(i)) && !w.excuses(name, live.written(i)) {
			f.Errorf("FALSE SEAL: the replay of %v lacks %v, printed at %s: %v", w, said.ID, show(wall(said.At)), w.Missing)
			break
		}
	}
	return first, last, any
}

// inner is the true time that is surely within a window.
func (w window) inner() span { return w.widened(-margin) }

// checkSeam checks that no line falls between two windows that touch, but in a gap, and that none is in both.
// It returns the extent of the two together.
func (f *fleet) checkSeam(before, after extent, w window) extent {
	if after == nil {
		return nil
	}
	for name, lines := range before {
		if next, any := after[name]; !any {
			after[name] = lines
		} else if next[0] <= lines[1] || w.unexcused(name, f.truth.of[name], lines[1]+1, next[0]-1) >= 0 {
			facts := f.truth.of[name].facts
			f.Errorf("FALSE SEAL: %v begins with %v, but the one before ends with %v, %d lines earlier", w, facts[next[0]].ID, facts[lines[1]].ID, next[0]-lines[1])
		}
	}
	return after
}

// checkCalls checks that whatever the client was told within a window happens in its replay.
func (f *fleet) checkCalls(w window, c *client, replayed map[string]*testimony) {
	for _, made := range c.between(w.inner()) {
		if !w.inner().holds(made.done) || made.trail == nil {
			continue
		}
		f.count("calls", 1)
		for _, told := range made.trail {
			// A datagram that is late for one call may reach another's socket, which has its port by then.
			if made.datagrams && !strings.HasPrefix(told.Message, made.id) && wall(told.At).Before(w.inner().From) {
				f.count("stray datagrams", 1)
				continue
			}
			t := replayed[told.Name]
			if t == nil {
				continue
			}
			i, found := t.place[told.ID]
			if !found && w.excuses(told.Name, span{From: wall(told.At), To: made.done}) {
				continue
			}
			if !found || t.facts[i].State != told.State || t.facts[i].Message != told.Message {
				f.Errorf("FALSE SEAL: the answer to %s told of %+v, which is not in the replay of %v", made.id, told, w)
				return
			}
		}
	}
}
