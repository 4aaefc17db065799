package retention

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// A cluster's recorders share a site, and a window needs every cluster. So with no archive, each group copies what its pins keep to
// a group of the next cluster, its holder: the chunks as they are, still encrypted, then their summaries, and then a CopyMark.
// The holder keeps those by the rule by which it keeps its own, and deletes them once the pin is removed.

// A CopyMark says that a holder has all that the Pins keep of one group, as far as the Manifest vouches for it.
type CopyMark struct {
	By       string        `json:"by"`   // the recorder that made it
	Time     int64         `json:"time"` // and when
	Manifest seal.Manifest `json:"manifest"`
	Pins     []Key         `json:"pins"`
}

// Holder returns the group to which another copies its pinned time. It is nil if the fleet has one cluster.
func Holder(fleet *client.Fleet, group *client.Cluster) *client.Cluster {
	if len(fleet.Clusters) < 2 {
		return nil
	}
	return fleet.Clusters[(slices.Index(fleet.Clusters, group.Main())+1)%len(fleet.Clusters)].GroupOf(group.Name)
}

// ReadCopyMark returns the latest that a holder has of a group, or the zero value. It also reports whether that is surely the latest.
func ReadCopyMark(ctx context.Context, holder *client.Cluster, group string) (m CopyMark, sure bool, _ error) {
	listing, err := holder.Last(ctx, client.TopicCopyMarks+group, math.MaxInt64, 1)
	if err != nil || len(listing.Entries) == 0 {
		return m, listing.Complete, err
	}
	if err := json.Unmarshal(listing.Entries[0].Summary, &m); err != nil {
		return CopyMark{}, false, fmt.Errorf("what %s has of the pins of %s: %w", holder.Title(), group, err)
	}
	return m, listing.Complete, nil
}

// Put stores a group's mark on its holder.
func (m CopyMark) Put(ctx context.Context, holder *client.Cluster, group string) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return holder.Put(ctx, client.Note(client.TopicCopyMarks+group, m.Time, text))
}

// Pinned returns the time of the mark's pins.
func (m CopyMark) Pinned() (times seal.Stretches) {
	for _, p := range m.Pins {
		times = append(times, seal.Stretch{From: p.From, To: p.To})
	}
	return times.With()
}
