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
		first, w := cutShort(t, true)
		if first.Flags&tag.Unsure == 0 || len(w.Holes) > 0 {
			t.Errorf("the tag is %+v, and the holes are %v", first, w.Holes)
		}
	})
	t.Run("nothing foretold it", func(t *testing.T) {
		first, w := cutShort(t, false)
		if !slices.ContainsFunc(w.Holes, func(h window.Hole) bool {
			return h.First == first.Tag.Seq && h.From.UnixMicro() <= first.Tag.Time && strings.Contains(h.Cause, "cut short")
		}) {
			t.Errorf("the tag is %+v, and the holes are %v", first, w.Holes)
		}
	})
}

// cutShort plays the reader's part, and returns the first tag of the write and the writer's window.
func cutShort(t *testing.T, foretold bool) (first tag.Message, w *window.Window) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)) })
	}}
	l, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	channel, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer channel.Close()
	entry, err := encoding.Append(nil, encoding.LittleEndian, abi.Listener{Fleet: tag.Fleet(r.secret()), Companion: uint64(channel.LocalAddr().(*net.UDPAddr).Port), Remote: 1})
	must(t, err)
	must(t, os.WriteFile(r.entryOf(netip.MustParseAddrPort(l.Addr().String())), entry, 0o644))
	must(t, os.WriteFile(r.in("work/address"), []byte(l.Addr().String()), 0o600))
	r.start("client", sockets.shimmed.path(t), map[bool]string{true: "lowwater", false: "bigwrite"}[foretold])
	r.until("the client's first write", func() bool { return strings.HasSuffix(read(t, r.in("client.out")), "\n") })

	if !foretold { // like a shortage of memory, this is unknown to the process
		fd, err := strconv.Atoi(strings.TrimSpace(read(t, r.in("client.out"))))
		must(t, err)
		process, err := unix.PidfdOpen(r.processes["client"].Process.Pid, 0)
		must(t, err)
		fd, err = unix.PidfdGetfd(process, fd, 0)
		must(t, err)
		must(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1))
		_, _ = unix.Close(fd), unix.Close(process)
	}
	must(t, os.WriteFile(r.in("work/write"), nil, 0o600))
	must(t, channel.SetDeadline(time.Now().Add(patience)))
	for b, corrected := make([]byte, tag.MaxMessage), false; !corrected; {
		n, err := channel.Read(b)
		must(t, err)
		if m := (tag.Message{}); m.Parse(b[:n]) && m.Kind == tag.Write && m.Tag.Offset == 1 {
			if first.Tag.Seq == 0 {
				first = m
			}
			corrected = m.Tag.Size < first.Tag.Size
		}
	}
	c, err := l.Accept()
	must(t, err)
	defer c.Close()
	n, err := io.Copy(io.Discard, c)
	if r.wait(0); err != nil || n != 1+100_000 {
		t.Errorf("%d bytes came: %v", n, err)
	}
	return first, r.finish()
}
