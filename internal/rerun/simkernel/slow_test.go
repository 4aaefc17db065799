package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// slowOnce returns a process whose log has three quick calls on a file, and a second later one that takes 2 s.
func slowOnce(t *testing.T, op abi.Op, flags abi.Flags) (*process, int64) {
	return logged(t, func(b *windowtest.Builder, l fileLog) {
		l.open(toAppend, 7, 0)
		for _, lasts := range []int64{ms, ms, ms, 2000 * ms} {
			l.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: b.Now + lasts/2})
			l.Add(abi.Record{Kind: abi.Pending, Op: op, FD: 3, Flags: flags})
			l.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: b.Now + lasts, Data: int32Bytes(int(abi.JobDone))})
			l.Add(abi.Record{Kind: abi.Syscall, Op: op, FD: 3, Flags: abi.Collect})
		}
	})
}

func TestASlowSyncIsTheCallsOwnInARerunAndTheDisksInItsControl(t *testing.T) {
	for _, c := range []struct {
		alternative bool
		at, lasts   [2]int64 // of two syncs, in tenths of a second
	}{
		{false, [2]int64{15, 20}, [2]int64{20, 0}}, {true, [2]int64{15, 20}, [2]int64{15, 10}},
		{false, [2]int64{5, 40}, [2]int64{0, 20}}, {true, [2]int64{5, 40}, [2]int64{25, 0}},
	} {
		p, began := slowOnce(t, unix.SYS_FSYNC, 0)
		p.world.Alternative, p.jobs = c.alternative, nil
		for i, at := range c.at {
			sync, now := question(unix.SYS_FSYNC, 3, ""), began+at*100*ms
			sync.Flags = abi.MayPark
			p.model(now, sync)
			if lasts := (p.jobs[i].done - now) / (100 * ms); lasts != c.lasts[i] || !p.varies {
				t.Errorf("%+v: sync %d lasts %d, and that a control is asked for is %v", c, i, lasts, p.varies)
			}
		}
	}
}

func TestAWriteWhileTheRecordedDiskStalledIsAGuess(t *testing.T) {
	for after, guess := range map[int64]bool{ms: false, 500 * ms: true, 2000 * ms: true, 4000 * ms: false} {
		p, began := slowOnce(t, unix.SYS_WRITE, abi.Late)
		p.model(began+after, question(unix.SYS_WRITE, p.opensAt(began, toAppend, unix.O_WRONLY), "abc"))
		if p.hasGuess("wait for the disk") != guess {
			t.Errorf("after %d µs, the guess is not %v", after, guess)
		}
	}
}
