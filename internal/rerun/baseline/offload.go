package baseline

import (
	"cmp"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/shim/abi"
)

// Offloading is what a log says of the goroutines that computed on other threads.
type Offloading struct {
	Firsts []uint64 // the events that are marked abi.FirstOffloaded; in a log with no marks, the first end of a stretch in each segment

	stretches []Stretch // in the order of their ends
	settings  []setting
}

// A Stretch is one run of an offloaded goroutine.
type Stretch struct {
	Slot     int
	Limit    uint64 // as in abi.StretchRan
	End      uint64 // the Poll that told of it
	From, To int64
	stalled  int64 // how much of that the process stood still for
	short    bool  // it computed for under abi.ShortStretchTime, and the rest was spent waiting for a thread
}

// computed bounds the time that its checks took.
func (s Stretch) computed() int64 {
	if s.short {
		return min(s.To-s.From, abi.ShortStretchTime)
	}
	return s.To - s.From - s.stalled
}

type setting struct {
	seq   uint64
	time  int64
	value abi.Offload
}

func (st *lifeScan) noteOffloading(r *abi.Record) {
	var limit uint64
	o := &st.Offloading
	if r.Flags&abi.FirstOffloaded != 0 && r.Time <= st.until {
		o.Firsts = append(o.Firsts, r.Seq)
	}
	for i := range r.WakeupCount() {
		switch step, slot, value := r.Wakeup(i).OffloadStep(); step {
		case abi.OffloadSet:
			o.settings = append(o.settings, setting{r.Seq, r.Time, abi.Offload(value)})
		case abi.StretchRan:
			limit = value
		case abi.StretchRejoins:
			s := Stretch{Slot: slot, Limit: limit, End: r.Seq, From: r.Time - int64(value), To: r.Time, short: value&abi.ShortStretch != 0}
			if s.stalled = o.unexplained(s); s.stalled > 0 && r.Op == abi.OpWait && r.Time >= st.from {
				st.Tempo.noteLateWakeup(st.wait, s.To-s.stalled)
			}
			if unmarked := len(o.Firsts) == 0 || o.Firsts[len(o.Firsts)-1] < st.segment.First; unmarked && limit > 0 && s.From <= st.until {
				o.Firsts = append(o.Firsts, r.Seq) // the log is of 0.7
			}
			o.stretches = append(o.stretches, s)
			limit = 0 // a rerun's own stretches have none here, since they ran at an earlier Poll
		}
	}
}

// unexplained is how much longer a stretch took than those before it would have, if that is so much that the process must have stood still.
func (o *Offloading) unexplained(s Stretch) int64 {
	const slower = 8
	time, checks := o.Rate(s.To)
	if expected := int64(s.Limit) * time / checks; s.Limit > 0 && len(o.stretches) > 0 && s.To-s.From > slower*expected+longestWaking {
		return s.To - s.From - expected
	}
	return 0
}

// UnderWay returns the stretches that had begun by a time, and that end at an event or later.
func (o *Offloading) UnderWay(at int64, seq uint64) (found []Stretch) {
	for _, s := range o.stretches {
		if s.From <= at && s.End >= seq {
			found = append(found, s)
		}
	}
	return found
}

// EndsBetween reports whether a stretch ended from one event until before another.
func (o *Offloading) EndsBetween(from, until uint64) bool {
	return slices.ContainsFunc(o.stretches, func(s Stretch) bool { return from <= s.End && s.End < until })
}

// Resumed is the setting that comes back soon after a time and an event, if a checkpoint had offloading stopped then.
func (o *Offloading) Resumed(at int64, seq uint64) abi.Offload {
	const soon = 1_000_000
	for _, s := range o.settings {
		if s.seq >= seq && s.time-at < soon {
			return s.value
		}
	}
	return abi.NeverOffload
}

// Rate is how long some preemption checks took in the stretches at about a time, with their waits for a core. Both are at least 1.
func (o *Offloading) Rate(at int64) (time, checks int64) { return rateOf(o.near(at)) }

// firstAfter is the index of the first stretch that ends at a time or later.
func (o *Offloading) firstAfter(at int64) int {
	return sort.Search(len(o.stretches), func(i int) bool { return o.stretches[i].To >= at })
}

func (o *Offloading) near(at int64) []Stretch {
	const eachSide = 64
	i := o.firstAfter(at)
	return o.stretches[max(i-eachSide, 0):min(i+eachSide, len(o.stretches))]
}

func rateOf(stretches []Stretch) (time, checks int64) {
	for _, s := range stretches {
		if s.Limit > 0 {
			time, checks = time+s.computed(), checks+int64(s.Limit)
		}
	}
	if time == 0 {
		return SliceTime, UsualChecks
	}
	return time, checks
}

// Ends is when a stretch that begins in a slot at some time has made some checks. A log has no stretch's CPU time. So the
// quicker half of those nearby give the speed, and what else each recorded one took was a wait of its thread for a core. That
// wait stays at its time and in its slot: a mean would slow every other stretch, and spare those that met it.
func (o *Offloading) Ends(slot int, at, checks int64) int64 {
	quickest := slices.DeleteFunc(slices.Clone(o.near(at)), func(s Stretch) bool { return s.Limit == 0 })
	slices.SortStableFunc(quickest, func(a, b Stretch) int { return cmp.Compare(a.computed()*int64(b.Limit), b.computed()*int64(a.Limit)) })
	time, per := rateOf(quickest[:(len(quickest)+1)/2])
	end := at + checks*time/per
	for _, s := range o.stretches[o.firstAfter(at):] {
		if s.To > end+abi.MaxStretchValue || s.Slot == slot && s.From >= end {
			break
		}
		if s.Slot == slot && s.Limit > 0 {
			waitedUntil := s.To - int64(s.Limit)*time/per
			end += max(0, waitedUntil-max(s.From, at))
		}
	}
	return end
}
