package conformance

import (
	encoding "encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// maxAhead is short, to be quick.
const maxAhead = 100 * time.Millisecond

// forgeTags records a server, and returns what sends it a tag with any time, and awaits the answer.
// The forger knows the fleet's secret, as every recorded service does.
func forgeTags(t *testing.T) (r *recording, forge func(when int64)) {
	t.Parallel()
	p := named("udp")
	p.from.build(t)
	r = record(t, pace{length: time.Hour, epoch: usual.epoch})
	file, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	page, err := syscall.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(abi.Host{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	t.Cleanup(func() { must(t, syscall.Munmap(page)) })
	host := (*abi.Host)(unsafe.Pointer(&page[0]))
	host.MaxAhead = maxAhead.Microseconds()
	p.launch(r.stage, "")
	r.awaitLines("server", 1)

	forger, err := net.Dial("udp", read(t, r.in("work/address")))
	must(t, err)
	t.Cleanup(func() { must(t, forger.Close()) })
	server, own := forger.RemoteAddr().(*net.UDPAddr), forger.LocalAddr().(*net.UDPAddr)
	channel, seq := r.channelOf("udp", server.Port), uint64(0)
	return r, func(when int64) {
		b := []byte{1}
		seq++
		sendTag(t, channel, host.Secret, &tag.Message{
			Kind: tag.Datagram, Flags: tag.Greets, Flow: tag.PortFlow(host.Secret, tag.Datagram, uint16(server.Port)),
			Hello: tag.Hello{Sender: tag.Sender{Process: 7, Port: 9}},
			Tag:   tag.Tag{Size: 1, Seq: seq, Time: when, Sum: tag.DatagramSum(host.Secret, uint16(own.Port), b)},
		})
		_, err = forger.Write(b)
		must(t, err)
		must(t, forger.SetReadDeadline(time.Now().Add(patience)))
		_, err = forger.Read(b)
		must(t, err)
	}
}

// channelOf connects to the port at which the process that listens at a loopback port receives tags.
func (r *recording) channelOf(network string, port int) net.Conn {
	var entry abi.Listener
	file := read(r.t, r.host, "listeners", fmt.Sprintf("%s-00000000000000000000ffff7f000001-%d", network, port))
	must(r.t, encoding.Read(strings.NewReader(file), encoding.LittleEndian, &entry))
	c, err := net.Dial("udp", fmt.Sprint("127.0.0.1:", entry.Companion))
	must(r.t, err)
	r.t.Cleanup(func() { must(r.t, c.Close()) })
	return c
}

func sendTag(t *testing.T, channel net.Conn, secret uint64, m *tag.Message) {
	var b [tag.MaxMessage]byte
	_, err := channel.Write(b[:m.Put(&b, secret)])
	must(t, err)
}

func TestAForgedTagMakesOnlyAShortHole(t *testing.T) {
	r, forge := forgeTags(t)
	forge(time.Now().AddDate(1, 0, 0).UnixMicro())
	forge(math.MaxInt64)
	time.Sleep(3 * time.Second)
	r.awaitLines("server", 100)
	for _, c := range r.processes {
		must(t, c.Process.Kill())
	}
	r.wait(-int(syscall.SIGKILL))

	w := r.finish()
	if len(w.Holes) == 0 || w.To > time.Now().Add(time.Minute).UnixMicro() {
		t.Fatalf("the window ends at %v, with the holes %v", time.UnixMicro(w.To), w.Holes)
	}
	for _, h := range w.Holes {
		if segments := w.Process(h.ID).Segments; !strings.Contains(h.Cause, "future") || segments[len(segments)-1].First <= h.Last {
			t.Errorf("nothing was recorded after this: %v", h)
		}
	}
}

// A checkpoint that was being copied ahead when such a tag came once ended the hole at once.
func TestACheckpointUnderWayCutsNoHoleShort(t *testing.T) {
	const longest = abi.LongestWait * maxAhead
	r, forge := forgeTags(t)
	drafts := filepath.Join(r.host, "processes", fmt.Sprint("*.", uint64(abi.Draft), ".part"))
	for range 6 {
		for began := time.Now(); time.Since(began) < 2*usual.epoch; {
			if found, _ := filepath.Glob(drafts); len(found) > 0 { // the pattern is sound
				break
			}
		}
		forge(math.MaxInt64)
		time.Sleep(2 * longest)
	}
	for _, c := range r.processes {
		must(t, c.Process.Kill())
	}
	r.wait(-int(syscall.SIGKILL))
	w := r.finish()
	for _, h := range w.Holes {
		if lasted := h.To.Sub(h.From); lasted < longest-time.Millisecond && h.To.UnixMicro() < w.To {
			t.Errorf("this lasted only %v: %v", lasted, h)
		}
	}
	if len(w.Holes) == 0 {
		t.Error("there is no hole")
	}
}
