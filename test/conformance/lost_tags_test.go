package conformance

import (
	"bufio"
	encoding "encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// state is the letter that the kernel gives a process's main thread.
func (s *stage) state(name string) byte {
	stat := read(s.t, fmt.Sprintf("/proc/%d/stat", s.processes[name].Process.Pid))
	return stat[strings.LastIndexByte(stat, ')')+2]
}

func (s *stage) pause(name string) {
	must(s.t, s.processes[name].Process.Signal(syscall.SIGSTOP))
	s.until(name+" to stop", func() bool { return s.state(name) == 'T' })
}

func (s *stage) resume(name string) { must(s.t, s.processes[name].Process.Signal(syscall.SIGCONT)) }

// overflow fills the channel of a stopped process, which holds 16 MB at most, until not even a tag fits.
func overflow(t *testing.T, channel net.Conn) {
	for _, size := range []int{60_000, 1} {
		for range 400 {
			_, err := channel.Write(make([]byte, size))
			must(t, err)
		}
	}
}

func (r *recording) secret() uint64 {
	var host abi.Host
	must(r.t, encoding.Read(strings.NewReader(read(r.t, r.host, "host")), encoding.LittleEndian, &host))
	return host.Secret
}

// A handClient is a connection whose tags the test sends by hand, and so can leave out.
type handClient struct {
	*net.TCPConn
	r       *recording
	channel net.Conn
	hello   tag.Hello
	flow    uint64
}

// dialByHand connects from a port, or any if that is 0, and greets the server.
func (r *recording) dialByHand(server netip.AddrPort, port int, conn uint64) *handClient {
	h := r.connectByHand(server, port, conn)
	var entry abi.Listener
	must(r.t, encoding.Read(strings.NewReader(read(r.t, r.entryOf(server))), encoding.LittleEndian, &entry))
	h.hello.Proof = tag.Life(entry.Process)
	h.tell(tag.Open, 0, tag.Tag{})
	return h
}

// connectByHand is dialByHand, but sends no Hello.
func (r *recording) connectByHand(server netip.AddrPort, port int, conn uint64) *handClient {
	var dialer net.Dialer
	dialer.Control = func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			must(r.t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
		})
	}
	c, err := dialer.DialTCP(r.t.Context(), "tcp", netip.AddrPortFrom(server.Addr(), uint16(port)), server)
	must(r.t, err)
	r.t.Cleanup(func() { must(r.t, c.Close()) })
	must(r.t, c.SetDeadline(time.Now().Add(patience)))
	h := &handClient{TCPConn: c, r: r, channel: r.channelOf("tcp", int(server.Port())), flow: 1}
	for _, port := range []int{h.port(), int(server.Port())} {
		b, err := encoding.Append(nil, encoding.LittleEndian, [3]uint64{0, 0xffff7f000001, uint64(port)})
		must(r.t, err)
		h.flow = tag.Hash(r.secret(), tag.ForFlow, h.flow, b)
	}
	h.hello = tag.Hello{Conn: conn, Since: int64(conn), Sender: tag.Sender{Process: 7, Port: uint16(h.channel.LocalAddr().(*net.UDPAddr).Port)}}
	return h
}

func (h *handClient) port() int { return h.LocalAddr().(*net.TCPAddr).Port }

// reset ends the connection at once. A close would not, while another test's fork held a copy of it.
func (h *handClient) reset() {
	raw, err := h.SyscallConn()
	must(h.r.t, err)
	must(h.r.t, raw.Control(func(fd uintptr) {
		var nowhere syscall.RawSockaddr
		if _, _, errno := syscall.Syscall(syscall.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere)); errno != 0 {
			h.r.t.Error(errno)
		}
	}))
}

func (h *handClient) tell(kind tag.Kind, flags tag.Flags, t tag.Tag) {
	sendTag(h.r.t, h.channel, h.r.secret(), &tag.Message{Kind: kind, Flags: flags | tag.Greets | tag.Dialler, Flow: h.flow, Hello: h.hello, Tag: t})
}

// tagOf is the tag of a write at an offset.
func (h *handClient) tagOf(seq, offset uint64, text string) tag.Tag {
	sum := tag.Hash(h.r.secret(), tag.ForPayload, offset, []byte(text))
	return tag.Tag{Offset: offset, Size: uint64(len(text)), Seq: seq, Time: time.Now().UnixMicro(), Sum: sum & (1<<28 - 1)}
}

func (h *handClient) send(text string) {
	_, err := io.WriteString(h, text)
	must(h.r.t, err)
}

// await reads until a line comes.
func (h *handClient) await(line string) {
	for lines := bufio.NewScanner(h); lines.Text() != line; {
		if !lines.Scan() {
			h.r.t.Fatalf("%q never came: %v", line, lines.Err())
		}
	}
}

// next returns the server's next message that matches.
func (h *handClient) next(match func(*tag.Message) bool) tag.Message {
	must(h.r.t, h.channel.SetDeadline(time.Now().Add(patience)))
	for b := make([]byte, tag.MaxMessage); ; {
		n, err := h.channel.Read(b)
		must(h.r.t, err)
		if m := (tag.Message{}); m.Parse(b[:n]) && match(&m) {
			return m
		}
	}
}

// serverReads ends a recording whose only process is a server, and returns that one's reads.
func (r *recording) serverReads() (all []abi.Record) {
	must(r.t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	t, w := r.t, r.finish()
	for _, p := range w.Processes {
		for e := range events(t, w, p) {
			if e.Kind == abi.Read {
				all = append(all, *e)
			}
		}
	}
	return all
}

func TestALostTagIsAskedForAndRepeated(t *testing.T) {
	r, server := lineServer(t)
	h := r.dialByHand(server, 0, 1)
	h.tell(tag.Write, 0, h.tagOf(1, 0, "one\n"))
	h.send("one\n")
	h.await("one")
	isEcho := func(m *tag.Message) bool { return m.Kind == tag.Write && m.Tag.Offset == uint64(len("ready\n")) }
	first := h.next(isEcho)
	h.tell(tag.Open, tag.Resync, tag.Tag{})
	if again := h.next(isEcho); again.Tag != first.Tag {
		t.Errorf("%+v was repeated as %+v", first.Tag, again.Tag)
	}
	h.send("two\n")
	h.next(func(m *tag.Message) bool { return m.Flags&tag.Resync != 0 })
	r.serverReads()
}

func TestALaterTagOrdersAReadWhoseOwnIsLost(t *testing.T) {
	r, server := lineServer(t)
	r.pause("server")
	h := r.dialByHand(server, 0, 1)
	later := h.tagOf(2, 4, "two\n")
	later.Time = time.Now().Add(time.Second).UnixMicro()
	h.tell(tag.Write, 0, later)
	h.send("one\ntwo\n")
	r.resume("server")
	h.await("two")
	time.Sleep(time.Until(time.UnixMicro(later.Time + 100_000))) // a window ends at the present
	if got := r.serverReads(); len(got) != 2 || got[0].Flags&abi.Unlinked == 0 || got[0].Time <= later.Time {
		t.Errorf("with a tag of time %d, the reads are %+v", later.Time, got)
	}
}

// The kernel refused or cut short write 1, and its correction was lost, as was the tag of the write after it.
func TestAnUncorrectedTagNamesNoRead(t *testing.T) {
	t.Parallel()
	for name, meant := range map[string]string{"refused": "other", "cut short": "hello, and more\n", "cut short with room": "hello, and more\n"} {
		t.Run(name, func(t *testing.T) {
			r, server := lineServer(t)
			r.pause("server")
			h := r.dialByHand(server, 0, 1)
			flags := tag.Unsure
			if name == "cut short with room" {
				flags = 0
			}
			h.tell(tag.Write, flags, h.tagOf(1, 0, meant))
			if name != "refused" {
				overflow(t, h.channel)
			}
			h.send("hello\n")
			r.resume("server")
			h.await("hello")
			if got := r.serverReads(); len(got) == 0 || slices.ContainsFunc(got, func(e abi.Record) bool { return e.Flags&abi.Unlinked == 0 }) {
				t.Errorf("the reads are %+v", got)
			}
		})
	}
}

// A connection is reset while it waits to be accepted, and the next has the same addresses and bytes.
func TestAResetConnectionDoesNotTakeItsSuccessorsTags(t *testing.T) {
	r, server := lineServer(t)
	r.pause("server")
	// A socket that is only bound keeps others off the port between the two, unless they ask for it.
	holder, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	must(t, err)
	defer syscall.Close(holder)
	must(t, syscall.Bind(holder, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	must(t, syscall.SetsockoptInt(holder, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	bound, err := syscall.Getsockname(holder)
	must(t, err)
	port := bound.(*syscall.SockaddrInet4).Port
	first := r.dialByHand(server, port, 1)
	first.tell(tag.Write, 0, first.tagOf(1, 0, "hello\n"))
	first.send("hello\n")
	first.reset()
	second := r.dialByHand(server, port, 2)
	second.tell(tag.Write, 0, second.tagOf(2, 0, "hello\n"))
	second.send("hello\n")
	r.resume("server")
	second.await("hello")
	must(t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	w := r.finish()
	var accepted []int32
	named := map[int]uint64{} // by the order of acceptance
	for e := range events(t, w, w.Processes[0]) {
		if e.Op == syscall.SYS_ACCEPT4 && e.Result >= 0 {
			for i := range accepted {
				if accepted[i] == int32(e.Result) {
					accepted[i] = -1
				}
			}
			accepted = append(accepted, int32(e.Result))
		} else if e.Kind == abi.Read {
			named[slices.Index(accepted, e.FD)] = e.Sent
		}
	}
	if named[0] > 1 || named[1] != 2 {
		t.Errorf("the two connections' reads name the writes %d and %d", named[0], named[1])
	}
}

// The server finds its socket empty between the first datagram's tag and that datagram.
func TestEqualDatagramsAreNotMistakenForEachOther(t *testing.T) {
	t.Parallel()
	p := named("udp")
	p.from.build(t)
	r := record(t, unhurried)
	r.start("server", p.from.shimmed.path(t), "udp", "server")
	r.until("the server to listen", func() bool { _, err := os.Stat(r.in("work/address")); return err == nil })
	c, err := net.Dial("udp", read(t, r.in("work/address")))
	must(t, err)
	defer c.Close()
	must(t, c.SetDeadline(time.Now().Add(patience)))
	server, own := c.RemoteAddr().(*net.UDPAddr).Port, c.LocalAddr().(*net.UDPAddr).Port
	channel, beat := r.channelOf("udp", server), []byte("beat")
	announce := func(seq uint64) {
		sendTag(t, channel, r.secret(), &tag.Message{
			Kind: tag.Datagram, Flags: tag.Greets, Flow: tag.PortFlow(r.secret(), tag.Datagram, uint16(server)),
			Hello: tag.Hello{Sender: tag.Sender{Process: 7, Port: 9}},
			Tag:   tag.Tag{Size: uint64(len(beat)), Seq: seq, Time: time.Now().UnixMicro(), Sum: tag.DatagramSum(r.secret(), uint16(own), beat)},
		})
	}
	do := func(f func([]byte) (int, error), b []byte) {
		_, err := f(b)
		must(t, err)
	}
	announce(1)
	do(c.Write, []byte("other"))
	do(c.Read, make([]byte, 100))
	r.until("the server to sleep", func() bool { return r.state("server") == 'S' })
	r.pause("server")
	do(c.Write, beat)
	announce(2)
	do(c.Write, beat)
	r.resume("server")
	do(c.Read, make([]byte, 100))
	do(c.Read, make([]byte, 100))
	got := r.serverReads()
	for i, e := range got {
		if len(got) != 3 || e.Flags&abi.Tagged != 0 && e.Sent != uint64(i) {
			t.Errorf("read %d of %d names write %d", i, len(got), e.Sent)
		}
	}
}

// This tag is what a client sent, from the same port, an hour before the server started.
func TestOldTagsCannotBeReplayedToARestartedServer(t *testing.T) {
	r, server := lineServer(t)
	announced, err := os.Stat(r.in("work/address"))
	must(t, err)
	h := r.dialByHand(server, 0, 1)
	old := h.tagOf(1, 0, "hello\n")
	old.Time = announced.ModTime().Add(-time.Hour).UnixMicro()
	h.tell(tag.Write, 0, old)
	h.send("hello\n")
	h.await("hello")
	if got := r.serverReads(); got[0].Flags&abi.Tagged != 0 {
		t.Errorf("the read names a write that was made before the server started: %+v", got[0])
	}
}

// The client's clock is a second ahead, and it ends its stream as a killed process does, with no message.
func TestAnUnannouncedEndIsStampedByThePeersClock(t *testing.T) {
	r, server := lineServer(t)
	h, began := r.dialByHand(server, 0, 1), time.Now()
	ahead := h.tagOf(1, 0, "hello\n")
	ahead.Time += time.Second.Microseconds()
	h.tell(tag.Write, 0, ahead)
	h.send("hello\n")
	h.await("hello")
	const later = 100 * time.Millisecond
	time.Sleep(time.Since(began) + later) // the lead is known to within the time that the tag took
	must(t, h.CloseWrite())
	_, err := io.ReadAll(h)
	must(t, err)
	time.Sleep(1100 * time.Millisecond) // a window ends at the present
	must(t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	w, fd, ended := r.finish(), int32(-1), int64(0)
	for e := range events(t, w, w.Processes[0]) {
		if e.Kind == abi.Read {
			fd = e.FD
		} else if e.FD == fd && e.Op == syscall.SYS_READ && e.Result == 0 && ended == 0 {
			ended = e.Time
		}
	}
	if ended < ahead.Time+later.Microseconds()/2 {
		t.Errorf("the end is stamped %d µs after the last write", ended-ahead.Time)
	}
}
