package live

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// reserve maps memory where the driver expects it.
func reserve(t *testing.T, at, size uintptr) {
	const noReplace = 0x100000
	_, _, errno := syscall.Syscall6(syscall.SYS_MMAP, at, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|noReplace, ^uintptr(0), 0)
	if errno != 0 {
		t.Fatal(errno)
	}
	t.Cleanup(func() { _, _, _ = syscall.Syscall(syscall.SYS_MUNMAP, at, size, 0) })
}

// A bench is a driver that has no channel, and so only counts the bytes that it would send.
type bench struct {
	*driver
	t *testing.T
}

const loopbackIP, farIP, maxAhead = 0xffff7f000001, 0xffff0a000001, 5_000_000

func newBench(t *testing.T) bench {
	reserve(t, hostAt, abi.HostSize)
	reserve(t, ringAt, abi.RingHeader)
	reserve(t, flowsAt, flowsSize)
	reserve(t, socketsAt, socketsStepSize)
	*host() = abi.Host{Secret: rand.Uint64(), Epoch: 60e6, MaxAhead: maxAhead, ClockOffset: 1e15}
	d := new(driver)
	d.channel.fd, d.channel.family, d.log.process = -1, syscall.AF_INET, 1000
	d.clock.read()
	d.born = d.clock.mono - 3600e6
	return bench{d, t}
}

// openSocket gives the driver a real channel.
func (b bench) openSocket() {
	b.channel.fd, b.poller.epoll, host().FirstPort, host().LastPort = 0, -1, 21000, 29999 // no fleet sends tags there
	if !b.openChannel() {
		b.t.Fatal("no channel could be opened")
	}
	b.t.Cleanup(func() { kernel.Close(b.channel.fd) })
}

func (b bench) awaitMessage() {
	for began := time.Now(); kernel.Poll(b.channel.fd, kernel.PollIn, 100) == 0; {
		if time.Since(began) > time.Minute {
			b.t.Fatal("no message came")
		}
	}
}

func (b bench) address(ip uint64, port uint16) *address {
	a := b.channel.addressOf(0, ip, port)
	return &a
}

// take gives the driver a long message from a peer's port 61000.
func (b bench) take(ip uint64, m tag.Message) waste {
	var buffer [tag.MaxMessage]byte
	return b.takeMessage(buffer[:m.Put(&buffer, host().Secret)], b.address(ip, 61000))
}

func helloAt(flow uint64, since int64) tag.Message {
	hello := tag.Hello{Sender: tag.Sender{Process: 7, Port: 61000}, Conn: flow, Since: since}
	return tag.Message{Kind: tag.Open, Flags: tag.Greets | tag.Dialler, Flow: flow, Hello: hello}
}

// accept does what meet does for a connection whose flow is there.
func (b bench) accept(ip, flow uint64) *socket {
	s := b.addSocket(3, syscall.AF_INET, stream)
	s.remote, s.distant = *b.address(ip, 1), ip != loopbackIP
	s.attach(theFlows().find(flow))
	b.join(s)
	return s
}

// nextShort is a short message for the next write of s, with a MAC of the given size.
func nextShort(s *socket, loopback bool) []byte {
	var b [tag.MaxMessage]byte
	f, c := s.inbound(), s.tagContext(s.inbound().id)
	c.Loopback = loopback
	next := tag.Tag{Offset: f.latest.Offset + f.latest.Size, Size: 1, Seq: f.latest.Seq + 1, Time: f.latest.Time}
	return b[:c.PutShort(&b, &next, []tag.Tag{f.latest}, f.ownHandle())]
}

// The message here is a lucky guess. Only a peer on this machine holds its port against other users.
func TestOnlyAPeerOverLoopbackMayUseTheShortestMAC(t *testing.T) {
	b := newBench(t)
	for ip, want := range map[uint64]int32{loopbackIP: 1, farIP: 0} {
		b.take(ip, helloAt(ip, b.present()))
		s := b.accept(ip, ip)
		for _, source := range []*address{b.address(loopbackIP, 61001), b.address(farIP, 61000)} {
			if b.takeMessage(nextShort(s, true), source); s.inbound().queued != 0 {
				t.Errorf("with a peer at %x, a tag from %v was taken", ip, source.bytes[:8])
			}
		}
		if b.takeMessage(nextShort(s, true), b.address(loopbackIP, 61000)); s.inbound().queued != want {
			t.Errorf("with a peer at %x, %d tags were taken", ip, s.inbound().queued)
		}
	}
}

// The forger can use the peer's address and port.
func TestAForgerHasFewGuessesAtAShortMAC(t *testing.T) {
	b := newBench(t)
	b.take(farIP, helloAt(2, b.present()))
	s, source := b.accept(farIP, 2), b.address(farIP, 61000)
	taken := func() bool { return b.takeMessage(nextShort(s, false), source) == useful }
	for guess := range maxGuesses {
		if !taken() {
			t.Fatalf("%d wrong guesses have cost a true tag", guess)
		}
		wrong := nextShort(s, false)
		wrong[len(wrong)-3] ^= 1
		b.takeMessage(wrong, source)
	}
	long := helloAt(2, s.inbound().since)
	long.Kind, long.Tag = tag.Write, tag.Tag{Offset: 100, Size: 1, Seq: 100, Time: b.present()}
	if b.take(farIP, long) != useful || taken() {
		t.Error("only long messages should be taken now")
	}
	b.clock.mono += guessPeriod
	if !taken() {
		t.Error("short messages are not taken again")
	}
}

// A stranger makes connections until the server has forgotten the one whose Hello it captured.
func TestAHelloIsNotTakenAgainOnceItsFlowHasGone(t *testing.T) {
	b := newBench(t)
	hello := helloAt(2, b.present()+maxAhead/2)
	b.take(farIP, hello)
	s := b.accept(farIP, 2)
	if !s.tagged {
		t.Fatal("a fresh Hello was not taken")
	}
	s.detach()
	for id := uint64(10); theFlows().find(2) != nil; id++ {
		b.newFlow(id)
	}
	b.take(farIP, hello)
	if s = b.accept(farIP, 2); s.tagged {
		t.Error("its replay was taken")
	}
}

func TestAnOldDiallingMessageIsIgnored(t *testing.T) {
	b := newBench(t)
	for flow, age := range map[uint64]int64{2: 0, 3: 3 * maxAhead} {
		b.take(farIP, tag.Message{Kind: tag.Dialling, Flow: flow, Hello: tag.Hello{Conn: flow, Since: b.present() - age}})
		if got := theFlows().expects(flow, b.clock.mono); got != (age == 0) {
			t.Errorf("after one that is %d µs old, it is %v that a connection is expected", age, got)
		}
	}
}

// Whatever a stranger sends, or replays, counts towards the waste at which the driver goes back to the service.
func TestAStrangersMessagesAreWaste(t *testing.T) {
	b := newBench(t)
	b.take(farIP, helloAt(2, b.present()))
	s := b.accept(farIP, 2)
	short := nextShort(s, false)
	s.detach()
	if w := b.takeMessage(short, b.address(farIP+1, 61000)); w != forged {
		t.Errorf("a short message for a closed connection counts %d", w)
	}
	old := helloAt(4, b.present()-3*maxAhead)
	for seq := range uint64(3) {
		if b.take(farIP, old) == useful {
			t.Errorf("message %d of an old connection counts for nothing", seq)
		}
		old.Kind, old.Tag = tag.Write, tag.Tag{Offset: seq, Size: 1, Seq: seq + 1, Time: old.Hello.Since}
	}
}

// A sure tag may have a correction, which is queued behind the flood.
func TestATagIsInDoubtWhileAFloodIsQueued(t *testing.T) {
	b := newBench(t)
	b.openSocket()
	b.take(loopbackIP, helloAt(2, b.present()))
	s := b.accept(loopbackIP, 2)
	for began := time.Now(); !b.mayBeUncorrected(s, &arrival{}, nil); b.receiveTags() {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the tag is believed")
		}
		for range 2 * maxWaste / forged {
			b.sendBytes(make([]byte, 20), b.address(loopbackIP, 0), b.channel.port)
		}
	}
	if b.channel.losses.drops != 0 {
		t.Error("the tag was believed until the channel overflowed")
	}
}

// Someone on the path captures a tag that the server sent, and returns it from the client's address. The
// message holds only low bits, and its MAC does not cover its handle, so they can code it as they please.
func TestAShortMessageCannotBeReflectedToItsSender(t *testing.T) {
	server := newBench(t)
	hello := helloAt(2, server.present())
	server.take(farIP, hello)
	s := server.accept(farIP, 2)
	s.outID = reversed(2)
	f, c := s.inbound(), s.tagContext(s.outID)
	var b [tag.MaxMessage]byte
	n := c.PutShort(&b, &tag.Tag{Size: 5, Seq: 9, Time: f.since + 100}, []tag.Tag{f.latest}, f.ownHandle())
	if server.takeMessage(b[:n], server.address(farIP, 61000)); n == 0 || f.queued != 0 {
		t.Error("the server takes its own write for the client's")
	}
}

// A firewall can drop tags on one machine too, and the channel's count of drops does not show it. A write
// that was refused is then made again with the same bytes, so its hash tells nothing.
func TestAnUnsureTagIsInDoubtOnceALaterMessageHasCome(t *testing.T) {
	b := newBench(t)
	head := []byte("hello")
	for flow, later := range map[uint64]string{2: "nothing", 4: "a long message", 6: "a short one that cannot be decoded"} {
		m := helloAt(flow, b.present())
		m.Kind, m.Flags, m.Tag = tag.Write, m.Flags|tag.Unsure, tag.Tag{Size: 5, Seq: 1, Time: m.Hello.Since, Sum: sumOf(0, head)}
		b.take(loopbackIP, m)
		s := b.accept(loopbackIP, flow)
		switch m.Tag.Offset, m.Tag.Seq = 5, 3; flow {
		case 4:
			b.take(loopbackIP, m)
		case 6:
			short := nextShort(s, true)
			short[len(short)-2] ^= 1
			b.takeMessage(short, b.address(loopbackIP, 61000))
		}
		if a, _ := s.nextWrite(); b.mayBeUncorrected(s, a, head) != (later != "nothing") {
			t.Errorf("after %s, the tag is %+v", later, a)
		}
	}
}
