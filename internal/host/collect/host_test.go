package collect_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A host is a host folder, its collector, and a sink that fails to order.
type host struct {
	t          *testing.T
	dir        *hostdir.Dir
	collector  *collect.Collector
	joined     int64
	secret     uint64
	heard      func() int64 // nil if there are no recorders
	maxLog     int          // if not 0, it replaces the usual bound
	cache      collect.Cache
	translator collect.Translator
	untagged   func(collect.Untagged, uint32, collect.Sighting)

	mu        sync.Mutex
	chunks    map[format.Hash][]byte
	summaries []*format.Summary
	fail      func(step string) error // the steps are put, commit and committed
}

func newHost(t *testing.T) *host {
	h := &host{t: t, secret: rand.Uint64(), chunks: map[format.Hash][]byte{}}
	h.open(t.TempDir())
	h.joined = h.dir.Now()
	h.restart(nil)
	t.Cleanup(func() { ok(t, h.collector.Close()); ok(t, h.dir.Close()) })
	return h
}

func (h *host) open(path string) {
	if h.dir != nil {
		ok(h.t, h.collector.Close())
		ok(h.t, h.dir.Close())
	}
	var err error
	h.dir, err = hostdir.Open(path, hostdir.Config{Name: "host", Secret: h.secret, RingSize: abi.MinRingSize})
	ok(h.t, err)
}

// restart replaces the collector with one that is told of the given last summary.
func (h *host) restart(last *format.Summary) {
	config := collect.Config{Host: "host", Cluster: "cluster", Last: last, Heard: h.heard, Cache: h.cache, Untagged: h.untagged, Translator: h.translator}
	if h.collector == nil {
		config.Joined = h.joined
	} else {
		ok(h.t, h.collector.Close())
	}
	var err error
	h.collector, err = collect.New(h.dir, h, config)
	if ok(h.t, err); h.maxLog != 0 {
		h.collector.SetMaxLog(h.maxLog)
	}
}

func (h *host) failWith(fail func(step string) error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fail = fail
}

func (h *host) step(name string) error {
	if h.fail == nil {
		return nil
	}
	return h.fail(name)
}

func (h *host) Put(_ context.Context, chunk []byte) (format.Hash, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.step("put"); err != nil {
		return format.Hash{}, err
	}
	h.chunks[format.Sum(chunk)] = chunk
	return format.Sum(chunk), nil
}

func (h *host) Commit(_ context.Context, s *format.Summary) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.step("commit"); err != nil {
		return err
	}
	stored, err := format.ParseSummary(s.Encode())
	if err != nil {
		return err
	}
	h.summaries = append(h.summaries, stored)
	return h.step("committed")
}

func (h *host) last() *format.Summary {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.summaries) == 0 {
		return nil
	}
	return h.summaries[len(h.summaries)-1]
}

// start begins a process, with its first checkpoint.
func (h *host) start(name string) *hostdirtest.Process {
	p := hostdirtest.Start(h.t, h.dir.Path(), name)
	p.Checkpoint()
	return p
}

func (h *host) flush() *format.Summary {
	h.t.Helper()
	ok(h.t, h.collector.Flush(h.t.Context()))
	return h.last()
}

func (h *host) drain() *format.Summary {
	h.t.Helper()
	_, err := h.collector.Drain(h.t.Context())
	ok(h.t, err)
	return h.last()
}

// files lists what the processes have left in the folder.
func (h *host) files() []string {
	files, err := filepath.Glob(filepath.Join(h.dir.Path(), "processes", "*"))
	ok(h.t, err)
	return files
}

// stored returns each process's records as the sink has them. An event that was said twice must
// have been the same both times.
func (h *host) stored() map[format.ProcessID][]abi.Record {
	h.t.Helper()
	all := map[format.ProcessID][]abi.Record{}
	var names []format.Hash
	for _, s := range h.summaries {
		names = append(names, s.Logs()...)
	}
	for _, name := range names {
		log, err := format.ParseLog(h.chunks[name])
		ok(h.t, err)
		for _, id := range log.Processes() {
			reader := log.Records(id)
			for r := new(abi.Record); reader.Next(r); {
				i, found := slices.BinarySearchFunc(all[id], r.Seq, func(a abi.Record, seq uint64) int { return int(a.Seq) - int(seq) })
				if !found {
					all[id] = slices.Insert(all[id], i, *r)
				} else if !same(all[id][i], *r) {
					h.t.Fatalf("one event was stored as %+v and as %+v", all[id][i], *r)
				}
			}
			ok(h.t, reader.Err())
		}
	}
	return all
}

func same(a, b abi.Record) bool {
	data := bytes.Equal(a.Data, b.Data)
	a.Data, b.Data = nil, nil
	return data && reflect.DeepEqual(a, b)
}

// verify checks, against what the processes really did, that all of it is stored and that every
// promise was true.
func (h *host) verify(processes ...*hostdirtest.Process) {
	h.t.Helper()
	stored := h.stored()
	for _, p := range processes {
		if got := stored[p.ID]; len(got) < len(p.Logged) || !slices.EqualFunc(got[:len(p.Logged)], p.Logged, same) {
			h.t.Fatalf("%v logged %d events, which are not the first of the %d stored", p.ID, len(p.Logged), len(got))
		}
	}
	promised := h.joined
	for _, s := range h.summaries {
		if s.Since > promised && s.Lost == "" {
			h.t.Fatalf("nothing is said of the %d µs before %d", s.Since-promised, s.Since)
		}
		promised = max(promised, s.Time)
		for id, records := range stored {
			var report format.Report
			if i := slices.IndexFunc(s.Reports, func(r format.Report) bool { return r.ID == id }); i >= 0 {
				report = s.Reports[i]
			}
			for _, r := range records {
				when := r.Time
				if r.Kind == abi.Hole {
					when = r.Result
				}
				covered := r.Seq < report.Next || report.Gap != nil && report.Gap.From <= when
				if when > s.Since && when <= s.Time && !covered {
					h.t.Fatalf("the promise for %d to %d leaves out event %d of %v; it says %+v", s.Since, s.Time, r.Seq, id, report)
				}
			}
		}
	}
}

// window makes a window of everything that the sink has.
func (h *host) window() *window.Window {
	h.t.Helper()
	dir, m := h.t.TempDir(), window.Plan(h.summaries, window.Span{From: h.joined, To: h.dir.Now() + 1000})
	_, err := window.Write(h.t.Context(), dir, m, windowtest.Source(func(name format.Hash) ([]byte, error) {
		if h.chunks[name] == nil {
			return nil, os.ErrNotExist
		}
		return h.chunks[name], nil
	}))
	ok(h.t, err)
	return windowtest.Open(h.t, dir)
}

// wantHoles checks the holes of the window, each as it is shown to an operator.
func (h *host) wantHoles(want ...string) {
	h.t.Helper()
	if got := fmt.Sprint(h.window().Holes); got != "["+strings.Join(want, " ")+"]" {
		h.t.Errorf("got the holes %s, want %q", got, want)
	}
}

// wantSealedHoles checks that the host's time is sealed up to an instant and not at it, and the
// holes of its processes that the seal names.
func (h *host) wantSealedHoles(from int64, want ...string) {
	h.t.Helper()
	last := h.summaries[len(h.summaries)-1]
	verdict := seal.Judge(seal.Evidence{Summaries: h.summaries, RunUp: time.Hour.Microseconds(), Manifests: []seal.Manifest{{
		Cluster: last.Cluster, Stored: map[string]int64{last.Host: last.Time},
		Roster: roster.Roster{Through: last.Time, Members: []roster.Member{{Host: last.Host, Since: h.joined}}},
	}}})
	var got []string
	for _, hole := range verdict.Span(from, from).Holes {
		if hole.Process.ID != 0 {
			got = append(got, window.Hole{Process: hole.Process.Name, First: hole.First, Last: hole.Last, Cause: hole.Cause}.String())
		}
	}
	if before := verdict.Span(h.joined+1, from-1); before.State != seal.Sealed || !slices.Equal(got, want) {
		h.t.Errorf("got %+v and then the holes %q, want a seal and then %q", before, got, want)
	}
}
