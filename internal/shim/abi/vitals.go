package abi

// Vitals are what a process measures of the cost of being recorded, over its whole life. They lie
// in its Ring, and go into each report of it. Only the process writes them, a word at a time.
type Vitals struct {
	Stalls [StallCauses]Stalls

	Checkpoints int64  // how many it has taken
	Image       int64  // the most memory that one of its checkpoints has taken while being copied, in bytes
	Delays      int64  // how many times a checkpoint was put off
	Delayed     PutOff // why the one that is due has not been taken, or 0
}

// Stalls sum up the times, for one cause, that the process could not attend to its input.
type Stalls struct {
	Count, Over   int64 // all of them, and those longer than MaxStall
	Last, Longest int64 // in ns
}

// MaxStall is the longest stall that the shim means to cause, in ns.
const MaxStall = 2_000_000

// Add counts a stall.
func (s *Stalls) Add(ns int64) {
	s.Count, s.Last, s.Longest = s.Count+1, ns, max(s.Longest, ns)
	if ns > MaxStall {
		s.Over++
	}
}

// A StallCause says what held the process's one thread.
type StallCause int

// The causes.
const (
	ByCheckpoint StallCause = iota
	ByCopier                // starting the thread that copies a checkpoint ahead
	ByCall                  // a system call that no worker made
	BySlice                 // Go code, the collector's included, that ran on without asking the port
	StallCauses
)

func (c StallCause) String() string {
	return [...]string{ByCheckpoint: "checkpoint", ByCopier: "start of a checkpoint", ByCall: "system call", BySlice: "long slice"}[c]
}

// Longest returns the longest stall of all, in ns, and its cause.
func (v *Vitals) Longest() (ns int64, cause StallCause) {
	for c := range StallCauses {
		if v.Stalls[c].Longest > ns {
			ns, cause = v.Stalls[c].Longest, c
		}
	}
	return ns, cause
}

// A PutOff is a reason not to take a checkpoint yet. Meanwhile the process's inputs are kept.
type PutOff int64

// The reasons.
const (
	Backlogged PutOff = iota + 1
	Cramped
	Untracked
	Restless
	Limited
	Unmapped
)

func (p PutOff) String() string {
	switch p {
	case Backlogged:
		return "its agent has not yet stored the last ones"
	case Cramped:
		return "its image cannot be written; see that the host folder is on tmpfs, and has room"
	case Untracked:
		return "it is too large to fork in time, and may not track its writes; allow userfaultfd (Linux 6.7), or set " + EnvPause
	case Restless:
		return "its memory is too large, or it or its files change too fast, to be caught in time; if that lasts, set " + EnvPause
	case Limited:
		return "its image would not fit within its cgroup's memory limit; see that its agent is running, and allow it userfaultfd (Linux 6.7) or three times its size"
	case Unmapped:
		return "some of its memory was unmapped while it was being copied; it will try again"
	}
	return ""
}
