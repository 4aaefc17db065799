package conformance

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// Whether a process outgrows its core depends on the machine, so these are drilled: each takes all
// cores and gives them back several times, in the midst of its work. It must stay sane, its
// output must all be there, and what it does on one core must replay.
func TestOutgrowingAndRecordingAgain(t *testing.T) {
	drilled := []string{"mutexes", "timers", "spins", "collector", "wal", "exec", "crowd", "http2", "grpc", "lockosthread", "mmap", "sharedmap", "bbolt"}
	each(t, func(p program) bool { return slices.Contains(drilled, p.name) }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2}, "--outgrow-after=-50ms")
		r.env = append(r.env, "GOMAXPROCS=4")
		p.launch(r.stage, "")
		r.awaitChanges(4, func(ring *abi.Ring) int64 { return ring.Spreads })
		r.endDrill()
		// The first round ends every process's last stretch at the messages level.
		for range 2 {
			r.awaitChanges(4, func(ring *abi.Ring) int64 { return ring.Checkpoints })
		}
		r.killAll()

		w := r.finish()
		wantFallback(t, w, "outgrew one core", false)
		for _, again := range replayAtAnyLevel(t, w.Dir()) {
			if live := read(t, r.in(again.Name+".out")); again.Verified == 0 || !strings.HasPrefix(live, butLastLine(again.stdout)) || !strings.HasPrefix(again.stdout, butLastLine(live)) {
				t.Errorf("%s matched %d checkpoints, and printed %d bytes live and %d in replay", again.Name, again.Verified, len(live), len(again.stdout))
			}
		}
	})
}

func (r *recording) killAll() {
	for _, c := range r.processes {
		_, _ = c.Process.Kill(), c.Wait() // it may have missed its peer, and gone
	}
}

func butLastLine(text string) string {
	return text[:strings.LastIndex(strings.TrimSuffix(text, "\n"), "\n")+1]
}

// awaitChanges waits until a word in the ring of every process has changed n times.
func (r *recording) awaitChanges(n int, word func(*abi.Ring) int64) {
	r.t.Helper()
	for name, c := range r.processes {
		var last int64
		var state string
		for start, changes := time.Now(), 0; changes <= n; time.Sleep(5 * time.Millisecond) {
			if ring := r.ringOf(c.Process.Pid); ring != nil {
				state = fmt.Sprintf("exact %v, %d spreads, %+v", ring.Exact(), ring.Spreads, ring.Vitals)
				if word(ring) != last {
					last, changes = word(ring), changes+1
				}
			}
			if said := read(r.t, r.in(name+".err")); said != "" || time.Since(start) > patience {
				r.t.Fatalf("%s stopped after %d changes of %d (%s):\n%.3000s", name, changes, n, state, said)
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
func (r *recording) endDrill() { r.setInPage(unsafe.Offsetof(abi.Host{}.OutgrowAfter), 0) }

// setInPage changes a word of the host's page.
func (r *recording) setInPage(offset uintptr, value uint64) {
	page, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_WRONLY, 0)
	must(r.t, err)
	defer page.Close()
	_, err = page.WriteAt(kernel.BytesOf(&value), int64(offset))
	must(r.t, err)
}
