package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// One slow creation of a file once made every open in a rerun as slow, those for reading too.
func TestOnlyCallsThatWouldBlockLiveBlockInARerun(t *testing.T) {
	b := windowtest.New(t)
	recorded := b.Start("a", 1)
	calls := func(op abi.Op, slow, quick int) {
		for range slow {
			recorded.Add(abi.Record{Kind: abi.Pending, Op: op})
			recorded.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: b.Now + 20*ms, Data: int32Bytes(int(abi.JobDone))})
			recorded.Add(abi.Record{Kind: abi.Syscall, Op: op, Flags: abi.Collect, Result: failure(unix.EIO)})
		}
		for range quick {
			recorded.Add(abi.Record{Kind: abi.Syscall, Op: op, Result: failure(unix.EIO)})
		}
	}
	for _, op := range []abi.Op{unix.SYS_OPENAT, unix.SYS_OPEN, unix.SYS_FCNTL, unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_EPOLL_WAIT, unix.SYS_FSTAT} {
		calls(op, 1, 5)
	}
	calls(unix.SYS_FSYNC, 2, 1)
	logs := b.Window()
	lives, err := baseline.Lives(logs, b.Now, b.Now)
	if err != nil || baseline.Study(logs, lives, b.Now, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}
	ppoll := func(ns int64) *Question {
		q := question(unix.SYS_PPOLL, 1, "a pollfd", 1, 1)
		q.Inputs = append(q.Inputs, words(0, ns))
		return q
	}

	for name, c := range map[string]struct {
		*Question
		blocks bool
	}{
		"openat to read":            {question(unix.SYS_OPENAT, unix.AT_FDCWD, "f", 0, unix.O_RDONLY), false},
		"openat to create":          {question(unix.SYS_OPENAT, unix.AT_FDCWD, "f", 0, unix.O_CREAT), true},
		"open to append":            {question(unix.SYS_OPEN, 0, "f", unix.O_WRONLY|unix.O_APPEND), false},
		"open to truncate":          {question(unix.SYS_OPEN, 0, "f", unix.O_TRUNC), true},
		"fcntl for flags":           {question(unix.SYS_FCNTL, 3, "", unix.F_GETFL), false},
		"fcntl to wait for a lock":  {question(unix.SYS_FCNTL, 3, "", unix.F_SETLKW), true},
		"poll with no time":         {question(unix.SYS_POLL, 0, "", 1, 0), false},
		"poll with time":            {question(unix.SYS_POLL, 0, "", 1, 20), true},
		"ppoll with no time":        {ppoll(0), false},
		"ppoll with time":           {ppoll(20), true},
		"epoll_wait with no time":   {question(unix.SYS_EPOLL_WAIT, 3, "", 0, 1, 0), false},
		"epoll_wait with time":      {question(unix.SYS_EPOLL_WAIT, 3, "", 0, 1, 20), true},
		"fstat, which seldom waits": {question(unix.SYS_FSTAT, 3, ""), false},
		"fsync, which mostly does":  {question(unix.SYS_FSYNC, 3, ""), true},
	} {
		_, processes := changed(lives...)
		p := processes[0]
		c.Flags |= abi.MayPark
		if blocks := p.model(b.Now, c.Question).Kind == abi.Pending; blocks != c.blocks {
			t.Errorf("%s: blocks is %v", name, blocks)
		} else if blocks && p.jobs[0].done != b.Now+20*ms {
			t.Errorf("%s: it lasts %d µs", name, p.jobs[0].done-b.Now)
		}
	}
}

// Otherwise a rerun that avoids the crash would leave the goroutine that printed blocked for ever.
func TestASlowPrintThatAnExitCollectedEndsInARerun(t *testing.T) {
	b := windowtest.New(t)
	recorded := b.Start("a", 1)
	recorded.Add(abi.Record{Kind: abi.Pending, Op: unix.SYS_WRITE, FD: 1, Flags: abi.Late | abi.Dry, Result: 3})
	recorded.Add(abi.Record{Kind: abi.Output, Op: unix.SYS_WRITE, FD: 1, Flags: abi.Collect, Result: 5})
	recorded.Add(abi.Record{Kind: abi.Exit, Op: abi.OpExit, Result: 2})
	logs := b.Window()
	lives, err := baseline.Lives(logs, b.Now, b.Now)
	if err != nil || baseline.Study(logs, lives, b.Now, b.Now) != nil {
		t.Fatal("the window cannot be studied")
	}
	for _, life := range lives {
		if len(life.Jobs) != 1 || life.Jobs[0].Number != 3 {
			t.Errorf("its jobs are %+v", life.Jobs)
		}
	}
}
