package verdict

import (
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A control is a change, and whether the symptom must show with it.
type control struct {
	change rerun.Change
	shows  bool
	remedy string
	guess  *window.Doubt // that it tests

	testsAudit bool
	// isAnotherWorld says that the real run may be this one. It then proves nothing if its own outcome rests on a guess.
	isAnotherWorld bool
	isByChance     bool // another machine may not have asked for it, so it is listed only if it disagrees
	// examine, if set, may object to a run that agrees about the symptom.
	examine func(*run) *objection
}

// controls returns the runs that must agree with a verdict.
func (e *experiment) controls() []control {
	all := []control{{
		change: e.placebo(), shows: len(e.recorded.symptoms) > 0,
		remedy: "rerun another occurrence, in which the race was less close or the hosts less busy",
	}}
	if len(e.change.Builds) > 0 {
		all[0].remedy = "pull a window that begins earlier, so that the restarted service has learned what the incident needs"
		all[0].examine = e.raceWidened
	}
	shows := len(e.changed.symptoms) > 0
	if len(e.change.Builds) > 0 && shows != all[0].shows {
		all = append(all, e.secondStarts(all[0])...)
	}
	for _, sign := range []time.Duration{-1, 1} {
		if change, differs := e.nudged(sign); differs {
			all = append(all, control{change: change, shows: shows, remedy: "use a delay that is clearly longer or shorter"})
		}
	}
	all = append(all, e.auditControls()...)
	if e.report.Varies || e.report.VariesByWork {
		c := control{change: e.change, shows: shows, remedy: "record the client or the proxy too, or apply the change live"}
		c.change.Alternative, c.isByChance = true, !e.report.Varies
		c.change.Label = "the same change, if outside clients do not wait for their connections, proxies pick other replicas, their pauses begin sooner, queries take as long as on the copy, early ones are not kept back, unsorted rows come in another order, and a time zone that was never read is not UTC"
		for _, g := range e.report.Guesses {
			if g.Varied && !g.IsChosen && (c.guess == nil || g.Time.Before(c.guess.Time)) {
				c.guess = &g.Doubt
			}
		}
		all = append(all, c)
	}
	for n := range e.report.MovedWays {
		c := control{change: e.change, shows: shows, remedy: "apply the change live, with the real proxy", isAnotherWorld: true}
		c.change.Imposed.MovedTo, c.change.Label = n+1, fmt.Sprintf("the same change, if only the requests that have moved go to other replicas (%d of %d)", n+1, e.report.MovedWays)
		all = append(all, c)
	}
	if !shows {
		all = append(all, e.limitControls()...)
	}
	return append(all, e.overdueControls()...)
}

// limitControls returns those that impose the limits which the rerun may have met unawares. The failure that such a limit brings may be the symptom.
func (e *experiment) limitControls() (all []control) {
	if e.report.Unseen.Timeouts {
		c := control{change: e.change, remedy: "give the store its settings in the file of --scratch, or settings: {} if they are its backup's"}
		c.change.Imposed.Timeouts = true
		c.change.Label = "the same change, if the database times out once it has waited longer than the recording shows it to"
		all = append(all, c)
	}
	if refusals := e.report.Unseen.Refusals; len(refusals) > 0 {
		c := control{change: e.change, remedy: fmt.Sprintf("add no_rate_limit: true to %s in the file of --scratch, if it has none", refusals[0].Proxy)}
		c.change.Imposed.Refusals = refusals
		c.change.Label = "the same change, if a proxy refuses the request that comes at over twice the recorded rate"
		all = append(all, c)
	}
	return all
}

// placebo is a change that alters nothing, but has the model answer the same processes from the same times as the real one.
func (e *experiment) placebo() rerun.Change {
	c := rerun.Change{At: e.change.At, Label: "no change", Delays: slices.Clone(e.change.Delays), Departures: map[format.ProcessID]int64{}}
	for i := range c.Delays {
		c.Delays[i].By, c.Delays[i].Instead, c.Label = time.Microsecond, 0, "a delay of only 1µs"
	}
	for _, b := range e.change.Builds { // the rest of the change then stages the incident, and only the build is on trial
		c.Delays, c.Advances, c.Faults, c.Hosts = e.change.Delays, e.change.Advances, e.change.Faults, e.change.Hosts
		c.Builds, c.Label = append(c.Builds, rerun.Build{Service: b.Service}), "the old build, restarted in the same way"
	}
	for _, d := range e.report.Departures {
		c.Departures[d.Life] = d.Time.UnixMicro()
	}
	return c
}

// nudged is the change with its delays shorter or longer by the model's own error, or by a quarter if that is less.
func (e *experiment) nudged(sign time.Duration) (c rerun.Change, differs bool) {
	c = e.change
	c.Delays, c.Faults = slices.Clone(c.Delays), slices.Clone(c.Faults)
	var most time.Duration
	nudge := func(by time.Duration) time.Duration {
		step := min(rerun.ModelError, by/4).Truncate(time.Microsecond)
		most = max(most, step)
		return by + sign*step
	}
	for i := range c.Delays {
		c.Delays[i].By = nudge(c.Delays[i].By)
	}
	c.Advances = slices.Clone(c.Advances)
	for i := range c.Advances {
		if sign < 0 { // a greater one may be before its send
			c.Advances[i].By = nudge(c.Advances[i].By)
		}
	}
	for i, f := range c.Faults {
		if f.By > 0 {
			c.Faults[i].By = nudge(time.Duration(f.By) * time.Microsecond).Microseconds()
		}
	}
	what := "a delay"
	if len(c.Delays)+len(c.Faults) == 0 {
		what = "an advance"
	}
	c.Label = fmt.Sprintf("%s that is %v %s", what, most, map[time.Duration]string{-1: "shorter", 1: "longer"}[sign])
	return c, most > 0
}
