package hostdir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Ring is the agent's end of one process's ring. It is for one goroutine.
//
// Only the header is mapped. Records are copied out with pread, so that the process cannot change
// one while it is being parsed, and so that its ring takes none of the agent's memory.
type Ring struct {
	format.Process // without Host and Cluster

	// Stale says that the ring does not bear this boot's id. If it is from before the machine last
	// started, any of it may be lost; but a service in a container may read another id, or none.
	Stale bool

	// Invocation is systemd's id of the run of its unit, or "".
	Invocation string

	dir    *Dir
	file   *os.File
	page   []byte
	header *abi.Ring // in page
	size   uint64
	damage error
	pace   pace
}

// OpenRing opens the ring of a process. One that holds nonsense opens too, since its process must
// still be accounted for, and reports the damage when it is read.
func (d *Dir) OpenRing(id format.ProcessID) (*Ring, error) {
	r := &Ring{Process: format.Process{ID: id, Name: "unknown"}, dir: d}
	var err error
	r.file, err = d.openOf(id, processesFolder, id.String()+ringSuffix, os.O_RDWR)
	// Its owner can bring these about, and must not keep the agent from the other rings.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errNotPlain) || errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.ETXTBSY) {
		r.damage = errors.New("the agent may not open its ring, and it must be restarted")
		return r, nil
	} else if err != nil {
		return nil, err
	}
	if r.page, err = unix.Mmap(int(r.file.Fd()), 0, abi.RingHeader, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, errors.Join(fmt.Errorf("mapping %s: %w", r.file.Name(), err), r.file.Close())
	}
	r.header = (*abi.Ring)(unsafe.Pointer(&r.page[0]))
	r.touch(func(h *abi.Ring) {
		r.size = h.Size
		const letters = 1<<56 - 1 // of a magic number, less its version
		if m := h.Magic & letters; m != abi.RingMagic&letters && m != abi.UnrecordedMagic&letters {
			r.damage = errors.New("its ring is not one that this version of Reprise can read")
			return
		}
		r.Name, r.Service, r.Binary = text(h.Name[:]), text(h.Service[:]), text(h.Binary[:])
		r.Invocation = text(h.Invocation[:])
		r.Features, r.Pid, r.Stale = h.Features, int(h.Pid), text(h.Boot[:]) != d.boot
		if h.Magic>>56 != abi.Version { // the fields above are where they have always been
			r.damage = errors.New("another version of Reprise built it; build it again with this one, and restart it")
		} else if h.Magic == abi.UnrecordedMagic {
			r.damage = fmt.Errorf("it is not being recorded, and must be restarted; when it began, %s", text(h.LostCause[:]))
		} else if h.Process != uint64(id) || r.size < abi.MinRingSize || r.size > maxRingSize || r.size%abi.RingBlock != 0 {
			r.damage = errors.New("its ring's header is damaged")
		}
	})
	return r, nil
}

const maxRingSize = 1 << 36

// text returns a zero-padded field as a string that is safe to print.
func text(field []byte) string {
	field, _, _ = bytes.Cut(bytes.Clone(field), []byte{0})
	return strings.TrimSpace(strings.ToValidUTF8(string(field), "?"))
}

// touch runs f on the header, unless the ring is damaged. The process can shorten the file under
// the mapping, and the fault that f then takes becomes damage.
func (r *Ring) touch(f func(*abi.Ring)) {
	if r.damage != nil {
		return
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch p := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			r.damage = errors.New("its ring's file was cut short")
		default:
			panic(p)
		}
	}()
	f(r.header)
}

// Alive reports whether the process may yet commit an event.
func (r *Ring) Alive() bool { return r.file != nil && locked(r.file) || r.dir.claims.held(r.ID) }

// RaiseFloor makes the process stamp above t whatever a later State does not include.
func (r *Ring) RaiseFloor(t int64) {
	const turns = 1<<abi.TurnBits - 1
	r.touch(func(h *abi.Ring) {
		atomic.StoreInt64(&h.Floor, max(t, atomic.LoadInt64(&h.Floor)))
		// If the swap fails, the process has just finished the commit that was under way, and will
		// read the new floor for its next. So one try is enough, and it cannot hold the agent here.
		commit := atomic.LoadUint64(&h.Commit)
		atomic.CompareAndSwapUint64(&h.Commit, commit, commit&^turns|(commit+1)&turns)
	})
}

// A State is a ring's header at one moment.
type State struct {
	Head, Tail uint64
	Size       uint64 // without any room for bursts
	Floor      int64

	// Gap is set if events were being lost. The Hole that ends it may be before Head already.
	Gap *format.Hole

	// Making is the number of a write whose bytes may not have left, or 0. Those before it have.
	Making uint64

	// These are as in abi.Ring.
	Wary, SetBack int64
	LostLatest    int64
	Rewound       uint64
	Withdrawn     uint64
	Printing      uint64
	Signal        uint64
	Network       uint64
	Far           abi.FarWrite

	TagBytes, TaggedWrites uint64
	Offloaded              int64
	Vitals                 abi.Vitals // each word is whole, but they may be of different instants
}

// State reads the ring's header.
func (r *Ring) State() (s State) {
	r.touch(func(h *abi.Ring) {
		// The gap is read before the head. If it has just been cleared, its Hole is then in view.
		if since := atomic.LoadInt64(&h.LostSince); since != 0 {
			s.Gap = &format.Hole{First: atomic.LoadUint64(&h.LostFrom), From: since, Cause: text(h.LostCause[:])}
		}
		s.Tail, s.Size, s.Floor = atomic.LoadUint64(&h.Tail), min(r.size, r.dir.ringSize), atomic.LoadInt64(&h.Floor)
		// Commit has room for only the low bits of the head, which is never far beyond the tail.
		s.Head = s.Tail + (atomic.LoadUint64(&h.Commit)>>abi.TurnBits-s.Tail)<<abi.TurnBits>>abi.TurnBits
		s.Making = atomic.LoadUint64(&h.Making) // after the head, since it is set before the commit
		s.Withdrawn = atomic.LoadUint64(&h.Withdrawn)
		s.SetBack, s.LostLatest = atomic.LoadInt64(&h.SetBack), atomic.LoadInt64(&h.LostLatest)
		s.Wary, s.Rewound = atomic.LoadInt64(&h.Wary), atomic.LoadUint64(&h.Rewound)
		s.Printing, s.Signal = atomic.LoadUint64(&h.Printing), atomic.LoadUint64(&h.Signal)
		s.Far = h.Far // if it is torn, the next reading is not
		s.TagBytes, s.TaggedWrites = atomic.LoadUint64(&h.TagBytes), atomic.LoadUint64(&h.TaggedWrites)
		s.Offloaded = atomic.LoadInt64(&h.Offloaded)
		s.Vitals, s.Network = h.Vitals, h.Network
	})
	return s
}

// settleWait is how long SettledState waits for a process that is making a call that it has recorded.
const settleWait = 100 * time.Millisecond

// SettledState is State for a living process, with a Head before which no record will be amended.
func (r *Ring) SettledState() State {
	const spins = 100
	for try, began := 0, time.Now(); ; try++ {
		first, s := r.State(), r.State()
		taken := false
		r.touch(func(h *abi.Ring) { taken = atomic.LoadUint64(&h.Taken) == first.Making })
		if first.Head == s.Head && (first.Making == 0 || taken) {
			return s
		}
		if try > spins && time.Since(began) > settleWait {
			return r.take()
		} else if try > spins {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// take forbids the amendment of the record that is being made. See abi.Ring.Taken.
func (r *Ring) take() (s State) {
	const tries = 1000 // only a damaged ring needs more than a few
	for range tries {
		first := r.State()
		r.touch(func(h *abi.Ring) { atomic.StoreUint64(&h.Taken, first.Making) })
		r.RaiseFloor(first.Floor) // which changes the turn
		if s = r.State(); s.Head == first.Head {
			break
		}
	}
	return s
}

// ReadBuffer is the size of a buffer that holds any record.
const ReadBuffer = abi.MaxOverhead + abi.MaxData

// Read calls each for the records from position from up to head, until it returns false, and
// returns the position after the last that it accepted. A record's Data points into buffer.
// An error says how the ring is damaged, in words that can be the cause of a hole.
func (r *Ring) Read(from, head uint64, buffer *[ReadBuffer]byte, each func(*abi.Record) bool) (uint64, error) {
	if r.damage != nil {
		return from, r.damage
	}
	if head-from > r.size {
		return from, fmt.Errorf("its ring's head, %d, is out of reach of position %d", head, from)
	}
	var record abi.Record
	var deadline time.Time // for unsettled writes
	for from != head {
		b := buffer[:min(head-from, ReadBuffer)]
		if err := r.copyOut(b, from); err != nil {
			return from, fmt.Errorf("its ring cannot be read: %w", err)
		}
		for whole := len(b); len(b) > 0; {
			var size int
			record, size = abi.Parse(b)
			if size == 0 && len(b) < whole {
				break // the buffer ends inside this one
			}
			if size <= 0 || len(record.Data)+len(record.Body) > abi.MaxData {
				return from, fmt.Errorf("its ring holds no record at position %d", from)
			}
			if record.Flags&abi.AtMessages != 0 && (record.Kind == abi.Write || record.Kind == abi.Output) {
				if err := r.settle(&record, from+uint64(abi.ResultOffset(b)), &deadline); err != nil {
					return from, fmt.Errorf("its ring cannot be read: %w", err)
				}
			}
			if rest := b[size:]; len(record.Data) == 0 || record.Kind == abi.Write || record.Kind == abi.Output {
				if len(rest) < abi.MaxOverhead && len(b) < whole && from+uint64(len(b)) != head {
					break // the buffer may end inside its amendment
				}
				if next, n := abi.Parse(rest); n > 0 && next.Seq == record.Seq && next.Op == record.Op && next.Time == record.Time {
					if next.Flags&(abi.Kept|abi.Offloaded) != 0 { // the bytes that left are the first of those that were to
						next.Data = record.Data[:min(uint64(next.Result), uint64(len(record.Data)))]
					}
					record, size = next, size+n
				}
			}
			if !each(&record) {
				return from, nil
			}
			b, from = b[size:], from+uint64(size)
		}
	}
	return from, nil
}

func (r *Ring) copyOut(b []byte, from uint64) error {
	for len(b) > 0 {
		at := from % r.size
		n := min(uint64(len(b)), r.size-at)
		if _, err := r.file.ReadAt(b[:n], int64(abi.RingHeader+at)); err != nil {
			return err
		}
		b, from = b[n:], from+n
	}
	return nil
}

// Release gives the ring's space before a position back to the process, and its memory back to
// the machine. The caller must already have noted, where a restart will find it, that it has no
// more use for those bytes: they vanish before Tail says so.
func (r *Ring) Release(position uint64) {
	r.touch(func(h *abi.Ring) {
		tail := atomic.LoadUint64(&h.Tail)
		if position-tail > r.size {
			return
		}
		// Each call interrupts every core that the process is running on, so it covers many blocks.
		const most = 16 * abi.RingBlock
		for at, end := tail&^(abi.RingBlock-1), position&^(abi.RingBlock-1); at < end; {
			size := min(end-at, r.size-at%r.size, most)
			// A file system that cannot punch keeps the memory, and the ring works all the same.
			_ = unix.Fallocate(int(r.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(abi.RingHeader+at%r.size), int64(size))
			at += size
		}
		atomic.StoreUint64(&h.Tail, position)
	})
}

// Close lets go of the ring.
func (r *Ring) Close() error {
	if r.damage = fs.ErrClosed; r.file == nil {
		return nil
	}
	return errors.Join(unix.Munmap(r.page), r.file.Close())
}

// Remove closes the ring and deletes it.
func (r *Ring) Remove() error {
	r.dir.claims.mu.Lock()
	defer r.dir.claims.mu.Unlock()
	return errors.Join(r.Close(), r.dir.removeOf(r.ID, r.ID.String()+ringSuffix))
}

// Unlisted reports whether the process has a listener that gets no tags, or a connection whose tags get no answer.
func (r *Ring) Unlisted() (is bool) {
	r.touch(func(h *abi.Ring) { is = h.Unlisted != 0 })
	return is
}

// InC is as in abi.Ring.
func (r *Ring) InC() (kinds abi.Unseen) {
	r.touch(func(h *abi.Ring) { kinds = h.InC })
	return kinds
}

// Unheld is as in abi.Ring.
func (r *Ring) Unheld() (is bool) {
	r.touch(func(h *abi.Ring) { is = h.Unheld != 0 })
	return is
}

// Unnamed is as in abi.Ring.
func (r *Ring) Unnamed() (time int64) {
	r.touch(func(h *abi.Ring) { time = h.Unnamed })
	return time
}

// Spared is as in abi.Ring.
func (r *Ring) Spared() (rule uint64) {
	r.touch(func(h *abi.Ring) { rule = h.Spared })
	return rule
}

// Ungreeted is as in abi.Ring.
func (r *Ring) Ungreeted() (rule uint64) {
	r.touch(func(h *abi.Ring) { rule = h.Ungreeted })
	return rule
}

// Listened is as in abi.Ring.
func (r *Ring) Listened() (at int64) {
	r.touch(func(h *abi.Ring) { at = h.Listened })
	return at
}

// MakesHeaders reports whether the process puts tags in the headers of its RPCs.
func (r *Ring) MakesHeaders() (does bool) {
	r.touch(func(h *abi.Ring) { does = h.Headers != 0 })
	return does
}
