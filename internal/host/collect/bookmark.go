package collect

import (
	"cmp"
	"encoding/json"
	"net/netip"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
)

// A bookmark is how far the sink has committed.
type bookmark struct {
	Promised int64
	Flushed  bool   // the sink has committed something
	Lost     string // for the next summary
	LostCode format.Code
	Orphan   string           // if not empty, the next summary's Unrecorded; see reportOrphan
	Sighting hostdir.Sighting // the latest that Orphan allows for

	// LostThrough is the latest stamp that an event lost with the last host folder may have had.
	LostThrough int64

	Clock      int64               // the host's, at the last flush
	SetBack    int64               // the folder's, as far as the marks allow for it
	Doubted    int64               // if not 0, a tag came from the far future, and no recorder has been heard since this time
	Unfollowed []format.Unfollowed // as in a summary

	Marks     map[format.ProcessID]mark
	Inventory inventory.Ledger
}

// A mark is how far one process has been committed.
type mark struct {
	Process format.Process
	format.Position
	At         uint64 // where in the ring event Next is
	Mono, Wall int64  // those of the last event
	Born       int64  // the stamp of its first

	LibraryOnly bool `json:",omitempty"` // its build can never replay

	Pending   []uint64     // checkpoints whose fate is not committed; never changed in place
	Gap       *format.Hole // open
	Damaged   bool         // the ring is of no more use, so the Gap lasts until the process dies
	Unborn    bool         // the process died before its first event, and so did nothing
	Stillborn bool         // it was killed with no event after its first checkpoint
	Died      int64        // when it was first found dead with its Gap open, or during a slow print
	Unprinted bool         `json:",omitempty"` // the file then had none of that print, or Prints has what it may have had

	Prints []abi.Record `json:",omitempty"` // see hostdir.Ring.LastPrints

	Wary   int64        // as in its ring
	Far    abi.FarWrite // likewise
	Astray int64        // if not 0, its host's clock was set back, and its records are passed over from this time
	Passed uint64       // the first event after those that were

	// Sockets has its untagged sockets, for a collector that has not seen them opened; see saveSockets.
	Sockets     []byte `json:",omitempty"`
	SocketTimes []byte `json:",omitempty"` // in the same order
	// Remotes has the addresses of those that Sockets lacks, which are public unless an older agent saved them.
	Remotes []netip.Prefix `json:",omitempty"`
	// Addresses are those that its sockets have had, the latest last.
	Addresses []netip.Addr `json:",omitempty"` // never changed in place

	TagBytes, TaggedWrites uint64 // the ring's counts, as far as they were reported
	Offloaded              int64
}

// done reports whether there is no more to learn of the process.
func (m *mark) done() bool { return m.Unborn || m.Exited && len(m.Pending) == 0 }

// past reports whether promises from a time on can leave the process out. That it is done is not
// enough: its end may have gone in a summary that promised nothing, or be stamped ahead of the clock.
func (m *mark) past(promised int64) bool { return m.done() && m.Time <= promised }

// damage gives up on a process's ring. Events before promised are known to be committed.
func (m *mark) damage(promised int64, cause string) {
	if m.Gap == nil {
		m.Gap = &format.Hole{First: m.Next, From: max(m.Time, promised+1), Cause: cause}
	}
	m.Damaged = true
}

const (
	lostSpool  = "the host's agent lost what it had not yet sent"
	beganEarly = "it began before its host had reached a recorder"
	lostFolder = "the host restarted, or lost its host folder"

	lostUnconfirmed = "the host restarted before a recorder could confirm its clock, which may have been far behind"
)

// resume works out, from the bookmark and the sink's last summary, where to carry on.
//
//	bookmark           last summary        what happened
//	present            as new, or newer    a restart; nothing is lost
//	present            older, or none      the sink lost what lay between
//	none               present             the folder was lost, with its processes' last events
//	none               none                the host is new, or has lost both
func (c *Collector) resume() error {
	stored, err := c.dir.Bookmark()
	if err != nil {
		return err
	}
	last := c.config.Last
	switch {
	case json.Unmarshal(stored, &c.saved) != nil || c.saved.Marks == nil:
		c.saved = bookmark{Promised: c.config.Joined, SetBack: c.dir.SetBack(), Marks: map[format.ProcessID]mark{}}
		dropped, err := c.dropStale()
		if err != nil {
			return err
		}
		if last != nil || c.config.Joined == 0 || dropped {
			c.saved.Promised, c.saved.Lost = c.dir.Now(), lostFolder
		}
		if last != nil && last.Farewell && c.config.Joined != 0 && !dropped {
			c.saved.Promised = c.config.Joined // what it cannot account for is the time that it was off the roster
		}
		if last != nil {
			c.saved.Promised = max(c.saved.Promised, last.Time+1)
			c.saved.Unfollowed = last.Unfollowed
			if last.Unconfirmed {
				c.saved.Lost, c.saved.LostCode = lostUnconfirmed, format.CodeClockBehind
			}
			// Of a process that went with its ring, nothing more is said, and Lost accounts for it. The
			// sink may have lost its latest summaries too, and an end made from this one would belie them.
			for _, r := range last.Reports {
				if c.rings[r.ID] != nil {
					c.recall(r, last.Time)
				}
			}
		}
		if c.saved.Lost != "" && c.config.Heard != nil && (last == nil || !last.Farewell) {
			c.saved.LostThrough = c.saved.Promised + c.greatestLead(last)
		}
		if err := c.passOverProvisional(); err != nil {
			return err
		}
	case c.saved.aheadOf(last):
		c.saved.Lost = lostSpool
	}
	if c.saved.Inventory.Through == 0 { // the bookmark is new, or 0.7 wrote it
		c.saved.Inventory = inventory.NewLedger(c.saved.Promised)
	}
	c.recallSockets()
	if err := c.dir.CheckClaims(hostdir.ThisHost); err != nil {
		return err
	}
	sighting := c.dir.Sighting()
	c.saved.Orphan, c.saved.Sighting = cmp.Or(c.orphanCause(sighting, c.saved.Sighting), c.saved.Orphan), sighting
	if err := c.save(c.saved); err != nil {
		return err
	}
	c.dir.Confirm()
	return nil
}

// passOverProvisional gives up what the processes have done in a provisional folder. Their stamps may
// lie in any time, sealed or not, so each is a hole from now until its next checkpoint.
func (c *Collector) passOverProvisional() error {
	if !c.dir.Provisional() {
		return nil
	}
	c.dir.Rewind()
	c.saved.SetBack = c.dir.SetBack()
	if err := c.openRings(); err != nil {
		return err
	}
	from := c.saved.Promised + 1
	for id, ring := range c.rings {
		c.saved.Marks[id] = mark{Process: ring.Process, Astray: from, Gap: &format.Hole{From: from, Cause: beganEarly}}
	}
	return nil
}

// aheadOf reports whether b records a commit that a sink with this last summary has lost.
func (b *bookmark) aheadOf(last *format.Summary) bool {
	if last == nil || !b.Flushed {
		return b.Flushed
	}
	for _, r := range last.Reports {
		if b.Marks[r.ID].Next > r.Next {
			return true
		}
	}
	return b.Promised > last.Time
}

// recall takes the sink's word for how far a process had come when the bookmark was lost.
func (c *Collector) recall(r format.Report, promised int64) {
	m := mark{Process: r.Process, Pending: r.Pending, Gap: r.Gap}
	m.Next, m.Time, m.Exited = r.Next, max(promised, r.Latest), r.Exited
	if n := len(r.Runs); n > 0 {
		m.Time = max(m.Time, r.Runs[n-1].To)
	}
	if !m.Exited {
		m.damage(promised, lostFolder)
	}
	c.saved.Marks[r.ID] = m
}

func (c *Collector) save(b bookmark) error {
	c.saved = b
	stored, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return c.dir.SetBookmark(stored)
}
