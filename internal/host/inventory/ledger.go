package inventory

import (
	"cmp"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
)

// A life may be a script that starts the service, so some of it can pass with no recorded process. These bound that, in µs.
const (
	// StartAllowance applies before each process. Time stays open meanwhile.
	StartAllowance = 30_000_000
	// exitAllowance applies after the last.
	exitAllowance = 10_000_000
	// stillbirth is how soon a life must be killed to need no process at all. Making a ring takes milliseconds.
	stillbirth = 2_000_000
	// imprecision is that of a platform's times. Kubernetes gives whole seconds.
	imprecision = 2_000_000
)

const never = math.MaxInt64 / 2

// The causes of a format.MissingLife.
const (
	causeNoProcess = "its inventory lists it, and it runs no program that records; build it with `reprise build`, or see what it printed as it started"
	causeOutlived  = "its inventory lists it as running, and its recorded process had ended or had yet to begin"
	causeForgotten = "its host's inventory no longer knows what ran then"
)

// A Ledger is how far a host's inventory has been stated, and the processes that later statements may need. It is a
// value, and is stored in the collector's bookmark.
type Ledger struct {
	Began, Through int64
	Processes      []Process `json:",omitempty"`
}

// NewLedger returns a ledger that will state the time after an instant.
func NewLedger(since int64) Ledger { return Ledger{Began: since, Through: since} }

// A Clock relates the platform's clock to the fleet's time, by one reading of each.
type Clock struct {
	Wall  time.Time
	Fleet int64
}

// Time returns the platform's time at an instant.
func (c Clock) Time(instant int64) time.Time {
	return c.Wall.Add(time.Duration(instant-c.Fleet) * time.Microsecond)
}

// instant returns the fleet's time at one of the platform's, or 0 for the zero time.
func (c Clock) instant(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return c.Fleet + t.Sub(c.Wall).Microseconds()
}

// With returns l with the latest news of some processes.
func (l Ledger) With(news []Process) Ledger {
	index := make(map[format.ProcessID]int, len(l.Processes))
	l.Processes = slices.Clone(l.Processes)
	for i, p := range l.Processes {
		index[p.ID] = i
	}
	for _, p := range news {
		i, known := index[p.ID]
		if !known {
			l.Processes = append(l.Processes, p)
			continue
		}
		if old := &l.Processes[i]; old.Gone == 0 {
			old.Born, old.Seen, old.Gone = min(old.Born, p.Born), max(old.Seen, p.Seen), p.Gone
		}
	}
	return l
}

// An Account is the outcome of comparing a listing with a ledger.
type Account struct {
	format.Statement
	// Idle says that the platform is answering, and runs no listed service.
	Idle bool
	Next Ledger
}

// State accounts for as much time as it can, up to a limit. The ledger must have every process whose ring was made before the
// listing was. Clock's Fleet must be no earlier than the limit.
func (l Ledger) State(listing Listing, clock Clock, limit int64) Account {
	listed := clock.instant(listing.Through)
	lives, unlisted := l.match(listing.Lives, clock)
	through := min(limit, listed)
	var missing []format.MissingLife
	if from := clock.instant(listing.From); from > l.Through {
		missing = append(missing, format.MissingLife{From: l.Through + 1, To: from, Cause: causeForgotten})
	}
	a := Account{Idle: listed > limit-exitAllowance}
	for _, life := range lives {
		a.Idle = a.Idle && life.end != never
		if life.Unreplayable {
			a.Unreplayable = append(a.Unreplayable, life.names()...)
			continue
		}
		unmatched, undecided := life.unmatched(l.Began, listed)
		missing, through = append(missing, unmatched...), min(through, undecided-1)
	}
	a.Since, a.Through = l.Through, max(l.Through, through)
	for _, m := range missing {
		if m.From, m.To = max(m.From, a.Since+1), min(m.To, a.Through); m.From <= m.To {
			a.Missing = append(a.Missing, m)
		}
	}

	a.Next = Ledger{Began: l.Began, Through: a.Through}
	for _, life := range lives {
		a.Next.Processes = append(a.Next.Processes, life.stillNeeded(a.Through)...)
	}
	for _, p := range unlisted {
		if p.Gone == 0 || p.Gone > a.Through-exitAllowance { // its life may yet be listed
			a.Next.Processes = append(a.Next.Processes, p)
		}
	}
	return a
}

// A matched life has its times in the fleet's, and its processes in order of birth.
type matched struct {
	Life
	start, end int64 // the end is never while it runs
	processes  []Process
}

// match gives each process to the one life that it fits best, and returns those that fit none.
func (l Ledger) match(listed []Life, clock Clock) (lives []*matched, unlisted []Process) {
	for _, life := range listed {
		lives = append(lives, &matched{Life: life, start: clock.instant(life.Start), end: cmp.Or(clock.instant(life.End), never)})
	}
	for _, p := range slices.SortedFunc(slices.Values(l.Processes), func(a, b Process) int { return cmp.Compare(a.Born, b.Born) }) {
		var best *matched
		least := int64(never)
		for _, life := range lives {
			if distance := life.distance(p); distance < least {
				best, least = life, distance
			}
		}
		if best == nil {
			unlisted = append(unlisted, p)
		} else {
			best.processes = append(best.processes, p)
		}
	}
	return lives, unlisted
}

// distance says how far from the life a process was born. It is never for one that cannot be of this life.
func (life *matched) distance(p Process) int64 {
	switch life.Holds(p) {
	case Other:
		return never
	case SameLife:
		return -1
	}
	switch distance := max(0, life.start-p.Born, p.Born-life.end); {
	case p.Gone == 0 && life.end == never:
		return 0
	case p.Seen > life.end+imprecision || distance > imprecision:
		return never
	default:
		return distance + 1
	}
}

// unmatched returns the times in which the life ran with no recorded process for longer than is allowed. It also returns
// the first instant of which that cannot be said yet, or never. Nothing is known of the time before began or after listed.
func (life *matched) unmatched(began, listed int64) (missing []format.MissingLife, undecided int64) {
	lack := func(from, to int64, cause string) {
		missing = append(missing, format.MissingLife{Name: life.Name, Service: life.Service, From: from, To: to, Cause: cause})
	}
	if life.Unrecordable != "" {
		lack(life.start, life.end, life.Unrecordable)
		return missing, never
	}
	covered, cause := max(life.start, began), causeNoProcess
	for _, p := range life.processes {
		if cause = causeOutlived; p.Born-covered > StartAllowance {
			lack(covered, p.Born, cause)
		}
		covered = max(covered, cmp.Or(p.Gone, never))
	}
	recorded := len(life.processes) > 0
	switch {
	case covered >= life.end && recorded, recorded && life.Stopping:
	case life.end == never && listed-covered <= StartAllowance:
		return missing, covered
	case recorded && life.end-covered <= exitAllowance:
	case !recorded && life.Killed && life.end-life.start <= stillbirth:
	default:
		lack(covered, life.end, cause)
	}
	return missing, never
}

// stillNeeded returns the processes without which the life's time after an instant would be judged otherwise.
func (life *matched) stillNeeded(after int64) (needed []Process) {
	var last int64 // the latest end that is not after that instant
	for _, p := range life.processes {
		if p.Gone <= after {
			last = max(last, p.Gone)
		}
	}
	for _, p := range life.processes {
		if p.Gone == 0 || p.Gone >= last {
			needed = append(needed, p)
		}
	}
	return needed
}

func (life *matched) names() []string {
	names := []string{life.Name}
	for _, p := range life.processes {
		names = append(names, p.Name)
	}
	return names
}
