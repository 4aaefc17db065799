package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// standBy is how many turns a recorder lets pass without a mark, for each recorder before it.
const standBy = 4

// A Copier is one recorder's part in keeping its cluster's archive. It only reads from the
// recorders, as a pull does, and nothing waits for it.
type Copier struct {
	*Archive
	Place int           // the recorder's, in its cluster
	Every time.Duration // how long it is between turns
	Log   *slog.Logger
	// Latest returns all that the cluster has published.
	Latest func(context.Context, *client.Cluster) (seal.Manifest, error)
	// Expired returns the time that the recorders no longer keep.
	Expired func(context.Context, *client.Cluster) (seal.Stretches, error)

	// Only Turn uses these. They describe the series of marks that began at origin.
	origin   int64
	known    map[client.ID]location // the chunks that it has packed lately
	uploaded map[string]string      // by folder, the key of its last upload

	audit auditProgress
}

// Run copies until ctx ends. The first recorder always does, and another while the marks have
// stopped or are its own. That is only to save work, since any number may copy at once.
func (c *Copier) Run(ctx context.Context) {
	name := c.cluster.Recorders[c.Place].Name
	var scrubbing sync.WaitGroup
	defer scrubbing.Wait()
	scrubbing.Go(func() { c.keepScrubbing(ctx, name) })
	turn, moved, failing := int64(0), time.Now(), false
	for ctx.Err() == nil {
		last, err := c.Mark(ctx)
		if err == nil && last.Turn != turn {
			turn, moved = last.Turn, time.Now()
		}
		behind := false
		if err == nil && (last.By == name || time.Since(moved) >= time.Duration(c.Place*standBy)*c.Every) {
			behind, err = c.Turn(ctx, last)
			err = cmp.Or(err, c.CopyAudit(ctx, last))
		}
		if err != nil && !failing && ctx.Err() == nil {
			c.Log.Warn("cannot copy to the archive; still trying", "error", err)
		} else if err == nil && failing {
			c.Log.Info("the archive can be used again")
		}
		if failing = err != nil; failing || !behind {
			client.Sleep(ctx, c.Every)
		}
	}
}

// Turn copies some of what follows a mark, and makes the next. It reports whether more is waiting.
func (c *Copier) Turn(ctx context.Context, last Mark) (behind bool, err error) {
	live, err := c.Latest(ctx, c.cluster)
	if err != nil || live.Roster.Through == 0 {
		return false, err
	}
	if err := last.checkWriter(live); err != nil {
		return false, err
	}
	if last, err = c.resume(ctx, live, last); err != nil {
		return false, err
	}
	if err := c.skipToFirst(ctx, live, &last); err != nil {
		return false, err
	}
	s := planStep(live, last.Sure)
	summaries, sure, err := c.list(ctx, &s)
	if err == nil && !sure {
		// The recorders may lack something. What they have is better copied now than never, and
		// is gone over again once they are sure.
		s = planStep(live, positions(last.Manifest))
		summaries, _, err = c.list(ctx, &s)
	}
	if err != nil {
		return false, err
	}
	expired, err := c.expiredUncopied(ctx, live, last)
	if err != nil {
		return false, err
	}
	lost, err := c.copy(ctx, summaries)
	if err != nil {
		return false, err
	}

	next := last
	next.Turn++
	next.Manifest, next.Gaps = last.Manifest.Merge(s.cutBack(live)), last.Gaps.With(lost...).With(expired...)
	if sure {
		next.Sure, next.Through = s.to, max(last.Through, s.through(live))
		next.follow(&s, summaries)
		next.dropForgotten()
		if err := c.settleSkips(ctx, &next); err != nil && ctx.Err() == nil { // a later turn does
			c.Log.Warn("cannot read how much the cluster's other groups have copied", "error", err)
		}
	}
	return len(s.behind) > 0, c.writeMark(ctx, next)
}

// checkWriter fails if a manifest that was read AFTER a mark is behind it. The recorders that made the mark never are, and spare
// ones, for a spool that was set aside, must add nothing to the fleet's archive.
func (m Mark) checkWriter(live seal.Manifest) error {
	if ahead := time.Duration(m.Manifest.Roster.Through-live.Roster.Through) * time.Microsecond; ahead > 0 {
		return fmt.Errorf("its marks are %v ahead of these recorders, so others may be writing it; spare recorders must have no archive in their config", ahead)
	}
	return nil
}

func (c *Copier) writeMark(ctx context.Context, m Mark) error {
	m.By = c.cluster.Recorders[c.Place].Name
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return c.writeInto(ctx, marksOf(m.Turn), client.Note(client.TopicMarks, m.Turn, text))
}

// skipToFirst has a group that was added to a cluster begin each host at the group's first summary, and not at the host's.
func (c *Copier) skipToFirst(ctx context.Context, live seal.Manifest, last *Mark) error {
	if c.cluster.IsMain() {
		return nil
	}
	first, err := c.cluster.First(ctx, client.TopicSummaries) // this comes after the manifest, so it has seen all that that vouches for
	if err != nil || !first.Complete {
		return err
	}
	last.Sure = maps.Clone(last.Sure)
	for host, stored := range live.Stored {
		if len(first.Entries) > 0 {
			stored = min(stored, first.Entries[0].Time-1)
		}
		last.Sure[host] = max(last.Sure[host], stored)
	}
	return nil
}

// copy stores summaries, their chunks and an index of those. It returns the time that needs a chunk which
// the recorders have lost. Such a chunk will never come, and must not hold up what follows.
func (c *Copier) copy(ctx context.Context, summaries []listed) (lost seal.Stretches, err error) {
	var ids []client.ID
	for _, s := range summaries {
		ids = append(ids, client.IDs(s.Chunks())...)
	}
	if err := c.pack(ctx, ids); err != nil {
		return nil, err
	}
	objects, indexes := map[string][]client.Item{}, map[string]map[client.ID]location{}
	for _, s := range summaries {
		prefix := minuteOf(summariesFolder, s.Time)
		objects[prefix] = append(objects[prefix], s.item)
		prefix = minuteOf(indexFolder, s.Time)
		if indexes[prefix] == nil {
			indexes[prefix] = map[client.ID]location{}
		}
		for _, id := range client.IDs(s.Chunks()) {
			if at, ok := c.known[id]; ok {
				indexes[prefix][id] = at
				continue
			}
			from, to := s.Extent()
			lost = lost.With(seal.Stretch{From: from, To: to})
			c.Log.Warn("a chunk was lost before it was copied to the archive", "item", fmt.Sprintf("%x", id))
		}
	}
	for prefix, index := range indexes {
		if len(index) > 0 {
			objects[prefix] = encodeIndex(index)
		}
	}
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(parallel)
	for prefix, items := range objects {
		writing.Go(func() error { return c.writeInto(ctx, prefix, items...) })
	}
	if err := writing.Wait(); err != nil {
		return nil, err
	}
	for prefix, items := range objects {
		c.noteUpload(keyOf(prefix, items))
	}
	return lost, nil
}

func (c *Copier) noteUpload(key string) {
	folder, _, _ := strings.Cut(key, "/")
	c.uploaded[folder] = key
}
