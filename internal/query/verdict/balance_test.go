package verdict

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

func TestAProxyInFrontMayBalanceByLoad(t *testing.T) {
	var clerks []*window.Process
	for i, name := range []string{"a", "b"} {
		clerks = append(clerks, &window.Process{Process: format.Process{ID: format.ProcessID(i + 1), Name: name, Service: "clerk"}})
	}
	type stay struct {
		clerk    int
		from, to int64 // ms
	}
	// The story's repeat comes to the first clerk at 600 ms.
	runOf := func(stays []stay) *run {
		in := &inspect.Inspector{Window: &window.Window{Manifest: &window.Manifest{Processes: clerks}}}
		r := &run{in: in, story: map[format.EventID]int64{clerks[0].Event(0): 1}, timeline: &timeline{in: in}}
		for i, s := range append([]stay{{0, 600, 610}}, stays...) {
			request := &step{process: clerks[s.clerk], seq: uint64(i)}
			r.timeline.calls = append(r.timeline.calls, &call{request: request, method: "POST /book", serves: true, began: s.from * 1000, ended: s.to * 1000})
		}
		return r
	}
	inTurn := []stay{{1, 10, 15}, {0, 20, 25}, {1, 30, 35}, {0, 40, 45}, {1, 50, 55}, {0, 60, 65}}
	for name, c := range map[string]struct {
		was, is []stay
		isGuess bool
	}{
		"a little later":                  {[]stay{{0, 0, 10}}, []stay{{0, 0, 30}}, false},
		"its replica is still busy":       {[]stay{{0, 0, 10}}, []stay{{0, 0, 900}}, true},
		"the other is still busy":         {[]stay{{1, 0, 10}}, []stay{{1, 0, 900}}, false},
		"the other is no longer":          {[]stay{{1, 0, 900}}, []stay{{1, 0, 10}}, true},
		"it is still the least busy":      {[]stay{{1, 0, 900}, {1, 0, 900}}, []stay{{1, 0, 900}, {1, 0, 10}}, false},
		"a rival's replica is still busy": {[]stay{{1, 0, 10}, {1, 300, 310}}, []stay{{1, 0, 400}, {1, 300, 310}}, true},
		"one request ignores load":        {[]stay{{0, 0, 100}, {0, 50, 60}, {1, 200, 210}}, []stay{{0, 0, 900}, {0, 50, 60}, {1, 200, 210}}, true},
		"the proxy ignores load":          {append([]stay{{0, 0, 100}}, inTurn...), append([]stay{{0, 0, 900}}, inTurn...), false},
	} {
		e := &experiment{Predicate: Predicate{About: "SHP-1"}, recorded: runOf(c.was), changed: runOf(c.is)}
		e.was, e.is = e.recorded.timeline, e.changed.timeline
		e.report = &rerun.Report{Outcome: &simkernel.Outcome{Inbound: []simkernel.InboundProxy{{Address: "proxy"}}}}
		if guesses := e.balanceGuesses(); len(guesses) > 0 != c.isGuess {
			t.Errorf("%s: the guesses are %v", name, guesses)
		}
	}
}
