package conformance

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestFallbacks(t *testing.T) {
	each(t, func(p program) bool { return p.cause != "" }, func(t *testing.T, p program) {
		r, w := p.record(t, pace{length: 2 * usual.length, epoch: usual.epoch}, "")
		if !strings.Contains(read(t, r.in(p.name+".out")), "done it") {
			t.Fatal("the program never came to what makes it fall back")
		}
		r.recoversFromFallback(w, p.name, p.cause)
	})
}

// wantFallback requires no hole, and a first stretch at the messages level that names its cause. If that cause
// lasts, nothing later may be taken for exact.
func wantFallback(t *testing.T, w *window.Window, cause string, lasting bool) {
	t.Helper()
	if len(w.Holes) > 0 || len(w.Missing) == 0 || w.Missing[0].Level != format.LevelMessages || !strings.Contains(w.Missing[0].Cause, cause) {
		t.Fatalf("want a fallback that names %q, got the gaps %v and the holes %v", cause, w.Missing, w.Holes)
	}
	fallen := false
	for _, s := range w.Processes[0].Segments {
		if lasting && fallen && s.IsExact() && s.Last > s.First {
			t.Errorf("it was exact again at event %d, while the cause of %v lasted", s.First, w.Missing[0])
		}
		fallen = fallen || !s.IsExact()
	}
}

// hasAllOutput requires a fallback that names its cause, and that a replay gives all that each process printed.
func (r *recording) hasAllOutput(w *window.Window, cause string) {
	r.t.Helper()
	wantFallback(r.t, w, cause, false)
	for _, p := range replayAtAnyLevel(r.t, w.Dir()) {
		if live := read(r.t, r.in(p.Name+".out")); p.stdout != live {
			r.t.Errorf("%s printed %d bytes live and %d in replay, and they do not agree", p.Name, len(live), len(p.stdout))
		}
		if live := read(r.t, r.in(p.Name+".err")); p.stderr != live {
			r.t.Errorf("%s said this live:\n%.1000s\nand this in replay:\n%.1000s", p.Name, live, p.stderr)
		}
	}
}

// recoversFromFallback is hasAllOutput, and also requires that all which follows the last fallback is exact.
func (r *recording) recoversFromFallback(w *window.Window, name, cause string) {
	r.t.Helper()
	r.hasAllOutput(w, cause)
	r.compare(rewritten(r.t, w, func(m *window.Manifest) {
		p := m.Processes[0]
		for slices.ContainsFunc(p.Segments, func(s *window.Segment) bool { return !s.IsExact() }) {
			p.Segments = p.Segments[1:]
		}
		m.Missing = nil
	}), []string{name}, strings.HasSuffix)
}

func TestProgramsBehaveAtTheMessagesLevel(t *testing.T) {
	tried := []string{"timers", "collector", "files", "blocking", "stdio", "exec", "mmap", "panic", "signaled", "quit", "signals", "trace"}
	each(t, func(p program) bool { return slices.Contains(tried, p.name) }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, usual, "--messages")
		r.env = append(r.env, "GOMAXPROCS=4")
		p.launch(r.stage, "")
		r.wait(p.status)
		r.hasAllOutput(r.finish(), abi.OrderedMessages)
	})
}

// order sets the mode of a process, as its agent would, once it has a ring.
func (r *recording) order(name string, mode abi.Mode) {
	r.t.Helper()
	pid := r.processes[name].Process.Pid
	r.waitUntil(name+" has a ring", func() bool {
		ring := r.ringOf(pid)
		return ring != nil && ring.Checkpoints > 0
	})
	ring, err := os.OpenFile(filepath.Join(r.host, "processes", format.ProcessID(r.ringOf(pid).Process).String()+".ring"), os.O_WRONLY, 0)
	must(r.t, err)
	defer ring.Close()
	_, err = ring.WriteAt([]byte{byte(mode)}, int64(unsafe.Offsetof(abi.Ring{}.Ordered)))
	must(r.t, err)
}

// The server is at the messages level, on all cores, from early in its life.
func TestAPeerOfAProcessAtTheMessagesLevelStaysExact(t *testing.T) {
	served := []string{"http1", "http2", "grpc", "grpctls", "tcp", "bulk", "udp", "unix", "crowd", "halfclose", "reset", "cpuprofile"}
	each(t, func(p program) bool { return slices.Contains(served, p.name) }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, usual)
		r.env = append(r.env, "GOMAXPROCS=4")
		r.start("server", p.from.shimmed.path(t), p.name, "server")
		r.order("server", abi.MessagesOnly)
		r.waitUntil("the server has all cores", func() bool { return r.ringOf(r.processes["server"].Process.Pid).Spreads > 0 })
		r.start("client", p.from.shimmed.path(t), p.name, "client")
		r.wait(0)

		w := r.finish()
		r.hasAllOutput(w, abi.OrderedMessages)
		reprise(t, "check", w.Dir()).expect(t, 0)
		byName := map[string]*window.Process{}
		for _, process := range w.Processes {
			byName[process.Name] = process
		}
		if slices.ContainsFunc(byName["client"].Segments, func(s *window.Segment) bool { return !s.IsExact() }) {
			t.Errorf("the client is not exact: %v", w.Missing)
		}
		wantReadsOfWrites(t, w, byName["client"], byName["server"])
		if !strings.Contains(reads(t, w, "server"), "T") {
			t.Error("no read of the server names a write of the client")
		}
	})
}

// An outside peer's streams take the driver's quick path. The programs check every byte that they get.
func TestTheMessagesLevelLogsEveryByteOfAnOutsidePeer(t *testing.T) {
	served := []string{"http1", "grpc", "tcp", "bulk", "halfclose", "reset"}
	each(t, func(p program) bool { return slices.Contains(served, p.name) }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, usual, "--messages")
		r.env = append(r.env, "GOMAXPROCS=4")
		p.launch(r.stage, "client")
		r.wait(0)
		w := r.finish()
		r.hasAllOutput(w, abi.OrderedMessages)
		reprise(t, "check", w.Dir()).expect(t, 0)

		sent, received := map[uint64]uint64{}, map[uint64]uint64{}
		for e := range events(t, w, process(w, "server")) {
			switch {
			case e.Kind == abi.Write:
				sent[e.Conn] += uint64(e.Result)
			case e.Kind == abi.Read && e.Flags&abi.Peeked == 0:
				received[e.Conn] += uint64(len(format.StoredBytes(e)))
			case e.Kind == abi.Deliver && e.FD >= 0 && received[e.Conn] == 0:
				t.Fatalf("nothing has been read from the connection of %+v", e)
			case e.Kind == abi.Fallback:
				for d, _, _, rest, ok := abi.NextDescriptor(e.Descriptors()); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
					if d.Traits&abi.IsCounted != 0 && (d.Sent != sent[d.Conn] || d.Received != received[d.Conn]) {
						t.Fatalf("event %d lists %+v, and the log has %d bytes sent and %d received", e.Seq, d, sent[d.Conn], received[d.Conn])
					}
				}
			}
		}
		if len(sent)+len(received) == 0 {
			t.Error("the log has no bytes")
		}
	})
}

// wantReadsOfWrites requires that some reads name writes of a process at the messages level, and that each has the bytes that it names.
func wantReadsOfWrites(t *testing.T, w *window.Window, reader, writer *window.Process) {
	t.Helper()
	written := map[uint64]string{}
	for r := range events(t, w, writer) {
		if r.Kind == abi.Write {
			written[r.Seq] = string(r.Data)
		}
	}
	linked := 0
	for r := range events(t, w, reader) {
		if r.Kind != abi.Read || r.Flags&abi.Tagged == 0 || r.Peer == uint64(reader.ID) {
			continue
		}
		payload, _, _ := abi.NextPiece(r.Data)
		if sent := written[r.Sent]; r.Flags&abi.Kept == 0 || r.Offset > uint64(len(sent)) || !strings.HasPrefix(sent[r.Offset:], string(payload)) {
			t.Fatalf("event %d of %s has kept %d bytes, which are not at %d in the %d of write %d", r.Seq, reader.Name, len(payload), r.Offset, len(sent), r.Sent)
		}
		linked++
	}
	if linked == 0 {
		t.Errorf("no read of %s names a write of %s", reader.Name, writer.Name)
	}
}
