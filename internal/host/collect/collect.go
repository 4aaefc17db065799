// Package collect turns a host folder into chunks and summaries.
//
// Records wait in their rings until a flush, which raises every floor, reads every ring up to its
// head, and commits one log chunk and one summary. Three things then happen, in this order, and a
// collector may be killed between any two:
//
//	the sink commits          killed now, the next collector says it all again, which is harmless
//	the bookmark moves        killed now, the next one frees what this one did not
//	rings and images are freed
//
// The bookmark lives in the host folder, so it lasts exactly as long as the rings that it
// describes. Comparing it with the sink's last summary tells which of the two has lost its memory.
package collect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/beat"
	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Config says whose host folder it is, and how far the sink has come.
type Config struct {
	Host, Cluster string
	Incarnation   uint64 // as in a summary

	// Every is the time between flushes, 2 s by default. A ring that is filling brings one on.
	Every time.Duration

	// FlushNow, if not nil, asks Run for a flush. It closes the channel that it was sent once that has succeeded or failed.
	FlushNow <-chan chan struct{}

	// WriterWait, if not 0, is how long Drain waits for images that are still being written. Time that
	// is spent storing others does not count.
	WriterWait time.Duration

	// Last is the last summary that the sink committed, or nil if it knows of none.
	Last *format.Summary

	// Retain, if not nil, is told now and then which of the pieces that the sink has been given a later summary may still name.
	Retain func([]format.Hash)

	// Joined, if not 0, says that the host is new or had left, and ran no recorded process between that time
	// and the making of its folder. Without it, a host with no past says that its past is lost.
	Joined int64

	// Heard returns the time that the recorders last told, or 0. It is nil if the host is the whole fleet.
	Heard func() int64
	// Clocks, if not nil, returns the exchanges for a summary's Clocks, and Monotonic then reads the host's clock.
	Clocks    func() clockbounds.Report
	Monotonic func() int64
	// Untagged, if not nil, is told of the traffic without tags that each summary covers, once for each of its digests.
	Untagged func(u Untagged, digest uint32, seen Sighting)
	// Translator, if not nil, says where the machine's connections to translated addresses went.
	Translator Translator
	// Addresses, if not nil, returns those of the machine.
	Addresses func() []netip.Addr
	// Inventory lists the services that must be recorded. By default those are the ones that announce themselves.
	Inventory inventory.Source
	// Cache, if not nil, is given a frame for each run.
	Cache Cache
}

const (
	// fillCheckInterval is how often rings are checked for filling. That reads no records.
	fillCheckInterval = 100 * time.Millisecond
	// tidyEvery is how often abandoned files are looked for.
	tidyEvery = time.Minute
	// A service with a memory limit can outlast its agent for so long, if that crashes or if it is stopped.
	afterCrash, afterStop = time.Minute, 10 * time.Minute
	// maxLog bounds a log chunk before compression, and with it the collector's memory.
	maxLog = format.MaxLogSize / 4
)

// A Collector empties one host folder into a Sink.
type Collector struct {
	dir    *hostdir.Dir
	sink   Sink
	config Config
	images *imager
	maxLog int

	mu         sync.Mutex // held throughout a flush
	saved      bookmark   // as of the last commit
	rings      map[format.ProcessID]*hostdir.Ring
	buffer     *[hostdir.ReadBuffer]byte
	framer     framer
	remote     map[format.ProcessID]*sockets // as of the last commit
	namespaces map[uint64]namespaceAddresses // by inode

	listed time.Time // what ListChanged last said
	tidied time.Time

	ranTo   int64     // the rings have shown that the clock did not jump before this
	scanned time.Time // when they were last read for that

	leaving, left bool // a farewell is wanted, and has been committed
}

// New returns a collector that carries on where the last one in this folder left off. The folder's
// clock should be right by now.
func New(dir *hostdir.Dir, sink Sink, config Config) (*Collector, error) {
	config.Every = cmp.Or(config.Every, 2*time.Second)
	config.Inventory = cmp.Or(config.Inventory, inventory.Announced(inventory.Self))
	c := &Collector{
		dir: dir, sink: sink, config: config, maxLog: maxLog,
		images: newImager(dir, sink, config.Retain),
		rings:  map[format.ProcessID]*hostdir.Ring{},
		remote: map[format.ProcessID]*sockets{},
		buffer: new([hostdir.ReadBuffer]byte),
	}
	if err := c.resume(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Run flushes until ctx ends, and returns nil then. After any other error it may be called again.
func (c *Collector) Run(ctx context.Context) error {
	period := min(fillCheckInterval, c.config.Every)
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { c.watch(watching) })
	watcher.Go(func() { c.allowBursts(watching) })
	defer watcher.Wait()
	defer stop()
	var next time.Time
	for ctx.Err() == nil {
		due, err := c.filling()
		if err == nil && (due || !time.Now().Before(next)) {
			next = time.Now().Add(c.config.Every)
			err = c.Flush(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-beat.After(period):
		case flushed := <-c.config.FlushNow:
			_ = c.Flush(ctx) // the next does its work, and reports the failure
			close(flushed)
		}
	}
	return nil
}

// allowBursts runs beside the flushes, since the one that takes a burst is long.
func (c *Collector) allowBursts(ctx context.Context) {
	for c.dir.AllowBursts() {
		if !beat.Next(ctx, 2*fillCheckInterval) {
			return
		}
	}
}

// filling reports whether some ring is a quarter full, and can be emptied.
func (c *Collector) filling() (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changed := c.dir.ListChanged(); !changed.Equal(c.listed) { // a flush lists the rings in any case
		if err := c.openRings(); err != nil {
			return false, err
		}
		c.listed = changed
	}
	return c.someRingFills(), nil
}

func (c *Collector) someRingFills() bool {
	for id, ring := range c.rings {
		m, s := c.saved.Marks[id], ring.State()
		if !m.Damaged && !m.Exited && (s.Head-s.Tail > s.Size/4 || c.config.Cache != nil && ring.CacheBacklog() > abi.CacheSize/4) {
			return true
		}
	}
	return false
}

// openRings opens the rings of the processes that have been born since it last ran.
func (c *Collector) openRings() error {
	ids, _, err := c.dir.List()
	if err != nil {
		return err
	}
	for _, id := range ids {
		if c.rings[id] != nil {
			continue
		}
		ring, err := c.dir.OpenRing(id)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err // no promise can be made past a process that is not accounted for
		}
		ring.Host, ring.Cluster = c.config.Host, c.config.Cluster
		c.rings[id] = ring
	}
	return nil
}

// dropStale removes the rings that may be from before the machine restarted. A power cut may have
// zeroed any page of one, a payload's too, with nothing to show for it. It is for a collector that
// has no bookmark, and so says that all until now is lost: at any later time, a ring with a strange
// boot id is that of a service which could not read the real one.
func (c *Collector) dropStale() (dropped bool, err error) {
	if err := c.openRings(); err != nil {
		return false, err
	}
	for id, ring := range c.rings {
		if ring.Stale && !ring.Alive() {
			delete(c.rings, id)
			dropped, err = true, errors.Join(err, c.removeImages(id), ring.Remove())
		}
	}
	return dropped, err
}

func (c *Collector) removeImages(id format.ProcessID) error {
	_, checkpoints, err := c.dir.List()
	for _, cp := range checkpoints {
		if cp.Process == id {
			err = errors.Join(err, c.dir.RemoveImage(cp))
		}
	}
	return err
}

// Flush commits all that has happened on the host until now, and promises so. If it fails, nothing
// is lost, and the next flush does its work.
func (c *Collector) Flush(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := flush{Collector: c, marks: maps.Clone(c.saved.Marks)}
	if err := f.readTime(); err != nil {
		return err
	}
	f.listInventory()
	return f.run(ctx)
}

// Drain flushes, and goes on until the fate of every checkpoint taken before it is committed.
// It returns the time of its first promise, up to which the recording is then complete.
func (c *Collector) Drain(ctx context.Context) (through int64, err error) {
	if err := c.Flush(ctx); err != nil {
		return 0, err
	}
	through, awaited := c.progress()
	for waited := time.Duration(0); ; {
		_, pending := c.progress()
		if !slices.ContainsFunc(pending, func(j job) bool { return slices.Contains(awaited, j) }) {
			return through, nil
		}
		if !c.storing() {
			waited += fillCheckInterval
		}
		if limit := c.config.WriterWait; limit != 0 && waited > limit {
			return through, fmt.Errorf("a checkpoint's image was still being written after %v", limit)
		}
		select {
		case <-ctx.Done():
			return through, ctx.Err()
		case <-time.After(fillCheckInterval):
		}
		if err := c.Flush(ctx); err != nil {
			return through, err
		}
	}
}

// storing reports whether the last flush left images being stored.
func (c *Collector) storing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.images.running != nil
}

func (c *Collector) progress() (promised int64, pending []job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saved.Promised, jobs(c.saved.Marks)
}

// free gives back whatever the bookmark says is safe elsewhere.
func (c *Collector) free() error {
	var errs []error
	var binaries []string
	for id, ring := range c.rings {
		m := c.saved.Marks[id]
		if m.done() && !ring.Alive() {
			errs = append(errs, ring.Remove())
			delete(c.rings, id)
			delete(c.remote, id)
			continue
		}
		ring.Release(m.At)
		binaries = append(binaries, ring.Binary)
	}
	c.dir.AllocateAhead(maps.Values(c.rings), afterCrash)
	// A mark outlives its ring, or the next collector would take the ring for a new one.
	maps.DeleteFunc(c.saved.Marks, func(id format.ProcessID, m mark) bool {
		return c.rings[id] == nil && m.past(c.saved.Promised)
	})

	// A process that is born during a listing may show its image there, but not its ring. So the
	// rings are listed afterwards.
	rings, checkpoints, err := c.dir.List()
	if err == nil && len(checkpoints) > 0 {
		rings, _, err = c.dir.List()
	}
	if err != nil {
		return err
	}
	for _, cp := range checkpoints {
		m, known := c.saved.Marks[cp.Process]
		if known && !slices.Contains(m.Pending, cp.Seq) && c.spent(cp, &m) || !known && !slices.Contains(rings, cp.Process) {
			errs = append(errs, c.dir.RemoveImage(cp))
		}
	}
	if len(rings) == len(c.rings) && time.Since(c.tidied) >= tidyEvery { // a newcomer may need one of the binaries
		c.tidied = time.Now()
		c.framer.shrink()
		errs = append(errs, c.dir.Tidy(binaries))
	}
	return errors.Join(errs...)
}

// spent reports whether a checkpoint that is not pending is of no more use to anyone. One that was
// passed over may still be being written.
func (c *Collector) spent(cp hostdir.Checkpoint, m *mark) bool {
	if cp.Seq >= m.Passed {
		return cp.Seq < m.Next
	}
	image, err := c.dir.OpenImage(cp)
	if err == nil {
		_ = image.Close() // nothing was written
	}
	return !errors.Is(err, hostdir.ErrImagePending)
}

// Close stops the collector, without a flush. It leaves the folder and the sink open.
func (c *Collector) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.images.close()
	var errs []error
	for _, ring := range c.rings {
		errs = append(errs, ring.Close())
	}
	clear(c.rings)
	return errors.Join(errs...)
}
