// Package audit is the log of who has read recorded data, and who has injected faults.
//
// Recorders write it, of the calls that they serve and by the certificate that each caller proved,
// so a caller cannot leave itself out. Entries are signed items that never expire.
package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/client"
)

// An Action is a kind of thing that is logged.
type Action string

// The actions.
const (
	Pull  Action = "pull"  // chunks were asked for
	Cache Action = "cache" // a host's payload cache was searched or read
	Job   Action = "job"   // a worker was given tasks, and lent the keys that those need
	Apply Action = "apply" // faults
	Clear Action = "clear"
	Mode  Action = "mode" // one was set
)

// Again is how long an entry stands for a deed that goes on. After that, it is logged anew.
const Again = time.Minute

// A Deed is who did what.
type Deed struct {
	Who         string `json:"who"`         // the certificate's common name
	Certificate string `json:"certificate"` // its SHA-256
	Action      Action `json:"action"`
	Detail      string `json:"detail"` // of a pull, this is the caller's own word
	// For is the person for whom a team's server acted. That too is the caller's own word.
	For string `json:"for,omitempty"`
}

// An Entry is a deed, when it was first seen in the fleet's time, and by whom.
type Entry struct {
	Deed
	Time      int64    `json:"time"`
	Recorders []string `json:"recorders"`
}

// Item returns the entry as it is stored.
func (e Entry) Item() client.Item {
	text, _ := json.Marshal(e) // it holds nothing that can fail
	return client.Note(client.TopicAudit, e.Time, text)
}

// Since returns the time at which the last stretch of a cluster's log begins.
func Since(ctx context.Context, c *client.Cluster, last time.Duration) int64 {
	now, err := c.Now(ctx)
	if err != nil { // recorders that have just started do not know the time, but have their logs
		now = time.Now().UnixMicro()
	}
	return now - last.Microseconds()
}

// Read returns a cluster's entries from a time on, and whether that is surely all that reached a quorum.
func Read(ctx context.Context, c *client.Cluster, from int64) (entries []Entry, sure bool, err error) {
	listing, err := c.List(ctx, client.TopicAudit, from, math.MaxInt64)
	for _, stored := range listing.Entries {
		e, err := Parse(stored.Summary)
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, e)
	}
	return entries, listing.Complete, cmp.Or(err, listing.Untrusted)
}

// Parse decodes the text of an entry's Item.
func Parse(text []byte) (e Entry, _ error) {
	if err := json.Unmarshal(text, &e); err != nil {
		return Entry{}, fmt.Errorf("the audit entry %.80q: %w", text, err)
	}
	return e, nil
}

// Merge puts entries in order, and makes one of those in which several recorders saw one deed.
func Merge(entries []Entry) (merged []Entry) {
	latest := map[Deed]int{}
	for _, e := range slices.SortedStableFunc(slices.Values(entries), func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) }) {
		if i, seen := latest[e.Deed]; seen && e.Time-merged[i].Time < Again.Microseconds() {
			merged[i].Recorders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(merged[i].Recorders, e.Recorders))))
		} else {
			latest[e.Deed], merged = len(merged), append(merged, e)
		}
	}
	return merged
}
