package conformance

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Whether a process outgrows its core depends on the machine, so these are drilled: each takes all
// cores and gives them back several times, in the midst of its work. It must stay sane, and what
// it does afterwards must replay.
func TestOutgrowingAndRecordingAgain(t *testing.T) {
	drilled := []string{"mutexes", "timers", "spins", "collector", "wal", "exec", "crowd", "http2", "grpc", "lockosthread", "mmap", "bbolt"}
	each(t, func(p program) bool { return slices.Contains(drilled, p.name) }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2}, "--outgrow-after=-50ms")
		r.env = append(r.env, "GOMAXPROCS=4")
		p.launch(r.stage, "")
		r.awaitChanges(8, func(ring *abi.Ring) int64 { return ring.LostSince })
		r.endDrill()
		// The first round ends every process's last hole. Only what follows the latest of those is replayed.
		for range 2 {
			r.awaitChanges(4, func(ring *abi.Ring) int64 { return ring.Checkpoints })
		}
		for _, c := range r.processes {
			_, _ = c.Process.Kill(), c.Wait() // it may have missed its peer, and gone
		}

		w := r.finish()
		reprise(t, "replay", w.Dir()).expect(t, 3, "outgrew one core")
		for i, again := range replay(t, rewritten(t, w, dropEpochsWithHoles).Dir()) {
			if again.Verified == 0 || !strings.Contains(read(t, r.in(again.Name+".out")), butLastLine(again.stdout)) {
				t.Errorf("process %d matched %d checkpoints, or printed what it did not live; the holes are %+v", i, again.Verified, w.Holes)
				for _, p := range w.Processes {
					for _, s := range p.Segments {
						t.Logf("%s has events %d to %d in epoch %d", p.Name, s.First, s.Last, s.Epoch)
					}
				}
			}
		}
	})
}

func butLastLine(text string) string {
	return text[:strings.LastIndex(strings.TrimSuffix(text, "\n"), "\n")+1]
}

func dropEpochsWithHoles(m *window.Manifest) {
	var last int64
	for _, p := range m.Processes {
		for i, s := range p.Segments[1:] {
			if s.First > p.Segments[i].Last+1 {
				last = max(last, s.Epoch)
			}
		}
	}
	for _, p := range m.Processes {
		p.Segments = slices.DeleteFunc(p.Segments, func(s *window.Segment) bool { return s.Epoch <= last })
	}
	m.Holes = nil
}

// awaitChanges waits until a word in the ring of every process has changed n times.
func (r *recording) awaitChanges(n int, word func(*abi.Ring) int64) {
	r.t.Helper()
	for name, c := range r.processes {
		var last int64
		for start, changes := time.Now(), 0; changes <= n; time.Sleep(5 * time.Millisecond) {
			if ring := r.ringOf(c.Process.Pid); ring != nil && word(ring) != last {
				last, changes = word(ring), changes+1
			}
			if said := read(r.t, r.in(name+".err")); said != "" || time.Since(start) > patience {
				r.t.Fatalf("%s stopped after %d changes of %d:\n%.3000s", name, changes, n, said)
			}
		}
	}
}

func (r *recording) ringOf(pid int) *abi.Ring {
	paths, _ := filepath.Glob(filepath.Join(r.host, "processes", "*.ring")) // the pattern is sound
	for _, path := range paths {
		var ring abi.Ring
		file, err := os.Open(path)
		if err != nil {
			continue // its process has ended
		}
		_, err = io.ReadFull(file, unsafe.Slice((*byte)(unsafe.Pointer(&ring)), unsafe.Sizeof(ring)))
		if file.Close(); err == nil && ring.Pid == uint64(pid) {
			return &ring
		}
	}
	return nil
}

// endDrill turns the setting off, as an agent with a new config would.
func (r *recording) endDrill() {
	page, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_WRONLY, 0)
	must(r.t, err)
	defer page.Close()
	_, err = page.WriteAt(make([]byte, 8), int64(unsafe.Offsetof(abi.Host{}.OutgrowAfter)))
	must(r.t, err)
}
