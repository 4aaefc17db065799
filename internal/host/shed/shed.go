// Package shed decides how much recording a host gives up when its services are short of CPU.
//
// Shedding loses what an engineer may need, so it takes three signs at once, for several seconds:
//
//   - Harm: requests queue in some service for want of CPU. A machine that is merely busy does not show this.
//   - The cores are full. Otherwise the service has a limit of its own, and what others give up cannot help it.
//   - Recording takes a tenth of those cores. Otherwise other work is the cause.
//
// There is no step to the messages level, which costs more CPU than exact recording. Recording resumes once
// it is likely to fit. See journal/shedding.md.
package shed

import (
	"math"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

const (
	fullBelow = 0.1 // the share of the cores that is spare
	material  = 0.1 // the share that recording takes

	cacheAfter, recordingAfter = 3 * time.Second, 5 * time.Second

	// Recording resumes when the spare CPU is this many times what it took, or the traffic has fallen by this factor.
	margin, trafficFall = 1.5, 4
	// That must last for a hold, which doubles whenever recording is shed again within lastingReturn.
	minHold, maxHold = 10 * time.Second, 160 * time.Second
	lastingReturn    = 5 * time.Minute
	// Other work may keep the cores full for ever, so after this many holds recording resumes regardless.
	holdsUntilRetry = 30
)

// A Sample describes some seconds on the host's cores, with all the fleet's hosts that share them.
type Sample struct {
	Length time.Duration

	Cores     float64
	Spare     float64 // cores that were idle, or ran work of low priority
	Recording float64 // cores that agents and shims took

	Backlogged bool    // requests queued in some service
	Inputs     float64 // a second, by this host's services
}

func (s *Sample) full() bool { return s.Spare < fullBelow*s.Cores }

func (s *Sample) showsHarm() bool {
	return s.Backlogged && s.full() && s.Recording >= material*s.Cores
}

// A State is the decision for one host, and what it remembers. The zero State records everything.
type State struct {
	Shed abi.Shed

	harm time.Duration // rises while samples show harm, and falls while they do not

	// These are the latest cost among those samples, since an agent's first seconds cost far more, and the most traffic.
	recording, inputs float64

	sinceChange time.Duration
	fits        time.Duration // for how long recording has seemed to fit
	hold        time.Duration // for how long it must, or 0 if recording has not been shed lately
}

// Inherit returns the state of an agent that finds something shed. It cannot know the traffic that was too much, so it resumes
// once there is no backlog.
func Inherit(shed abi.Shed) State {
	if shed == abi.ShedNothing {
		return State{}
	}
	return State{Shed: shed, inputs: math.Inf(1)}
}

// Next returns the state that follows a sample.
func (st State) Next(s Sample) State {
	// One long sample, as after a pause of the agent, is no proof that anything has lasted.
	elapsed := min(s.Length, cacheAfter)
	st.sinceChange += elapsed
	if st.Shed != abi.ShedRecording && st.sinceChange >= lastingReturn {
		st.hold = 0
	}
	if st.Shed != abi.ShedRecording && s.showsHarm() {
		return st.worsen(s, elapsed)
	}
	st.harm = max(st.harm-elapsed, 0)
	if st.Shed != abi.ShedNothing {
		return st.recover(s, elapsed)
	}
	if st.harm == 0 {
		st.recording, st.inputs = 0, 0
	}
	return st
}

func (st State) worsen(s Sample, elapsed time.Duration) State {
	st.harm += elapsed
	st.fits = 0
	st.recording, st.inputs = s.Recording, max(st.inputs, s.Inputs)
	switch {
	case st.harm >= recordingAfter:
		st.Shed, st.sinceChange = abi.ShedRecording, 0
		st.hold = min(max(2*st.hold, minHold), maxHold)
	case st.harm >= cacheAfter && st.Shed == abi.ShedNothing:
		st.Shed, st.sinceChange = abi.ShedCache, 0
	}
	return st
}

func (st State) recover(s Sample, elapsed time.Duration) State {
	hasRoom := !s.full() && s.Spare >= margin*st.recording
	cacheIsHarmless := st.Shed == abi.ShedCache && !s.Backlogged
	st.fits += elapsed
	if !hasRoom && !cacheIsHarmless && (s.Backlogged || trafficFall*s.Inputs > st.inputs) {
		st.fits = 0
	}
	hold := max(st.hold, minHold)
	if st.fits >= hold || st.sinceChange >= holdsUntilRetry*hold {
		return State{hold: st.hold}
	}
	return st
}
