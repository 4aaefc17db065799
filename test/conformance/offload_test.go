package conformance

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	engine "reprise.dev/reprise/internal/replay"
	reruns "reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

const alwaysOffload = "--offload=always"

// stretchEnds lists the Polls that tell of a process's offloaded goroutines.
func stretchEnds(t *testing.T, w *window.Window, name string) (seqs []uint64) {
	for r := range events(t, w, process(w, name)) {
		if r.Offloads() {
			seqs = append(seqs, r.Seq)
		}
	}
	return seqs
}

// recordUntilOffloaded records a program until each process has taken checkpoints after the named one has offloaded.
func (p program) recordUntilOffloaded(t *testing.T, name, flag string) (*recording, *window.Window) {
	t.Helper()
	p.from.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2}, flag)
	r.env = append(r.env, "GOMAXPROCS=4")
	p.launch(r.stage, "")
	r.waitUntil(name+" has offloaded", func() bool {
		ring := r.ringOf(r.processes[name].Process.Pid)
		return ring != nil && ring.Stretches >= 20
	})
	r.awaitLines(name, 30)
	r.awaitChanges(3, func(ring *abi.Ring) int64 { return ring.Checkpoints })
	for _, role := range slices.Backward(p.roles()) { // a client that outlived its server would complain
		_, _ = r.processes[role].Process.Kill(), r.processes[role].Wait() // the replay judges what came before
	}
	return r, r.finish()
}

func wantMemoryVerified(t *testing.T, w *window.Window) {
	t.Helper()
	for _, again := range replay(t, w.Dir()) {
		if again.Verified < 2 {
			t.Errorf("%s had its memory verified at %d checkpoints", again.Name, again.Verified)
		}
	}
}

func TestOffloadedGoroutinesReplay(t *testing.T) {
	drilled := []string{"computes", "collector", "mutexes", "privileges", "exec", "http2"}
	each(t, func(p program) bool { return slices.Contains(drilled, p.name) }, func(t *testing.T, p program) {
		_, w := p.recordUntilOffloaded(t, p.roles()[0], alwaysOffload)
		wantMemoryVerified(t, w)
	})
}

func TestOffloadedGoroutinesMayShareAGenerator(t *testing.T) {
	t.Parallel()
	_, w := named("sharedrand").recordUntilOffloaded(t, "sharedrand", alwaysOffload)
	wantMemoryVerified(t, w)
}

func TestABuildThatCountsItsCoverageStaysSerial(t *testing.T) {
	t.Parallel()
	program := built(repriseTool, "plain.counted", "programs/plain", "-level=exact", "-covermode=count").path(t)
	r := record(t, usual, alwaysOffload)
	r.env = append(r.env, "GOMAXPROCS=4", "GOCOVERDIR="+t.TempDir())
	r.start("sharedrand", program, "sharedrand")
	r.wait(0)
	w := r.finish()
	printed := false // the standard library's init, which has no counters, may be offloaded
	for r := range events(t, w, process(w, "sharedrand")) {
		if printed = printed || r.Kind == abi.Output; printed && r.Offloads() {
			t.Fatalf("it was offloaded before event %d", r.Seq)
		}
	}
	replay(t, w.Dir())
}

func TestAGoroutineThatComputesAloneStaysSerial(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Hour, epoch: endless}, "--offload=busy")
	r.env = append(r.env, "GOMAXPROCS=4", "GOGC=off")
	r.start("alone", plain.shimmed.path(t), "alone")
	r.wait(0)
	if ends := stretchEnds(t, r.finish(), "alone"); len(ends) > 0 {
		t.Errorf("it was offloaded before events %v", ends)
	}
}

func TestComputingThatDelaysNoRequestStaysSerial(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual, "--offload=busy")
	r.env = append(r.env, "GOMAXPROCS=4")
	named("datarace").launch(r.stage, "")
	r.wait(0)
	if ends := stretchEnds(t, r.finish(), "datarace"); len(ends) > 0 {
		t.Errorf("it was offloaded before events %v", ends)
	}
}

func TestHandlersThatRaceReplayWithOffloadOff(t *testing.T) {
	skipIfOffloadIsForced(t, "the race then takes effect")
	t.Parallel()
	plain.build(t)
	r := record(t, usual, "--offload=never")
	r.env = append(r.env, "GOMAXPROCS=4")
	program{name: "servedrace", from: plain}.launch(r.stage, "")
	r.wait(0)
	replay(t, r.finish().Dir())
}

func TestHandlersThatComputeAreOffloadedAndCanBeExamined(t *testing.T) {
	t.Parallel()
	_, w := named("computing").recordUntilOffloaded(t, "server", "--offload=busy")
	wantMemoryVerified(t, w)
	server, ends := process(w, "server"), stretchEnds(t, w, "server")

	for r := range events(t, w, process(w, "client")) {
		if r.Kind != abi.Read || r.Flags&(abi.Tagged|abi.Kept) != abi.Tagged {
			continue
		}
		segment := server.Segments[slices.IndexFunc(server.Segments, func(s *window.Segment) bool { return r.Sent <= s.Last })]
		if slices.ContainsFunc(ends, func(end uint64) bool { return segment.First <= end && end < r.Sent }) {
			t.Fatalf("the client did not keep write %d, which the server made after it had offloaded", r.Sent)
		}
	}

	// A state is that on entering the port, so at the end of a stretch its goroutine has yet to run it.
	at := server.Event(ends[len(ends)/2]).String()
	reprise(t, "state", w.Dir(), at, "--print", "main.priced.v").expect(t, 0, "main.priced.v", "(unproved)")
	step := command(t, repriseTool.path(t), "step", w.Dir(), at)
	step.Stdin = strings.NewReader("next\nback\nprint main.priced.v\n")
	run(t, step).expect(t, 0)
	debug := command(t, repriseTool.path(t), "debug", w.Dir(), at)
	debug.Env = []string{"HOME=" + t.TempDir()}
	debug.Stdin = strings.NewReader("break runtime.repriseCheckStretch\ncontinue\nclearall\nbreak main.priceStep\ncontinue\nstack\nargs\nclearall\ncontinue\nexit\n")
	run(t, debug).expect(t, 0, "main.computingServer", "step = ")

	first := deliveries(t, w, "server")[0]
	d := rerun(t, w, server.Event(first.Seq), time.Millisecond)
	if again, served := stretchEnds(t, d.window, "server"), deliveries(t, d.window, "server"); len(again) == 0 || len(served) <= 4 {
		t.Errorf("the rerun offloaded %d times, and its four callers made %d requests", len(again), len(served))
	} else if !strings.Contains(fmt.Sprint(d.Assumed), "offloaded") {
		t.Errorf("the rerun does not say how it timed the stretches: %v", d.Assumed)
	}

	for _, r := range deliveries(t, w, "server") {
		serial, err := engine.SerialThrough(w, server.Segment(r.Seq))
		must(t, err)
		if r.Seq > serial+1 {
			reprise(t, "rerun", w.Dir(), fmt.Sprintf("--delay=%v=1ms", server.Event(r.Seq)), "--for=10ms", "--json", "-o", t.TempDir()).
				expect(t, 0, "a serial run that agrees with the recording")
			return
		}
	}
	t.Error("no request came to a segment that had offloaded")
}

func TestADataRaceCostsOnlyTheMemoryOfItsOwnSegment(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Millisecond, epoch: usual.epoch}, alwaysOffload)
	program{name: "racing", from: plain, pair: true}.launch(r.stage, "")
	r.wait(0)
	w := r.finish()

	var diverged struct {
		Event     format.EventID
		Process   string
		Offloaded bool
	}
	logs := t.TempDir()
	reprise(t, "replay", w.Dir(), "--json", "--logs", logs).expect(t, 4, "data race").decode(t, &diverged)
	if replayed, live := read(t, logs+"/client.out"), read(t, r.in("client.out")); replayed != live {
		t.Errorf("the replay gave %d of the client's %d bytes of output", len(replayed), len(live))
	}
	if diverged.Process != "server" || !diverged.Offloaded {
		t.Errorf("the divergence is %+v", diverged)
	}
	wantNoAnswerFromRacedMemory(t, w, diverged.Event)
	old := asOf07(t, w)
	reprise(t, "replay", old.Dir()).expect(t, 4, "data race")
	wantNoAnswerFromRacedMemory(t, old, diverged.Event)
	expectDoubtedMemory(t, w, diverged.Event.Seq-1)
	client := process(w, "client")
	if _, err := engine.Run(t.Context(), w, engine.Options{Only: func(s *window.Segment) bool { return s.Process == client }}); err != nil {
		t.Errorf("the client does not replay: %v", err)
	}

	printed := reprise(t, "events", w.Dir(), "--process", "server", "--kind", "output", "--json").expect(t, 0).stdout
	for line := range strings.Lines(read(t, r.in("server.out"))) {
		if !strings.Contains(printed, strings.TrimSpace(line)+`\n`) {
			t.Fatalf("the server's events lack the line %q", line)
		}
	}
	replies := reprise(t, "find", w.Dir(), "quote for parcel-", "--json").expect(t, 0).stdout
	for line := range strings.Lines(read(t, r.in("client.out"))) {
		if n := strings.Count(replies, strings.TrimSpace(line)); n < 2 {
			t.Fatalf("a search shows %q %d times, and not as a send and as a delivery:\n%.2000s", line, n, replies)
		}
	}
}

// expectDoubtedMemory has the model answer the server from just after an event that precedes its divergence.
func expectDoubtedMemory(t *testing.T, w *window.Window, before uint64) {
	t.Helper()
	server, at := process(w, "server"), int64(0)
	for r := range events(t, w, server) {
		if r.Seq < before {
			at = r.Time
		}
	}
	first := server.Segment(before).First
	if !slices.ContainsFunc(stretchEnds(t, w, "server"), func(end uint64) bool { return first <= end && end+2 < before }) {
		return // a checkpoint came just before the race
	}
	change := reruns.Change{At: at, Label: "no change", Departures: map[format.ProcessID]int64{server.ID: at}}
	report, err := reruns.Run(t.Context(), w, change, t.TempDir(), reruns.Options{For: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(report.Guesses, func(g simkernel.Guess) bool { return strings.Contains(g.Why, "data race") }) {
		t.Errorf("a rerun from before the divergence guesses only %+v", report.Guesses)
	}
}

func wantNoAnswerFromRacedMemory(t *testing.T, w *window.Window, divergence format.EventID) {
	t.Helper()
	server := process(w, "server")
	segment := server.Segment(divergence.Seq - 1)
	serial, err := engine.SerialThrough(w, segment)
	if err != nil {
		t.Fatal(err)
	}
	reprise(t, "state", w.Dir(), server.Event(serial).String(), "--json").expect(t, 0, `"as_live":"proved"`)
	reprise(t, "state", w.Dir(), server.Event(divergence.Seq-1).String(), "--print", "main.unguarded").expect(t, 4, "is unknown after "+server.Event(serial).String())

	var outcome struct{ Verdict, Reason string }
	client := process(w, "client")
	delay := func(p *window.Process) string {
		return fmt.Sprintf("--delay=%v=200ms", p.Event(deliveries(t, w, p.Name)[0].Seq))
	}
	reprise(t, "rerun", w.Dir(), delay(server), "-o", t.TempDir()).expect(t, 1, "data race")
	derived := t.TempDir()
	reprise(t, "rerun", w.Dir(), delay(client), "--symptom", "priced 30", "--json", "-o", derived).expect(t, 0).decode(t, &outcome)
	if gaps := windowtest.Open(t, derived).Missing; len(gaps) != 1 || !strings.Contains(gaps[0].Cause, "data race") {
		t.Errorf("the rerun's gaps are %+v", gaps)
	}
	if outcome.Verdict != "inconclusive" {
		t.Errorf("a verdict rests on the process that raced: %+v", outcome)
	}
}

// The race changes no event and no checkpoint, so the replay cannot notice it.
func TestAValueThatARaceMayHaveChangedIsUnproved(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, pace{length: time.Hour, epoch: endless}, alwaysOffload)
	r.env = append(r.env, "GOMAXPROCS=4")
	r.start("quietrace", stalls.shimmed.path(t), "quietrace")
	r.awaitText("quietrace", "\n")
	must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
	r.wait(0)
	marked := r.finish()
	p := marked.Processes[0]
	exactly, err := engine.SerialThrough(marked, p.Segments[0])
	must(t, err)
	for _, w := range []*window.Window{marked, asOf07(t, marked)} {
		serial, err := engine.SerialThrough(w, w.Processes[0].Segments[0])
		must(t, err)
		if serial > exactly {
			t.Errorf("events up to %d are taken to be serial, and only those up to %d are", serial, exactly)
		}
		last := p.Event(p.Segments[0].Last).String()
		reprise(t, "state", w.Dir(), last, "--print", "main.total").expect(t, 0, " (unproved)\n")
		reprise(t, "state", w.Dir(), last, "--print", "main.total", "--json").expect(t, 0, `"as_live":"unproved"`)
		reprise(t, "state", w.Dir(), p.Event(serial).String(), "--json").expect(t, 0, `"as_live":"proved"`)
	}
}

// asOf07 returns a copy of a window without the marks that 0.7 did not make.
func asOf07(t *testing.T, w *window.Window) *window.Window {
	unmark := func(_ *window.Segment, r *abi.Record) { r.Flags &^= abi.FirstOffloaded }
	return windowtest.Open(t, windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Record: unmark}))
}
