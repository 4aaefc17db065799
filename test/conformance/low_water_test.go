//go:build root

package conformance

import (
	encoding "encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
	"reprise.dev/reprise/internal/window"
)

// The kernel cuts short a write that had room. The reader, on another machine, may hear nothing after that
// write's first tag, and would then take later writes' bytes for this one's. So that tag must be marked
// unsure, or the write must be in a hole.
func TestALostCorrectionCannotJoinTwoWrites(t *testing.T) {
	t.Parallel()
	t.Run("the service set a low-water mark", func(t *testing.T) {
		stageBigWrite(t, "lowwater", 4096).wantForetold()
	})
	t.Run("nothing foretold it", func(t *testing.T) {
		stageBigWrite(t, "bigwrite", 4096).wantHole()
	})
}

// A firewall can drop a correction on one machine too, and its reader cannot count that loss.
func TestALostCorrectionCannotJoinTwoWritesOnOneMachine(t *testing.T) {
	t.Parallel()
	t.Run("nothing foretold it", func(t *testing.T) { stageBigWriteTo(t, "bigwrite", 4096, 0).wantHole() })
	t.Run("the window is small", func(t *testing.T) { stageBigWriteTo(t, "polledwrite", 1, 0).wantTrueTags() })
	t.Run("the window is small, and the write is plain", func(t *testing.T) { stageBigWriteTo(t, "bigwrite", 1, 0).wantTrueTags() })
	t.Run("the log shows it", func(t *testing.T) {
		c := stageBigWriteTo(t, "lowwater", 4096, 0)
		first, w := c.cut(), c.drain()
		for r := range events(t, w, w.Processes[0]) {
			if r.Seq == first.Tag.Seq && (r.Kind != abi.Write || r.Offset != first.Tag.Size) || len(w.Holes) > 0 {
				t.Fatalf("the tag is %+v, its write is %+v, and the holes are %v", first, r, w.Holes)
			}
		}
	})
}

func (c bigWrite) wantHole() {
	c.lowerWaterUnseen()
	first, holes := c.cut(), c.drain().Holes
	if !slices.ContainsFunc(holes, func(h window.Hole) bool {
		return h.First == first.Tag.Seq && h.From.UnixMicro() <= first.Tag.Time && strings.Contains(h.Cause, "cut short")
	}) {
		c.t.Errorf("the tag is %+v, and the holes are %v", first, holes)
	}
}

// A small window makes small segments, and the kernel then counts more overhead than bytes.
func TestAWriteToASmallWindowMakesNoHole(t *testing.T) {
	stageBigWrite(t, "polledwrite", 1).wantTrueTags()
}

func TestAPlainWriteToASmallWindowMakesNoHole(t *testing.T) {
	stageBigWrite(t, "bigwrite", 1).wantTrueTags()
}

// wantTrueTags is wantForetold for a write that the driver may cut itself. Each tag that is not
// marked unsure must have the size that its write took.
func (c bigWrite) wantTrueTags() {
	must(c.t, os.WriteFile(c.in("work/write"), nil, 0o600))
	tags := []tag.Message{c.nextWrite()}
	c.until("the client to wait for room", func() bool { return c.state("client") == 'S' })
	w := c.drain()
	must(c.t, c.channel.SetDeadline(time.Time{}))
	raw, err := c.channel.SyscallConn()
	must(c.t, err)
	must(c.t, raw.Control(func(fd uintptr) {
		for b := make([]byte, tag.MaxMessage); ; {
			n, err := unix.Read(int(fd), b)
			if err != nil {
				return // the client has ended, so no more will come
			}
			if m, ok := parseBigWrite(b[:n]); ok {
				tags = append(tags, m)
			}
		}
	}))
	took := map[uint64]uint64{}
	for r := range events(c.t, w, w.Processes[0]) {
		if r.Kind == abi.Write {
			took[r.Seq] = uint64(r.Result)
		}
	}
	if len(w.Holes) > 0 || took[tags[0].Tag.Seq] >= 190_000 {
		c.t.Errorf("the first write took %d bytes, and the holes are %v", took[tags[0].Tag.Seq], w.Holes)
	}
	for _, m := range tags {
		if m.Flags&tag.Unsure == 0 && m.Tag.Size != took[m.Tag.Seq] {
			c.t.Errorf("the tag is %+v, and its write took %d bytes", m, took[m.Tag.Seq])
		}
	}
}

// The reader takes nothing until the first hole has ended. The rest of the bytes are then sent by other writes.
func TestWritesInThePlaceOfAShortOneAreInAHole(t *testing.T) {
	c := stageBigWrite(t, "bigwrite", 4096)
	c.lowerWaterUnseen()
	first := c.cut()
	c.until("the hole to end", func() bool { return c.ring().LostSince == 0 })
	ended := time.Now()
	holes := c.drain().Holes
	for {
		// Each write's second message says what the kernel took. The last write takes the last byte.
		if m := c.nextWrite(); m.Flags&tag.Unsure == 0 && m.Tag.Size > 0 && m.Tag.Time > ended.UnixMicro() {
			if m.Tag.Offset >= 1+first.Tag.Size {
				t.Fatalf("the tag %+v is already beyond %+v", m.Tag, first.Tag)
			}
			if !slices.ContainsFunc(holes, func(h window.Hole) bool { return h.First <= m.Tag.Seq && m.Tag.Seq <= h.Last }) {
				t.Errorf("a reader may take %+v for %+v, and the holes are %v", m.Tag, first.Tag, holes)
			}
			return
		}
	}
}

// A bigWrite is a client that is about to make a large write. The test plays the reader, on another machine.
type bigWrite struct {
	*recording
	listener net.Listener
	channel  *net.UDPConn
}

func stageBigWrite(t *testing.T, program string, readBuffer int) bigWrite {
	return stageBigWriteTo(t, program, readBuffer, 1)
}

// stageBigWriteTo takes the Remote of the reader's entry.
func stageBigWriteTo(t *testing.T, program string, readBuffer int, remote uint64) bigWrite {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, readBuffer)) })
	}}
	l, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	channel, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	entry, err := encoding.Append(nil, encoding.LittleEndian, abi.Listener{Fleet: tag.Fleet(r.secret()), Companion: uint64(channel.LocalAddr().(*net.UDPAddr).Port), Remote: remote})
	must(t, err)
	must(t, os.WriteFile(r.entryOf(netip.MustParseAddrPort(l.Addr().String())), entry, 0o644))
	lock, err := os.Open(r.entryOf(netip.MustParseAddrPort(l.Addr().String())))
	must(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	must(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	must(t, os.WriteFile(r.in("work/address"), []byte(l.Addr().String()), 0o600))
	r.start("client", sockets.shimmed.path(t), program)
	r.until("the client's first write", func() bool { return strings.HasSuffix(read(t, r.in("client.out")), "\n") })
	return bigWrite{r, l, channel}
}

// lowerWaterUnseen sets TCP_NOTSENT_LOWAT from outside. Like a shortage of memory, this is unknown to the process.
func (c bigWrite) lowerWaterUnseen() {
	fd, err := strconv.Atoi(strings.TrimSpace(read(c.t, c.in("client.out"))))
	must(c.t, err)
	process, err := unix.PidfdOpen(c.processes["client"].Process.Pid, 0)
	must(c.t, err)
	fd, err = unix.PidfdGetfd(process, fd, 0)
	must(c.t, err)
	must(c.t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1))
	_, _ = unix.Close(fd), unix.Close(process)
}

func (c bigWrite) nextWrite() tag.Message {
	must(c.t, c.channel.SetDeadline(time.Now().Add(patience)))
	for b := make([]byte, tag.MaxMessage); ; {
		n, err := c.channel.Read(b)
		must(c.t, err)
		if m, ok := parseBigWrite(b[:n]); ok {
			return m
		}
	}
}

func parseBigWrite(b []byte) (m tag.Message, ok bool) {
	ok = m.Parse(b) && m.Kind == tag.Write && m.Tag.Offset > 0
	return m, ok
}

// cut lets the write go ahead, waits for its correction, and returns its first tag.
func (c bigWrite) cut() tag.Message {
	must(c.t, os.WriteFile(c.in("work/write"), nil, 0o600))
	first := c.nextWrite()
	for m := first; m.Tag.Offset != 1 || m.Tag.Size >= first.Tag.Size; {
		m = c.nextWrite()
	}
	return first
}

// drain reads all that the client writes, and returns its window.
func (c bigWrite) drain() *window.Window {
	conn, err := c.listener.Accept()
	must(c.t, err)
	defer conn.Close()
	n, err := io.Copy(io.Discard, conn)
	if c.wait(0); err != nil || n != 1+190_000 {
		c.t.Errorf("%d bytes came: %v", n, err)
	}
	return c.finish()
}

func (c bigWrite) wantForetold() {
	if first, holes := c.cut(), c.drain().Holes; first.Flags&tag.Unsure == 0 || len(holes) > 0 {
		c.t.Errorf("the tag is %+v, and the holes are %v", first, holes)
	}
}
