package collect

import (
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
)

// listInventory comes after the time to be promised is fixed, and BEFORE the rings are looked at. So any life that
// the listing says has ended has its ring in view, if it made one.
func (f *flush) listInventory() {
	f.ledger = f.saved.Inventory
	f.listing = f.config.Inventory.List(f.platformClock().Time(f.ledger.Through))
}

func (f *flush) platformClock() inventory.Clock {
	return inventory.Clock{Wall: time.Now(), Fleet: max(f.dir.Now(), f.time)}
}

// stateInventory completes a summary that has its reports. Only the flush's last summary states any time, since
// the rings may not have been read before that. It reports whether the platform runs no listed service.
func (f *flush) stateInventory(s *format.Summary, last bool) (idle bool) {
	f.ledger = f.ledger.With(f.observeProcesses(last))
	limit := f.ledger.Through
	if last {
		limit = s.Time
	}
	account := f.ledger.State(f.listing, f.platformClock(), limit)
	s.Statement, f.ledger = account.Statement, account.Next
	s.Statement.Inventory = f.config.Inventory.Name()
	for _, r := range s.Reports {
		if f.marks[r.ID].LibraryOnly {
			s.Statement.Unreplayable = append(s.Statement.Unreplayable, format.Unreplayable{ID: r.ID, Name: r.Name})
		}
	}
	return account.Idle
}

// observeProcesses describes the processes in view. If not all rings have been read, it leaves out those that will stay.
func (f *flush) observeProcesses(all bool) (processes []inventory.Process) {
	for _, id := range slices.Sorted(maps.Keys(f.views)) {
		m, ring := f.marks[id], f.rings[id]
		if ring == nil || !all && !m.done() {
			continue
		}
		p := inventory.Process{
			ID: id, Name: ring.Name, Pid: ring.Pid, Tenant: string(f.dir.TenantOf(id)), Invocation: ring.Invocation,
			Born: min(m.Born, f.now), // a stamp may lead the clock
		}
		if f.views[id].alive {
			p.Seen = f.time
		} else {
			p.Gone = f.now
		}
		processes = append(processes, p)
	}
	return processes
}
