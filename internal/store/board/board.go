// Package board holds the small facts that every node of a fleet should hear: where recorded
// services listen, which hosts are fenced, and which faults are in force.
//
// Every node has a board in memory. Recorders watch each other's, in all clusters, and agents
// watch their own recorders'. Of two notices with one key the later stands, so boards agree
// whatever the order in which they hear. Nothing is stored: a notice expires unless its author
// repeats it, and is withdrawn by a later one with no value.
package board

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/store/api"
)

// The beginnings of keys, by which their readers find them.
const (
	Listeners = "listeners/" // then a host's name; its agent posts it
	Fenced    = "fenced/"    // then a cluster's name; its recorders post the hosts' names, one a line
	Present   = "present/"   // then a cluster's name; its recorders post a heading and then roster.Present, one a line
	Outline   = "outline/"   // then a cluster's name; its recorders post roster.Outline
	Census    = "census/"    // then a cluster's name; its platform posts an inventory.Census, in JSON
	Faults    = "faults/"    // then anything; an operator posts a fault.Bulletin
	Receipts  = "receipts/"  // then a host's name; its agent posts a fault.Receipt
	Flows     = "flows/"     // likewise, and more often; only the recorders of the host's own group hold these
	Pinned    = "pinned/"    // then a cluster's name; its recorders post the seal.Stretches that caches should keep, in JSON
	Senders   = "senders/"   // then a host's name; its agent posts, for the others, a fault.Receipt with the flows of faults' senders

	Modes        = "modes/"         // then its Key; an operator posts a mode.Order
	ModeReceipts = "mode-receipts/" // then a host's name; its agent posts a mode.Receipt

	// These are followed by a host's name. Its agent posts them to every new board, and no other host hears them.
	ObeyedFaults = "obeyed/faults/" // a fault.Bulletin of the orders in its plan, with its recent processes as the Senders
	ObeyedModes  = "obeyed/modes/"  // the mode.Orders that stand there
)

// Cleared is the key of the bulletin that ends all faults.
const Cleared = Faults + "cleared"

// urgentWithin is how close to its end a notice must be, in µs, for its prolonging to be urgent.
const urgentWithin = 60_000_000

// sweepEvery, in µs, keeps the cost of a post from growing with the fleet.
const sweepEvery = 1_000_000

// A Board is safe to use from many goroutines.
type Board struct {
	id  uint64
	now func() int64

	mu      sync.Mutex
	notices map[string]pinned
	changes uint64
	swept   int64 // when those that had expired were last dropped
	changed chan struct{}
}

type pinned struct {
	*api.Notice
	change uint64
}

// New returns an empty board, whose notices expire by the given clock.
func New(now func() int64) *Board {
	return &Board{id: rand.Uint64(), now: now, notices: map[string]pinned{}, changed: make(chan struct{})}
}

// Post pins those of the notices that are news. One that only prolongs another wakes nobody, since
// each host repeats its notices and each host watches; it is passed on when a watch next ends.
func (b *Board) Post(notices ...*api.Notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before, now, urgent := b.changes, b.now(), false
	for _, n := range notices {
		old, ok := b.notices[n.Key]
		if n.Expires > now && (!ok || n.Posted > old.Posted || n.Posted == old.Posted && bytes.Compare(n.Value, old.Value) > 0) {
			b.changes++
			b.notices[n.Key] = pinned{n, b.changes}
			urgent = urgent || !ok || !bytes.Equal(n.Value, old.Value) || n.Expires < old.Expires || old.Expires < now+urgentWithin
		}
	}
	if b.changes != before && max(now-b.swept, b.swept-now) >= sweepEvery {
		b.swept = now
		maps.DeleteFunc(b.notices, func(_ string, n pinned) bool { return n.Expires <= now })
	}
	if urgent {
		close(b.changed)
		b.changed = make(chan struct{})
	}
}

// Changed returns a channel that is closed when next a notice says something new.
func (b *Board) Changed() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.changed
}

// Read returns the values of the notices whose keys begin with a prefix, by the rest of the key.
func (b *Board) Read(prefix string) map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	values, now := map[string][]byte{}, b.now()
	for key, n := range b.notices {
		if rest, ok := strings.CutPrefix(key, prefix); ok && n.Expires > now && len(n.Value) > 0 {
			values[rest] = n.Value
		}
	}
	return values
}

// From returns the address from which the notice with a key was posted, or "".
func (b *Board) From(key string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.notices[key].GetFrom()
}

// News returns the notices that a watcher has not seen.
func (b *Board) News(r *api.WatchRequest) *api.WatchResponse {
	b.mu.Lock()
	defer b.mu.Unlock()
	news := &api.WatchResponse{Board: b.id, Seen: b.changes}
	for _, n := range b.notices {
		if r.Board != b.id || n.change > r.Seen {
			news.Notices = append(news.Notices, n.Notice)
		}
	}
	return news
}
