package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
)

// With no archive, pinned time would be lost with its cluster's recorders. So each group copies it to its retention.Holder.
//
// Invariant: a summary is copied only after its chunks, and a mark names a pin only once a quorum's listing of the summaries
// around it has none that is not copied. Marks are true by themselves, so recorders take over from each other only to save work.

const (
	// cutsPerCopy spaces the turns at copying, and turnsPerMark the marks of a group that has nothing new to copy.
	cutsPerCopy, turnsPerMark = 2, 30
	// standByTurns is how long a recorder lets a mark be late, for each recorder before it.
	standByTurns = 5
	// recopyEvery is how often the holder is asked after everything again, in case it has lost some.
	recopyEvery = 6 * time.Hour
	// The summaries are sent so many at a time. Calls fill a long link, and stay within what a client has in flight.
	summariesPerBatch, copyCalls = 512, 4
	// copyRate bounds the bytes that one group sends in a second, so that its copy leaves the link to the seals.
	copyRate = 32 << 20
	// Copies may take one part in copyShare of their holder's disk, and none of its last quarter. They are charged to otherClusters.
	copyShare     = 8
	otherClusters = "other clusters' pins"
)

// areCopies reports whether some items that a recorder sends are of its pinned time. Recorders send each other no other chunks.
func areCopies(items []*api.Item) bool {
	return !slices.ContainsFunc(items, func(it *api.Item) bool { return it.Label.Topic != "" && it.Label.Topic != client.TopicCopies })
}

// putCopies stores another cluster's items, unless this one's hosts may need the room.
func (r *recorder) putCopies(items ...*api.Item) error {
	held, room := r.disk.Charged(otherClusters), r.room()
	if size := room + r.disk.Bytes(); held >= size/copyShare || room < size/4 {
		return fmt.Errorf("the recorder %s has %s free, and holds %s of other clusters' pins; enlarge the disk or keep_size, remove pins, or add an archive",
			r.Name, config.Size(room), config.Size(held))
	}
	return r.disk.PutFrom(otherClusters, items...)
}

// holderIn returns nil if this recorder copies nothing to another cluster.
func (r *recorder) holderIn(fleet *client.Fleet) *client.Cluster {
	if !r.Config.CopiesPins() || r.retiring() {
		return nil
	}
	return retention.Holder(fleet, fleet.Group(r.cluster.Name))
}

// A pinCopier is one recorder's part in that.
type pinCopier struct {
	*recorder
	holder *client.Cluster
	late   time.Time // since when the mark has been, or zero

	// These hold while this recorder copies, and the holder has lost nothing.
	pinnedItems
	began   time.Time
	changed bool                    // some summary was sent since the last mark
	latest  []api.ID                // the last that were sent, which a holder that was emptied or restored lacks
	queue   []api.ID                // the pinned summaries that are yet to be sent
	sent    map[api.ID]bool         // and those that were
	checked map[retention.Key]int64 // for each pin, the summaries up to this time were listed and found sent
}

// copyPins copies until ctx ends.
func (r *recorder) copyPins(ctx context.Context) {
	if r.holderIn(r.fleet) == nil {
		return
	}
	fleet, err := client.Dial(r.Config, config.RoleRecorder, r.cluster.Main().Name) // so that no seal waits behind a copy
	if err != nil {
		r.Log.Error("pinned time will not be copied to a second cluster", "error", err)
		return
	}
	defer fleet.Close()
	c := &pinCopier{recorder: r, holder: r.holderIn(fleet)}
	for failing := false; client.Sleep(ctx, c.every()); {
		err := c.turn(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			r.Log.Warn("cannot copy pinned time to a second cluster; still trying", "to", c.holder.Name, "error", err)
		}
		failing = err != nil
	}
}

func (c *pinCopier) every() time.Duration { return cutsPerCopy * c.Config.CutEvery }

func (c *pinCopier) turn(ctx context.Context) error {
	if own, err := c.disk.List(&api.ListRequest{Topic: retention.TopicPins, To: forever, Last: 1}); err != nil || len(own.Labels) == 0 || c.clock.Now() == 0 {
		return err
	}
	kept, err := retention.Read(ctx, c.cluster)
	if err != nil {
		return err
	}
	published, err := manifests.Latest(ctx, c.cluster) // before the disk is read, so that it vouches for no later summary
	if err != nil || published.Roster.Through == 0 {
		return err
	}
	pins, margins := c.standingPins(kept, published)
	if len(pins) == 0 {
		c.forget()
		return nil
	}
	last, sure, err := retention.ReadCopyMark(ctx, c.holder, c.cluster.Name)
	if err != nil || !sure { // the next mark must keep all that the last knew
		return cmp.Or(err, fmt.Errorf("%s: %w", c.holder.Title(), retention.ErrUnsure))
	}
	theirs, err := retention.Read(ctx, c.holder)
	if err != nil {
		return err
	}
	pins = slices.DeleteFunc(pins, func(p retention.Pin) bool { // the holder would not keep the copy
		return !slices.ContainsFunc(theirs.Pins, func(t retention.Pin) bool { return t.Key() == p.Key() && t.State != retention.Removed })
	})
	if len(pins) == 0 || !c.hasTurn(last, pins) {
		c.forget()
		return nil
	}
	copies, err := c.holder.Copies(ctx, c.latest)
	if err != nil {
		return err
	}
	if c.sent == nil || slices.Contains(copies, 0) || time.Since(c.began) > recopyEvery {
		c.forget()
		c.began, c.sent, c.checked = time.Now(), map[api.ID]bool{}, map[retention.Key]int64{}
	}
	if err := c.find(pins, margins, published); err != nil {
		c.pinned = nil
		return err
	}
	for len(c.queue) > 0 {
		n := min(len(c.queue), summariesPerBatch)
		if err := c.send(ctx, c.queue[:n]); err != nil {
			return err
		}
		c.queue, c.changed = c.queue[n:], true
	}
	return c.mark(ctx, last, published)
}

func (c *pinCopier) forget() { *c = pinCopier{recorder: c.recorder, holder: c.holder, late: c.late} }

// hasTurn reports whether this recorder is to copy. The first always is, and another while the mark is its own, or is late.
func (c *pinCopier) hasTurn(last retention.CopyMark, pins []retention.Pin) bool {
	isNew := func(p retention.Pin) bool { return !slices.Contains(last.Pins, p.Key()) }
	every := turnsPerMark * c.every()
	if c.isGrowing(last, pins) {
		every = standByTurns * c.every()
	}
	if c.clock.Now()-last.Time <= (every+c.every()).Microseconds() && !slices.ContainsFunc(pins, isNew) {
		c.late = time.Time{}
	} else if c.late.IsZero() {
		c.late = time.Now()
	}
	place := slices.Index(c.cluster.Names(), c.Name)
	return place == 0 || last.By == c.Name || !c.late.IsZero() && time.Since(c.late) >= time.Duration(place*standByTurns)*c.every()
}

// isGrowing reports whether hosts are still adding to what some pin keeps.
func (c *pinCopier) isGrowing(last retention.CopyMark, pins []retention.Pin) bool {
	settled, now := last.Manifest.Settled(), c.clock.Now()
	return slices.ContainsFunc(pins, func(p retention.Pin) bool { return p.From <= now && settled < p.To+c.pinMargin() })
}

// find queues the summaries that some pins keep, and that have not been sent.
func (c *pinCopier) find(pins []retention.Pin, margins map[retention.Key]int64, published seal.Manifest) (err error) {
	c.after = c.unseenSilence()
	c.found = func(id api.ID) {
		if !c.sent[id] {
			c.queue = append(c.queue, id)
		}
	}
	if slices.ContainsFunc(c.pins, func(p retention.Pin) bool { return !slices.Contains(pins, p) }) { // the holder may delete what only that one kept
		clear(c.sent)
		clear(c.checked)
	}
	whole := c.pinned == nil || !slices.Equal(pins, c.pins) || !maps.Equal(margins, c.margins)
	if c.pins, c.margins = pins, margins; !whole {
		c.reached, err = c.noteFrom(c.disk, client.TopicSummaries, c.reached)
	}
	for err == nil {
		if whole || c.missed {
			c.queue = nil
			err = c.findPinned(c.disk, client.TopicSummaries)
		}
		closing := c.heard.closing(pins, published)
		if slices.Equal(closing, c.closing) {
			break
		}
		c.closing, whole = closing, true
	}
	return err
}

// send copies some summaries, after those of their chunks that the holder lacks.
func (c *pinCopier) send(ctx context.Context, ids []api.ID) error {
	labels, chunks := map[api.ID]*api.Label{}, map[api.ID]bool{}
	for _, id := range ids {
		it, err := c.stored(ctx, id)
		if err != nil {
			return err
		} else if it == nil {
			continue
		}
		summary, err := format.ParseSummary(it.Label.Summary)
		if err != nil {
			return err
		}
		labels[id] = it.Label
		for _, chunk := range client.IDs(summary.Chunks()) {
			chunks[chunk] = true
		}
	}
	if err := c.sendLacking(ctx, slices.Collect(maps.Keys(chunks)), c.stored); err != nil {
		return err
	}
	err := c.sendLacking(ctx, slices.Collect(maps.Keys(labels)), func(_ context.Context, id api.ID) (*api.Item, error) {
		return c.holder.Wrap(client.Item{ID: id, Topic: client.TopicCopies, Time: labels[id].Time, Summary: labels[id].Summary})
	})
	if err == nil { // one that the holder had for a pin that is removed may have gone meanwhile
		err = c.sendLacking(ctx, slices.Collect(maps.Keys(chunks)), c.stored)
	}
	if err != nil {
		return err
	}
	for _, id := range ids {
		c.sent[id] = true
	}
	c.latest = slices.Collect(maps.Keys(labels))
	return nil
}

// stored returns one of the group's items, or nil if it has no copy left. That must not hold up the rest.
func (c *pinCopier) stored(ctx context.Context, id api.ID) (*api.Item, error) {
	if it, err := c.disk.Get(id); err == nil {
		return it, nil
	}
	it, err := c.cluster.Stored(ctx, id)
	if errors.Is(err, client.ErrAbsent) {
		return nil, nil
	}
	return it, err
}

// sendLacking stores on the holder those of some items that no quorum of it has. To ask after the others delays their deletion.
func (c *pinCopier) sendLacking(ctx context.Context, ids []api.ID, read func(context.Context, api.ID) (*api.Item, error)) error {
	copies, err := c.holder.Copies(ctx, ids)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	next := 0
	take := func() (id api.ID, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		for ; !ok && next < len(ids); next++ {
			id, ok = ids[next], copies[next] < c.holder.Quorum()
		}
		return id, ok
	}
	sending, ctx := errgroup.WithContext(ctx)
	for range copyCalls {
		sending.Go(func() error {
			for more := true; more; {
				var batch []*api.Item
				began, size := time.Now(), 0
				for size < api.BatchBytes/2 {
					var id api.ID
					if id, more = take(); !more {
						break
					}
					it, err := read(ctx, id)
					if err != nil {
						return err
					} else if it != nil {
						batch, size = append(batch, it), size+len(it.Body)+len(it.Label.Summary)
					}
				}
				if len(batch) == 0 {
					break
				}
				if err := c.holder.PutWrapped(ctx, batch...); err != nil {
					return err
				}
				client.Sleep(ctx, time.Duration(size)*copyCalls*time.Second/copyRate-time.Since(began))
			}
			return ctx.Err()
		})
	}
	return sending.Wait()
}

// mark stores the next mark, if it has news or the last is old.
func (c *pinCopier) mark(ctx context.Context, last retention.CopyMark, published seal.Manifest) error {
	next := retention.CopyMark{By: c.Name, Time: max(c.clock.Now(), last.Time+1), Manifest: published.Merge(last.Manifest)}
	for _, p := range c.pins {
		whole, err := c.check(ctx, p, published)
		if err != nil || !whole && slices.Contains(last.Pins, p.Key()) { // the last mark stays true of it
			return err
		} else if whole {
			next.Pins = append(next.Pins, p.Key())
		}
	}
	if !c.changed && !c.isGrowing(last, c.pins) && slices.Equal(next.Pins, last.Pins) && next.Time-last.Time < (turnsPerMark*c.every()).Microseconds() {
		return nil
	}
	if err := next.Put(ctx, c.holder, c.cluster.Name); err != nil {
		return err
	}
	c.changed = false
	return nil
}

// check reports whether all the summaries around a pin that a manifest vouches for were sent. This disk may be behind its peers.
func (c *pinCopier) check(ctx context.Context, p retention.Pin, published seal.Manifest) (bool, error) {
	margin, latest := c.margins[p.Key()], int64(0)
	for _, stored := range published.Stored {
		latest = max(latest, stored)
	}
	from, to := max(p.From-margin, c.checked[p.Key()]+1), min(p.To+margin, latest)
	if from > to {
		return true, nil
	}
	entries, complete, err := c.cluster.Skim(ctx, client.TopicSummaries, from, to, -1, func(api.ID) bool { return true })
	if err != nil || !complete || slices.ContainsFunc(entries, func(e client.Entry) bool { return !c.sent[e.ID] }) {
		return false, err
	}
	c.checked[p.Key()] = min(to, published.Settled())
	return true, nil
}
