package recorder

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
)

// A group may be taken out of the config at any time, and no node can refuse that.
//
// Invariant: an audit.Handover is stored only once the main group has every entry that it speaks of.

const (
	handoverEvery = 2 * time.Second
	// wholeHandoverEvery spaces the sending of the whole log, for an entry that came late.
	wholeHandoverEvery = 6 * time.Hour
	// recentEntries is how far before the last turn the others begin, since peers pass on entries late.
	recentEntries = 10 * time.Minute
	// entriesPerCall keeps a call small: each has a chain of certificates.
	entriesPerCall = 256
)

// gatherAudit does this recorder's part in keeping all of its cluster's audit log in the main group, until ctx ends.
// A main group sends its own on to the cluster that holds its pinned time.
func (r *recorder) gatherAudit(ctx context.Context) {
	to := r.cluster.Main()
	if r.cluster.IsMain() {
		for r.noteRemovedGroups(ctx) != nil && client.Sleep(ctx, handoverEvery) {
		}
		if to = r.holderIn(r.fleet); to == nil {
			return
		}
	}
	var h handover
	for failing := false; client.Sleep(ctx, handoverEvery); {
		err := r.handOver(ctx, to.Main(), &h)
		if err != nil && !failing && ctx.Err() == nil {
			r.Log.Warn("cannot copy the audit log to another group; still trying", "to", to.Main().Name, "error", err)
		}
		failing = err != nil
	}
}

// A handover is how much of its log a recorder has sent.
type handover struct {
	whole  time.Time        // when it last sent all
	from   int64            // since then, it has sent all before this
	sent   map[api.ID]int64 // and these, with their times
	latest []api.ID         // the last of all, if any, which a group that was emptied or restored lacks
}

func (r *recorder) handOver(ctx context.Context, to *client.Cluster, h *handover) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	copies, err := to.Copies(ctx, h.latest)
	if err != nil {
		return err
	}
	if h.sent == nil || slices.Contains(copies, 0) || h.from != 0 && time.Since(h.whole) > wholeHandoverEvery {
		*h = handover{sent: map[api.ID]int64{}}
	}
	now, current := r.clock.Now(), true
	labels, err := listTopic(func(request *api.ListRequest) (*api.ListResponse, error) {
		request.From = max(request.From, h.from)
		page, err := r.List(ctx, request)
		current = current && page.GetCurrent()
		return page, err
	}, client.TopicAudit)
	if err != nil {
		return err
	}
	labels = slices.DeleteFunc(labels, func(l *api.Label) bool {
		_, sent := h.sent[api.ID(l.Id)]
		return sent
	})
	for some := range slices.Chunk(labels, entriesPerCall) {
		var items []*api.Item
		for _, l := range some {
			items = append(items, &api.Item{Label: l})
		}
		if err := to.PutWrapped(ctx, items...); err != nil {
			return err
		}
		for _, l := range some {
			h.sent[api.ID(l.Id)], h.latest = l.Time, []api.ID{api.ID(l.Id)}
		}
	}
	if !current || now == 0 {
		return nil
	}
	if h.from == 0 && to == r.cluster.Main() {
		if err := to.Put(ctx, audit.Handover{Group: r.cluster.Name}.Item()); err != nil {
			return err
		}
	}
	if h.from == 0 {
		h.whole = time.Now()
	}
	h.from = max(1, now-recentEntries.Microseconds())
	maps.DeleteFunc(h.sent, func(_ api.ID, at int64) bool { return at < h.from })
	return nil
}

// noteRemovedGroups stores that the groups which were taken out with no handover have no entries from now on.
func (r *recorder) noteRemovedGroups(ctx context.Context) error {
	now := r.clock.Now()
	if now == 0 || !r.listsAll() {
		return errors.New("the recorder has yet to catch up")
	}
	published, err := r.lastRound(ctx)
	if err != nil {
		return err
	}
	for group := range published.Groups {
		if r.fleet.Group(group) != nil {
			continue
		}
		handed, err := audit.ReadHandovers(ctx, r.cluster)
		if err == nil && !handed.Has(group, now) {
			err = r.cluster.Put(ctx, audit.Handover{Group: group, From: now}.Item())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
