package hostdir

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

const (
	bellFile   = "bell"
	ordersFile = "orders"
)

// Plan returns the faults that the host's services have been told of. One that an agent died
// while writing is empty. Plan and SetPlan are for one goroutine.
func (d *Dir) Plan() []abi.Rule {
	p := &d.host.Plan
	if p.Version%2 != 0 {
		return nil
	}
	return slices.Clone(p.Rules[:min(p.Count, abi.MaxRules)])
}

// SetPlan tells the host's services which faults are in force, and wakes those that sleep.
func (d *Dir) SetPlan(rules []abi.Rule) error {
	p := &d.host.Plan
	if p.Version%2 == 0 && slices.Equal(rules, d.Plan()) {
		return nil
	}
	atomic.StoreUint64(&p.Version, p.Version|1)
	p.Count = uint64(copy(p.Rules[:], rules))
	atomic.AddUint64(&p.Version, 1)
	return d.WakeServices()
}

// SetSenders replaces abi.SendersFile. It must come before the SetPlan of the faults that need it.
func (d *Dir) SetSenders(inOrder []abi.Sender) error {
	contents, _ := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(len(inOrder))), binary.LittleEndian, inOrder) // they are of a fixed size
	return replace(d.file(abi.SendersFile), contents)
}

// SetOrders keeps a description of the plan beside it, for the next agent. It must come before the SetPlan.
func (d *Dir) SetOrders(text []byte) error { return replace(d.file(ordersFile), text) }

// Orders returns what SetOrders was last given, if anything.
func (d *Dir) Orders() []byte {
	file, err := os.OpenFile(d.file(ordersFile), os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 16<<20)) // part of one is as good as none
	return text
}

// SetModes replaces abi.ModesFile. It must come before the processes are listed for their Order.
func (d *Dir) SetModes(rules []abi.ModeRule) error {
	contents, _ := binary.Append(nil, binary.LittleEndian, rules) // they are of a fixed size
	return replace(d.file(abi.ModesFile), contents)
}

// Uncounted is as in abi.Ring.
func (r *Ring) Uncounted() (rule uint64) {
	r.touch(func(h *abi.Ring) { rule = h.Uncounted })
	return rule
}

// Order sets the mode of a process, and reports whether that is a change. One that sleeps must then be woken.
func (r *Ring) Order(mode abi.Mode) (changed bool) {
	r.touch(func(h *abi.Ring) { changed = atomic.SwapUint64(&h.Ordered, uint64(mode)) != uint64(mode) })
	return changed
}

// SupportsModes reports false if the process is known to have been built before there were modes.
func (r *Ring) SupportsModes() bool {
	old := false
	r.touch(func(h *abi.Ring) { old = atomic.LoadInt64(&h.Checkpoints) > 0 && atomic.LoadUint64(&h.Latest) == 0 })
	return !old
}

// WakeServices wakes the idle services, so that they read their fault plan and their mode.
func (d *Dir) WakeServices() error {
	// Every service watches the pipe for a new byte, and none takes it, so one write wakes them all.
	bell, err := unix.Open(d.file(bellFile), unix.O_RDWR|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, _ = unix.Read(bell, make([]byte, 64)) // the last ring's byte, if there was one
	_, err = unix.Write(bell, []byte{1})
	return errors.Join(err, unix.Close(bell))
}

func (d *Dir) hangBell() error {
	err := unix.Mkfifo(d.file(bellFile), fileMode)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.Chmod(d.file(bellFile), fileMode) // whatever the umask
}

// Ordered returns the mode that Order has given the process.
func (r *Ring) Ordered() (mode abi.Mode) {
	r.touch(func(h *abi.Ring) { mode = abi.Mode(atomic.LoadUint64(&h.Ordered)) })
	return mode
}
