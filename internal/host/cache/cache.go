// Package cache is a host's payload cache: the frames of its processes' runs, encrypted, on its own disk.
//
// All of it can be done without. So nothing is synced, nothing waits for the disk, and whatever is missing or
// fails its check is reported as not cached. The folder may be emptied at any time.
package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// keyLife is how long one key encrypts frames. Whoever takes over a running agent can read that much of its past.
	keyLife = 5 * time.Minute
	// maxQueued bounds the frames that wait for the disk, in bytes. More are dropped.
	maxQueued = 32 << 20
	// maxBuffer bounds the memory that is kept between frames.
	maxBuffer = 4 << 20
)

// Options describe a cache.
type Options struct {
	Dir     string
	Host    string
	Cluster *client.Cluster
	Size    int64         // the most that it holds, in bytes
	Reserve int64         // how much of the disk it leaves free, if the disk is four times as large
	KeepFor time.Duration // the age at which a frame is deleted, unless it is pinned
	Now     func() int64  // the fleet's time, or 0
	// Scanner is the command line of a child process that runs cachescan.Serve.
	Scanner []string
	// Upload takes a frame that a recorder has asked for, and reports whether it can take more.
	Upload func(ctx context.Context, u format.Upload, body []byte) bool
}

// A Cache may be used by any number of goroutines.
type Cache struct {
	Options
	files *files
	added chan struct{} // holds a value while the queue may not be empty
	// These hold a value for each search that is running. The long ones, for hits only, have their own, so that none waits behind them.
	scans, sweeps chan struct{}

	flushes atomic.Uint32

	mu      sync.Mutex
	cipher  *client.FrameCipher
	buffer  []byte // for the next frame, until it is encrypted
	records []byte // for those of the next small frame
	queue   []queued
	queued  int // bytes
	counts  Counts

	writing sync.Mutex // held while the queue is being written
}

type queued struct {
	entry
	body []byte
}

// Counts are what a cache has done since it was opened.
type Counts struct {
	Frames, Bytes int64 // that were added
	Missed        int64 // runs that have no frame, or whose frame never reached the disk
	Damaged       int64 // frames that failed their check when read
	Searches      int64
}

// New returns a cache. It touches the disk only in Run, and to serve readers.
func New(o Options) *Cache {
	const scansAtOnce, sweepsAtOnce = 4, 2
	return &Cache{
		Options: o, files: &files{dir: o.Dir, limit: o.Size, reserve: o.Reserve}, added: make(chan struct{}, 1),
		scans: make(chan struct{}, scansAtOnce), sweeps: make(chan struct{}, sweepsAtOnce),
	}
}

// Add implements collect.Cache.
func (c *Cache) Add(frame *format.Frame, from, to int64) format.Hash {
	frames := []queued{{entry: entry{Process: frame.Process, First: frame.First, Last: frame.Last, From: from, To: to}}}
	if len(frame.Records) > 0 {
		var err error
		if frames, err = c.encrypt(frame, frames[0].entry); err != nil {
			c.Miss(frame, from, to)
			return format.Hash{}
		}
	}
	if !c.enqueue(frames...) {
		return format.Hash{}
	}
	return frames[len(frames)-1].Name
}

// Miss implements collect.Cache.
func (c *Cache) Miss(frame *format.Frame, from, to int64) {
	c.enqueue(queued{entry: entry{Process: frame.Process, First: frame.First, Last: frame.Last, From: from, To: to, Kind: missedFrame}})
}

// encrypt returns a frame as it is stored, and then its small frame if that is worth having.
func (c *Cache) encrypt(frame *format.Frame, e entry) ([]queued, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cipher == nil {
		cipher, err := c.Cluster.NewFrameCipher(c.Host)
		if err != nil {
			return nil, err
		}
		c.cipher = cipher
		time.AfterFunc(keyLife, c.forgetKey)
	}
	whole, err := c.encryptOne(frame, e)
	small, needed := frame.Small(c.records)
	if cap(small.Records) <= maxBuffer {
		c.records = small.Records
	}
	if err != nil || !needed {
		return []queued{whole}, err
	}
	if 2*len(small.Records) > len(frame.Records) {
		whole.Kind = neededFrame
		return []queued{whole}, nil
	}
	small.Whole, e.Kind = whole.Name, smallFrame
	second, err := c.encryptOne(&small, e)
	return []queued{whole, second}, err
}

// encryptOne needs mu to be held.
func (c *Cache) encryptOne(frame *format.Frame, e entry) (queued, error) {
	plain := frame.EncodeInto(c.buffer)
	if cap(plain) <= maxBuffer {
		c.buffer = plain
	}
	body, err := c.cipher.Encrypt(newBody(client.EncryptedSize(len(plain))), plain)
	e.Name, e.Size = client.NameOf(body), uint32(len(body))
	return queued{e, body}, err
}

func (c *Cache) forgetKey() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cipher = nil
}

// enqueue takes all of some entries, or none. They are written together.
func (c *Cache) enqueue(group ...queued) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := 0
	for _, q := range group {
		size += entrySize + len(q.body)
	}
	fits := c.queued+size <= maxQueued
	if group[0].Kind == missedFrame || !fits && group[0].Kind.isWhole() {
		c.counts.Missed++
	}
	if !fits {
		return false
	}
	c.queue = append(c.queue, group...)
	c.queued += size
	if len(group[0].body) > 0 {
		c.counts.Frames++
		c.counts.Bytes += int64(size)
	}
	select {
	case c.added <- struct{}{}:
	default:
	}
	return true
}

// Run writes what is added and deletes what is too old, until ctx ends. It tells report of each attempt's outcome.
func (c *Cache) Run(ctx context.Context, report func(error)) {
	const gather, tidyEvery = 100 * time.Millisecond, time.Minute // one write takes all of a flush
	for ctx.Err() == nil {
		select {
		case <-c.added:
			client.Sleep(ctx, gather)
		case <-time.After(tidyEvery):
		case <-ctx.Done():
		}
		report(c.write())
	}
}

// write empties the queue.
func (c *Cache) write() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	batch, size := c.queue, c.queued
	c.queue = nil
	c.mu.Unlock()

	err := c.files.makeRoom(int64(size), c.Now()-c.KeepFor.Microseconds())
	if err == nil {
		err = c.files.append(batch)
	}
	for _, q := range batch {
		freeBody(q.body)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queued -= size
	for _, q := range batch {
		if err != nil && q.Kind.isWhole() {
			c.counts.Missed++
		}
	}
	return err
}

// read returns a frame as it is stored, or nil unless it matches its name.
func (c *Cache) read(e *located) []byte {
	body, err := c.files.read(e)
	if err == nil && client.NameOf(body) == e.Name {
		return body
	}
	c.noteDamaged(1)
	return nil
}

func (c *Cache) noteDamaged(frames int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts.Damaged += int64(frames)
}

// Figures returns what the cache has done, and what it holds.
func (c *Cache) Figures() (Counts, Extent) {
	extent := c.files.extent()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts, extent
}
