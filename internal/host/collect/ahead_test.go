package collect_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// machineWith returns a made-up root, whose /proc says that so many MB of memory are available.
func machineWith(t *testing.T, megabytes int) string {
	root := t.TempDir()
	must.Do(t, os.Mkdir(filepath.Join(root, "proc"), 0o700))
	text := fmt.Appendf(nil, "MemTotal: %d kB\nMemFree: %[1]d kB\nMemAvailable: %[1]d kB\n", megabytes<<10)
	must.Do(t, os.WriteFile(filepath.Join(root, "proc/meminfo"), text, 0o600))
	return root
}

func bearIdleLimited(t *testing.T, path string, first, count int, clock func() int64) (all []*hostdirtest.Process) {
	for id := first; id < first+count; id++ {
		p := hostdirtest.BornAs(t, path, "idle", format.ProcessID(id), clock)
		p.Add(abi.Record{Kind: abi.Start})
		p.Header.Allocated = abi.RingBlock // as its first request would have it
		all = append(all, p)
	}
	return all
}

func TestIdleLimitedServicesShareTheSpareMemory(t *testing.T) {
	const ringSize, available = 4 << 20, 256
	clock, path := func() int64 { return time.Hour.Microseconds() }, t.TempDir()
	dir := must.Get(hostdir.Open(path, hostdir.Config{Name: "a", Allocates: true, RingSize: ringSize, Monotonic: clock, Root: machineWith(t, available)}))
	defer dir.Close()
	c := must.Get(collect.New(dir, newHost(t), collect.Config{Host: "a", Joined: dir.Now()}))
	defer c.Close()
	var all []*hostdirtest.Process
	for len(all) < 60 {
		all = append(all, bearIdleLimited(t, path, len(all)+1, 3, clock)...)
		must.Do(t, c.Flush(t.Context()))
	}
	var total uint64
	for i, p := range all {
		if total += p.Header.Allocated - abi.RingBlock; i < 3 && p.Header.Allocated != ringSize {
			t.Errorf("one of three services may use %d bytes", p.Header.Allocated)
		}
	}
	if total > available<<20/7 {
		t.Errorf("sixty hold %d MB of %d", total>>20, available)
	}
}

// The host is crowded, so that the share of each is small.
func TestALimitedServiceHasAMinuteOfItsRingAllocated(t *testing.T) {
	const perSecond, ringSize = 64 << 10, 16 << 20
	var clock atomic.Int64
	clock.Store(time.Hour.Microseconds())
	path, sink := t.TempDir(), newHost(t)
	dir := must.Get(hostdir.Open(path, hostdir.Config{Name: "a", Allocates: true, RingSize: ringSize, Monotonic: clock.Load, Root: machineWith(t, 256)}))
	defer dir.Close()
	c := must.Get(collect.New(dir, sink, collect.Config{Host: "a", Joined: dir.Now()}))
	defer c.Close()
	busy, idle, unlimited := hostdirtest.BornAs(t, path, "busy", 1, clock.Load), hostdirtest.BornAs(t, path, "idle", 2, clock.Load), hostdirtest.BornAs(t, path, "unlimited", 3, clock.Load)
	for _, p := range []*hostdirtest.Process{busy, idle, unlimited} {
		p.Add(abi.Record{Kind: abi.Start})
	}
	bearIdleLimited(t, path, 4, 40, clock.Load)
	busy.Header.Allocated, idle.Header.Allocated = abi.RingBlock, abi.RingBlock // as their first requests would have it
	for range 3 * 60 / 5 {
		busy.Add(abi.Record{Kind: abi.Syscall, Data: make([]byte, 5*perSecond)})
		unlimited.Add(abi.Record{Kind: abi.Syscall, Data: make([]byte, 5*perSecond)})
		clock.Add(5 * time.Second.Microseconds())
		must.Do(t, c.Flush(t.Context()))
	}
	want := func(when string, p *hostdirtest.Process, least, most int64) {
		var stat unix.Stat_t
		must.Do(t, unix.Stat(p.RingFile(), &stat))
		if usable := int64(p.Header.Allocated) - int64(p.Header.Tail); usable < least && least > 0 || 512*stat.Blocks < usable || 512*stat.Blocks > most {
			t.Errorf("%s, process %v may use %d bytes, and its ring takes %d", when, p.ID, usable, 512*stat.Blocks)
		}
	}
	want("as the agent runs", busy, 50*perSecond, 70*perSecond)
	must.Do(t, c.Farewell(t.Context()))
	want("once it has stopped", busy, ringSize-abi.RingBlock, ringSize+abi.RingBlock)
	idle.Header.Allocated = 0 // the test did not allocate that block
	want("once it has stopped", idle, 0, 2*abi.RingBlock)
	want("once it has stopped", unlimited, 0, 2*abi.RingBlock)
}
