package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// turnsPerScrub spaces the steps of the scrub: a minute apart, by default.
	turnsPerScrub = 12
	// scrubSpeed is how many times as fast as the recording grows the scrub moves through it.
	scrubSpeed = 2
)

// keepScrubbing reads the archive back, round and round, over the time that the recorders still hold.
// It goes backwards from one of their summaries to the next, and so reaches the pinned time before their horizon.
// Only the recorder that made the latest mark does so. It begins anywhere, so that restarts favour no part.
func (c *Copier) keepScrubbing(ctx context.Context, name string) {
	pause := turnsPerScrub * c.Every
	for next := int64(0); client.Sleep(ctx, pause); {
		mark, err := c.Mark(ctx)
		if err != nil || mark.By != name { // the copying says what is wrong
			continue
		}
		first, err := c.firstKept(ctx, mark)
		if err != nil || mark.Through == 0 {
			continue
		}
		if next == 0 {
			next = mark.Through - rand.Int64N(max(1, mark.Through-first))
		}
		to, err := c.lastHeld(ctx, next)
		if err == nil && to == 0 {
			to, err = c.lastHeld(ctx, mark.Through)
		}
		if err != nil || to == 0 {
			continue
		}
		next = to - scrubSpeed*pause.Microseconds()
		if err := c.Scrub(ctx, mark, next+1, to); err != nil && ctx.Err() == nil {
			c.Log.Warn("cannot check some of the archive; it is checked again in the next pass", "error", err)
		}
	}
}

// lastHeld returns the time of the recorders' last summary at or before an instant, or 0.
func (c *Copier) lastHeld(ctx context.Context, atOrBefore int64) (int64, error) {
	listing, err := c.cluster.Last(ctx, client.TopicSummaries, atOrBefore, 1)
	if err != nil || len(listing.Entries) == 0 {
		return 0, err
	}
	return listing.Entries[0].Time, nil
}

// firstKept returns the time from which the recorders hold all that was recorded.
func (c *Copier) firstKept(ctx context.Context, mark Mark) (int64, error) {
	expired, err := c.Expired(ctx, c.cluster)
	first := firstJoined(mark.Manifest)
	if n := len(expired); n > 0 {
		first = max(first, expired[n-1].To+1)
	}
	return first, err
}

// Scrub reads back what a mark vouches for, from one time through another. Whatever is damaged or missing
// it copies again from the recorders.
func (c *Copier) Scrub(ctx context.Context, mark Mark, from, to int64) error {
	live, err := c.Latest(ctx, c.cluster)
	if err := cmp.Or(err, mark.checkWriter(live)); err != nil {
		return err
	}
	listing, err := c.cluster.List(ctx, client.TopicSummaries, from, to)
	if err != nil {
		return err
	}
	var summaries []client.Item
	for _, e := range listing.Entries {
		if s, err := format.ParseSummary(e.Summary); err == nil && seal.Vouches(mark.Manifest.Stored[s.Host], s) {
			summaries = append(summaries, client.Item{ID: e.ID, Topic: client.TopicSummaries, Time: e.Time, Summary: e.Summary})
		}
	}
	mend := c.Mender(c.Log, func(ctx context.Context, id client.ID) (*api.Item, error) {
		stored, err := c.cluster.Stored(ctx, id)
		if errors.Is(err, client.ErrAbsent) { // it has expired since it was listed
			return nil, nil
		}
		return stored, err
	})
	return mend(ctx, summaries, nil)
}
