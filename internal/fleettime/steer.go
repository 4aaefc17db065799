// Package fleettime keeps the fleet's time: the monotonic clock, plus an offset on which all
// nodes agree to within a few milliseconds.
//
// Recorders agree among themselves, across clusters, and agents follow their own cluster's
// recorders. Wall clocks say only roughly where the agreement should lie, by their median, so one
// that is wild moves nothing. Hybrid logical clocks keep order while clocks are within MaxAhead
// of each other, and beyond that the time is a hole. Closer agreement only keeps stamps near the
// truth, and cuts prompt.
package fleettime

import (
	"slices"
	"time"
)

// MaxAhead is how far ahead of a node's own reading another's time may be, and be believed.
const MaxAhead = 5 * time.Second

const (
	// slewPPM is how fast a clock moves towards the others. It outruns any crystal's drift.
	slewPPM = 1000
	// pullPPM is how fast the recorders together move towards the wall clocks. It is far below
	// slewPPM, so recorders that hear different wall clocks still stay together.
	pullPPM = 100
	// leap is how far behind a clock must be, in µs, to step forward: its machine was suspended.
	leap = 500_000
	// longestWay is the most that an answer is taken to have spent on its way back, in µs. A longer
	// call was held up, in a direction that cannot be known: either end may have been frozen. So
	// no sample is ahead by more than this, which is less than a leap. One that is behind is
	// harmless, since no call lasts as long as MaxAhead, and a clock steps back for nothing less.
	longestWay = 200_000
	// fresh is how long a sample counts, in µs.
	fresh = 8_000_000

	// resumeAfter is how long a node listens for the fleet's time before it trusts its own memory.
	resumeAfter = 500 * time.Millisecond
	// foundAfter is how long a recorder waits to hear all the others before it founds the
	// fleet's time without them.
	foundAfter = 5 * time.Second
	// longestGuess is how far beyond their last stored cut a minority of the recorders may set the
	// fleet's time from wall clocks, in µs. If those are wrong, sealing stops for about that long
	// and 10 s more after the link heals, and it is promised to resume within a minute.
	longestGuess = 40_000_000
)

// A sample is one reading of a recorder's clocks. Fleet and Wall are offsets from our
// monotonic clock, on the assumption that the reading was made halfway through the round trip.
type sample struct {
	At, Trip int64
	Fleet    int64 // 0 if the recorder does not know
	Wall     int64
	Told     int64 // the fleet's time, as the recorder told it
	Guess    bool  // the recorder has only guessed that time
	Hosts    Tally
}

// newSample makes a sample from a reading that was asked for and received at two monotonic times.
func newSample(asked, received, fleet, wall int64) sample {
	middle := received - min((received-asked)/2, longestWay)
	s := sample{At: received, Trip: received - asked, Wall: wall - middle, Told: fleet}
	if fleet != 0 {
		s.Fleet = fleet - middle
	}
	return s
}

// A history is the fresh samples of one recorder, oldest first.
type history []sample

func (h history) since(now int64) history {
	return slices.DeleteFunc(h, func(s sample) bool { return now-s.At > fresh })
}

// best returns the sample with the shortest round trip, which bounds its error most tightly.
// One that knows the fleet's time beats one that does not.
func (h history) best() sample {
	best := h[0]
	for _, s := range h[1:] {
		if s.Fleet != 0 && best.Fleet == 0 || s.Trip <= best.Trip && (s.Fleet != 0 || best.Fleet == 0) {
			best = s
		}
	}
	return best
}

// A view is what a node knows at one moment.
type view struct {
	heard []sample // the best of each recorder that was heard lately
	peers int      // how many it asks
	alike int      // as in Config
	votes bool     // whether it is a recorder itself
	wall  int64    // the offset of its own wall clock
	least int64    // if not 0, the offset that gives the last cut on its disk, which is in the past
}

func (v view) fleets() []int64 {
	var offsets []int64
	for _, s := range v.heard {
		if s.Fleet != 0 {
			offsets = append(offsets, s.Fleet)
		}
	}
	return offsets
}

func (v view) walls() []int64 {
	offsets := []int64{v.wall}
	for _, s := range v.heard {
		offsets = append(offsets, s.Wall)
	}
	return offsets
}

// majorityBelow reports whether a majority of all that are asked have an offset below this one.
func (v view) majorityBelow(offset int64) bool {
	return 2*len(slices.DeleteFunc(v.fleets(), func(fleet int64) bool { return fleet >= offset })) > v.peers
}

// confirm reports whether a majority of all that are asked have an offset above this one.
func (v view) confirm(offset int64) bool {
	return 2*len(slices.DeleteFunc(v.fleets(), func(fleet int64) bool { return fleet <= offset })) > v.peers
}

// hearsMajority reports whether a recorder and the peers that answer it are a majority of all recorders.
func (v view) hearsMajority() bool { return 2*(len(v.heard)+1) > v.peers+1 }

// outvoted reports whether a recorder should give up its offset for one far from it, which most of the
// others have. Where that leaves two halves, its own wall clock decides.
func (v view) outvoted(offset, theirs int64) bool {
	if distance(offset, theirs) <= MaxAhead.Microseconds() {
		return false
	}
	agreeing := len(slices.DeleteFunc(v.fleets(), func(fleet int64) bool { return distance(fleet, theirs) > leap }))
	return 2*agreeing > v.peers+1 || 2*agreeing == v.peers+1 && v.wallFavours(theirs, offset)
}

// wallFavours reports whether the node's own wall clock is nearer to one offset than to another.
func (v view) wallFavours(one, other int64) bool {
	return distance(v.wall, one) < distance(v.wall, other)
}

// disputed reports whether the median of the wall clocks that were heard may be that of one cluster
// with wrong clocks, which those that were not heard would outvote.
func (v view) disputed(median int64) bool {
	return len(v.heard) < v.peers && !v.decisive(len(near(v.walls(), median)))
}

// firstWallAfterCut returns the earliest wall clock that is soon after the last cut, or 0 if there is none
// or the recorders that are not heard could outvote it.
func (v view) firstWallAfterCut() int64 {
	walls := slices.DeleteFunc(v.walls(), func(wall int64) bool { return wall < v.least || wall-v.least > longestGuess })
	if v.least == 0 || len(walls) == 0 || v.mayBeOutvoted(slices.Min(walls)) {
		return 0
	}
	return slices.Min(walls)
}

// begin chooses a first offset after some wait, or 0 if it is too soon. Where the fleet has a time,
// that is it; but a node goes on from the offset that it saved, if that is near, or if nobody says
// otherwise. Failing both, recorders found a time on the wall clocks of all of them, or in the end
// of those that they can hear, if that is enough to show up a wild one: three, or two that agree.
// That time is never before their last cut, nor long after it unless they are a majority. With no
// last cut, they must be a majority. Where a majority's wall clocks are disputed, the last cut decides
// between them, or else they wait to hear more.
func (v view) begin(saved int64, waited time.Duration) int64 {
	if sure := v.withoutGuesses(); v.votes && len(sure.fleets()) > 0 {
		v = sure
	} else if guesses := v.fleets(); v.votes && len(guesses) > 0 && distance(median(guesses), saved) > leap {
		return v.weighGuess(saved)
	}
	fleets := v.fleets()
	switch {
	case v.votes && len(fleets) > 0 && !v.hearsMajority() && waited <= foundAfter &&
		min(distance(median(fleets), saved), distance(median(fleets), v.wall)) > MaxAhead.Microseconds():
		return 0 // the first to answer may be wrong, and nothing here agrees with them
	case len(fleets) > 0 && distance(median(fleets), saved) > leap:
		return median(fleets)
	case saved != 0 && (len(fleets) > 0 || waited > resumeAfter):
		return saved
	case saved != 0:
		return 0
	}
	walls := v.walls()
	enough := len(walls) >= 3 || len(walls) == 2 && distance(walls[0], walls[1]) < MaxAhead.Microseconds()
	if v.votes && (waited > foundAfter && enough || len(v.heard) == v.peers) {
		switch founded := median(walls); {
		case v.hearsMajority() && v.disputed(founded):
			return v.firstWallAfterCut()
		case v.least == 0 && v.hearsMajority():
			return founded
		case v.least == 0: // on empty disks, a minority has nothing to check its wall clocks against
		case v.hearsMajority() || founded-v.least <= longestGuess:
			return max(founded, v.least)
		}
	}
	return 0
}

// steer returns what an offset becomes after some µs.
func (v view) steer(offset, elapsed int64) int64 {
	toward := func(target, ppm int64) int64 {
		limit := elapsed * ppm / 1e6
		return min(max(target-offset, -limit), limit)
	}
	fleets := v.fleets()
	if v.votes {
		if len(fleets) > 0 && v.outvoted(offset, median(fleets)) {
			return median(fleets)
		}
		fleets = append(fleets, offset)
	}
	if len(fleets) == 0 {
		return offset
	}
	agreed := median(fleets)
	// The few that a node can hear may have wild clocks. So an agent takes a long step only with a
	// majority, and a recorder that is not outvoted only if its wall clock agrees.
	trusted := !v.votes && v.confirm(agreed-leap) || v.votes && v.wallFavours(agreed, offset)
	if agreed-offset > MaxAhead.Microseconds() && !trusted {
		return offset
	}
	if agreed-offset > leap || !v.votes && v.majorityBelow(offset-MaxAhead.Microseconds()) {
		return agreed
	}
	change := toward(agreed, slewPPM)
	if v.votes && v.hearsMajority() { // a minority that is cut off holds its course
		change += toward(median(v.walls()), pullPPM)
	}
	return offset + change
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// median takes the lower of two middles, since a clock that runs ahead does the more harm.
func median(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
