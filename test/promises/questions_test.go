package promises

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// All that an engineer can ask of a window must agree with what happened. Midway the fleet stops,
// and starts again with its wall clocks hours from where they were.
func TestQuestions(t *testing.T) {
	f := up(t, recorded, nil, "us-2a")
	c, w := f.load(recorded), f.watch()
	time.Sleep(2 * epoch)
	w.stop() // with every recorder down, there is nobody to ask
	f.note("step the wall clocks")
	stopped := now()
	f.down()
	for i, host := range f.topology["hosts"].([]object) {
		host["clock_offset"] = []string{"-3h", "37h", "2s", "-2s"}[i]
	}
	f.topology["clusters"].([]object)[2]["clock_offset"] = "-5h"
	f.start()
	spans := f.awaitSealing()
	c.stop()
	// To the recording, hosts that were down have restarted, and that is a hole.
	if len(spans) != 3 || spans[0].State != "sealed" || spans[0].To.Before(stopped) {
		t.Fatalf("NOT SEALED: the fleet was down just once, from %s: %v", show(stopped), spans)
	}
	f.checkRefusal(spans[1])
	for i, further := range map[int][]func(window, *client, replay){0: f.everything(), 2: nil} {
		if whole, o := f.pull(spans[i]); o.code != 0 {
			t.Errorf("LOST: %v", o)
		} else {
			f.audit(whole, c, further...)
		}
	}
}

// everything is the checks that are too slow to be made of every window.
func (f *fleet) everything() []func(window, *client, replay) {
	return []func(window, *client, replay){f.checkParts, f.checkInterruptedPull, f.checkSearches, f.checkState, f.checkExports, f.checkReruns}
}

// story picks a call that was answered within a window, if there is any.
func (f *fleet) story(w window, c *client, purpose string) (call, bool) {
	calls := slices.DeleteFunc(c.between(w.inner()), func(made call) bool {
		return made.err != nil || !w.inner().holds(made.done) || len(made.padding) < 20
	})
	if len(calls) == 0 {
		return call{}, false
	}
	return pick(f.dice(purpose+w.dir[len(f.dir):]), calls), true
}

// A finding is a line of `reprise find`.
type finding struct {
	event
	Body    string
	Linking bool
}

// checkSearches looks for a request in a window, and then with no window at all.
func (f *fleet) checkSearches(w window, c *client, _ replay) {
	made, any := f.story(w, c, "search")
	if !any {
		return
	}
	o := run("find", w.dir, made.id)
	f.checkFindings(made, list[finding](f.T, o), w.Missing, o)

	dir := f.newWindow()
	defer os.RemoveAll(dir)
	around := slices.MinFunc([]time.Time{made.due.Add(time.Second), w.To}, time.Time.Compare)
	for _, where := range [][]string{{"history", "-o", dir}, {"history", w.dir}} {
		if w.Missing.lackEvents() { // all of the request may be missing, and the search would then widen for minutes
			where = append(where, "--within", (4 * epoch).String())
		}
		o = f.ask(append(where, made.id, "--around", around.Format(time.RFC3339Nano))...)
		got := one[struct {
			Events  []finding
			Missing gaps
		}](f.T, o)
		if w.only == "" && !w.Missing.lackEvents() {
			got.Missing = nil // the call lies in time of which every event is known
		}
		if o.code == refused && len(got.Events) == 0 && got.Missing.lackEvents() {
			o.code = 0 // each line must still be excused
		}
		f.checkFindings(made, got.Events, got.Missing, o)
	}
}

// checkFindings wants every line that was printed about a call, and a message for each that tells of one.
// Only those in a gap that the answer lists may be left out.
func (f *fleet) checkFindings(made call, found []finding, missing gaps, o outcome) {
	if o.code != 0 {
		f.Errorf("NOT EXACT: %v", o)
		return
	}
	f.count("searches", 1)
	var lines, printed []string
	messages := map[string]int{}
	for _, e := range found {
		if e.Kind == "output" {
			lines = append(lines, strings.TrimSpace(e.Text))
		} else if holds := strings.Contains(e.Body, made.id); holds {
			messages[e.Process+" "+e.Kind]++
		} else if !e.Linking {
			f.Errorf("FALSE STORY: %s does not hold %s: %v", e.ID, made.id, o)
		}
	}
	for name, live := range f.readTruth() {
		for i, said := range live.facts {
			if !strings.HasPrefix(said.Message, made.id) {
				continue
			}
			line := string(bytes.TrimSpace(live.lines[i]))
			if missing.excuse(name, span{From: made.due, To: made.done}) {
				if slices.Contains(lines, line) {
					printed = append(printed, line)
				}
				continue
			}
			printed = append(printed, line)
			kind := map[string]string{"got": "deliver", "heard": "deliver", "sent": "send", "answered": "send"}[said.Did]
			if messages[name+" "+kind]--; messages[name+" "+kind] < 0 {
				f.Errorf("MISSED: %v %s %s, and no such message is listed: %v", said.ID, said.Did, said.Message, o)
				return
			}
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(lines)), slices.Sorted(slices.Values(printed))) {
		f.Errorf("MISSED: %d lines were printed about %s, and these are %d: %v", len(printed), made.id, len(lines), o)
	}
}

// checkState looks inside witnesses as they print, for the state that they printed live.
// At the messages level there is none, so it must be refused.
func (f *fleet) checkState(w window, _ *client, _ replay) {
	outputs, dice := list[event](f.T, run("events", w.dir, "--kind", "output")), f.dice("state"+w.dir[len(f.dir):])
	for range min(3, len(outputs)) {
		e := pick(dice, outputs)
		if json.Unmarshal([]byte(e.Text), &e.said) != nil {
			continue
		}
		f.count("states", 1)
		o := run("state", w.dir, e.ID, "--print", fmt.Sprintf("main.ballast[%d]", e.said.State%1024), "--print", "main.spoke")
		instant := span{From: e.Time, To: e.Time}
		if o.code != 0 && (w.Missing.admit("messages", e.Process, instant) || e.RunUp && !f.callsSealed(instant)) && strings.Contains(o.stderr, "messages level") {
			f.count("states refused", 1)
			continue
		}
		got := one[struct{ Values []struct{ Value string } }](f.T, o).Values
		if o.code != 0 || len(got) != 2 || got[0].Value != fmt.Sprint(e.said.State) || got[1].Value != fmt.Sprint(e.said.N-1) {
			f.Errorf("FALSE STORY: %v was printed in state %d, and not %v: %v", e.said.ID, e.said.State, got, o)
		}
	}
}

// checkExports exports a request, which must show what the client sent; and then the whole window, with only its ids shown.
func (f *fleet) checkExports(w window, c *client, _ replay) {
	made, any := f.story(w, c, "mask")
	if !any {
		return
	}
	export := func(flags ...string) []byte {
		path := w.dir + ".json"
		defer os.Remove(path)
		if o := run(append([]string{"export", w.dir, "--format", "otlp", "-o", path}, flags...)...); o.code != 0 {
			f.Errorf("NOT EXACT: %v", o)
		}
		text, _ := os.ReadFile(path) // its absence has just been reported
		return text
	}
	plain, idsOnly := export("--about", made.id, "--raw"), export("--show", "id")
	if !bytes.Contains(plain, []byte(made.padding[:20])) || !bytes.Contains(idsOnly, []byte(made.id)) {
		f.Errorf("MISSED: an export of %v lacks %s", w, made.id)
	}
	f.count("exports", 1)
	for _, made := range c.between(w.span) {
		if len(made.padding) >= 20 && bytes.Contains(idsOnly, []byte(made.padding[:20])) {
			f.Errorf("LEAK: an export of the ids in %v has the padding of %s", w, made.id)
			return
		}
	}
}
