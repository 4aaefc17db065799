package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// holding starts a process whose checkpoint lists sockets of one type and with the same addresses.
func holding(b *windowtest.Builder, name string, kind abi.DescriptorType, local, remote []byte, fds ...int32) fileLog {
	log := fileLog{b.Start(name, 1)}
	b.Now += 1e6
	var table []byte
	for _, fd := range fds {
		entry := make([]byte, abi.MaxDescriptor)
		table = append(table, entry[:abi.PutDescriptor(entry, &abi.Descriptor{FD: fd, Type: kind, Family: unix.AF_INET}, local, remote)]...)
	}
	log.CheckpointWith(2, abi.Record{Data: table})
	return log
}

func (l fileLog) receives(fd int32, text string) {
	l.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: fd, Flags: abi.Kept, Result: int64(len(text)), Data: pieces([]byte(text))})
}

func named(ps []*process, name string) *process {
	for _, p := range ps {
		if p.Process.Name == name {
			return p
		}
	}
	return nil
}

// A checkpoint does not mark a connected datagram socket as dialled.
func TestEachDatagramOfAnOldSocketToAClosedPortIsRefusedOnce(t *testing.T) {
	refused, b := failure(unix.ECONNREFUSED), windowtest.New(t)
	client := holding(b, "a", abi.Datagrams, address("127.0.0.1:999"), address("127.0.0.1:53"), 4)
	holding(b, "b", abi.Datagrams, address("127.0.0.1:53"), nil, 4)
	change := client.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	client.Add(abi.Record{Kind: abi.Write, Op: unix.SYS_WRITE, FD: 4, Result: 1})
	client.call(unix.SYS_READ, abi.Record{FD: 4, Result: refused})
	_, ps := studied(t, b, change)
	p := named(ps, "a")
	named(ps, "b").close(4)
	for now := b.Now + ms; now < b.Now+50*ms; now += 20 * ms {
		got := [...]int64{
			p.model(now, question(unix.SYS_WRITE, 4, "?")).Result,
			p.model(now+10*ms, question(unix.SYS_READ, 4, "room")).Result,
			p.model(now+10*ms, question(unix.SYS_READ, 4, "room")).Result,
		}
		if want := [...]int64{1, refused, failure(unix.EAGAIN)}; got != want {
			t.Errorf("a write and two reads give %v, want %v", got, want)
		}
	}
}

func TestSocketsThatShareAPortReadTheirOwnDatagrams(t *testing.T) {
	b := windowtest.New(t)
	log := holding(b, "a", abi.Datagrams, address("127.0.0.1:53"), nil, 4, 6)
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	log.receives(6, "six")
	log.receives(4, "four")
	_, ps := studied(t, b, change)
	for _, c := range []struct{ fd, size int64 }{{4, 4}, {6, 3}} {
		if got := ps[0].model(b.Now, question(unix.SYS_READ, c.fd, "some room")).Result; got != c.size {
			t.Errorf("descriptor %d reads %d bytes, want %d", c.fd, got, c.size)
		}
	}
}

// The server was given descriptor 4, and reads a copy of it.
func TestANewDatagramGoesToTheCopyOfASocketThatIsRead(t *testing.T) {
	b := windowtest.New(t)
	server := holding(b, "a", abi.Datagrams, address("127.0.0.1:53"), nil, 4, 6)
	holding(b, "b", abi.Datagrams, address("127.0.0.1:999"), address("127.0.0.1:53"), 4)
	change := server.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	server.receives(6, "old")
	w, ps := studied(t, b, change)
	named(ps, "a").model(b.Now, question(unix.SYS_READ, 6, "some room"))
	named(ps, "b").model(b.Now, question(unix.SYS_WRITE, 4, "newer"))
	if got := named(ps, "a").model(b.Now+ms, question(unix.SYS_READ, 6, "some room")).Result; got != 5 || !w.assumes("several descriptors") {
		t.Errorf("it reads %d bytes, and the rerun assumes %v", got, w.outcome.Assumed)
	}
}

func TestWhichOfTwoListenersOnAPortAcceptsIsAssumed(t *testing.T) {
	for second, assumed := range map[int32]bool{4: true, 6: false} {
		b := windowtest.New(t)
		log := holding(b, "a", abi.Listening, address("127.0.0.1:80"), nil, 4, 6)
		change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		log.call(unix.SYS_ACCEPT4, abi.Record{FD: 6, Result: 7})
		log.call(unix.SYS_ACCEPT4, abi.Record{FD: second, Result: 8})
		w, ps := studied(t, b, change)
		if ps[0].model(b.Now, question(unix.SYS_ACCEPT4, 6, "")); w.assumes("share this port") != assumed {
			t.Errorf("it accepted on 6 and %d: the rerun assumes %v", second, w.outcome.Assumed)
		}
	}
}

func TestADatagramIsNotDeliveredIfItIsTooLongOrFromAStranger(t *testing.T) {
	b := windowtest.New(t)
	client := holding(b, "a", abi.Datagrams, address("127.0.0.1:999"), address("127.0.0.1:53"), 4)
	holding(b, "b", abi.Datagrams, address("127.0.0.1:53"), address("127.0.0.1:999"), 4)
	holding(b, "c", abi.Datagrams, address("127.0.0.1:54"), address("127.0.0.1:999"), 4)
	_, ps := studied(t, b, client.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}))
	if got := named(ps, "b").model(b.Now, question(unix.SYS_WRITE, 4, string(make([]byte, 65508)))).Result; got != failure(unix.EMSGSIZE) {
		t.Errorf("a write of 65,508 bytes gives %d", got)
	}
	named(ps, "c").model(b.Now, question(unix.SYS_WRITE, 4, "stranger"))
	named(ps, "b").model(b.Now+ms, question(unix.SYS_WRITE, 4, "peer"))
	if got := named(ps, "a").model(b.Now+10*ms, question(unix.SYS_READ, 4, "room for all")).Result; got != 4 {
		t.Errorf("the client reads %d bytes", got)
	}
}

func TestTheCopyOfADatagramNamesItsSender(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"))
	p := ps[0]
	p.leave(0, "")
	s := &socket{owner: p, kind: abi.Datagrams, inbox: []*frame{{bytes: []byte("x"), process: 7, seq: 1}}}
	read := question(unix.SYS_READ, p.add(s), "a buffer")
	s.faultRead(read, &abi.Record{Time: ms}, &abi.Rule{Kind: abi.Duplicate})
	if first, second := p.model(ms, read), p.model(ms, read); first.Peer != 7 || second.Peer != 7 || second.Flags&abi.Tagged != 0 {
		t.Errorf("the reads are %+v and %+v", first, second)
	}
}

func TestADelayedDatagramLetsThoseBehindItPass(t *testing.T) {
	_, ps := changed(lifeOf("a", "h"))
	p := ps[0]
	p.leave(0, "")
	s := &socket{owner: p, kind: abi.Datagrams, inbox: []*frame{{bytes: []byte("x"), process: 7, seq: 1}, {bytes: []byte("y"), process: 7, seq: 2}}}
	read := question(unix.SYS_READ, p.add(s), "a buffer")
	s.faultRead(read, &abi.Record{Time: ms}, &abi.Rule{Kind: abi.Delay, By: 50 * ms, Until: 1 << 62})
	if first, early, second := p.model(ms, read), p.model(2*ms, read), p.model(60*ms, read); first.Sent != 2 || early.Result > 0 || second.Sent != 1 {
		t.Errorf("the reads are %+v, %+v and %+v", first, early, second)
	}
}
