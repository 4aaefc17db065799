package hostdir

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Shed returns what the host's services have been told to give up, by this agent or an earlier one.
func (d *Dir) Shed() abi.Shed {
	return min(abi.Shed(atomic.LoadUint64(&d.host.Shed)), abi.ShedRecording)
}

// SetShed changes that, and wakes the services that sleep.
func (d *Dir) SetShed(shed abi.Shed) error {
	atomic.StoreUint64(&d.host.Shed, uint64(shed))
	return d.WakeServices()
}

// Load returns the fields of these names in abi.Ring.
func (r *Ring) Load() (inputs, backlogged int64) {
	r.touch(func(h *abi.Ring) { inputs, backlogged = atomic.LoadInt64(&h.Inputs), atomic.LoadInt64(&h.Backlogged) })
	return inputs, backlogged
}

// A Usage is what the hosts of a fleet that run on the same cores tell each other, as in the stand-in, or where hosts are containers.
// Recording may fill those cores though each host's share is small.
type Usage struct {
	Recording  float64 // in cores
	Backlogged bool
}

// A UsageTable holds the Usage of each such host. An entry is the length of a lock, of the sort that abi.ClaimKey
// describes, so it crosses namespaces and ends with its agent:
//
//	key<<29 + slot<<16       locked for 1 + (thousandths of a core)<<1 + (1 if backlogged) bytes
type UsageTable struct {
	file       *os.File
	start, own int64
}

const (
	usageSlots, usageSlotSize = 1 << 13, 1 << 16
	maxMillicores             = usageSlotSize/2 - 1
)

// OpenUsageTable opens the table for a set of cores. Two hosts may get one slot, and others then see only one of them.
func (d *Dir) OpenUsageTable(cores *unix.CPUSet) (*UsageTable, error) {
	file, err := eventFile()
	start := abi.ClaimKey(HostID(fmt.Sprint("usage ", d.host.Secret, *cores))).Start()
	return &UsageTable{file: file, start: start, own: start + int64(d.host.ID%usageSlots)*usageSlotSize}, err
}

// Close removes this host's entry.
func (t *UsageTable) Close() error { return t.file.Close() }

// Exchange replaces this host's entry, and returns the sum of all.
func (t *UsageTable) Exchange(own Usage) (sum Usage, err error) {
	length := 1 + min(int64(1000*own.Recording), maxMillicores)<<1
	if own.Backlogged {
		length++
	}
	held := unix.Flock_t{Type: unix.F_RDLCK, Start: t.own, Len: length}
	rest := unix.Flock_t{Type: unix.F_UNLCK, Start: t.own + length} // to the end of the file
	// A stranger's write lock can make these fail, and must not keep a host from judging by its own usage.
	_ = unix.FcntlFlock(t.file.Fd(), unix.F_OFD_SETLK, &held)
	_ = unix.FcntlFlock(t.file.Fd(), unix.F_OFD_SETLK, &rest)
	err = t.addOthers(&own, 0, usageSlots)
	return own, err
}

// addOthers adds the entries of other hosts in the slots from first up to end.
func (t *UsageTable) addOthers(sum *Usage, first, end int64) error {
	if first == end {
		return nil
	}
	lock, err := findLock(t.file, t.start+first*usageSlotSize, (end-first)*usageSlotSize)
	if lock == nil {
		return err
	}
	offset := lock.Start - t.start
	if offset%usageSlotSize != 0 || lock.Len < 1 || lock.Len > usageSlotSize {
		return nil // it is not an agent's
	}
	sum.Recording += float64((lock.Len-1)>>1) / 1000
	sum.Backlogged = sum.Backlogged || (lock.Len-1)&1 != 0
	slot := offset / usageSlotSize
	return errors.Join(t.addOthers(sum, first, slot), t.addOthers(sum, slot+1, end))
}
