package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math"

	"reprise.dev/reprise/internal/store/client"
)

// A group may be taken out of the config, and the log is for ever. So every group also stores its entries in its
// cluster's main group.

// A Handover says that a main group has all of another group's entries from a time on.
type Handover struct {
	Group string `json:"group"`
	From  int64  `json:"audit_from"` // 0 for all
}

// Item returns the handover as it is stored.
func (h Handover) Item() client.Item {
	text, _ := json.Marshal(h) // it holds nothing that can fail
	return client.Note(client.TopicHandovers, h.From, text)
}

// Handovers has the earliest From of each group.
type Handovers map[string]int64

// Has reports whether the main group has all of another's entries from a time on.
func (h Handovers) Has(group string, from int64) bool {
	since, known := h[group]
	return known && since <= max(from, 0)
}

// ReadHandovers returns those that a main group holds.
func ReadHandovers(ctx context.Context, main *client.Cluster) (Handovers, error) {
	listing, err := main.List(ctx, client.TopicHandovers, 0, math.MaxInt64)
	all := Handovers{}
	for _, stored := range listing.Entries {
		var h Handover
		if err := json.Unmarshal(stored.Summary, &h); err != nil {
			return nil, fmt.Errorf("the handover %.80q: %w", stored.Summary, err)
		}
		if !all.Has(h.Group, h.From) {
			all[h.Group] = h.From
		}
	}
	return all, err
}
