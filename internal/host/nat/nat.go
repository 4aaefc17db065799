// Package nat asks a machine's kernel where its connections to translated addresses really went.
//
// A client that dials a Service's address cannot see which backend it got, and the backend cannot see what was dialled.
// The connection tracker of the client's machine made that choice, so it is the one witness of both. Its table shows only
// the latest connection of each address and port, and ports are used again. So a Table follows the tracker's events, and
// answers only for time in which it has missed none. See journal/peers.md.
package nat

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A Flow is a connection, or a socket's datagrams to one address, as its client sees that.
type Flow struct {
	UDP bool
	// From may have the unspecified address, which stands for any.
	From, To netip.AddrPort
}

// A Translation is where one of the tracker's entries led.
type Translation struct {
	Backend netip.AddrPort // the flow's To, if it was not translated
	Began   int64          // no earlier than its first packet, in the fleet's time
}

type key struct {
	udp      bool
	fromPort uint16
	to       netip.AddrPort
}

func keyOf(f Flow) key { return key{f.UDP, f.From.Port(), f.To} }

type entry struct {
	Translation
	id    uint32 // the tracker's
	from  netip.Addr
	ended int64 // or 0
}

// maxEntries is twice the tracker's usual limit, and bounds a Table to about 100 MB.
const maxEntries = 1 << 19

// A Table is what has been heard from the tracker. The zero value has heard nothing.
type Table struct {
	since   int64 // it has every entry that existed at any time from this on; 0 if there is no such time
	entries map[key][]entry
	size    int
}

// Reset forgets everything. The caller must then Add every entry that exists at a time, and report all later changes.
// With a time of 0 it need not, and the Table gives no answers.
func (t *Table) Reset(now int64) { *t = Table{since: now, entries: map[key][]entry{}} }

// Add notes an entry that is new, or may be. It reports false, and gives up, if there is no room.
func (t *Table) Add(id uint32, f Flow, backend netip.AddrPort, now int64) bool {
	if t.since == 0 || f.To.Addr().IsLoopback() || format.IsPublic(f.To.Addr()) {
		return true
	}
	if t.size >= maxEntries {
		t.Reset(0)
		return false
	}
	entries := t.entries[keyOf(f)]
	for i := range entries {
		if e := &entries[i]; e.from == f.From.Addr() && e.ended == 0 {
			if e.id == id && e.Backend == backend {
				return true
			}
			e.ended = now // the tracker reports no end of an entry that is older than its first listener
		}
	}
	t.entries[keyOf(f)] = append(entries, entry{Translation: Translation{backend, now}, id: id, from: f.From.Addr()})
	t.size++
	return true
}

// End notes that an entry has gone.
func (t *Table) End(id uint32, f Flow, now int64) {
	entries := t.entries[keyOf(f)]
	for i := range entries {
		if e := &entries[i]; e.id == id && e.ended == 0 {
			e.ended = now
		}
	}
}

// Forget drops the entries that ended before a time. The Table then gives no answers about earlier traffic.
func (t *Table) Forget(before int64) {
	if t.since == 0 || before <= t.since {
		return
	}
	t.since, t.size = before, 0
	for k, entries := range t.entries {
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.ended != 0 && e.ended < before })
		if t.entries[k] = entries; len(entries) == 0 {
			delete(t.entries, k)
		}
		t.size += len(entries)
	}
}

// Lookup returns every place to which a flow may have led from some time on, or nil if that is not known.
// open says that the flow is a connection that has stayed open since, so that no other can have had its addresses.
func (t *Table) Lookup(f Flow, since int64, open bool) (found []Translation) {
	if t.since == 0 || since < t.since && !open {
		return nil
	}
	for _, e := range t.entries[keyOf(f)] {
		if (e.from == f.From.Addr() || f.From.Addr().IsUnspecified()) && (e.ended == 0 || e.ended >= since-stampLead) {
			found = append(found, e.Translation)
		}
	}
	return found
}

// stampLead is how far an event's stamp may be ahead of its host's clock, in µs.
const stampLead = 5_000_000
