package window

import (
	"cmp"
	"container/list"
	"maps"
	"sync"
	"weak"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Cursor reads the records of a segment in order, as a bufio.Scanner reads lines. It is for one
// goroutine, but any number of cursors may read one window.
type Cursor struct {
	// Record is the one that Next has just read. Its Data stays valid, and must not be changed.
	Record abi.Record

	logs    *cache
	segment *Segment
	parts   []Part      // the first is the one being read
	log     *format.Log // which this keeps in the cache
	reader  *format.LogReader
	raiser  raiser
	links   linkReader
	frame   format.Hash  // the latest that CachedPayload read
	cached  []cachedRead // its reads, from Record on
	untags  bool         // see untag
	next    uint64
	err     error
	lacking error // for the end of the parts, if that is not the segment's
}

// Records returns a cursor before the first record of s: its Checkpoint, or the Start before that.
func (w *Window) Records(s *Segment) *Cursor { return w.RecordsFrom(s, s.First) }

// RecordsFrom returns a cursor before the record of s numbered seq. It costs at most one chunk.
func (w *Window) RecordsFrom(s *Segment, seq uint64) *Cursor {
	contents, err := w.Contents(s)
	c := w.Read(s, contents.Logs[contents.Holding(seq):], seq)
	if c.err = err; contents.Holding(s.Last) == len(contents.Logs) {
		c.lacking = w.lacks(s, s.Last)
	}
	return c
}

// Read is RecordsFrom for a caller that has the Contents. It reads some of their Logs, the first of
// which holds seq.
func (w *Window) Read(s *Segment, parts []Part, seq uint64) *Cursor {
	return &Cursor{logs: &w.logs, segment: s, parts: parts, next: max(seq, s.First), untags: true}
}

// WithAllTags makes c leave on each read the tag that was recorded, even a wrong one, as a Part's tally counts it.
func (c *Cursor) WithAllTags() *Cursor {
	c.untags = false
	return c
}

// Next reads the next record. It returns false at the segment's end, or after an error. No event
// is ever passed over: one that is missing is an error.
func (c *Cursor) Next() bool {
	for len(c.parts) > 0 && c.next > c.parts[0].Last {
		c.parts, c.log, c.reader = c.parts[1:], nil, nil
	}
	if len(c.parts) == 0 || c.err != nil {
		c.err = cmp.Or(c.err, c.lacking)
		return false
	}
	chunk := c.parts[0].Chunk
	if c.reader == nil {
		log, err := c.logs.get(chunk)
		if err != nil {
			c.err = err
			return false
		}
		c.log, c.reader = log, log.Records(c.segment.Process.ID)
		c.raiser = raiser{rest: decoder{b: c.parts[0].raises}}
		c.links = linkReader{rest: decoder{b: c.parts[0].links}}
	}
	// A chunk may begin with events of the segment before, or with some that were sent twice.
	for c.reader.Next(&c.Record) && c.Record.Seq <= c.next {
		if c.Record.Seq == c.next {
			c.next++
			if c.raiser.apply(&c.Record); c.untags && c.links.overrides(&c.Record) {
				untag(&c.Record)
			}
			return true
		}
	}
	if err := c.reader.Err(); err != nil {
		c.err = damagedChunk(chunk, err)
	} else {
		c.err = damaged(c.segment.Process.Event(c.next), "it is not in chunk %v, where the manifest puts it", chunk)
	}
	return false
}

// Err returns the error that stopped Next, if any.
func (c *Cursor) Err() error { return c.err }

// cacheBytes bounds the decoded chunks that a window keeps. All of a host's processes read the
// same chunks, at different times. A Log takes two bytes a record, and its payloads uncompressed.
const cacheBytes = 2 << 30

// CacheLogs lowers that bound, for a caller that reads all the logs at the same pace.
func (w *Window) CacheLogs(bytes int) {
	w.logs.mu.Lock()
	defer w.logs.mu.Unlock()
	w.logs.limit = bytes
}

// A cache keeps the logs that were used last, and finds any other that a cursor still holds. Those
// who want a log that is being loaded wait for it.
type cache struct {
	chunk func(format.Hash) ([]byte, error)

	mu      sync.Mutex
	entries map[format.Hash]*entry
	evicted map[format.Hash]weak.Pointer[format.Log]
	pruneAt int       // the size at which evicted is next rid of those that nobody holds
	recent  list.List // of format.Hash: the entries that are loaded, newest first
	size    int
	limit   int // if not cacheBytes
}

type entry struct {
	load  func() (*format.Log, error)
	place *list.Element
	size  int
}

func (c *cache) load(h format.Hash) (*format.Log, error) {
	chunk, err := c.chunk(h)
	if err != nil {
		return nil, err
	}
	log, err := format.ParseLog(chunk)
	if err != nil {
		return nil, damagedChunk(h, err)
	}
	return log, nil
}

func (c *cache) get(h format.Hash) (*format.Log, error) {
	c.mu.Lock()
	e := c.entries[h]
	if e == nil {
		if c.entries == nil {
			c.entries, c.evicted = map[format.Hash]*entry{}, map[format.Hash]weak.Pointer[format.Log]{}
		}
		held := c.evicted[h].Value()
		e = &entry{load: sync.OnceValues(func() (*format.Log, error) {
			if held != nil {
				return held, nil
			}
			return c.load(h)
		})}
		c.entries[h] = e
	}
	c.mu.Unlock()

	log, err := e.load()

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.entries[h] != e:
	case err != nil:
		delete(c.entries, h)
	case e.place != nil:
		c.recent.MoveToFront(e.place)
	default:
		e.place, e.size = c.recent.PushFront(h), log.Size()
		for c.size += e.size; c.size > cmp.Or(c.limit, cacheBytes); {
			oldest := c.recent.Remove(c.recent.Back()).(format.Hash)
			old, _ := c.entries[oldest].load() // it is loaded
			c.size, c.evicted[oldest] = c.size-c.entries[oldest].size, weak.Make(old)
			delete(c.entries, oldest)
		}
		if len(c.evicted) > c.pruneAt { // or else it would grow with the window's length
			maps.DeleteFunc(c.evicted, func(_ format.Hash, log weak.Pointer[format.Log]) bool { return log.Value() == nil })
			c.pruneAt = 2*len(c.evicted) + len(c.entries)
		}
	}
	return log, err
}
