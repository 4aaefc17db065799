// Package hostdir is the agent's side of a host folder, whose layout and protocols package abi
// describes. The agent adds five files of its own:
//
//	lock        locked by the one agent that has the folder open
//	bookmark    whatever the agent needs in order to carry on after a restart
//	spare       the space for the next bookmark
//	incarnation the random number that names the folder during this boot
//	unused      the folder has not been opened since its host was found to be new
//
// Services write to the folders inside it, and are not trusted. Nothing that they put there may crash or
// hang the agent, or make it read a file elsewhere.
package hostdir

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

const (
	hostFile        = "host"
	lockFile        = "lock"
	bookmarkFile    = "bookmark"
	spareFile       = "spare"
	unusedFile      = "unused"
	processesFolder = "processes"
	binariesFolder  = "binaries"
	listenersFolder = "listeners"
	countsFolder    = "counts"
)

// A Config is what a host tells its services, as abi.Host explains. Zero values get defaults.
type Config struct {
	Name     string
	Secret   uint64
	Cluster  uint64
	Clusters []string // the fleet's, in order

	Epoch, Stagger, MaxAhead time.Duration
	Spread, OutgrowAfter     time.Duration
	Mode                     abi.Mode
	Offload                  abi.Offload
	RingSize                 uint64
	FirstPort, LastPort      uint64

	// NoHeaderTo lists at most abi.MaxEndpoints peers that get no tag in a header.
	NoHeaderTo []format.Endpoint

	// Successors makes an orphan of a recorded process's descendant that was built for recording, once its ancestor has ended.
	Successors bool

	// ServiceUsers, if not nil, are the only users whose processes can be orphans with no right to make a ring. See SeesEveryProcess.
	ServiceUsers []uint32

	// Private, if not "", is the folder that holds each Tenant's. It must be on the host folder's file system.
	Private string

	// Allocates has the folder grant each abi.Allocation while it is open.
	Allocates bool

	// Caches has services fill an abi.CacheRing.
	Caches bool

	// ClockOffset is that of a new folder. By default it gives the wall clock.
	ClockOffset int64

	// Monotonic, if not nil, stands in for CLOCK_MONOTONIC, in µs.
	Monotonic func() int64

	Root string // where a test has made up the /proc and /sys of the allocator's callers
}

func (c Config) withDefaults() Config {
	c.Epoch = cmp.Or(c.Epoch, time.Minute)
	c.Stagger = cmp.Or(c.Stagger, c.Epoch/20)
	c.MaxAhead = cmp.Or(c.MaxAhead, fleettime.MaxAhead)
	c.RingSize = cmp.Or(c.RingSize, defaultRingSize)
	c.FirstPort, c.LastPort = cmp.Or(c.FirstPort, 61000), cmp.Or(c.LastPort, 65535) // above the kernel's own range
	if c.Monotonic == nil {
		c.Monotonic = fleettime.Monotonic
	}
	return c
}

// HostID returns the abi.Host ID of the host with a name.
func HostID(name string) uint64 {
	sum := format.Sum([]byte(name))
	return max(1, binary.LittleEndian.Uint64(sum[:]))
}

// A Dir is an open host folder. Its methods may be called concurrently.
type Dir struct {
	path string
	boot string
	lock *os.File
	page []byte
	host *abi.Host // in page

	folders map[string]folder
	opened  map[string]fs.FileInfo // the page and the folders, for intact
	claims  claims
	places  places
	tenancy tenancy

	allocator *allocator // or nil

	monotonic func() int64
	ringSize  uint64
	memory    memoryReading // for AllowBursts

	listed   []os.DirEntry // the listeners folder
	listedAt time.Time     // its time of change then
}

// Open makes the host folder at path, or takes it over as an earlier agent left it.
func Open(path string, c Config) (*Dir, error) {
	c = c.withDefaults()
	if c.RingSize < abi.MinRingSize || c.RingSize%abi.RingBlock != 0 {
		return nil, fmt.Errorf("a ring of %d bytes will not do: make it a multiple of %d, and at least %d", c.RingSize, abi.RingBlock, abi.MinRingSize)
	}
	if c.Epoch < time.Millisecond {
		return nil, fmt.Errorf("checkpoints cannot be taken every %v: allow a millisecond or more", c.Epoch)
	}
	boot, err := BootID()
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path, boot: boot, monotonic: c.Monotonic, ringSize: c.RingSize, folders: map[string]folder{}, opened: map[string]fs.FileInfo{}}
	d.places, d.tenancy.rings.Last = places{host: path, private: c.Private}, map[Tenant]time.Time{}
	if err := d.open(c); err != nil {
		return nil, errors.Join(fmt.Errorf("host folder %s: %w", path, err), d.Close())
	}
	d.AllowBursts()
	return d, nil
}

func (d *Dir) open(c Config) (err error) {
	if err := MakeFolder(d.path); err != nil {
		return err
	}
	if err := d.checkContents(); err != nil {
		return err
	}
	if d.lock, err = os.OpenFile(d.file(lockFile), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	if err := unix.Flock(int(d.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another agent has it; stop that one, or choose another folder: %w", err)
	}
	for _, notice := range []string{"start-notice", "standing-notice"} { // services built by 0.5 would wait to send these
		if err := ignoreMissing(os.Remove(d.file(notice))); err != nil {
			return err
		}
	}
	if err := ignoreMissing(os.Remove(d.file(unusedFile))); err != nil {
		return err
	}
	for _, folder := range []string{processesFolder, binariesFolder, listenersFolder, countsFolder} {
		if err := d.share(folder); err != nil {
			return err
		}
	}
	if err := errors.Join(d.hangBell(), d.openClaims(c), d.openPrivate()); err != nil {
		return err
	}
	if c.Allocates {
		if d.allocator, err = startAllocator(d.path, c); err != nil {
			return fmt.Errorf("making the socket %s: %w", abi.AllocatorFile, err)
		}
	}
	// A power cut can leave the page short, or all zeros. No service has it mapped then.
	old, err := os.ReadFile(d.file(hostFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(old) != abi.HostSize || binary.LittleEndian.Uint64(old) == 0 {
		page := make([]byte, abi.HostSize)
		h := (*abi.Host)(unsafe.Pointer(&page[0]))
		h.Magic, h.ClockOffset = abi.HostMagic, cmp.Or(c.ClockOffset, time.Now().UnixMicro()-d.monotonic())
		configure(h, c)
		h.Claims, h.Successors = d.claims.recorded(), d.claims.successors
		// A bookmark that has outlived its page would hide whatever else went with that.
		if err := ignoreMissing(os.Remove(d.file(bookmarkFile))); err != nil {
			return err
		}
		if err := replace(d.file(hostFile), page); err != nil {
			return err
		}
	} else if binary.LittleEndian.Uint64(old) != abi.HostMagic {
		return errors.New("another version of Reprise made it; stop its services and remove it")
	}
	f, err := os.OpenFile(d.file(hostFile), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if d.opened[hostFile], err = f.Stat(); err != nil {
		return err
	}
	if err := f.Chmod(fileMode); err != nil {
		return err
	}
	if d.page, err = unix.Mmap(int(f.Fd()), 0, abi.HostSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	d.host = (*abi.Host)(unsafe.Pointer(&d.page[0]))
	configure(d.host, c)
	d.host.Claims, d.host.Successors = d.claims.recorded(), d.claims.successors
	return nil
}

func configure(h *abi.Host, c Config) {
	h.ChecksPrints = h.Floor + 1
	atomic.StoreUint64(&h.Secret, c.Secret)
	atomic.StoreUint64(&h.ID, HostID(c.Name))
	atomic.StoreUint64(&h.Cluster, c.Cluster)
	atomic.StoreInt64(&h.MaxAhead, c.MaxAhead.Microseconds())
	atomic.StoreInt64(&h.Epoch, c.Epoch.Microseconds())
	atomic.StoreInt64(&h.Stagger, c.Stagger.Microseconds())
	atomic.StoreInt64(&h.Spread, c.Spread.Microseconds())
	atomic.StoreInt64(&h.OutgrowAfter, c.OutgrowAfter.Microseconds())
	atomic.StoreUint64(&h.RingSize, c.RingSize)
	atomic.StoreUint64(&h.BurstSize, c.burstSize())
	atomic.StoreUint64(&h.Mode, uint64(c.Mode))
	atomic.StoreUint64(&h.Offload, uint64(c.Offload))
	atomic.StoreUint64(&h.FirstPort, c.FirstPort)
	atomic.StoreUint64(&h.LastPort, c.LastPort)
	atomic.StoreUint64(&h.Network, ownNetwork())
	var caches uint64
	if c.Caches {
		caches = 1
	}
	atomic.StoreUint64(&h.Caches, caches)
	storeEndpoints(&h.NoHeaderTo.Count, h.NoHeaderTo.All[:], c.NoHeaderTo)
	for i, name := range c.Clusters {
		h.Clusters[i] = abi.NameOf(name)
	}
}

// ownNetwork names the agent's network namespace, or is 0 if that is unknown.
func ownNetwork() uint64 {
	var network unix.Stat_t
	_ = unix.Stat(abi.NetworkFile, &network)
	return network.Ino
}

// Close lets go of the folder, and leaves it for its services and the next agent.
func (d *Dir) Close() (err error) {
	if d.page != nil {
		err = unix.Munmap(d.page)
	}
	if d.allocator != nil {
		err = errors.Join(err, d.allocator.close())
		d.allocator = nil
	}
	if d.lock != nil {
		_ = unix.Flock(int(d.lock.Fd()), unix.LOCK_UN) // a fork may hold the file for a moment yet
		err = errors.Join(err, d.lock.Close())
	}
	for _, f := range []*os.File{d.claims.file, d.claims.note, d.claims.touched} {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	for _, f := range d.folders {
		err = errors.Join(err, f.Close())
	}
	d.page, d.host, d.lock, d.folders = nil, nil, nil, nil
	d.claims.file, d.claims.note, d.claims.touched = nil, nil, nil
	return err
}

// Path returns the folder, for a service's abi.EnvHost.
func (d *Dir) Path() string { return d.path }

func (d *Dir) file(parts ...string) string { return filepath.Join(d.path, filepath.Join(parts...)) }

// BootID returns the kernel's name for this boot.
func BootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id)), err
}

// Now returns the fleet's time as this host's services see it, in µs.
func (d *Dir) Now() int64 { return d.monotonic() + d.ClockOffset() }

// ClockOffset returns what turns CLOCK_MONOTONIC into the fleet's time, in µs. In a new folder
// that is the wall clock.
func (d *Dir) ClockOffset() int64 { return atomic.LoadInt64(&d.host.ClockOffset) }

// FarStep is the largest clock correction, in µs, that is not treated as a jump. It is well within
// abi.LongestWait, up to which a process that hears a tag from the future sees to order by itself.
const FarStep = 10_000_000

// SetClockOffset changes what ClockOffset returns, and leaves a note of a far step.
func (d *Dir) SetClockOffset(offset int64) {
	if step := offset - d.ClockOffset(); step < -FarStep {
		atomic.StoreInt64(&d.host.SetBack, max(atomic.LoadInt64(&d.host.Floor), d.SetBack()+1))
	} else if step > FarStep {
		atomic.StoreInt64(&d.host.Leapt, d.Now()+step)
	}
	atomic.StoreInt64(&d.host.ClockOffset, offset)
}

// Provisional reports whether an agent of 0.5 made the folder before it knew the time, and it has not been confirmed.
func (d *Dir) Provisional() bool { return atomic.LoadUint64(&d.host.Provisional) != 0 }

// Confirm ends that, once the bookmark notes which processes began meanwhile.
func (d *Dir) Confirm() { atomic.StoreUint64(&d.host.Provisional, 0) }

// Rewind has every process stamp afresh and take a checkpoint, as after a far step back.
func (d *Dir) Rewind() { atomic.AddInt64(&d.host.SetBack, 1) }

// SetBack changes when the clock takes a far step back, to a time that no earlier promise is beyond.
func (d *Dir) SetBack() int64 { return atomic.LoadInt64(&d.host.SetBack) }

// Leapt returns the time to which the clock last took a far step forward, or 0.
func (d *Dir) Leapt() int64 { return atomic.LoadInt64(&d.host.Leapt) }

// MaxAhead is how far ahead of the fleet's time a tag may be, in µs.
func (d *Dir) MaxAhead() int64 { return atomic.LoadInt64(&d.host.MaxAhead) }

// SetWallSkew makes the wall clock that services see wrong by skew.
func (d *Dir) SetWallSkew(skew time.Duration) {
	atomic.StoreInt64(&d.host.WallSkew, skew.Microseconds())
}

// SetLink simulates the link from a cluster to this host.
func (d *Dir) SetLink(cluster int, link abi.Link) {
	atomic.StoreInt64(&d.host.Links[cluster].Delay, link.Delay)
	atomic.StoreUint64(&d.host.Links[cluster].Cut, link.Cut)
}

// SetFenced lists the hosts whose payloads must be kept, as many of them as fit.
func (d *Dir) SetFenced(hosts []uint64) {
	for i := range d.host.Fenced {
		var id uint64
		if i < len(hosts) {
			id = hosts[i]
		}
		atomic.StoreUint64(&d.host.Fenced[i], id)
	}
}

// RaiseFloor makes every process that a later List does not show stamp its events above t.
func (d *Dir) RaiseFloor(t int64) {
	t = max(t, atomic.LoadInt64(&d.host.Floor))
	atomic.StoreInt64(&d.host.ChecksPrints, t+1)
	atomic.StoreInt64(&d.host.Floor, t)
}

// replace gives path new contents, so that a reader sees all of the old or all of the new.
func replace(path string, contents []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = f.Write(contents)
	if err = errors.Join(err, f.Chmod(fileMode), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return nil
}

// locked reports whether some process holds the lock on f. In doubt it does: silence is not death.
func locked(f *os.File) bool {
	if unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		return true
	}
	_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // closing the file would drop it too
	return false
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
