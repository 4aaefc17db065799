// Package spool keeps an agent's items on its own disk until a quorum of recorders has them.
//
// It is a folder of packs, and another for the chunks that may be named again. Which items have been shipped is known only in
// memory: after a restart everything that is left is sent again, and recorders ignore what they
// have. A pack is deleted once all of it is shipped, unless it holds the latest summary, which
// tells a restarted agent how far it had come.
package spool

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

// A Lane is a queue that is shipped apart from the others, so that none waits behind another.
type Lane int

// The lanes.
const (
	Summaries Lane = iota
	Logs
	Pieces // of images and binaries; these may fill only part of the spool
	lanes
)

// A pack is finished at either limit. They bound what a restart sends again.
const (
	packBytes     = 8 << 20
	packSummaries = 64
)

// batchBytes ends a batch. An agent holds several copies of each that a slow recorder has yet to take.
const batchBytes = api.BatchBytes / 4

// An Entry is an item that waits to be shipped.
type Entry struct {
	ID api.ID
	// AfterDamage says that some bytes between this summary and the one before could not be read
	// back. They may have been only a torn write, or something that was confirmed as safe.
	AfterDamage bool
	// NewID is set for a chunk that 0.1 spooled, whose ID is not the hash of its body. It is that hash.
	NewID *api.ID

	lane  Lane
	place pack.Place
	names []format.Hash // the chunks of a summary
}

type packState struct {
	bytes     int64
	waiting   int
	summaries int
}

// A Spool is safe to use from many goroutines.
type Spool struct {
	limit int64

	writing sync.Mutex // held while writing, so that a slow sync does not hold up shipping
	folder  *pack.Folder

	keeping   sync.Mutex // held while packs are deleted, and for these two
	kept      *pack.Folder
	keptBytes map[uint64]int64 // by pack

	mu        sync.Mutex
	homes     map[api.ID]home
	named     map[api.ID]int         // by chunk, how often the summaries that wait name it
	nameable  [lanes]map[api.ID]bool // the chunks that a summary which is yet to be added may name
	queues    [lanes][]*Entry
	waiting   map[api.ID]bool
	packs     map[uint64]*packState
	open      uint64 // the pack that is being written, or 0
	latest    uint64 // the pack with the latest summary
	bytes     int64
	unshipped int64
	changed   chan struct{}
}

// Open opens the spool in a folder, as any crash left it. It also returns the latest summary that
// was committed, or nil. Items with a topic are summaries.
func Open(fsys vfs.FS, path string, limit int64) (s *Spool, latest *api.Label, err error) {
	s = &Spool{limit: limit, waiting: map[api.ID]bool{}, packs: map[uint64]*packState{}, changed: make(chan struct{})}
	if s.folder, err = pack.Open(fsys, path); err != nil {
		return nil, nil, err
	}
	s.keptBytes, s.homes, s.named = map[uint64]int64{}, map[api.ID]home{}, map[api.ID]int{}
	s.nameable[Logs], s.nameable[Pieces] = map[api.ID]bool{}, map[api.ID]bool{}
	if s.kept, err = pack.Open(fsys, KeptFolder(fsys, path)); err != nil {
		return nil, nil, err
	}
	numbers, err := s.folder.Packs()
	if err := errors.Join(err, s.openKept()); err != nil {
		return nil, nil, err
	}
	damaged := false
	for _, number := range numbers {
		s.packs[number] = &packState{}
		var end int64
		size, _, err := s.folder.Recover(number, 0, func(it *api.Item, place pack.Place) error {
			damaged, end = damaged || place.Offset != end, place.End()
			e := &Entry{ID: api.ID(it.Label.Id), lane: Pieces, place: place}
			if it.Label.Topic != "" {
				e.lane, e.names, e.AfterDamage, damaged = Summaries, namedBy(it), damaged, false
				if latest == nil || it.Label.Time >= latest.Time {
					latest, s.latest = it.Label, number
				}
			} else if id := api.ChunkID(it.Label.BodyHash); id != e.ID {
				e.NewID = &id
			}
			s.enqueue(e)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		damaged = damaged || end != size
	}
	return s, latest, nil
}

// Close syncs the spool. No other call may be under way.
func (s *Spool) Close() error { return s.folder.Finish() }

// Add queues an item, waiting while the spool is full. Adding a summary commits: it returns once
// that and everything before it are synced, and only then can the summary be shipped.
func (s *Spool) Add(ctx context.Context, lane Lane, it *api.Item) error {
	room := s.limit
	if lane == Pieces {
		room -= room / 4
	}
	// With nothing left to ship, waiting would free nothing.
	if err := s.await(ctx, func() bool { return s.bytes+int64(len(it.Body)) <= room || s.unshipped == 0 }); err != nil {
		return err
	}

	s.writing.Lock()
	defer s.writing.Unlock()
	place, err := s.folder.Append(it)
	if err == nil && lane == Summaries {
		err = s.folder.Sync()
	}
	if err != nil {
		return err
	}

	e := &Entry{ID: api.ID(it.Label.Id), lane: lane, place: place}
	if lane == Summaries {
		e.names = namedBy(it)
	}

	s.mu.Lock()
	if s.open = place.Pack; s.packs[s.open] == nil {
		s.packs[s.open] = &packState{}
	}
	if lane == Summaries {
		s.latest = s.open
		clear(s.nameable[Logs]) // a log is named by the next summary or by none
	} else {
		s.nameable[lane][e.ID] = true
	}
	s.enqueue(e)
	p := s.packs[s.open]
	full := p.bytes >= min(packBytes, s.limit/8) || p.summaries >= packSummaries
	if full {
		s.open = 0
	}
	s.mu.Unlock()
	if full {
		return s.folder.Finish()
	}
	return nil
}

// FinishPack has the next item begin a pack, so that those before it are deleted once they are shipped.
func (s *Spool) FinishPack() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := s.folder.Finish()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = 0
	return err
}

func (s *Spool) enqueue(e *Entry) {
	p := s.packs[e.place.Pack]
	p.bytes, p.waiting = p.bytes+e.place.Size, p.waiting+1
	if e.lane == Summaries {
		p.summaries++
	} else {
		s.homes[e.ID] = home{Place: e.place}
	}
	for _, id := range e.names {
		s.named[id]++
	}
	s.bytes, s.unshipped = s.bytes+e.place.Size, s.unshipped+e.place.Size
	s.queues[e.lane], s.waiting[e.ID] = append(s.queues[e.lane], e), true
	s.notify()
}

func (s *Spool) notify() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// await returns once a condition has been seen to hold. It is tested under the lock.
func (s *Spool) await(ctx context.Context, holds func() bool) error {
	for {
		s.mu.Lock()
		held, changed := holds(), s.changed
		s.mu.Unlock()
		if held {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Next waits for a lane to have entries, and returns the oldest: a batch's worth, and n at most.
// They stay queued until Shipped.
func (s *Spool) Next(ctx context.Context, lane Lane, n int) (batch []*Entry, err error) {
	err = s.await(ctx, func() bool {
		var size int64
		for _, e := range s.queues[lane] {
			if size >= batchBytes || len(batch) == n {
				break
			}
			batch, size = append(batch, e), size+e.place.Size
		}
		return len(batch) > 0
	})
	return batch, err
}

// Queued returns all of a lane's entries.
func (s *Spool) Queued(lane Lane) []*Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.queues[lane])
}

// Read returns an entry's item, or an error that is pack.ErrDamaged if it will never be read.
func (s *Spool) Read(e *Entry) (*api.Item, error) { return s.folder.Read(e.place) }

// Shipped removes a batch that Next returned, and deletes the packs that are of no more use.
func (s *Spool) Shipped(batch []*Entry) error {
	done, size := s.dequeue(batch)
	if len(done) == 0 {
		return nil
	}
	err := s.remove(done)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytes -= size
	s.notify()
	return err
}

// dequeue returns the packs that the caller is to delete, and their size.
func (s *Spool) dequeue(batch []*Entry) (done []uint64, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.notify()
	for _, e := range batch {
		s.queues[e.lane] = s.queues[e.lane][1:]
		delete(s.waiting, e.ID)
		s.packs[e.place.Pack].waiting--
		s.unshipped -= e.place.Size
		for _, id := range e.names {
			if s.named[id]--; s.named[id] == 0 {
				delete(s.named, id)
			}
		}
	}
	for number, p := range s.packs {
		if p.waiting == 0 && number != s.open && number != s.latest {
			done, size = append(done, number), size+p.bytes
			delete(s.packs, number)
		}
	}
	return done, size
}

// Waiting reports whether any of some items is still to be shipped.
func (s *Spool) Waiting(ids []api.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.anyWaiting(ids)
}

func (s *Spool) anyWaiting(ids []api.ID) bool {
	return slices.ContainsFunc(ids, func(id api.ID) bool { return s.waiting[id] })
}

// AwaitShipped returns once none of some items is still to be shipped.
func (s *Spool) AwaitShipped(ctx context.Context, ids []api.ID) error {
	return s.await(ctx, func() bool { return !s.anyWaiting(ids) })
}

// AwaitEmpty returns once there is nothing to ship.
func (s *Spool) AwaitEmpty(ctx context.Context) error {
	return s.await(ctx, func() bool { return s.unshipped == 0 })
}

// Size returns the bytes that the spool takes up, and how many of them are still to be shipped.
func (s *Spool) Size() (bytes, unshipped int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes, s.unshipped
}
