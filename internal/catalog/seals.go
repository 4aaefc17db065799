package catalog

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
)

const (
	// maxSeals bounds the stretches that a stored seal lists. Older ones are judged afresh.
	maxSeals = 1024
	// recorderPage is the most time that a recorder judges at once. It has less memory to spare than a client.
	recorderPage = 2 * time.Minute
)

// Judge is a recorder's answer to a client that has found some time to be sealed. It judges the time
// from through to for itself, and stores in every cluster what it finds to be sealed, under its signature.
func Judge(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error {
	c, err := open(fleet, settings)
	if err != nil {
		return err
	}
	defer c.closeArchives()
	c.signs = true
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	for _, s := range v.sealed.With(v.expired...).Around(max(from, v.began), min(to, v.now)) {
		for ; s.From <= s.To; s.From += recorderPage.Microseconds() {
			if _, err := c.spans(ctx, v, s.From, min(s.From+recorderPage.Microseconds()-1, s.To)); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeSeals records which spans are sealed, before anyone is told. They are then still known
// to be sealed while the evidence is behind a cut link, and are not judged twice. Only a recorder
// can store a seal, so a client asks one to judge the same time.
//
// The evidence is on a quorum already, so a seal that cannot be stored is true all the same.
func (c *Catalog) storeSeals(ctx context.Context, v *view, spans ...seal.Span) {
	var found seal.Stretches
	for _, s := range spans {
		if s.State == seal.Sealed {
			found = append(found, v.sealed.Around(s.From, s.To)...)
		}
	}
	if found = (seal.Stretches{}).With(found...); len(found) == 0 {
		return
	}
	v.sealed = v.sealed.With(found...)
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	if c.signs {
		text, _ := json.Marshal(v.sealed[max(0, len(v.sealed)-maxSeals):]) // integers always encode
		v.sealsStored++                                                    // so that each is listed after the last
		c.eachCluster(func(i int, cluster *client.Cluster) {               // so that whichever can be reached later knows
			if v.failures[i] == nil {
				_ = cluster.Put(ctx, client.Note(client.TopicSealed, v.now+v.sealsStored, text))
			}
		})
		return
	}
	for i, cluster := range c.fleet.Clusters {
		if v.failures[i] == nil && cluster.Seal(ctx, found[0].From, found[len(found)-1].To) == nil {
			return
		}
	}
}

// storedSeals returns what storeSeals has recorded in a cluster, as far as it can be read.
func storedSeals(ctx context.Context, cluster *client.Cluster) seal.Stretches {
	const racing = 8 // recorders that store at once do not know of each other's finds
	listing, _ := cluster.Last(ctx, client.TopicSealed, math.MaxInt64, racing)
	var sealed seal.Stretches
	for _, e := range listing.Entries {
		var stretches []seal.Stretch
		if json.Unmarshal(e.Summary, &stretches) == nil {
			sealed = sealed.With(stretches...)
		}
	}
	return sealed
}
