package shed

import (
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

const (
	period = 2 * time.Second
	second = time.Second
)

var (
	light      = Sample{Cores: 16, Spare: 12, Recording: 1, Inputs: 4000}
	overloaded = Sample{Cores: 16, Recording: 4, Backlogged: true, Inputs: 10_000}
	justFits   = Sample{Cores: 16, Spare: 3, Recording: 1, Inputs: 8000}
)

type host struct {
	State
	changes []abi.Shed
}

func (h *host) run(s Sample, length time.Duration) {
	for s.Length = period; length > 0; length -= period {
		before := h.Shed
		if h.State = h.Next(s); h.Shed != before {
			h.changes = append(h.changes, h.Shed)
		}
	}
}

func TestSustainedHarmShedsTheCacheAndThenRecording(t *testing.T) {
	var h host
	h.run(light, time.Minute)
	for _, want := range []abi.Shed{abi.ShedNothing, abi.ShedCache, abi.ShedRecording} {
		if h.run(overloaded, period); h.Shed != want {
			t.Fatalf("after %v of harm it sheds %v, want %v", h.harm, h.Shed, want)
		}
	}
}

func TestAMomentsReliefDoesNotBeginTheCountAgain(t *testing.T) {
	var h host
	h.run(overloaded, 4*second)
	h.run(justFits, period)
	if h.run(overloaded, 4*second); h.Shed != abi.ShedRecording {
		t.Errorf("it sheds %v", h.Shed)
	}
}

func TestNothingIsShedWithoutAllThreeSigns(t *testing.T) {
	for name, s := range map[string]Sample{
		"a full machine whose services keep up":   {Cores: 16, Recording: 8, Inputs: 10_000},
		"services that are starved by other work": {Cores: 16, Recording: 1.5, Backlogged: true, Inputs: 10_000},
		"a service at a CPU limit of its own":     {Cores: 16, Spare: 2, Recording: 4, Backlogged: true, Inputs: 10_000},
	} {
		var h host
		if h.run(s, time.Hour); len(h.changes) > 0 {
			t.Errorf("%s: it shed %v", name, h.changes)
		}
	}
}

func TestBurstsAndPausesCostNoRecording(t *testing.T) {
	var h host
	for range 100 {
		h.run(overloaded, 4*second)
		h.run(Sample{Cores: 16, Recording: 4, Inputs: 8000}, 10*second)
	}
	if slices.Contains(h.changes, abi.ShedRecording) || h.Shed != abi.ShedNothing {
		t.Errorf("bursts made it shed %v", h.changes)
	}
	paused := overloaded
	paused.Length = time.Minute
	if h.Next(paused).Shed == abi.ShedRecording {
		t.Error("one long sample stopped recording")
	}
}

func TestRecordingResumesOnceItIsLikelyToFit(t *testing.T) {
	for name, c := range map[string]struct {
		Sample
		after time.Duration
	}{
		"the cores have room":                  {light, minHold},
		"they are full, but traffic has ended": {Sample{Cores: 16, Inputs: 100}, minHold},
		"the load fits only without recording": {justFits, 5 * time.Minute},
		"it does not fit even so":              {overloaded, 5 * time.Minute},
		"a backlog leaves no time for inputs":  {Sample{Cores: 16, Backlogged: true, Inputs: 100}, 5 * time.Minute},
	} {
		var h host
		h.run(overloaded, recordingAfter)
		if h.run(c.Sample, c.after-period); h.Shed != abi.ShedRecording {
			t.Errorf("%s: it resumed before %v", name, c.after)
		}
		if h.run(c.Sample, period); h.Shed != abi.ShedNothing {
			t.Errorf("%s: it has not resumed after %v", name, c.after)
		}
	}
}

func TestTheNextAgentResumesWhatTheLastOneShed(t *testing.T) {
	h := host{State: Inherit(abi.ShedRecording)}
	if h.run(overloaded, time.Minute); h.Shed != abi.ShedRecording {
		t.Error("it resumed during a backlog")
	}
	if h.run(Sample{Cores: 16, Inputs: 1}, minHold); h.Shed != abi.ShedNothing {
		t.Error("it has not resumed on cores that other work keeps full")
	}
}

// This host seems to have room whenever it does not record, and is overloaded whenever it does.
func TestAReturnThatDoesNotLastIsTriedEverMoreSeldom(t *testing.T) {
	var h host
	misleading := func(length time.Duration) (harmed time.Duration) {
		for ; length > 0; length -= period {
			if h.Shed == abi.ShedRecording {
				h.run(light, period)
			} else {
				h.run(overloaded, period)
				harmed += period
			}
		}
		return harmed
	}
	if harmed := misleading(time.Hour); harmed > time.Hour/20 {
		t.Errorf("its services were harmed for %v of an hour", harmed)
	}
	h.run(light, maxHold+lastingReturn)
	h.run(overloaded, recordingAfter)
	if h.run(light, minHold); h.Shed != abi.ShedNothing {
		t.Error("a lasting return has not shortened the hold")
	}
}
