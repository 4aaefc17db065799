package promises

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"reprise.dev/promises/fact"
)

// checkParts pulls and replays a window in parts. Together they must be the whole, and fewer must not pass for it.
func (f *fleet) checkParts(w window, _ *client, whole replay) {
	const parts = 3
	dir := f.newWindow()
	must(f.T, os.Mkdir(dir, 0o755))
	defer os.RemoveAll(dir)
	var verdicts, logs []string
	for i := range parts {
		part, path := fmt.Sprint(i+1, "/", parts), filepath.Join(dir, fmt.Sprint(i))
		verdicts, logs = append(verdicts, path+".json"), append(logs, path+".logs")
		for _, o := range []outcome{
			f.ask(append([]string{"pull", "--part", part, "-o", path}, w.flags()...)...),
			run("check", path),
			run("replay", path, "--part", part, "--verdict", verdicts[i], "--logs", logs[i]),
		} {
			if o.code != 0 {
				f.Errorf("LOST: part %s of %v: %v", part, w, o)
				return
			}
		}
		if o := run("replay", path); o.code == 0 {
			f.Errorf("PASSED OFF: part %s replays as a whole window: %v", part, o)
		}
	}
	f.count("merges", 1)
	o := run(append([]string{"merge"}, verdicts...)...)
	if merged := (replay{one[report](f.T, o), f.mergeLogs(logs)}); o.code != 0 || !reflect.DeepEqual(merged.report, whole.report) {
		f.Errorf("NOT EXACT: the parts of %v do not merge to %v: %v", w, whole.report, o)
	} else if !merged.saysAs(whole) {
		f.Errorf("NOT EXACT: the parts of %v print other lines than the whole", w)
	}
	for _, some := range [][]string{verdicts[1:], {verdicts[0], verdicts[0], verdicts[2]}} {
		if o := run(append([]string{"merge"}, some...)...); o.code == 0 {
			f.Errorf("PASSED OFF: a part is missing: %v", o)
		}
	}
}

// mergeLogs joins what some parts printed. Each must be in order, but one may hold lines from both
// before and after another's, where a lost image has tied a late epoch to an early one.
func (f *fleet) mergeLogs(dirs []string) map[string]*testimony {
	byTime := func(a, b fact.Fact) int { return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.N, b.N)) }
	all := map[string][]fact.Fact{}
	lines := map[fact.ID][]byte{}
	for _, dir := range dirs {
		for name, t := range f.readLogs(dir) {
			if all[name] = append(all[name], t.facts...); !slices.IsSortedFunc(t.facts, byTime) {
				f.Errorf("FALSE STORY: the lines of %s in %s are out of order", name, dir)
			}
			for i, said := range t.facts {
				lines[said.ID] = t.lines[i]
			}
		}
	}
	merged := map[string]*testimony{}
	for name, facts := range all {
		merged[name] = newTestimony()
		for _, said := range slices.SortedFunc(slices.Values(facts), byTime) {
			merged[name].add(f, lines[said.ID])
		}
	}
	return merged
}

// checkInterruptedPull pulls half of a window, and then widens it. Each pull is killed again and
// again, a little later each time, and must leave the folder either as it was or finished.
func (f *fleet) checkInterruptedPull(w window, _ *client, whole replay) {
	dir, dice := f.newWindow(), f.dice("interruptions")
	defer os.RemoveAll(dir)
	defer os.RemoveAll(dir + ".logs")
	look := func() string {
		o := run("check", dir)
		return fmt.Sprint(o.code, string(o.stdout))
	}
	for _, s := range []span{{From: w.From, To: w.From.Add(w.length() / 2).Truncate(time.Microsecond)}, w.span} {
		seen := []string{look()}
		var o outcome
		for patience := 50 * time.Millisecond; o.code != 0 || o.command == ""; patience += upTo(dice, patience/3) {
			if o = runFor(patience, append([]string{"pull", "-o", dir, "--config", f.config}, s.flags()...)...); o.code > 0 || patience > time.Minute {
				f.Errorf("LOST: a pull that was interrupted does not carry on: %v", o)
				return
			}
			seen = append(seen, look())
		}
		f.count("interrupted pulls", len(seen)-2)
		if seen = slices.Compact(seen); len(seen) > 2 || seen[len(seen)-1][0] != '0' {
			f.Errorf("PASSED OFF: as a pull of %v was killed and resumed, check said %q", s, seen)
		}
	}
	if got := f.replayTwice(window{span: w.span, dir: dir}); !reflect.DeepEqual(got.report, whole.report) || !got.saysAs(whole) {
		f.Errorf("NOT EXACT: %v is another window when its pull is interrupted", w)
	}
}
