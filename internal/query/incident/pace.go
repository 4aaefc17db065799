package incident

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
)

// A build that is slower or quicker over one rival's work no longer has it meet the other's, and still has the race. A reply's time
// does not show that: the work may go on behind a queue, and a rival that has missed the other takes another path.
//
// So each request's PACE is measured in a run that plays them far apart, where no rival waits for another.
//
// Invariant: the symptom is called gone only if, for each step that has moved against the baseline's pace, some run has moved
// that request back by as much. A sleep of a random length cannot be made up for, and so needs trials.

// These times are in µs.
const (
	// apart is the time that a request has to itself.
	apart = 2 * usualPeriods
	// mostRepeats bounds the steps of one kind in a pace, since a poller's never end.
	mostRepeats = 3
	// mostRealigned bounds the runs that make up for a change of pace.
	mostRealigned = 64
	// trials is how many seeds are tried for builds that sleep at random. They tell something only if the recorded builds showed the
	// symptom with leastShown of them, since a like build then passes all with a chance of 1 in 1,000.
	trials, leastShown = 24, 6
)

// A Pace is what comes of one request that is played by itself.
type Pace struct {
	// Steps has the times from its arrival to each kind of message, line and sleep.
	Steps map[string][]int64 `json:"steps_us,omitempty"`
	// Slept is the time for which its work slept.
	Slept int64 `json:"slept_us,omitempty"`

	order []step
}

type step struct {
	kind    string
	at      int64
	isSleep bool
}

// paces returns that of each request, the most that any has slept with three seeds, and whether some sleep depends on the seed.
func (p *player) paces(ctx context.Context) (paces []Pace, mostSlept int64, areRandom bool, err error) {
	runs, err := p.playAll(ctx, []Timing{{isApart: true}, {isApart: true, seed: 1}, {isApart: true, seed: 2}})
	if err != nil {
		return nil, 0, false, err
	}
	paces = p.pacesOf(runs[0])
	for _, r := range runs[1:] {
		for i, again := range p.pacesOf(r) {
			least, most := min(paces[i].Slept, again.Slept), max(paces[i].Slept, again.Slept)
			mostSlept, areRandom = max(mostSlept, most), areRandom || most-least > rerun.ModelError.Microseconds()
		}
	}
	return paces, mostSlept, areRandom, nil
}

func (inc *Incident) pacesOf(r *run) []Pace {
	var steps []step
	for _, m := range r.Said {
		kind := fmt.Sprint(r.services[m.Process], ": ", m.Kind)
		switch {
		case m.Part:
			continue
		case m.Kind == inspect.Output && m.Body != nil:
			kind += fmt.Sprintf(" with checksum %08x", crc32.ChecksumIEEE(numbered.ReplaceAll([]byte(*m.Body), nil)))
		case m.Method != nil && m.Reply:
			kind += " of a reply to " + madeUp.ReplaceAllString(*m.Method, "N")
		case m.Method != nil:
			kind += " of " + madeUp.ReplaceAllString(*m.Method, "N")
		}
		steps = append(steps, step{kind, m.Record.Time, false})
	}
	for _, s := range slices.Concat(r.Sleeps, r.Timers) { // a worker's sleep is a background timer
		steps = append(steps, step{r.services[s.Process] + ": sleep", s.Time, true})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	paces := make([]Pace, len(inc.Requests))
	for i, due := range inc.dueTimes(r.timing) {
		if inc.Requests[i].IsExtra {
			continue
		}
		pace, last := Pace{Steps: map[string][]int64{}}, int64(0)
		for _, s := range steps {
			if s.at -= due; s.at < 0 || s.at >= apart {
				continue
			}
			if s.isSleep {
				pace.Slept += s.at - last
			}
			if last = s.at; len(pace.Steps[s.kind]) < mostRepeats {
				pace.Steps[s.kind], pace.order = append(pace.Steps[s.kind], s.at), append(pace.order, s)
			}
		}
		paces[i] = pace
	}
	return paces
}

// lagsSince returns the times by which its steps are later than another pace's, in order, and each once. A new sleep adds its own length.
func (p Pace) lagsSince(was Pace) (lags []int64) {
	var lag, last int64
	made := map[string]int{}
	for _, s := range p.order {
		if times := was.Steps[s.kind]; made[s.kind] < len(times) {
			lag = s.at - times[made[s.kind]]
		} else if s.isSleep {
			lag += s.at - last
		}
		made[s.kind], last = made[s.kind]+1, s.at
		isNear := func(other int64) bool { return max(lag-other, other-lag) <= rerun.ModelError.Microseconds() }
		if !isNear(0) && !slices.ContainsFunc(lags, isNear) {
			lags = append(lags, lag)
		}
	}
	return lags
}

// realigned returns the new timings at which the rivals meet as they did, though the builds have other paces. Each makes up for one
// lag, while the other requests have none, or have come as far in their own. A lag may be that of a background timer's work, too.
func (inc *Incident) realigned(paces []Pace) []Timing {
	lags := make([][]int64, len(paces))
	for i, pace := range paces {
		lags[i] = pace.lagsSince(inc.Baseline.Paces[i])
	}
	var all []Timing
	add := func(slower []int64, timers int64) {
		t := inc.Timings[0]
		t.slower, t.slowerTimers = slower, timers
		swapped := t
		swapped.isSwapped = true
		all = append(all, t, swapped)
	}
	for i, own := range lags {
		for n, lag := range own {
			alone, abreast := make([]int64, len(lags)), make([]int64, len(lags))
			alone[i] = lag
			for j, theirs := range lags {
				if len(theirs) > 0 {
					abreast[j] = theirs[min(n, len(theirs)-1)]
				}
			}
			add(alone, 0)
			add(abreast, 0)
			if inc.hasTimers() {
				add(alone, lag)
				add(make([]int64, len(lags)), lag)
			}
		}
	}
	return inc.distinct(all, inc.Timings)
}

// reseeded returns the first timing with other random numbers.
func (inc *Incident) reseeded() (all []Timing) {
	for seed := range int64(trials) {
		t := inc.Timings[0]
		t.seed = seed + 1
		all = append(all, t)
	}
	return all
}

// playAtPace makes the runs that these builds' paces call for. It says why those cannot show that the symptom is gone, if they cannot.
func (p *player) playAtPace(ctx context.Context) (runs []*run, doubt string, err error) {
	const hidden = ", so the rivals may only have missed each other"
	paces, slept, areRandom, err := p.paces(ctx)
	if err != nil {
		return nil, "", err
	}
	timings := p.realigned(paces)
	if len(timings) > mostRealigned {
		timings, doubt = timings[:mostRealigned], "The builds have another pace at too many steps of the story"+hidden
	}
	if areRandom {
		timings = append(timings, p.reseeded()...)
		if p.Baseline.ShownInTrials < leastShown || slept > 2*p.Baseline.MostSlept {
			doubt = "The builds sleep for random times in the story's work" + hidden
		}
	}
	runs, err = p.playAll(ctx, timings)
	return runs, doubt, err
}

// notePace completes the baseline.
func (k *keeper) notePace(ctx context.Context) (err error) {
	var areRandom bool
	if k.Baseline.Paces, k.Baseline.MostSlept, areRandom, err = k.paces(ctx); err != nil || !areRandom {
		return err
	}
	runs, err := k.playAll(ctx, k.reseeded())
	if err == nil {
		k.Baseline.ShownInTrials = len(slices.DeleteFunc(runs, func(r *run) bool { return !r.hasSymptom() }))
	}
	return err
}
