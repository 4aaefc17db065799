package explain

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/shim/abi"
)

const ms = time.Millisecond

// The events of a story, by their times in ms. Two requests each pass a gateway, and the symptom comes at 1,000.
const (
	firstAtGateway, first, secondAtGateway, second, timeout = 1, 10, 400, 410, 800
)

// searched runs a search in which judge gives each delay its verdict, and the cure by one event is not confirmed.
func searched(t *testing.T, room time.Duration, hides uint64, judge func(event uint64, by time.Duration) verdict.Verdict) ([]*cure, string) {
	var steps []verdict.Step
	for _, s := range [][2]uint64{{firstAtGateway, firstAtGateway}, {first, firstAtGateway}, {secondAtGateway, secondAtGateway}, {second, secondAtGateway}, {timeout, firstAtGateway}} {
		id := format.EventID{Seq: s[0]}
		steps = append(steps, verdict.Step{Event: inspect.Event{ID: id, Kind: inspect.Deliver, Time: time.UnixMilli(int64(s[0]))}, Starts: []format.EventID{id, {Seq: s[1]}}})
	}
	steps[4].Kind, steps[4].Record.Kind = "timer", abi.Timer
	s := &search{workers: 2, symptomAt: time.UnixMilli(1000), workEnd: time.UnixMilli(1000), room: room, probe: func(_ context.Context, s *verdict.Step, by time.Duration) (*verdict.Outcome, error) {
		return &verdict.Outcome{Verdict: judge(s.ID.Seq, by), Reason: "Its reason."}, nil
	}}
	var cures []*cure
	s.confirm = func(_ context.Context, c *cure) (*Cause, error) {
		if c.ID.Seq == hides {
			return nil, nil
		}
		cures = append(cures, c)
		return &Cause{Message: c.ID, Confirmed: true}, nil
	}
	_, err := s.run(t.Context(), steps)
	if err != nil {
		t.Fatal(err)
	}
	return cures, s.conclude(len(cures))
}

func curedIf(cured bool) verdict.Verdict {
	if cured {
		return verdict.Cured
	}
	return verdict.Persists
}

func TestTheClosestRaceComesFirstAtItsInnermostMessage(t *testing.T) {
	least := map[uint64]time.Duration{firstAtGateway: 990 * ms, first: 990 * ms, secondAtGateway: 190 * ms, second: 190 * ms, timeout: time.Hour}
	cures, _ := searched(t, time.Minute, 0, func(event uint64, by time.Duration) verdict.Verdict { return curedIf(by >= least[event]) })
	if len(cures) != 2 || cures[0].ID.Seq != second || cures[1].ID.Seq != first {
		t.Fatalf("the cures are %+v", cures)
	}
	if c := cures[0]; c.least < 190*ms || c.least > 200*ms || c.safeDelay() < c.least+minDelay {
		t.Errorf("the threshold is %v, and the delay to confirm %v", c.least, c.safeDelay())
	}
}

func TestATimerOrAShortDelayIsFoundIfNoLongDelayOfARequestCures(t *testing.T) {
	for want, cures := range map[uint64]func(time.Duration) bool{
		timeout: func(by time.Duration) bool { return by > 100*ms },
		second:  func(by time.Duration) bool { return by > 20*ms && by < 150*ms },
	} {
		found, _ := searched(t, time.Minute, 0, func(event uint64, by time.Duration) verdict.Verdict { return curedIf(event == want && cures(by)) })
		if len(found) != 1 || found[0].ID.Seq != want || !cures(found[0].safeDelay()) {
			t.Errorf("the cures are %+v, and not event %d", found, want)
		}
	}
}

func TestTimingIsRuledOutOnlyIfEveryDelayWasConclusive(t *testing.T) {
	for _, c := range []struct {
		room    time.Duration
		verdict verdict.Verdict
		words   string
	}{
		{time.Minute, verdict.Persists, "No change of timing cures this"},
		{time.Minute, verdict.Inconclusive, "Its reason."},
		{100 * ms, verdict.Persists, "ends only 100ms after"},
		{0, verdict.Persists, "not ruled out"},
	} {
		cures, said := searched(t, c.room, 0, func(uint64, time.Duration) verdict.Verdict { return c.verdict })
		if len(cures) > 0 || !strings.Contains(said, c.words) {
			t.Errorf("%+v: %s", c, said)
		}
	}
}

func TestTheSearchGoesOnAfterADelayThatOnlyHidesTheSymptom(t *testing.T) {
	cures, _ := searched(t, time.Minute, second, func(event uint64, by time.Duration) verdict.Verdict {
		return curedIf(event == second || event == first && by < 600*ms)
	})
	if len(cures) != 1 || cures[0].ID.Seq != first {
		t.Errorf("the cures are %+v", cures)
	}
}

// The race is decided at the first request, and many calls follow from that.
func TestALongStoryKeepsItsOutermostRequestsAndRulesNothingOut(t *testing.T) {
	steps := make([]verdict.Step, 2*maxSuspects)
	for i := range steps {
		id := format.EventID{Seq: uint64(i)}
		steps[i] = verdict.Step{Event: inspect.Event{ID: id, Kind: inspect.Deliver}, Starts: slices.Compact([]format.EventID{id, {}})}
	}
	s := &search{room: time.Minute, trials: []*trial{{Step: &steps[0], outcome: &verdict.Outcome{Verdict: verdict.Persists}}}}
	if chosen := s.choose(steps, isRequest); chosen[0] != &steps[0] || !strings.Contains(s.conclude(0), "not tried") {
		t.Errorf("it begins with %v, and concludes: %s", chosen[0].ID, s.conclude(0))
	}
}

func TestARivalWithoutTheStorysTextIsTried(t *testing.T) {
	step := func(at int64) []verdict.Step {
		id := format.EventID{Seq: uint64(at)}
		return []verdict.Step{{Event: inspect.Event{ID: id, Kind: inspect.Deliver, Time: time.UnixMilli(at)}, Starts: []format.EventID{id}}}
	}
	s := &search{workers: 1, symptomAt: time.UnixMilli(1000), room: time.Minute, rivals: step(970)}
	s.probe = func(_ context.Context, s *verdict.Step, by time.Duration) (*verdict.Outcome, error) {
		return &verdict.Outcome{Verdict: curedIf(s.ID.Seq == 970 && by > 30*ms)}, nil
	}
	s.confirm = func(_ context.Context, c *cure) (*Cause, error) { return &Cause{Message: c.ID, Confirmed: true}, nil }
	if causes, err := s.run(t.Context(), step(999)); err != nil || len(causes) != 1 {
		t.Errorf("it finds %+v, %v", causes, err)
	}
}

func TestACureThatIsNotConfirmedRulesNothingOut(t *testing.T) {
	_, said := searched(t, time.Minute, timeout, func(event uint64, _ time.Duration) verdict.Verdict { return curedIf(event == timeout) })
	if !strings.Contains(said, "timing is not ruled out") {
		t.Error(said)
	}
}

// Each of two requests makes ten calls, and one of the first's decides the race.
func TestALongStoryIsSearchedOnlyBelowTheRequestsThatCure(t *testing.T) {
	for callerCures, most := range map[bool]int{true: 12, false: 22} {
		steps := make([]verdict.Step, 22)
		for i := range steps {
			id := format.EventID{Seq: uint64(i)}
			steps[i] = verdict.Step{Event: inspect.Event{ID: id, Kind: inspect.Deliver, Time: time.UnixMilli(int64(i))}, Starts: slices.Compact([]format.EventID{id, {Seq: id.Seq % 2}})}
		}
		s := &search{workers: 2, workEnd: time.UnixMilli(1000), room: time.Minute}
		s.probe = func(_ context.Context, s *verdict.Step, _ time.Duration) (*verdict.Outcome, error) {
			return &verdict.Outcome{Verdict: curedIf(s.ID.Seq == 4 || s.ID.Seq == 0 && callerCures)}, nil
		}
		s.confirm = func(_ context.Context, c *cure) (*Cause, error) { return &Cause{Message: c.ID, Confirmed: true}, nil }
		if causes, err := s.run(t.Context(), steps); len(causes) != 1 || causes[0].Message.Seq != 4 || len(s.trials) > most {
			t.Errorf("after %d trials the causes are %+v: %v", len(s.trials), causes, err)
		}
	}
}

func TestADelayThatOutlastsTheStoryIsTried(t *testing.T) {
	cures, said := searched(t, time.Minute, 0, func(event uint64, by time.Duration) verdict.Verdict {
		return curedIf(event == second && by > 30*time.Second)
	})
	if len(cures) != 1 || cures[0].least > 32*time.Second {
		t.Errorf("the cures are %+v: %s", cures, said)
	}
}

func TestAProbeThatRestsOnAProxysChoiceRulesNothingOut(t *testing.T) {
	s := &search{room: time.Minute, suspects: 1, trials: []*trial{{Step: new(verdict.Step), outcome: &verdict.Outcome{Verdict: verdict.Persists, HasChoices: true}}}}
	if said := s.conclude(0); !strings.Contains(said, "timing is not ruled out") {
		t.Error(said)
	}
}
