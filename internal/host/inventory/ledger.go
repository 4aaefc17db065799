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
	// startAllowance applies before each process. Time stays open meanwhile.
	startAllowance = 30_000_000
	// exitAllowance applies after the last.
	exitAllowance = 10_000_000
	// listenAllowance is how long a process may take to listen, for it to be found the heir of a Stranger.
	listenAllowance = 5_000_000
	// stillbirth is how soon a life must be killed to need no process at all. Making a ring takes milliseconds.
	stillbirth = 2_000_000
	// startUp is how long it may take to load a program and make its ring. Any longer time that is allowed is named.
	startUp = 250_000
	// imprecision is that of a platform's times. Kubernetes gives whole seconds.
	imprecision = 2_000_000
)

const never = math.MaxInt64 / 2

// The causes of a format.MissingLife.
const (
	causeNoProcess = "its inventory lists it, and it runs no program that records; build it with `reprise build`, or see what it printed as it started"
	causeOutlived  = "its inventory lists it as running, and its recorded process had ended or had yet to begin"
	causeDisplaced = "its inventory lists it as running, and a program that does not record listened at its address before its recorded process did"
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

// Instant returns the fleet's time at one of the platform's, or 0 for the zero time.
func (c Clock) Instant(t time.Time) int64 {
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
			old.Born, old.Seen, old.Gone = min(cmp.Or(old.Born, p.Born), p.Born), max(old.Seen, p.Seen), p.Gone
		}
	}
	return l
}

// An Account is the outcome of comparing a listing with a ledger.
type Account struct {
	format.Statement
	// Idle says that the platform is answering, and neither runs a listed service nor is about to.
	Idle bool
	Next Ledger
}

// State accounts for as much time as it can, up to a limit. The ledger must have every process whose ring was made before the
// listing was. Clock's Fleet must be no earlier than the limit.
func (l Ledger) State(listing Listing, clock Clock, limit int64) Account {
	listed := clock.Instant(listing.Through)
	lives, unlisted := l.match(listing.Lives, listed, clock)
	through := min(limit, listed)
	var a Account
	strangers := func(from int64, p Process) (served, mayHave bool) { return listing.servedBefore(clock, from, p) }
	if from := clock.Instant(listing.From); from > l.Through {
		a.Missing = append(a.Missing, format.MissingLife{From: l.Through + 1, To: from, Cause: causeForgotten})
	}
	for _, p := range listing.Unwatched {
		a.Allowed = append(a.Allowed, format.MissingLife{From: clock.Instant(p.From), To: clock.Instant(p.To)})
	}
	a.Idle = listed > limit-exitAllowance && !listing.Expected
	for _, life := range lives {
		a.Idle = a.Idle && (life.end != never || life.Doubtful)
		switch {
		case life.Unreplayable:
			a.Unreplayable = append(a.Unreplayable, life.identities()...)
		case life.Doubtful:
			life.addDoubt(&a.Statement, l.Processes)
		default:
			through = min(through, life.addUnmatched(&a.Statement, l.Began, listed, strangers)-1)
		}
	}
	a.Since, a.Through = l.Through, max(l.Through, through)
	a.Missing, a.Allowed = within(a.Missing, a.Since+1, a.Through), within(a.Allowed, a.Since+1, a.Through)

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
	// contested says that a process which may be its own was born after the listing ends, and so has no life yet.
	contested bool
}

// match gives each process to the one life that it fits best, and returns those that fit none.
func (l Ledger) match(all []Life, listed int64, clock Clock) (lives []*matched, unlisted []Process) {
	for _, life := range all {
		lives = append(lives, &matched{Life: life, start: clock.Instant(life.Start), end: cmp.Or(clock.Instant(life.End), never)})
	}
	slices.SortStableFunc(lives, func(a, b *matched) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	for _, p := range inOrderOfBirth(l.Processes) {
		var best *matched
		least := int64(never)
		for _, life := range lives {
			switch distance := life.distance(p); {
			case distance == never:
			case distance != sameLife && p.Born > listed: // it may be of a life that has yet to be listed
				life.contested = true
			// Lives overlap once their times are rounded. They then take the processes in turn.
			case distance < least, distance == least && len(life.processes) < len(best.processes):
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

func inOrderOfBirth(processes []Process) []Process {
	return slices.SortedFunc(slices.Values(processes), func(a, b Process) int { return cmp.Compare(a.Born, b.Born) })
}

// sameLife is the distance of a process whose identity names its life.
const sameLife = -1

// distance says how far from the life a process was born. It is never for one that cannot be of this life.
func (life *matched) distance(p Process) int64 {
	switch match := life.Holds(p); {
	case match == Other, match == SamePlace && life.Doubtful:
		return never
	case match == SameLife:
		return sameLife
	}
	born := cmp.Or(p.Born, p.Seen, p.Gone)
	switch distance := max(0, life.start-born, born-life.end); {
	case p.Gone == 0 && life.end == never:
		return 0
	case distance > imprecision, p.Seen > life.end+imprecision && !life.Stopping:
		return never
	case p.Seen > life.end+imprecision: // the end may be only when the platform ceased to list it, and any other life fits better
		return 2 * imprecision
	default:
		return distance + 1
	}
}

// addUnmatched adds to a statement the times in which the life ran with no recorded process. It returns the first instant
// of which it cannot be said yet whether that is allowed, or never. Nothing is known of the time before began or after listed.
func (life *matched) addUnmatched(s *format.Statement, began, listed int64, strangers func(int64, Process) (bool, bool)) (undecided int64) {
	add := func(from, to int64, allowed bool, cause string) {
		if allowed {
			life.allow(s, from, to)
		} else {
			s.Missing = append(s.Missing, format.MissingLife{Name: life.Name, Service: life.Service, Host: life.Host, From: from, To: to, Cause: cause})
		}
	}
	if life.Unrecordable != "" {
		add(life.start, life.end, false, life.Unrecordable)
		return never
	}
	covered := max(life.start, began)
	for i, p := range life.processes {
		switch served, mayHave := strangers(covered, p); {
		case served:
			add(covered, p.Born, false, causeDisplaced)
		case mayHave && p.Gone == 0 && listed < p.Born+listenAllowance:
			return covered
		default:
			add(covered, p.Born, p.Born-covered <= startAllowance || i == 0 && life.Starting, causeOutlived)
		}
		covered = max(covered, cmp.Or(p.Gone, never))
	}
	switch recorded := len(life.processes) > 0; {
	case recorded && covered >= life.end:
	case life.contested:
		return covered
	case recorded && life.Stopping:
		add(covered, life.end, true, "")
	case life.end == never && listed-covered <= startAllowance:
		return covered
	case recorded:
		add(covered, life.end, life.end-covered <= exitAllowance, causeOutlived)
	default:
		add(covered, life.end, life.Killed && life.end-life.start <= stillbirth, causeNoProcess)
	}
	return never
}

// servedBefore reports whether a stranger came and went between an instant and a process's birth, at an address that the process
// has taken; and whether one did at an address that it may yet take.
func (l Listing) servedBefore(clock Clock, from int64, p Process) (served, mayHave bool) {
	for _, s := range l.Strangers {
		if clock.Instant(s.From) > from && clock.Instant(s.To) <= p.Born {
			served, mayHave = served || s.Heir == p.ID, mayHave || s.Heir == 0
		}
	}
	return served, mayHave
}

// addDoubt names the times of a doubtful life in which no process of its service was recorded.
func (life *matched) addDoubt(s *format.Statement, all []Process) {
	covered := life.start
	for _, p := range inOrderOfBirth(all) {
		if p.Born != 0 && life.Holds(p) != Other {
			life.allow(s, covered, min(p.Born, life.end))
			covered = max(covered, cmp.Or(p.Gone, never))
		}
	}
	life.allow(s, covered, life.end)
}

// allow names a time that is sealed though the life had no recorded process.
func (life *matched) allow(s *format.Statement, from, to int64) {
	if to-from > startUp {
		s.Allowed = append(s.Allowed, format.MissingLife{Name: life.Name, Service: life.Service, Host: life.Host, From: from, To: to})
	}
}

// within returns the parts of some stretches from one instant through another.
func within(all []format.MissingLife, from, to int64) (parts []format.MissingLife) {
	for _, m := range all {
		if m.From, m.To = max(m.From, from), min(m.To, to); m.From <= m.To {
			parts = append(parts, m)
		}
	}
	return parts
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

func (life *matched) identities() []format.Unreplayable {
	all := []format.Unreplayable{{Name: life.Name}}
	for _, p := range life.processes {
		all = append(all, format.Unreplayable{ID: p.ID, Name: p.Name})
	}
	return all
}
