package fleet

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/test/steal"
)

// A service whose core is stolen is overloaded: it rightly takes all cores. So the tests measure stolen time
// themselves, and excuse that only just after much of it. On a calm machine they excuse nothing.

const (
	// muchStolen is of one core, in one second.
	muchStolen = time.Second / 3
	// overloadLasts is how long after a steal a service may still leave its thread. The slowest of its rules takes 10 s.
	overloadLasts = 12 * time.Second
)

// steals lists the ends of the seconds in which a core of this process had muchStolen.
var steals struct {
	sync.Mutex
	ends []time.Time
}

var watchSteal = sync.OnceFunc(func() {
	cores := steal.AllowedCores()
	go func() {
		for before := steal.Each(cores); ; {
			time.Sleep(time.Second)
			after := steal.Each(cores)
			steals.Lock()
			for i := range cores {
				if after[i]-before[i] >= muchStolen {
					steals.ends = append(steals.ends, time.Now())
				}
			}
			steals.Unlock()
			before = after
		}
	}()
})

// wasStolen reports whether much was stolen in a span.
func wasStolen(s span) bool {
	time.Sleep(time.Until(s.To.Add(time.Second + blur))) // until its last second has been read
	steals.Lock()
	defer steals.Unlock()
	return slices.ContainsFunc(steals.ends, func(end time.Time) bool { return end.After(s.From) && end.Before(s.To.Add(time.Second+blur)) })
}

// isOfTheMachine reports whether a hole has every message, and is of a service that took all cores just after a steal.
func (l lack) isOfTheMachine(wasStolen func(span) bool) bool {
	return l.Level == "messages" && strings.Contains(l.Cause, "outgrew one core") && wasStolen(span{From: l.From.Add(-overloadLasts), To: l.From})
}

// areOfTheMachine reports whether each of some holes is.
func areOfTheMachine(holes []json.RawMessage) bool {
	return !slices.ContainsFunc(holes, func(text json.RawMessage) bool {
		var hole lack
		return json.Unmarshal(text, &hole) != nil || !hole.isOfTheMachine(wasStolen)
	})
}

func TestOnlyAnOverloadJustAfterAStealIsExcused(t *testing.T) {
	stolen := time.Unix(100, 0)
	holds := func(s span) bool { return stolen.After(s.From) && stolen.Before(s.To) }
	const outgrew = "the process outgrew one core: its queue never emptied"
	for hole, want := range map[lack]bool{
		{Level: "messages", Cause: outgrew, From: stolen.Add(time.Second)}:       true,
		{Level: "messages", Cause: outgrew, From: stolen.Add(-time.Second)}:      false,
		{Level: "messages", Cause: outgrew, From: stolen.Add(time.Minute)}:       false,
		{Level: "missing", Cause: outgrew, From: stolen.Add(time.Second)}:        false,
		{Level: "messages", Cause: "an operator", From: stolen.Add(time.Second)}: false,
	} {
		if got := hole.isOfTheMachine(holds); got != want {
			t.Errorf("%+v is excused: %v", hole, got)
		}
	}
}
