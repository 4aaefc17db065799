// Package inventory matches the service lives that a platform has run on a host with the processes that were recorded there.
//
// A service that leaves no ring cannot be told from one that never ran, by anything that the service or the recorders
// hold. So the witness is the platform that started it: Kubernetes, systemd or `reprise up`.
//
// The invariant is that a Ledger states a time only once the platform has listed every life of that time, and each
// of those is matched by recorded processes through to its end, or is named. Time is missing only where the platform shows
// that a main process ran unrecorded. Where its record is late, filtered or has gaps, it reports doubt, and that time is
// sealed and named. See journal/inventory.md.
package inventory

import (
	"time"

	"reprise.dev/reprise/internal/format"
)

// A Source is a host's inventory.
type Source interface {
	// Name is how windows name it.
	Name() string
	// List returns the lives that had not ended by a time. It must not wait for the platform.
	List(since time.Time) Listing
}

// A Local is a Source whose lives are in their agent's network namespace, as a rule.
type Local interface {
	Source
	IsLocal()
}

// A Listing has every life of the time after From and through Through. The zero value says that the platform is silent.
type Listing struct {
	From, Through time.Time
	Lives         []Life
	// Unwatched has the times in which a life may have come and gone, and left no trace in the platform.
	Unwatched []Period
	// Strangers are the unrecorded servers that have come and gone lately, if anyone looks for them.
	Strangers []Stranger
	// Expected says that the platform means to start another life. The host then does not leave the roster with its agent.
	Expected bool
}

// A Period is some of a platform's time. A From of zero is before all others.
type Period struct{ From, To time.Time }

// A Life is one run of a service, as its platform saw it: a container, an invocation of a unit, or a child of `up`.
type Life struct {
	Name, Service string    // as its process would have them
	Host          string    // if it is not the host that states it
	Start, End    time.Time // End is zero while it runs
	// Killed says that a signal ended it, and that its program may have been about to record.
	Killed bool
	// Starting says that Start may be that of commands which precede its main process.
	Starting bool
	// Stopping says that the platform has begun to stop it, and may be late in saying when it ended.
	Stopping bool
	// Doubtful says that the platform cannot tell whether the service ran in this time, or how often.
	Doubtful bool
	// Unreplayable says that it is not expected to be recorded exactly, or at all.
	Unreplayable bool
	// Unrecordable, if not empty, is why the platform knows that it is not recorded.
	Unrecordable string
	// Holds says whether a process is of this life.
	Holds func(Process) Match
}

// A Match says how well a process's identity fits a life.
type Match uint8

// The matches.
const (
	Other     Match = iota
	SamePlace       // it is of this life or of another of the same service instance, and the times decide
	SameLife
)

// A Process is what matching needs of a recorded one. Times are the fleet's, in µs.
type Process struct {
	ID         format.ProcessID
	Name       string
	Pid        int    // in its own namespace
	Tenant     string `json:",omitempty"` // as in hostdir
	Invocation string `json:",omitempty"` // systemd's id of its unit's run
	Born       int64  // 0 if its ring has no first event
	// Seen is when it was last known to run, and Gone when it was first known not to, or 0.
	Seen, Gone int64
}

// Announced returns the inventory of a host with no platform. It has the processes that announce themselves, by a ring
// or a claim, and no others.
func Announced(name string) Source { return announced(name) }

// Self is the name of that inventory for an agent.
const Self = "self"

type announced string

func (a announced) Name() string         { return string(a) }
func (announced) List(time.Time) Listing { return Listing{Through: time.Now()} }
