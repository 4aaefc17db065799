package archive

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// A mark shows that an object was written, and not that it is still there: a bucket's objects can be damaged,
// deleted or moved to a cold tier. Such an object can be repaired only while a recorder holds its items.
//
// Invariant: a recorder deletes a summary or a chunk only after it has read that item back from the
// archive, by the same keys as a pull would use, and verified it.

// mostMinutes bounds the minutes whose summaries and index a mender remembers.
const mostMinutes = 8

type mender struct {
	*Archive
	log    *slog.Logger
	source func(context.Context, client.ID) (*api.Item, error)

	summaries map[int64]map[client.ID]bool // by minute, those that were read back
	indexes   map[int64]*Chunks            // by minute
	sound     sync.Map                     // has each location that was read back
	anywhere  sync.Map                     // has each chunk that was read back from anywhere
}

// Mender returns a function that reads items back, and copies again those that it cannot read. It returns nil once it has
// verified some summaries, all the chunks that they name, and some other chunks, each with the latest time that needs it.
// Source gives a chunk as it is stored, or nil if it has no sound copy; such a chunk is passed over.
//
// The function reads each item only once, so it is for one sweep or one step of the scrub, and for one goroutine.
func (a *Archive) Mender(log *slog.Logger, source func(context.Context, client.ID) (*api.Item, error)) func(context.Context, []client.Item, map[client.ID]int64) error {
	return (&mender{Archive: a, log: log, source: source}).mend
}

func (m *mender) mend(ctx context.Context, summaries []client.Item, chunks map[client.ID]int64) error {
	if m.indexes == nil || len(m.indexes)+len(m.summaries) > 2*mostMinutes {
		m.summaries, m.indexes = map[int64]map[client.ID]bool{}, map[int64]*Chunks{}
		m.sound.Clear()
		m.anywhere.Clear()
	}
	byMinute := map[int64][]client.Item{}
	for _, it := range summaries {
		byMinute[it.Time/minute] = append(byMinute[it.Time/minute], it)
	}
	for number, items := range byMinute {
		if err := m.mendMinute(ctx, number, items); err != nil {
			return err
		}
	}
	rest := map[int64][]client.ID{}
	for id, needed := range chunks {
		if _, done := m.anywhere.Load(id); !done {
			rest[needed/minute] = append(rest[needed/minute], id)
		}
	}
	for number, ids := range rest {
		if err := m.mendChunks(ctx, number, ids); err != nil {
			return err
		}
	}
	return nil
}

// mendMinute mends some summaries of one minute, and their chunks.
func (m *mender) mendMinute(ctx context.Context, number int64, summaries []client.Item) error {
	var ids []client.ID
	for _, it := range summaries {
		s, err := format.ParseSummary(it.Summary)
		if err != nil {
			return err
		}
		ids = append(ids, client.IDs(s.Chunks())...)
	}
	if err := m.mendChunks(ctx, number, ids); err != nil {
		return err
	}
	lacking, err := m.lacking(ctx, number, summaries)
	if err != nil || len(lacking) == 0 {
		return err
	}
	m.log.Warn("summaries in the archive are damaged or missing, and are copied again", "summaries", len(lacking))
	// The key is another than the first copy's, which may be an object of 0.1 that has yet to be signed.
	if err := m.writeInto(ctx, minuteOf(summariesFolder, number*minute)+"repair-", lacking...); err != nil {
		return err
	}
	delete(m.summaries, number)
	if lacking, err = m.lacking(ctx, number, lacking); len(lacking) > 0 {
		return fmt.Errorf("%d summaries were copied again, and still cannot be read back", len(lacking))
	}
	return err
}

// lacking returns those of some summaries of one minute that cannot be read back.
func (m *mender) lacking(ctx context.Context, number int64, summaries []client.Item) (lacking []client.Item, _ error) {
	if m.summaries[number] == nil {
		there, err := m.Summaries(ctx, number*minute, (number+1)*minute-1)
		if err != nil && !Lacks(err) {
			return nil, err
		}
		m.summaries[number] = map[client.ID]bool{}
		for _, it := range there {
			m.summaries[number][it.ID] = true
		}
	}
	for _, it := range summaries {
		if !m.summaries[number][it.ID] {
			lacking = append(lacking, it)
		}
	}
	return lacking, nil
}

// mendChunks mends chunks that one minute's index should list. It reads each pack once, and looks singly for the
// chunks that it did not find sound there.
func (m *mender) mendChunks(ctx context.Context, number int64, ids []client.ID) error {
	if m.indexes[number] == nil {
		m.indexes[number] = m.Chunks(number*minute, (number+1)*minute-1)
	}
	chunks := m.indexes[number]
	index, err := chunks.locations(ctx)
	if err != nil {
		return err
	}
	byPack, seen := map[format.Hash][]location{}, map[client.ID]bool{}
	var mending errgroup.Group
	mending.SetLimit(parallel)
	for _, id := range ids {
		if seen[id] {
			continue
		}
		seen[id] = true
		if places := index[id]; len(places) == 0 {
			mending.Go(func() error { return m.mendChunk(ctx, chunks, id) })
		} else if _, done := m.sound.Load(places[0]); !done {
			byPack[places[0].Pack] = append(byPack[places[0].Pack], places[0])
		}
	}
	for _, places := range byPack {
		mending.Go(func() error {
			stored, err := m.readPacked(ctx, places...)
			if err != nil && !Lacks(err) {
				return err
			}
			var failure error
			for i, at := range places {
				if err != nil || stored[i] == nil {
					failure = cmp.Or(failure, m.mendChunk(ctx, chunks, at.Chunk))
					continue
				}
				m.sound.Store(at, nil)
				m.anywhere.Store(at.Chunk, nil)
			}
			return failure
		})
	}
	return mending.Wait()
}

func (m *mender) mendChunk(ctx context.Context, chunks *Chunks, id client.ID) error {
	_, err := chunks.stored(ctx, id)
	if Lacks(err) {
		stored, unread := m.source(ctx, id)
		if stored == nil {
			return unread
		}
		m.log.Warn("a chunk in the archive is damaged or missing, and is copied again", "item", fmt.Sprintf("%x", id))
		if err := m.write(ctx, repairKey(id), stored); err != nil {
			return err
		}
		if _, err = chunks.stored(ctx, id); err != nil {
			return fmt.Errorf("chunk %x was copied again, and still cannot be read back: %w", id, err)
		}
	}
	if err == nil {
		m.anywhere.Store(id, nil)
	}
	return err
}

// Missing returns those of some chunks of which the archive has no copy, given the times of the summaries that name them.
func (a *Archive) Missing(ctx context.Context, ids []client.ID, from, to int64) (missing []client.ID, _ error) {
	chunks, failures := a.Chunks(from, to), make([]error, len(ids))
	var seeking errgroup.Group
	seeking.SetLimit(parallel)
	for i, id := range ids {
		seeking.Go(func() error {
			if _, failures[i] = chunks.stored(ctx, id); Lacks(failures[i]) {
				return nil
			}
			return failures[i]
		})
	}
	if err := seeking.Wait(); err != nil {
		return nil, err
	}
	for i, id := range ids {
		if failures[i] != nil && !IsWithheld(failures[i]) {
			missing = append(missing, id)
		}
	}
	return missing, nil
}
