package incident

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// This file finds the least that shows the symptom on the recorded builds. It adds what they lack, and then takes out what they do not need.

// A keeper is a player of the recorded builds.
type keeper struct {
	player
	recording *recording
	say       func(step string)

	mu   sync.Mutex
	read map[string]*File // the files that its runs have looked for
	// unkept says why each store that the scratch file lists has no fixture, by address.
	unkept map[string]string
}

// Keep returns the incident that a predicate picks out in a window. It uses a folder, which the caller removes, and says as each long step begins.
func Keep(ctx context.Context, r *verdict.Rerunner, p verdict.Predicate, dir string, say func(step string)) (*Incident, error) {
	say("finding the story")
	r.Keep(ctx)
	rec, err := readRecording(ctx, r, p)
	if err != nil {
		return nil, err
	}
	k := &keeper{player: player{executables: rec.executables, dir: dir}, recording: rec, say: say}
	k.find = k.findFile
	defer k.close()
	shown, err := k.reproduce(ctx, nil)
	if extras := rec.extras(); errors.As(err, new(notShown)) && len(extras) > 0 {
		// The story may need something in memory that another request had put there.
		if withExtras, failure := k.reproduce(ctx, extras); failure == nil {
			shown, err = k.dropExtras(ctx, withExtras)
		}
	}
	if err != nil {
		return nil, err
	}
	say("cutting it down")
	if err := k.cutDown(ctx, shown); err != nil {
		return nil, err
	}
	k.describe()
	return k.Incident, nil
}

// notShown is the error for a draft whose runs lack the symptom.
type notShown string

func (why notShown) Error() string {
	return "the recorded builds do not show the symptom when they start afresh, so it cannot be kept. " + string(why)
}

// timingsToTry are tried in turn, a list at a time. The first has the recorded timing, and shows whether the race is a close one.
var timingsToTry = [][]Timing{
	{{Gaps: 1}, {Gaps: 0}, {Gaps: 1, Step: 5000}, {Gaps: 1, Step: -5000}},
	{{Gaps: 0.5}, {Gaps: 1, Step: 1000}, {Gaps: 1, Step: -1000}, {Gaps: 1, Step: 2500}, {Gaps: 1, Step: -2500}},
	{{Gaps: 1, IsPinned: true}},
}

// reproduce makes a draft with some more requests, and returns its runs that show the symptom. It sets the draft's timings.
func (k *keeper) reproduce(ctx context.Context, extras []Request) (shown []*run, err error) {
	k.say("running the recorded builds afresh")
	if k.Incident, err = k.recording.draft(ctx, extras); err != nil {
		return nil, err
	}
	k.read, k.unkept = map[string]*File{}, map[string]string{}
	k.Stores = slices.DeleteFunc(k.Stores, func(f *scratch.Fixture) bool {
		k.unkept[f.Address] = f.Unkept
		return f.Unkept != ""
	})
	if err := k.load(ctx); err != nil {
		return nil, err
	}
	first, err := k.completeCast(ctx)
	if err != nil {
		return nil, err
	}
	var tried []Timing
	for i, timings := range timingsToTry {
		timings = k.distinct(timings, tried)
		runs, err := k.playAll(ctx, timings)
		if err != nil {
			return nil, err
		}
		runs = slices.DeleteFunc(runs, func(r *run) bool { return len(r.Symptoms) == 0 })
		if shown, tried = append(shown, runs...), append(tried, timings...); len(shown) == 0 {
			continue
		}
		for _, r := range shown {
			k.Timings = append(k.Timings, r.timing)
		}
		// An unrelated change may move a close race by a millisecond or two. So that is played at every offset.
		if isWide := i == 0 && len(shown) == len(tried); isWide {
			k.Timings, shown = k.Timings[:min(2, len(shown))], shown[:min(2, len(shown))]
		} else {
			k.Timings = append(k.Timings, k.distinct(slices.Concat(timingsToTry[:2]...), k.Timings)...)
		}
		return shown, nil
	}
	return nil, k.explain(first)
}

// distinct returns those of some timings that play the requests otherwise than each other, and than some known ones.
func (inc *Incident) distinct(timings, known []Timing) (fresh []Timing) {
	for _, t := range timings {
		isSame := func(other Timing) bool {
			return other.IsPinned == t.IsPinned && inc.schedule(other).equals(inc.schedule(t))
		}
		if !slices.ContainsFunc(slices.Concat(known, fresh), isSame) {
			fresh = append(fresh, t)
		}
	}
	return fresh
}

// completeCast adds the recorded processes that a run calls and lacks, and returns the last run. A fresh client may pick other replicas than
// the recorded one did, so those are always added. Another service is only if the symptom does not show without it.
func (k *keeper) completeCast(ctx context.Context) (*run, error) {
	for {
		r, err := k.play(ctx, timingsToTry[0][0])
		if err != nil {
			return nil, err
		}
		var lacking []string
		for _, address := range r.Unrouted {
			lacking = append(lacking, k.recording.serversAt(address)...)
		}
		lacking = slices.DeleteFunc(lacking, func(name string) bool {
			life := k.recording.lives[name]
			return life == nil || k.has(name) || len(r.Symptoms) > 0 && !slices.Contains(k.Services(), life.Process.Service)
		})
		if len(lacking) == 0 {
			return r, nil
		}
		if err := k.recording.cast(k.Incident, lacking); err != nil {
			return nil, err
		}
	}
}

// explain says what a run that does not show the symptom seems to have lacked.
func (k *keeper) explain(r *run) notShown {
	for _, address := range r.Unrouted {
		if why := k.unkept[address]; why != "" {
			return notShown(fmt.Sprintf("They need the store at %s, and %s", address, why))
		} else if len(k.recording.serversAt(address)) == 0 {
			return notShown(fmt.Sprintf("They call %s; if that is PostgreSQL or Redis, list it in the file of --scratch", address))
		}
	}
	return notShown(cmp.Or(k.exit(r), k.newGuess(r, k.Incident.Until), k.unserved(r), k.unfired(r),
		"It may need what a process had learned before the window; pull one that begins earlier"))
}

// dropExtras takes out the other requests that the symptom does not need, by halves, and returns runs that show it without them.
func (k *keeper) dropExtras(ctx context.Context, shown []*run) ([]*run, error) {
	const mostRuns = 40
	k.say("finding which other requests the symptom needs")
	count := func() (n int) {
		return len(slices.DeleteFunc(slices.Clone(k.Requests), func(r Request) bool { return !r.IsExtra }))
	}
	runs := 0
	for size := (count() + 1) / 2; size > 0 && runs < mostRuns; size = min(size-1, (size+1)/2) {
		for from := 0; from < count() && runs < mostRuns; runs++ {
			all, n := k.Requests, -1
			k.Requests = slices.DeleteFunc(slices.Clone(all), func(r Request) bool {
				if r.IsExtra {
					n++
				}
				return r.IsExtra && from <= n && n < from+size
			})
			r, err := k.play(ctx, k.Timings[0])
			if err != nil {
				return nil, err
			}
			if len(r.Symptoms) > 0 {
				shown = []*run{r}
			} else {
				k.Requests, from = all, from+size
			}
		}
	}
	return shown, nil
}

// findFile reads one from this machine, and notes it. One that the story may have written holds its outcome, and so is left out.
func (k *keeper) findFile(name string) (info fs.FileInfo, b []byte, err error) {
	info, b, err = rerun.LocalFile(name)
	if isOfSystem(name) {
		return info, b, err
	}
	for _, p := range k.Processes {
		for _, setting := range p.Env {
			if folder, ok := strings.CutPrefix(setting, "PWD="); ok && errors.Is(err, fs.ErrNotExist) && !filepath.IsAbs(name) {
				info, b, err = rerun.LocalFile(folder + "/" + name)
			}
		}
	}
	if err == nil && !info.IsDir() && info.ModTime().After(time.UnixMicro(k.Begins)) && k.recording.hasWritten(info) {
		b, err = nil, fs.ErrNotExist
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.read[name] = &File{IsAbsent: err != nil, IsFolder: err == nil && info.IsDir(), Bytes: b}
	}
	return info, b, err
}

// cutDown leaves the incident only the rows, keys and variables that it needs, and sets its baseline. It is given runs that show the symptom.
func (k *keeper) cutDown(ctx context.Context, shown []*run) error {
	whole := k.loaded
	k.loaded = nil
	defer func() {
		for _, f := range whole {
			f.Close()
		}
	}()
	for i, p := range k.Processes {
		k.Processes[i].Starts = shown[0].starts[p.Name]
	}
	all := slices.Clone(k.Processes)
	for i, p := range k.Processes {
		k.Processes[i].Env = slices.DeleteFunc(slices.Clone(p.Env), func(setting string) bool {
			name, _, _ := strings.Cut(setting, "=")
			return !mayRead(k.executables[p.Name], name)
		})
	}
	reaches := reachesOf(shown, k.About)
	for hasAllVariables := false; ; {
		if err := k.cutStores(ctx, whole, reaches); err != nil {
			return err
		}
		runs, err := k.playAll(ctx, k.Timings)
		if err != nil {
			return err
		}
		isSame := len(runs[0].Symptoms) > 0 && slices.Equal(k.conduct(runs[0]), k.conduct(shown[0]))
		switch {
		case widen(reaches, shown[0], runs[0]):
		case !isSame && !hasAllVariables: // a program may put a variable's name together
			k.Processes, hasAllVariables, reaches = all, true, reachesOf(shown, k.About)
		case len(runs[0].Symptoms) == 0:
			return k.explain(runs[0])
		default:
			k.setBaseline(runs)
			return k.notePace(ctx)
		}
	}
}

// mayRead reports whether a binary has a variable's name. Those of the shell and of Reprise are no service's.
func mayRead(executable []byte, name string) bool {
	isAmbient := slices.Contains([]string{"_", "PATH", "PWD", "OLDPWD", "SHELL", "SHLVL", "TERM"}, name) || strings.HasPrefix(name, "REPRISE")
	return !isAmbient && (name == "HOSTNAME" || bytes.Contains(executable, []byte(name))) // a run takes os.Hostname from that one
}

// reachesOf returns what some runs touch in each store, in the order of a player's.
func reachesOf(runs []*run, about string) []engine.Reach {
	reaches := make([]engine.Reach, len(runs[0].stores))
	for _, r := range runs {
		for i, c := range r.stores {
			reaches[i].About, reaches[i].Requests = about, append(reaches[i].Requests, c.Requests...)
		}
	}
	return reaches
}

// cutStores gives the incident those parts of the whole stores, and loads them.
func (k *keeper) cutStores(ctx context.Context, whole []*scratch.LoadedFixture, reaches []engine.Reach) error {
	k.Stores = nil
	for i, f := range whole {
		cut, err := f.Cut(ctx, reaches[i])
		if err != nil {
			return fmt.Errorf("the copy of %s: %w", f.Address, err)
		}
		k.Stores = append(k.Stores, cut)
	}
	return k.load(ctx)
}

// widen has each store keep all that its first differing answer is about, and reports whether that is more than it had.
func widen(reaches []engine.Reach, whole, cut *run) (isWider bool) {
	for i, was := range whole.stores {
		is := cut.stores[i]
		for j := range min(len(was.Requests), len(is.Requests)) {
			if was.Requests[j].Statement != is.Requests[j].Statement {
				break
			}
			more := slices.DeleteFunc(slices.Clone(was.Requests[j].Subjects), func(subject string) bool { return slices.Contains(reaches[i].Whole, subject) })
			if was.Answers[j] != is.Answers[j] && len(more) > 0 {
				reaches[i].Whole, isWider = append(reaches[i].Whole, more...), true
				break
			}
		}
	}
	return isWider
}

// setBaseline takes the runs of all the timings, of which the first shows the symptom.
func (k *keeper) setBaseline(runs []*run) {
	const mostPrints = 20
	first, symptom := runs[0], runs[0].Symptoms[0]
	requests, _ := first.storeRequests(k.Begins)
	b := Baseline{Raiser: first.services[symptom.Process], Conduct: k.conduct(first), UsesStore: requests > 0}
	b.Words, b.Prints = wordsIn(k.executables[symptom.Process], k.Symptom), k.prints(first, b.Raiser, symptom.Time)
	b.IsPrinted = slices.ContainsFunc(first.Said, func(m inspect.Message) bool { return m.ID == symptom.ID && m.Kind == inspect.Output })
	b.Prints = b.Prints[:min(len(b.Prints), mostPrints)]
	if shown := regexp.MustCompile(k.Symptom).FindString(symptom.Text); k.lookalike(first, shown) == "" {
		b.Shown = shown
	}
	for i := range k.Requests {
		b.Statuses = append(b.Statuses, first.status(i))
	}
	for _, r := range runs {
		if len(r.Symptoms) == 0 {
			continue
		}
		b.Guesses = sorted(slices.AppendSeq(b.Guesses, maps.Keys(r.guesses())))
		for _, ended := range r.Account.Ended {
			b.Exits = sorted(append(b.Exits, ended.Process))
		}
	}
	// A route that fails with the symptom, or because of it, must be mended.
	for _, route := range first.failing(k.Begins) {
		if !strings.HasPrefix(route, b.Raiser+": ") {
			b.Failing = append(b.Failing, route)
		}
	}
	// A later build may be the first to read the zone.
	if _, _, err := k.findFile(localZone); err != nil {
		k.read[localZone] = &File{IsAbsent: true}
	}
	b.Timers, b.Spreads, b.Pending = k.timersOf(first), k.spreadsOf(first), map[string]int{}
	for _, r := range runs {
		for service, left := range r.Pending {
			b.Pending[service] = max(b.Pending[service], len(left))
		}
	}
	k.Baseline, k.Files = b, k.read
}

// wordsIn returns the longest beginning of a symptom's fixed text that a binary has, or "" if that is too short to tell anything.
func wordsIn(executable []byte, symptom string) (words string) {
	const shortest = 6
	parsed, _ := syntax.Parse(symptom, syntax.Perl) // it has been compiled
	for _, part := range append(slices.Clone(parsed.Sub), parsed) {
		isNeeded := part == parsed || parsed.Op == syntax.OpConcat
		if !isNeeded || part.Op != syntax.OpLiteral || part.Flags&syntax.FoldCase != 0 {
			continue
		}
		for text := string(part.Rune); len(text) >= shortest && len(text) > len(words); text = text[:max(strings.LastIndexAny(text, " =:"), 0)] {
			if bytes.Contains(executable, []byte(text)) {
				words = text
			}
		}
	}
	return words
}
