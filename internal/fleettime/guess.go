package fleettime

import "slices"

// A cluster that restarts alone guesses the fleet's time from its own wall clocks, so that it can record.
// It says that this is a guess, and recorders that start later weigh it against all the wall clocks.

// near returns the offsets that are within MaxAhead of one.
func near(offsets []int64, offset int64) []int64 {
	return slices.DeleteFunc(offsets, func(other int64) bool { return distance(other, offset) > MaxAhead.Microseconds() })
}

// decisive reports whether this number of agreeing wall clocks is enough to trust: a majority of all, or more than one cluster has.
func (v view) decisive(agreeing int) bool { return 2*agreeing > v.peers+1 || agreeing > v.alike }

// withoutGuesses returns v as if the recorders that have only guessed the time did not know it.
func (v view) withoutGuesses() view {
	v.heard = slices.Clone(v.heard)
	for i := range v.heard {
		if v.heard[i].Guess {
			v.heard[i].Fleet = 0
		}
	}
	return v
}

// competingOffset returns the median of the largest group of wall clocks that agree with each other and not with
// an offset, and the size of that group. Those before the last cut cannot be the fleet's time.
func (v view) competingOffset(offset int64) (competingOffset int64, agreeing int) {
	walls := slices.DeleteFunc(v.walls(), func(wall int64) bool { return wall < v.least || distance(wall, offset) <= MaxAhead.Microseconds() })
	for _, wall := range walls {
		if group := near(slices.Clone(walls), wall); len(group) > agreeing {
			competingOffset, agreeing = median(group), len(group)
		}
	}
	return competingOffset, agreeing
}

// mayBeOutvoted reports whether the wall clocks could outvote an offset, once all of them are heard.
func (v view) mayBeOutvoted(offset int64) bool {
	_, agreeing := v.competingOffset(offset)
	return !v.decisive(len(near(v.walls(), offset))) && v.decisive(agreeing+v.peers-len(v.heard))
}

// weighGuess chooses the first offset of a recorder that hears only guesses, or 0 if it must hear more.
func (v view) weighGuess(saved int64) int64 {
	guess := median(v.fleets())
	competingOffset, agreeing := v.competingOffset(guess)
	if v.decisive(agreeing) && agreeing > len(near(v.walls(), guess)) {
		if known := near(append(v.fleets(), saved), competingOffset); len(known) > 0 {
			return median(known)
		}
		return competingOffset
	}
	// A guess may be the last cut, and so far from the wall clocks of the cluster that made it.
	sameClocks := slices.ContainsFunc(v.heard, func(s sample) bool {
		return s.Fleet != 0 && distance(s.Fleet, guess) <= leap && min(distance(v.wall, s.Wall), distance(v.wall, guess)) <= MaxAhead.Microseconds()
	})
	if sameClocks || !v.mayBeOutvoted(guess) {
		return guess
	}
	return 0
}

// settles reports whether a recorder's offset is no guess, or is one no longer. A majority that shares
// it may have sealed time by it, so it stands from then on.
func (v view) settles(offset int64) bool {
	shared := 2*(len(near(v.fleets(), offset))+1) > v.peers+1
	return shared || len(near(v.withoutGuesses().fleets(), offset)) > 0 || v.decisive(len(near(v.walls(), offset)))
}

// correction returns the offset for which a recorder should give up its guess, or 0.
func (v view) correction(guess int64) int64 {
	for _, offset := range v.withoutGuesses().fleets() {
		if distance(offset, guess) > MaxAhead.Microseconds() && v.decisive(len(near(v.walls(), offset))) {
			return offset
		}
	}
	return 0
}
