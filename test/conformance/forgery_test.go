package conformance

import (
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

// The forger knows the fleet's secret, as every recorded service does.
func TestAForgedTagMakesOnlyAShortHole(t *testing.T) {
	t.Parallel()
	p := named("udp")
	p.from.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch})
	file, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	page, err := syscall.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(abi.Host{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	defer func() { must(t, syscall.Munmap(page)) }()
	host := (*abi.Host)(unsafe.Pointer(&page[0]))
	host.MaxAhead = 100_000 // µs, to be quick
	p.launch(r.stage, "")
	r.awaitLines("server", 1)

	forger, err := net.Dial("udp", read(t, r.in("work/address")))
	must(t, err)
	defer forger.Close()
	for _, when := range []int64{time.Now().AddDate(1, 0, 0).UnixMicro(), math.MaxInt64} {
		b := make([]byte, tag.Overhead+1)
		n := (&tag.Hello{Secret: host.Secret, Process: 7}).Put(b)
		n += (&tag.Tag{Size: 1, Seq: 1, Time: when}).Put(b[n:], &tag.Tag{})
		_, err = forger.Write(b[:n+1])
		must(t, err)
		must(t, forger.SetReadDeadline(time.Now().Add(patience)))
		_, err = forger.Read(b)
		must(t, err)
	}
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
