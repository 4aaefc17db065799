// Package disk is one recorder's store.
//
//	identity    random; made when the folder is empty, so an emptied disk is a new disk
//	owner       the fleet and the cluster whose data this is
//	recorders   the cluster's, when this one last caught up with them
//	overflow    audit entries and orders that came while the disk was full
//	packs/      the items, which are the only truth
//	index/      a Pebble database that finds them, and that can be built again from the packs
//
// An item enters the index only after it is synced, so whatever can be seen is safe. The index
// has no log of its own, since the packs are one: it says how far into each pack it has got, and
// opening the disk scans the rest.
package disk

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
)

const (
	// packSize is where a pack is finished. It also bounds what is scanned after a crash.
	packSize = 64 << 20
	// mostExpanded is where one is finished that has many deltas, since a sweep and a scan decode them.
	mostExpanded = 8 * packSize
	// reserve is the free space at which a disk counts as full.
	reserve = 4 * packSize
)

// The expected failures.
var (
	ErrNotFound = errors.New("no such item")
	ErrFull     = errors.New("the disk is nearly full; free some space, or keep less")
)

// A Disk is safe to use from many goroutines, until Close.
type Disk struct {
	fs    vfs.FS
	path  string
	id    string
	log   *slog.Logger
	lock  io.Closer
	packs *pack.Folder
	index *pebble.DB

	readOnly bool // see readonly.go

	queueing sync.Mutex
	queue    []*put
	writing  sync.Mutex   // held by whoever changes the packs or the index
	reading  sync.RWMutex // shared by readers, and taken before writing to drop a pack

	asking sync.Mutex
	asked  [2]map[api.ID]bool // the items that were asked after lately, and before that

	charging sync.Mutex
	charges  map[string]int64 // by host, in bytes

	arrived atomic.Pointer[chan struct{}] // closed and replaced as items arrive
	bytes   atomic.Int64
	damaged atomic.Int64

	overflow overflow

	untrusted atomic.Bool // the index must be built again
	closing   atomic.Bool
	failing   sync.Once
	failed    chan struct{}
	failure   error
}

// A put is one caller's items, waiting for a commit.
type put struct {
	items []*api.Item
	host  string // who is charged for those that are new, if anyone
	move  bool   // write them again, though they are held
	done  bool   // these two are guarded by Disk.writing
	err   error
}

// Open opens the disk in a folder, which may be new, or left as any crash left it.
func Open(fsys vfs.FS, path string, log *slog.Logger) (_ *Disk, err error) {
	d := &Disk{fs: fsys, path: path, log: log, failed: make(chan struct{}), asked: [2]map[api.ID]bool{{}, {}}}
	d.arrived.Store(new(make(chan struct{})))
	if d.packs, err = pack.Open(fsys, fsys.PathJoin(path, "packs")); err != nil {
		return nil, err
	}
	d.readOnly = !d.HasWorkingRoom()
	if d.lock, err = fsys.Lock(fsys.PathJoin(path, "lock")); err != nil {
		return nil, fmt.Errorf("%s is in use; is another recorder running there? %w", path, err)
	}
	if d.id, err = identify(fsys, path); err == nil {
		err = d.openIndex()
	}
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	if err := d.openOverflow(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	if d.readOnly {
		log.Error("another program has filled the disk; it can only be read until there is room")
		go d.awaitReopening()
	}
	return d, nil
}

// identify returns the disk's identity, making one if there is none.
func identify(fsys vfs.FS, folder string) (string, error) {
	path := fsys.PathJoin(folder, "identity")
	file, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := writeFile(fsys, folder, "identity", rand.Text()+"\n"); err != nil {
			return "", err
		}
		file, err = fsys.Open(path)
	}
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	sum := sha256.Sum256(text) // so that a damaged file is merely another identity
	return hex.EncodeToString(sum[:8]), err
}

// Close must come after every other call has returned.
func (d *Disk) Close() error {
	d.closing.Store(true)
	err := errors.Join(d.packs.Finish(), d.overflow.close())
	if d.Err() == nil && d.HasWorkingRoom() { // or else the next start scans the packs
		err = errors.Join(err, d.flushIndex())
	}
	err = errors.Join(err, d.index.Close())
	return errors.Join(err, d.discardUntrustedIndex(), d.lock.Close())
}

// ID is the disk's identity.
func (d *Disk) ID() string { return d.id }

// Bytes is the size of the packs.
func (d *Disk) Bytes() int64 { return d.bytes.Load() }

// Damaged counts the items that were found damaged since the disk was opened.
func (d *Disk) Damaged() int64 { return d.damaged.Load() }

// Arrived returns a channel that is closed when next an item is stored.
func (d *Disk) Arrived() <-chan struct{} { return *d.arrived.Load() }

// Failed is closed once the disk is out of service. It must then be closed and opened again.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err says why the disk is out of service, or is nil.
func (d *Disk) Err() error {
	select {
	case <-d.failed:
		return d.failure
	default:
		return nil
	}
}

// check takes the disk out of service if err means that it cannot be trusted, and returns err.
func (d *Disk) check(err error) error {
	if pebble.IsCorruptionError(err) {
		d.untrusted.Store(true)
		d.fail(err)
	} else if errors.Is(err, pack.ErrSync) {
		d.fail(err)
	}
	return err
}

func (d *Disk) fail(err error) {
	d.failing.Do(func() {
		d.failure = err
		close(d.failed)
	})
}

// Put returns once the items, which the caller has checked, are synced. Callers that come while
// a sync is under way share the next one: whichever gets its turn first commits for them all.
func (d *Disk) Put(items ...*api.Item) error {
	if err := d.Writable(); err != nil {
		return err
	}
	return d.put(&put{items: items})
}

// PutVital is Put for the items without which a full disk could never be emptied: the decision to
// delete, and what it must catch up on first. They may take half of the reserve.
func (d *Disk) PutVital(items ...*api.Item) error {
	if err := d.hasRoom(reserve / 2); err != nil {
		return err
	}
	return d.put(&put{items: items})
}

// PutUrgent is Put for what clients may store on a full disk: pins, and the audit log. They may take a
// quarter of the reserve, and so leave room for PutVital.
func (d *Disk) PutUrgent(items ...*api.Item) error {
	if err := d.hasRoom(reserve / 4 * 3); err != nil {
		return err
	}
	return d.put(&put{items: items})
}

func (d *Disk) put(mine *put) error {
	d.queueing.Lock()
	d.queue = append(d.queue, mine)
	d.queueing.Unlock()

	d.writing.Lock()
	defer d.writing.Unlock()
	if !mine.done {
		d.queueing.Lock()
		group := d.queue
		d.queue = nil
		d.queueing.Unlock()

		err := d.check(d.commit(group))
		for _, p := range group {
			p.done, p.err = true, err
		}
	}
	return mine.err
}

func (d *Disk) commit(group []*put) error {
	if err := d.Err(); err != nil {
		return err
	}
	batch := d.index.NewIndexedBatch()
	defer batch.Close()
	var written int64
	charges := change{}
	for _, p := range group {
		for _, it := range p.items {
			if _, err := locate(batch, api.ID(it.Label.Id)); err == nil && !p.move {
				d.touch(api.ID(it.Label.Id))
				continue
			} else if err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
			place, err := d.append(it)
			if err != nil {
				return err
			}
			if err := errors.Join(enter(batch, it.Label, place), charges.charge(batch, api.ID(it.Label.Id), p.host, place.Size)); err != nil {
				return err
			}
			written += place.Size
		}
	}
	if written == 0 {
		return nil
	}
	if err := d.packs.Sync(); err != nil {
		return err
	}
	if err := d.commitCharged(batch, charges); err != nil {
		return err
	}
	d.bytes.Add(written)
	close(*d.arrived.Swap(new(make(chan struct{}))))

	if _, size := d.packs.Writing(); size >= packSize || d.packs.Expanded() >= mostExpanded {
		_, err := d.index.AsyncFlush()
		return errors.Join(err, d.packs.Finish())
	}
	return nil
}

// isRepetitive reports whether every cut repeats most of a topic's last item.
func isRepetitive(topic string) bool { return topic == api.TopicRosters || topic == api.TopicManifests }

func (d *Disk) append(it *api.Item) (pack.Place, error) {
	if isRepetitive(it.Label.Topic) {
		return d.packs.AppendDelta(it)
	}
	return d.packs.Append(it)
}

// Writable says why the disk takes no items, or is nil. It is full while there is still room for
// the index, for etcd and for dropping a pack, so that a full recorder can be read, and recover.
func (d *Disk) Writable() error { return errors.Join(d.hasRoom(reserve), d.Err()) }

// HasWorkingRoom reports whether the index and etcd can still write. Only another program, which
// fills the reserve too, can make it false.
func (d *Disk) HasWorkingRoom() bool { return d.hasRoom(reserve/16) == nil }

// awaitRoom holds up a write of the index that found the disk full. Pebble tries it again afterwards,
// and would panic if it were a write of its manifest that failed.
func (d *Disk) awaitRoom() {
	d.log.Warn("the disk is full; the index waits for room")
	for !d.HasWorkingRoom() && !d.closing.Load() {
		time.Sleep(100 * time.Millisecond)
	}
}

// Room returns how many bytes can be stored before the disk counts as full.
func (d *Disk) Room() int64 { return max(0, d.freeBeyond(reserve)) }

// hasRoom fails if less than so many bytes are free.
func (d *Disk) hasRoom(bytes uint64) error {
	if d.readOnly {
		return ErrReadOnly
	}
	if d.freeBeyond(bytes) < 0 {
		return ErrFull
	}
	return nil
}

// freeBeyond is spareBeyond, but a read-only disk has none.
func (d *Disk) freeBeyond(bytes uint64) int64 {
	if d.readOnly {
		return -1
	}
	return d.spareBeyond(bytes)
}

// spareBeyond returns the free space, less some bytes. A small disk is held to a share of those.
// One whose free space cannot be read is taken to be empty.
func (d *Disk) spareBeyond(bytes uint64) int64 {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return math.MaxInt64 / 2
	}
	return int64(usage.AvailBytes) - int64(bytes/max(1, 20*reserve/max(1, usage.TotalBytes)))
}
