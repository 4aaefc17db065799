package simkernel

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAPipeDoesNotRepeatWhatWasReadBeforeTheChange(t *testing.T) {
	o := opening(3, abi.Device)
	for i, text := range []string{"first ", "second", ""} {
		o.Arrivals = append(o.Arrivals, baseline.Input{Record: abi.Record{Seq: uint64(2*i + 2), Result: int64(len(text))}, Payload: []byte(text)})
	}
	for seq, want := range map[uint64]string{2: "first second", 3: "second", 9: ""} {
		_, ps := changed(lifeOf("a", "h", o))
		p := ps[0]
		p.seq = seq
		p.leave(0, "")
		if got, end := p.reads(3), p.model(0, question(unix.SYS_READ, 3, "room")); got != want || end.Result != 0 {
			t.Errorf("from event %d it gives %q and then %d, want %q and its end", seq, got, end.Result, want)
		}
	}
}

func TestABlockingReadOfANewPairWaitsForItsOtherEnd(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"))
	p := ps[0]
	p.leave(0, "")
	fds, _, _ := abi.NextPiece(p.model(0, question(unix.SYS_SOCKETPAIR, unix.AF_UNIX, "", unix.SOCK_SEQPACKET)).Data)
	if len(fds) != 8 {
		t.Fatal("no pair is made")
	}
	one, other := int64(binary.LittleEndian.Uint32(fds)), int64(binary.LittleEndian.Uint32(fds[4:]))
	read := question(unix.SYS_READ, one, "some room")
	read.Flags = abi.MayPark
	if r := p.model(0, read); r.Kind != abi.Pending || len(p.wakeups(ms)) > 0 {
		t.Fatalf("the read does not wait: %+v", r)
	}
	p.model(ms, question(unix.SYS_WRITE, other, "ab"))
	p.model(ms, question(unix.SYS_WRITE, other, "c"))
	p.model(ms, question(unix.SYS_CLOSE, other, ""))
	if p.wakeups(ms); len(p.jobs) > 0 {
		t.Error("the read still waits")
	}
	got := []int64{p.model(ms, read).Result, p.model(ms, read).Result, p.model(ms, read).Result, p.model(ms, question(unix.SYS_WRITE, one, "d")).Result}
	if want := []int64{2, 1, 0, failure(unix.EPIPE)}; !slices.Equal(got, want) {
		t.Errorf("three reads and a write give %v, want %v", got, want)
	}
}

func TestInputWakesEveryDescriptorOfASocket(t *testing.T) {
	_, ps := changed(lifeOf("a", "h", opening(3, abi.Datagrams)))
	p := ps[0]
	p.leave(0, "")
	p.model(0, question(unix.SYS_DUP, 3, ""))
	p.sockets[0].receive(&frame{bytes: []byte("?")})
	if woken := p.wakeups(ms); len(woken) != 8 || binary.LittleEndian.Uint32(woken)>>abi.WakeupShift != 3 {
		t.Errorf("the wakeups are %v", woken)
	}
}

func TestANewSocketHasOptions(t *testing.T) {
	w, ps := changed(lifeOf("a", "h"))
	p := ps[0]
	p.leave(0, "")
	fd := p.model(0, question(unix.SYS_SOCKET, unix.AF_INET, "", unix.SOCK_DGRAM)).Result
	p.model(0, question(unix.SYS_SETSOCKOPT, fd, string(int32Bytes(7)), unix.SOL_IP, unix.IP_TTL))
	for o, want := range map[option]int{{unix.SOL_SOCKET, unix.SO_TYPE}: unix.SOCK_DGRAM, {unix.SOL_SOCKET, unix.SO_DOMAIN}: unix.AF_INET, {unix.SOL_IP, unix.IP_TTL}: 7} {
		got, _, _ := abi.NextPiece(p.model(0, question(unix.SYS_GETSOCKOPT, fd, string(int32Bytes(4)), o.level, o.name)).Data)
		if !slices.Equal(got, int32Bytes(want)) || w.assumes("") {
			t.Errorf("option %v is %v, want %d; the rerun assumes %v", o, got, want, w.outcome.Assumed)
		}
	}
}

func TestACopyOfAListenerAcceptsItsConnections(t *testing.T) {
	for name, inherited := range map[string][]int32{"before the checkpoint": {4, 6}, "after it": {4}} {
		b := windowtest.New(t)
		log := b.Start("a", 1)
		b.Now += 1e6
		var table []byte
		for _, fd := range inherited {
			entry := make([]byte, abi.MaxDescriptor)
			table = append(table, entry[:abi.PutDescriptor(entry, &abi.Descriptor{FD: fd, Type: abi.Listening}, address("127.0.0.1:80"), nil)]...)
		}
		log.CheckpointWith(2, abi.Record{Data: table})
		if len(inherited) == 1 {
			log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_DUP, FD: 4, Result: 6})
		}
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_ACCEPT4, FD: 6, Result: 7})
		_, ps := studied(t, b, change)
		if r := ps[0].model(b.Now, question(unix.SYS_ACCEPT4, 4, "")); r.Result < 0 {
			t.Errorf("copied %s: the other descriptor's accept gives %d", name, r.Result)
		}
	}
}

func TestAReadThatWasBlockedAtTheChangeGetsItsBytes(t *testing.T) {
	b := windowtest.New(t)
	log := b.Start("a", 1)
	log.Add(abi.Record{Kind: abi.Pending, Op: unix.SYS_READ, Result: 1})
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	done := log.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Data: int32Bytes(int(1<<abi.WakeupShift | abi.JobDone))})
	log.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_READ, Flags: abi.Collect, Result: 4, Data: pieces([]byte("line")), Time: b.Now + 50})
	_, ps := studied(t, b, change)
	collect := question(unix.SYS_READ, 0, "some room")
	collect.Flags = abi.Collect
	if got := ps[0].model(done.Time+1, collect).Result; got != 4 {
		t.Errorf("the read returns %d", got)
	}
}

func TestASocketPairEndsAsInLinux(t *testing.T) {
	w, p, now := afterLiveChanges(t, false, func(fileLog) {})
	pair := func() (a, b int64) {
		fds, _, _ := abi.NextPiece(p.model(now, question(unix.SYS_SOCKETPAIR, unix.AF_UNIX, "", unix.SOCK_STREAM|unix.SOCK_NONBLOCK)).Data)
		return int64(binary.LittleEndian.Uint32(fds)), int64(binary.LittleEndian.Uint32(fds[4:]))
	}
	call := func(op abi.Op, fd int64) int64 { return p.model(now, question(op, fd, "x")).Result }

	a, b := pair()
	call(unix.SYS_WRITE, a)
	call(unix.SYS_CLOSE, b)
	if first, second := call(unix.SYS_READ, a), call(unix.SYS_READ, a); first != failure(unix.ECONNRESET) || second != 0 {
		t.Errorf("after a close with bytes unread, reads give %d and %d", first, second)
	}
	a, b = pair()
	p.model(now, question(unix.SYS_SHUTDOWN, b, "", unix.SHUT_RD))
	if wrote, read := call(unix.SYS_WRITE, a), call(unix.SYS_READ, b); wrote != failure(unix.EPIPE) || read != 0 || w.assumes("") {
		t.Errorf("after a shutdown for reading, a write gives %d and a read %d: %v", wrote, read, w.outcome.Assumed)
	}
	a, _ = pair()
	if p.model(now, question(unix.SYS_WRITE, a, string(make([]byte, 1<<20)))); !w.assumes(tookEveryWrite) {
		t.Error("it holds a megabyte, and nothing is assumed")
	}
}

func TestAConnectionThatHoldsMoreThanLinuxWouldIsAssumed(t *testing.T) {
	for writes, assumed := range map[int]bool{2: false, 32: true, 128: true} {
		w, p, now := afterLiveChanges(t, false, func(fileLog) {})
		at := string(address("127.0.0.1:80"))
		listener, client := p.newSocket(now, unix.AF_INET, unix.SOCK_STREAM), p.newSocket(now, unix.AF_INET, unix.SOCK_STREAM)
		p.model(now, question(unix.SYS_BIND, listener, at))
		p.model(now, question(unix.SYS_LISTEN, listener, ""))
		p.model(now, question(unix.SYS_CONNECT, client, at))
		for range writes {
			p.model(now+ms, question(unix.SYS_WRITE, client, string(make([]byte, 64<<10))))
		}
		if w.assumes(tookEveryWrite) != assumed {
			t.Errorf("after %d writes of 64 kB the rerun assumes %v", writes, w.outcome.Assumed)
		}
	}
}
