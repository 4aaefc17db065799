package abi

// A goroutine that computes while another waits is offloaded: a compute thread runs it until it next touches shared
// state. That run is a stretch. Its start is no event, since it follows from Go's memory. Its end is two Wakeups in
// a Poll, and a tape runs the whole stretch there. See journal/offload.md.

// Offloaded marks each Write, Output, Send, Deliver and Part that follows the start of a stretch in its segment. A data race
// could keep a replay from regenerating their bytes, so they hold those as they would at the messages level. That lasts until
// the next image is complete, since a replay runs on if it is lost. Provisional records have the flag too.
//
// Such a Part is an event like any other: it answers a question OpBody that has the flag Kept. The runtime asks so from the
// start of a stretch, until an answer has the flag Dry.
const Offloaded Flags = 1 << 28

// FirstOffloaded marks the first event after the start of a segment's first stretch. No data race can have changed
// an earlier one, or the memory at it. A rerun's own stretches cannot race, so it marks none.
const FirstOffloaded Flags = 1 << 27

// IsShownPart reports whether a record from a tape is a part of a body, and not the question about one.
func (r *Record) IsShownPart() bool { return r.Op == OpBody && r.Flags&Kept == 0 }

// ShowsBytes reports whether r is of a kind whose bytes the process makes.
func (r *Record) ShowsBytes() bool {
	return r.Kind == Write || r.Kind == Output || r.Kind == Send || r.Kind == Deliver || r.Kind == Part
}

// An Offload says when goroutines are offloaded.
type Offload uint8

// The settings.
const (
	NeverOffload  Offload = iota
	OffloadIfBusy         // when one computes while another waits
	AlwaysOffload         // at every preemption check, as a drill
)

const (
	// MaxStretches is how many stretches may be under way at once. Each has a slot, numbered from 0.
	MaxStretches = 16
	// MaxStretchValue bounds a stretch's preemption checks, and the time that is recorded for it.
	MaxStretchValue = 1<<stretchValueBits - 1

	stretchValueBits, stretchSlotBits = 22, 4
)

// An OffloadStep is what a Wakeup says about offloading.
type OffloadStep uint8

// The steps, with the meaning of each one's value.
const (
	OffloadSet     OffloadStep = iota + 1 // the Offload from now on
	StretchRan                            // the check at which the stretch stops, unless it has come to a gate
	StretchRejoins                        // its goroutine may go on: the µs since it began, with ShortStretch as the lowest bit
)

// ShortStretch says that a stretch computed for less than ShortStretchTime, in µs. That is about what two changes of thread cost.
const ShortStretch, ShortStretchTime = 1, 60

// RejoinValue is the value of StretchRejoins, given in µs how long the goroutine was away, and for how long it computed.
func RejoinValue(away, computed int64) uint64 {
	value := uint64(min(away, MaxStretchValue)) &^ ShortStretch
	if computed < ShortStretchTime {
		value |= ShortStretch
	}
	return value
}

// Wakeup encodes the step. From the top, its bits are | step:2 slot:4 value:22 zero:4 |.
func (s OffloadStep) Wakeup(slot int, value uint64) Wakeup {
	head := Wakeup(s)<<stretchSlotBits | Wakeup(slot)
	return (head<<stretchValueBits | Wakeup(min(value, MaxStretchValue))) << WakeupShift
}

// OffloadStep decodes w. The step is 0 if w is about something else.
func (w Wakeup) OffloadStep() (step OffloadStep, slot int, value uint64) {
	if w&(1<<WakeupShift-1) != 0 {
		return 0, 0, 0
	}
	head := w >> (WakeupShift + stretchValueBits)
	return OffloadStep(head >> stretchSlotBits), int(head % MaxStretches), uint64(w >> WakeupShift & MaxStretchValue)
}

// Stretches tell a rerun what each slot awaits. They are the input of the questions OpWait and OpPreempt, if any
// slot is in use, and are not recorded.
type Stretches [MaxStretches]struct {
	Awaits uint32 // an OffloadStep, or 0
	Checks uint32 // that the stretch made, once it has run
}

// GoroutineLocal, plus the offset of a field of a goroutine, is the value of a variable that stands for that field
// until the program is linked. See instrument/locals.go.
const GoroutineLocal = 0x5e9c_71d3_a64b << 16

// Offloads reports whether r is a Poll that tells of a stretch.
func (r *Record) Offloads() bool {
	for i := range r.WakeupCount() {
		if step, _, _ := r.Wakeup(i).OffloadStep(); step >= StretchRan {
			return true
		}
	}
	return false
}

// WakeupCount is how many Wakeups r holds, if it is a Poll; and otherwise 0.
func (r *Record) WakeupCount() int {
	if r.Kind != Poll {
		return 0
	}
	return len(r.Data) / 4
}

// Wakeup returns one of those.
func (r *Record) Wakeup(i int) Wakeup {
	b := r.Data[4*i:]
	return Wakeup(b[0]) | Wakeup(b[1])<<8 | Wakeup(b[2])<<16 | Wakeup(b[3])<<24
}
