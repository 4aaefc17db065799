package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A fakeFleet is the recorders, the hosts' caches and the stored results of one recording.
type fakeFleet struct {
	window    *window.Window
	summaries []*format.Summary
	frames    map[format.Hash]func(spoilt bool) []byte
	lost      func(frame format.Hash) bool
	results   sync.Map

	misplanned seal.Stretch // its plan fits no other
}

// newFakeFleet stores a window as its agents would have. Its frames come from the sound window that it may be an altered copy of.
// A process whose last event is listed vanishes after that, and is on a host of its own.
func newFakeFleet(t *testing.T, w, sound *window.Window, last ...format.EventID) *fakeFleet {
	var mu sync.Mutex
	payloads := map[format.EventID][]byte{}
	_, err := Run(t.Context(), sound, Options{Observe: func(s *window.Segment, r *abi.Record, payload []byte) error {
		mu.Lock()
		defer mu.Unlock()
		if needsWrite(r) {
			payloads[s.Process.Event(r.Seq)] = bytes.Clone(payload)
		}
		return nil
	}})
	must(t, err)
	f := &fakeFleet{window: w, frames: map[format.Hash]func(bool) []byte{}, lost: func(format.Hash) bool { return false }}
	for _, p := range w.Processes {
		var position format.Position
		process, through := p.Process, uint64(math.MaxUint64)
		if i := slices.IndexFunc(last, func(id format.EventID) bool { return id.Life == p.Life() }); i >= 0 {
			process.Host, through = "apart", last[i].Seq
		}
		for _, s := range p.Segments {
			contents, err := w.Contents(s)
			must(t, err)
			for i, part := range contents.Logs {
				report := format.Report{Process: process}
				for c := w.Read(s, contents.Logs[i:i+1], contents.Begins(s, i)); c.Next() && c.Record.Seq <= through; {
					report.Runs, err = position.Add(report.Runs, &c.Record)
					must(t, err)
				}
				if report.Runs == nil {
					break
				}
				for j, run := range report.Runs {
					report.Runs[j].Frame = f.addFrame(p, run, payloads)
				}
				if report.Next, report.Exited = position.Next, position.Exited; i == 0 {
					report.Images = []format.Image{{Seq: s.Checkpoint, Pieces: contents.Image, Binary: p.Executable}}
				}
				f.summaries = append(f.summaries, &format.Summary{Host: process.Host, Cluster: p.Cluster, Time: part.To, Log: part.Chunk, Reports: []format.Report{report}})
			}
		}
	}
	return f
}

func (f *fakeFleet) addFrame(p *window.Process, run format.Run, payloads map[format.EventID][]byte) format.Hash {
	encode := func(spoilt bool) []byte {
		frame := format.Frame{Process: p.ID, First: run.First, Last: run.Last}
		for seq := run.First; seq <= run.Last; seq++ {
			if payload := bytes.Clone(payloads[p.Event(seq)]); payload != nil {
				if spoilt {
					payload[len(payload)/2] ^= 1
				}
				frame.AddRead(abi.Record{Kind: abi.Read, Seq: seq}, payload)
			}
		}
		return frame.Encode()
	}
	name := format.Sum(encode(false))
	f.frames[name] = encode
	return name
}

// ordered returns a span as `pull` writes it, and its plan as `open` comes to it.
func (f *fakeFleet) ordered(t *testing.T, from, to int64) (pulled *window.Window, plan *window.Manifest) {
	write := func(choice window.Choice) *window.Window {
		dir, m := filepath.Join(t.TempDir(), "window"), window.Plan(f.summaries, window.Span{From: from, To: to})
		m.Choose(choice)
		_, err := window.Write(t.Context(), dir, m, windowtest.Source(f.window.Chunk))
		must(t, err)
		return windowtest.Open(t, dir)
	}
	plan, err := write(window.Choice{PlanOnly: true}).WholePlan()
	must(t, err)
	return write(window.Choice{}), plan
}

// A fakeWorker is also the job and the fleet of its tasks.
type fakeWorker struct {
	*fakeFleet
	site   *tasks.Site
	gate   *tasks.Gate
	faulty bool // its memory changes what it reads
}

func (w *fakeWorker) Run(ctx context.Context, call tasks.Call, l tasks.Listener) (tasks.Outcome, error) {
	outcome, err := w.site.Run(ctx, call, l, w, w.gate)
	if err != nil {
		return outcome, tasks.FailureOf(err)
	}
	return outcome, nil
}

func (*fakeWorker) Owner() string                                       { return "" }
func (*fakeWorker) Close()                                              {}
func (*fakeWorker) Shared(context.Context, format.Hash) ([]byte, error) { return nil, os.ErrNotExist }
func (w *fakeWorker) Fleet(tasks.Priority) (tasks.Fleet, error)         { return w, nil }

func (w *fakeWorker) Store(_ context.Context, id format.Hash, result []byte) {
	w.results.Store(id, result)
}

func (w *fakeWorker) Recall(_ context.Context, id format.Hash) ([]byte, bool) {
	stored, _ := w.results.Load(id)
	result, ok := stored.([]byte)
	return result, ok
}

func (w *fakeWorker) SourceOf(context.Context, *window.Manifest, func(int, int, int64)) (window.Source, error) {
	return windowtest.Source(w.window.Chunk), nil
}

func (w *fakeWorker) Frames() window.FrameSource {
	return func(_ context.Context, _ *format.Process, runs []format.Run) [][]byte {
		frames := make([][]byte, len(runs))
		for i, run := range runs {
			if !w.lost(run.Frame) {
				frames[i] = w.frames[run.Frame](w.faulty)
			}
		}
		return frames
	}
}

type fakePool []tasks.Status

func (p fakePool) View() (tasks.View, <-chan struct{}) {
	return tasks.View{Workers: slices.Clone(p)}, nil
}
func (fakePool) Want(string, int) {}
func (fakePool) Close()           {}

// dealer has workers, which are faulty or not.
func (f *fakeFleet) dealer(t *testing.T, faulty ...bool) *tasks.Dealer {
	var pool fakePool
	for i, is := range faulty {
		w := &fakeWorker{f, tasks.NewSite(t.TempDir()), tasks.NewGate(2), is}
		t.Cleanup(w.site.Close)
		pool = append(pool, tasks.Status{Worker: w, Name: fmt.Sprint("worker-", i), State: tasks.Ready, Cores: 2})
	}
	dealer := tasks.NewDealer(tasks.Options{Fleet: (&fakeWorker{fakeFleet: f}).Fleet, Connect: func(*tasks.Dealer) tasks.Pool { return pool }})
	t.Cleanup(dealer.Close)
	return dealer
}

// deal replays a plan on such workers.
func (f *fakeFleet) deal(t *testing.T, plan *window.Manifest, o Options, faulty ...bool) (*Report, error) {
	verdict, err := Deal(t.Context(), f.dealer(t, faulty...), plan, o)
	must(t, err)
	return verdict.Result()
}

// agrees requires a dealt replay's report and output to be the pulled window's, and returns what it adds to that.
func (f *fakeFleet) agrees(t *testing.T, from, to int64, logs bool, faulty ...bool) (*Report, *Dealt) {
	t.Helper()
	pulled, plan := f.ordered(t, from, to)
	var wantLogs, gotLogs string
	if logs {
		wantLogs, gotLogs = t.TempDir(), t.TempDir()
	}
	want, err := Run(t.Context(), pulled, Options{Logs: wantLogs})
	must(t, err)
	got, err := f.deal(t, plan, Options{Logs: gotLogs}, faulty...)
	must(t, err)
	dealt := got.Dealt
	got.Cost, got.Dealt = want.Cost, nil
	if diff := cmp.Diff(want, got); diff != "" || want.Events == 0 {
		t.Errorf("the reports differ: %s", diff)
	}
	if logs && !cmp.Equal(filesIn(t, wantLogs), filesIn(t, gotLogs)) {
		t.Errorf("the output differs: %s", cmp.Diff(filesIn(t, wantLogs), filesIn(t, gotLogs)))
	}
	return got, dealt
}

func filesIn(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(content)
	}
	return files
}

func TestADealtReplayAgreesWithAPulledOneWhicheverFramesAreLost(t *testing.T) {
	w := replaytest.Relay(t).Window
	f, length := newFakeFleet(t, w, w), w.To-w.From
	regenerated := 0
	for seed := range uint64(6) { // each finds the results that other windows have stored
		random := rand.New(rand.NewPCG(seed, 0))
		from, to, lostBelow := w.From+random.Int64N(length/3), w.To-random.Int64N(length/3), []int{16, 256, 80, 0}[seed%4]
		f.lost = func(frame format.Hash) bool { return int(frame[seed]) < lostBelow }
		if seed == 3 { // from now on, some were never cached
			f.results.Clear()
			for _, s := range f.summaries {
				if run := &s.Reports[0].Runs[0]; run.Frame[31] < 48 {
					run.Frame = format.Hash{}
				}
			}
		}
		_, dealt := f.agrees(t, from, to, seed%2 == 1, make([]bool, (seed+1)%3)...)
		regenerated += dealt.Regenerated
	}
	f.agrees(t, w.From, w.To, false, false)
	if _, again := f.agrees(t, w.From, w.To, false, false); again.Recalled == 0 || regenerated == 0 {
		t.Errorf("%d segments were recalled, and %d regenerated", again.Recalled, regenerated)
	}
}

func TestADealtReplayReportsTheEarliestDivergenceEveryTime(t *testing.T) {
	sound := replaytest.Relay(t).Window
	w := sound
	for process, nth := range []int{90, 7, 8} {
		s, r := find(t, w, process, nth, isOutput)
		w = altered(t, w, s, r.Seq, func(r *abi.Record) { r.Digest++ })
	}
	f := newFakeFleet(t, w, sound)
	pulled, plan := f.ordered(t, w.From, w.To)
	want := failure[*Divergence](t, pulled, Options{})
	for workers := range 3 { // by the last, what was exact has been stored
		_, err := f.deal(t, plan, Options{}, make([]bool, workers)...)
		if got, _ := errors.AsType[*Divergence](err); !cmp.Equal(got, want) {
			t.Errorf("%d workers found %v, and not %v", workers, err, want)
		}
	}
}

func TestAFaultyWorkersDivergenceIsNamedAndIsNotTheVerdict(t *testing.T) {
	w := replaytest.Relay(t).Window
	for _, faulty := range [][]bool{{true}, {true, false}} {
		_, dealt := newFakeFleet(t, w, w).agrees(t, w.From, w.To, true, faulty...)
		if len(dealt.Unrepeated) == 0 || slices.ContainsFunc(dealt.Unrepeated, func(u Unrepeated) bool { return u.Worker != "worker-0" }) {
			t.Errorf("these are unrepeated: %+v", dealt.Unrepeated)
		}
	}
}

func TestAWriteAtTheCutIsConfirmedByAReaderInAnotherTask(t *testing.T) {
	sound := replaytest.Relay(t).Window
	firstRead := map[format.EventID]int64{}
	for _, p := range sound.Processes {
		for _, s := range p.Segments {
			for c := sound.Records(s); c.Next(); {
				if r := &c.Record; r.Kind == abi.Read && r.Flags&abi.Tagged != 0 && r.Offset == 0 {
					firstRead[sound.Process(format.ProcessID(r.Peer)).Event(r.Sent)] = r.Time
				}
			}
		}
	}
	_, read := find(t, sound, 1, 1, func(r *abi.Record) bool { // one by whose time no later write of its sender has been read
		for write, at := range firstRead {
			if !needsWrite(r) || r.Offset != 0 || write.Life == writer(sound, r).Process.Life() && write.Seq > r.Sent && at <= r.Time {
				return false
			}
		}
		return true
	})
	sender := writer(sound, &read)
	// The sender's log ends with that write, which its agent found unmade. It is alone on its host, and so in its task.
	w := altered(t, sound, sender, read.Sent, func(r *abi.Record) { r.Flags |= abi.Unmade })
	f := newFakeFleet(t, w, sound, sender.Process.Event(read.Sent))
	for _, to := range []int64{read.Time, read.Time - 1, read.Time} { // what one window has shown is not stored for another
		report, _ := f.agrees(t, w.From, to, false, false)
		isUnconfirmed := func(p Process) bool { return p.Unconfirmed.Event == sender.Process.Event(read.Sent) }
		if slices.ContainsFunc(report.Processes, isUnconfirmed) != (to < read.Time) {
			t.Errorf("%d µs from the read: %+v", to-read.Time, report.Processes)
		}
	}
}

// PlanOf makes a fakeWorker an EpochPlanner.
func (w *fakeWorker) PlanOf(_ context.Context, epoch seal.Stretch) (*window.Manifest, error) {
	plan := window.Plan(w.summaries, window.Span{From: epoch.From, To: epoch.To})
	if epoch == w.misplanned {
		for _, s := range plan.SegmentsByID() {
			s.Epoch--
		}
	}
	return plan, nil
}

func TestAHeadStartSparesTheInnerSegmentsAndChangesNoVerdict(t *testing.T) {
	w := replaytest.Relay(t).Window
	if frames := framesWithAndWithoutAHeadStart(t, w, 0); frames[0] >= frames[1] {
		t.Errorf("with and without a head start, %v frames were fetched", frames)
	}
	framesWithAndWithoutAHeadStart(t, w, 40)
}

// framesWithAndWithoutAHeadStart requires both replays to be the pulled window's, while so many frames of 256 are lost.
func framesWithAndWithoutAHeadStart(t *testing.T, w *window.Window, lostBelow byte) (frames []int) {
	f := newFakeFleet(t, w, w)
	f.lost = func(frame format.Hash) bool { return frame[0] < lostBelow }
	dealer := tasks.NewDealer(tasks.Options{Fleet: (&fakeWorker{fakeFleet: f}).Fleet})
	defer dealer.Close()
	// It is given more time than the window has, so some of its segments are not the window's, or are cut short or run-up there.
	span, middle := seal.Stretch{From: w.From, To: w.To + time.Hour.Microseconds()}, (w.From+w.To)/2
	ahead, err := StartAhead(t.Context(), dealer, span, []seal.Stretch{{From: w.From, To: middle}, {From: middle, To: w.To}}, Options{Logs: t.TempDir()})
	must(t, err)
	defer ahead.Stop()
	<-ahead.ended
	first := w.Processes[0].Segments[0]
	pulled, plan := f.ordered(t, (first.From+first.To)/2, w.Processes[0].Segments[2].To-1)
	wantLogs := t.TempDir()
	want, err := Run(t.Context(), pulled, Options{Logs: wantLogs})
	must(t, err)

	var mu sync.Mutex
	asked := map[format.Hash]bool{}
	f.lost = func(frame format.Hash) bool {
		mu.Lock()
		defer mu.Unlock()
		asked[frame] = true
		return frame[0] < lostBelow
	}
	for _, o := range []Options{{Ahead: ahead}, {}} {
		var sent bytes.Buffer
		o.Logs, o.SendLogs = t.TempDir(), &sent
		got, err := f.deal(t, plan, o)
		must(t, err)
		must(t, ReceiveLogs(o.Logs, &sent))
		if diff := cmp.Diff(filesIn(t, wantLogs), filesIn(t, o.Logs)); diff != "" {
			t.Errorf("the output differs: %s", diff)
		}
		if got.Cost, got.Dealt = want.Cost, nil; !cmp.Equal(want, got) {
			t.Errorf("the reports differ: %s", cmp.Diff(want, got))
		}
		frames = append(frames, len(asked))
	}
	return frames
}

func TestAWindowThatIsNotOrderedIsReplayedFromItsEpochsPlans(t *testing.T) {
	w := replaytest.Relay(t).Window
	length := w.To - w.From
	epochs := []seal.Stretch{{From: w.From, To: w.From + length/3}, {From: w.From + length/3, To: w.To - length/3}, {From: w.To - length/3, To: w.To}}
	for seed := range uint64(3) {
		f, random := newFakeFleet(t, w, w), rand.New(rand.NewPCG(seed, 0))
		span := seal.Stretch{From: w.From + random.Int64N(length/4), To: w.To - random.Int64N(length/4)}
		f.lost = func(frame format.Hash) bool { return frame[0] < 40*byte(seed) }
		if seed == 2 {
			f.misplanned = seal.Stretch{From: epochs[2].From, To: span.To}
		}
		pulled, _ := f.ordered(t, span.From, span.To) // every read has a tag, so no stamp rises
		wantLogs := t.TempDir()
		want, err := Run(t.Context(), pulled, Options{Logs: wantLogs})
		must(t, err)

		dealer := tasks.NewDealer(tasks.Options{Fleet: (&fakeWorker{fakeFleet: f}).Fleet})
		defer dealer.Close()
		o := Options{Logs: t.TempDir(), AsRecorded: true, Verified: new(Tally)}
		o.Ahead, err = StartAhead(t.Context(), dealer, span, epochs, o)
		must(t, err)
		defer o.Ahead.Stop()
		plan := o.Ahead.Plan(t.Context(), dealer)
		if plan == nil || plan.From != span.From || plan.To != span.To {
			t.Fatalf("seed %d: the plans of %v were joined as %+v", seed, span, plan)
		}
		must(t, plan.CutAsRecorded(t.Context(), windowtest.Cutter(w.Chunk)))
		got, err := f.deal(t, plan, o)
		must(t, err)
		if segments, events := o.Verified.Count(); segments != got.Dealt.Segments || events != want.Events {
			t.Errorf("seed %d: %d segments were counted, with %d events of %d", seed, segments, events, want.Events)
		}
		if got.Cost, got.Dealt, want.EndsAsRecorded = want.Cost, nil, true; !cmp.Equal(want, got) {
			t.Errorf("seed %d: the reports differ: %s", seed, cmp.Diff(want, got))
		}
		if diff := cmp.Diff(filesIn(t, wantLogs), filesIn(t, o.Logs)); diff != "" {
			t.Errorf("seed %d: the output differs: %s", seed, diff)
		}
	}
}

func TestATaskThatFindsItsFramesGoneIsNoProgress(t *testing.T) {
	f, w := uncachedRelay(t)
	_, plan := f.ordered(t, w.From, w.To)
	var percent uint64
	d := newDealing(f.dealer(t, false), plan, Options{Progress: func(done, total uint64) { percent = 100 * done / total }})
	for _, s := range d.segments {
		d.pending[s], d.total = true, d.total+s.Events()
	}
	if must(t, d.replayPending(t.Context())); percent > 100*d.done/d.total+1 || len(d.pending) == 0 {
		t.Errorf("with %d of %d events replayed, it tells of %d%%", d.done, d.total, percent)
	}
}

func TestOnlyAFewAbsentHostsAreTakenForLostUnasked(t *testing.T) {
	plan := &window.Manifest{}
	hosts := []string{"a", "b", "c", "d", "e"}
	for _, host := range hosts {
		plan.Processes = append(plan.Processes, &window.Process{Process: format.Process{Cluster: "us", Host: host}, Vanished: 1})
	}
	for absent, want := range map[int]int{0: 0, 1: 1, 4: 0} {
		plan.Absent = hosts[:absent]
		if lost := lostHosts(plan); len(lost) != want || want == 1 && !lost[plan.Processes[0].HostID()] {
			t.Errorf("every log stops short and %v are absent, and %v are taken for lost", plan.Absent, lost)
		}
	}
}
