package inspect_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestEventsThatMayBeStoredBeforeACauseAreMarked(t *testing.T) {
	b := windowtest.New(t)
	front, back, bystander := b.Start("front", 1), b.Start("back", 1), b.Start("bystander", 1)
	want := map[string]bool{}
	timer := func(p *windowtest.Process, uncertain bool) {
		want[p.Event(p.Add(abi.Record{Kind: abi.Timer}).Seq).String()] = uncertain
	}
	earlier := front.Write(bystander, "x")
	timer(front, false)
	front.Add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Result: 1, Data: []byte{1, 0, 0, 0, 'x'}})
	timer(front, true)
	timer(back, false)
	front.Write(back, "y").Read()
	timer(back, true)
	earlier.Read()
	timer(bystander, false)
	bystander.Add(abi.Record{Kind: abi.Output, FD: 1, Result: 1})
	b.Now += 2 * int64(inspect.CallAllowance)
	timer(front, false)
	timer(back, false)

	in := inspect.New(b.Window())
	for _, processes := range [][]string{nil, {"back"}} {
		for _, e := range allEvents(t, in, inspect.Query{Kinds: []inspect.Kind{"timer"}, Processes: processes}) {
			if e.OrderUncertain != want[e.ID.String()] {
				t.Errorf("%v: OrderUncertain is %v", e.ID, e.OrderUncertain)
			}
		}
	}
}

func TestOrderIsCertainWhereNoCauseCanBeListedLater(t *testing.T) {
	output, doubt := abi.Record{Kind: abi.Output, FD: 1, Result: 1}, int64(inspect.CallAllowance)
	for name, want := range map[string]bool{
		"no other output": false, "output before the event": false, "output beyond the doubt": false, "output that follows": false,
		"output within the doubt": true, "an exit": true, "a lost tag": true, "the window's end": true,
	} {
		b := windowtest.New(t)
		front, back, other := b.Start("front", 1), b.Start("back", 1), b.Start("other", 1)
		b.Now += 1e6
		read := abi.Record{Kind: abi.Read, Flags: abi.Kept, Result: 1, Data: []byte{1, 0, 0, 0, 'x'}}
		if name == "a lost tag" {
			read.Flags |= abi.Unlinked
		}
		front.Add(read)
		if name == "output before the event" {
			other.Add(output)
			b.Now += 1000
		}
		event := front.Event(front.Add(abi.Record{Kind: abi.Timer}).Seq)
		front.Add(output)
		front.Write(back, "y").Read()
		back.Add(output)
		switch name {
		case "output that follows":
			back.Write(other, "z").Read()
			other.Add(output)
		case "output beyond the doubt":
			b.Now += doubt
			other.Add(output)
		case "output within the doubt":
			b.Now += doubt / 2
			other.Add(output)
		case "an exit":
			other.Add(abi.Record{Kind: abi.Exit})
		}
		if name != "the window's end" {
			b.Now += 2 * doubt
		}
		front.Add(abi.Record{Kind: abi.Timer})
		got := allEvents(t, inspect.New(b.Window()), inspect.Query{Kinds: []inspect.Kind{"timer"}})[0]
		if got.ID != event || got.OrderUncertain != want {
			t.Errorf("%s: OrderUncertain of %v is %v", name, got.ID, got.OrderUncertain)
		}
	}
}

func TestAWriteIsNotConcurrentWithItsBlockingRead(t *testing.T) {
	b := windowtest.New(t)
	writer, reader := b.Start("writer", 1), b.Start("reader", 1)
	b.Now += 1e6
	cause := writer.Add(abi.Record{Kind: abi.Timer})
	writer.Write(reader, "x")
	effect := reader.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, Flags: abi.Collect, Result: 1})
	reader.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 5e6})
	if got := why(t, b.Window(), writer, cause, reader, effect); got != "unknown" {
		t.Errorf("got %s", got)
	}
}

func TestEffectsWithNoMessageAreNotConcurrent(t *testing.T) {
	call := func(op abi.Op, errno unix.Errno) abi.Record {
		return abi.Record{Kind: abi.Syscall, Op: op, Result: -int64(errno)}
	}
	crash := abi.Record{Kind: abi.Exit, Result: -int64(unix.SIGKILL)}
	failedWrite := call(unix.SYS_WRITE, unix.EPIPE)
	failedWrite.Flags = abi.Tagged
	for name, pair := range map[string][2]abi.Record{
		"a crash, and a refused connection":  {crash, call(unix.SYS_CONNECT, unix.ECONNREFUSED)},
		"a crash, and the error of a dial":   {crash, call(unix.SYS_GETSOCKOPT, 0)},
		"a crash, and a failed write":        {crash, failedWrite},
		"a crash, and its port being free":   {crash, call(unix.SYS_BIND, 0)},
		"a hang-up, and the end of a stream": {call(unix.SYS_CLOSE, 0), call(unix.SYS_READ, 0)},
		"a shutdown, and the end of recvmsg": {call(unix.SYS_SHUTDOWN, 0), call(unix.SYS_RECVMSG, 0)},
		"a dial, and its accept":             {call(unix.SYS_CONNECT, unix.EINPROGRESS), call(unix.SYS_ACCEPT4, 0)},
		"a close, and the lock that it held": {call(unix.SYS_CLOSE, 0), call(unix.SYS_FCNTL, 0)},
		"a lock, and its being busy":         {call(unix.SYS_FLOCK, 0), call(unix.SYS_FLOCK, unix.EAGAIN)},
		"output, and a read of its pipe":     {{Kind: abi.Output, Op: unix.SYS_WRITE, FD: 1, Result: 1}, {Kind: abi.Syscall, Op: unix.SYS_READ, Result: 1}},
	} {
		b := windowtest.New(t)
		first, second := b.Start("first", 1), b.Start("second", 1)
		b.Now += 1e6
		cause := first.Add(pair[0])
		if cause.Kind != abi.Exit {
			first.Add(abi.Record{Kind: abi.Timer})
		}
		second.Add(pair[1])
		effect := second.Add(abi.Record{Kind: abi.Timer})
		second.Add(abi.Record{Kind: abi.Timer, Time: b.Now + 5e6})
		if got := why(t, b.Window(), first, cause, second, effect); got != "unknown" {
			t.Errorf("%s: got %s", name, got)
		}
	}
}
