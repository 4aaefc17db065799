package conformance

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A program is one behaviour that must replay, or fall back to the messages level.
type program struct {
	name   string
	from   *collection
	pair   bool                    // it is a server and a client
	racy   bool                    // it takes part in the soak
	status int                     // how it ends: an exit code, or a negated signal
	needs  func(*testing.T) string // starts a database, and returns the variable that names it
	cause  string                  // a word in the reason why it falls back to the messages level
}

var programs = []program{
	{name: "goroutines", from: plain, racy: true},
	{name: "datarace", from: plain, racy: true},
	{name: "select", from: plain, racy: true},
	{name: "mutexes", from: plain, racy: true},
	{name: "timers", from: plain, racy: true},
	{name: "contexts", from: plain, racy: true},
	{name: "lockosthread", from: plain, racy: true},
	{name: "spins", from: plain, racy: true},
	{name: "computes", from: plain, racy: true},
	{name: "sharedrand", from: plain},
	{name: "maps", from: plain, racy: true},
	{name: "pool", from: plain, racy: true},
	{name: "finalizers", from: plain, racy: true},
	{name: "weak", from: plain, racy: true},
	{name: "collector", from: plain, racy: true},

	{name: "mathrand", from: plain},
	{name: "cryptorand", from: plain},
	{name: "clocks", from: plain},
	{name: "identity", from: plain},
	{name: "privileges", from: plain},
	{name: "proc", from: plain},
	{name: "metrics", from: plain, racy: true},
	{name: "features", from: plain},
	{name: "rights", from: plain},
	{name: "devices", from: plain},
	{name: "tuning", from: plain},

	{name: "files", from: plain},
	{name: "attributes", from: plain},
	{name: "wal", from: plain},
	{name: "blocking", from: plain},
	{name: "stdio", from: plain},
	{name: "mmap", from: plain},
	{name: "sharedmap", from: plain},
	{name: "largemap", from: plain},
	{name: "dupmap", from: plain},
	{name: "discards", from: plain},
	{name: "exec", from: plain},
	{name: "handoff", from: plain},

	{name: "recover", from: plain},
	{name: "panic", from: plain, status: 2},
	{name: "overflow", from: plain, status: 2},
	{name: "deadlock", from: plain, status: 2},
	{name: "quit", from: plain, status: 2},
	{name: "exit", from: plain, status: 7},
	{name: "signaled", from: plain, status: -int(syscall.SIGTERM)},
	{name: "reraised", from: plain, status: -int(syscall.SIGTERM)},
	{name: "signals", from: plain, pair: true},

	{name: "tcp", from: plain, pair: true},
	{name: "tls", from: plain, pair: true},
	{name: "unix", from: plain, pair: true},
	{name: "descriptors", from: plain, pair: true},
	{name: "crowd", from: plain, pair: true},
	{name: "greeting", from: plain, pair: true},
	{name: "halfclose", from: plain, pair: true},
	{name: "reset", from: plain, pair: true},
	{name: "deadlines", from: plain, pair: true, racy: true},
	{name: "bulk", from: plain, pair: true},
	{name: "splice", from: plain, pair: true},
	{name: "udp", from: plain, pair: true},
	{name: "unixgram", from: plain, pair: true},
	{name: "dns", from: plain, pair: true},

	{name: "http1", from: plain, pair: true, racy: true},
	{name: "h2c", from: plain, pair: true},
	{name: "http2", from: plain, pair: true, racy: true},
	{name: "busy", from: plain, pair: true, racy: true},
	{name: "spin", from: plain, pair: true, racy: true},
	{name: "computing", from: plain, pair: true, racy: true},
	{name: "pprof", from: plain, pair: true},
	{name: "cpuprofile", from: plain, pair: true},
	{name: "trace", from: plain, pair: true},

	{name: "grpc", from: borrowed, pair: true, racy: true},
	{name: "grpctls", from: borrowed, pair: true},
	{name: "prometheus", from: borrowed, pair: true},
	{name: "nats", from: borrowed, pair: true, racy: true},
	{name: "raft", from: borrowed, pair: true},
	{name: "bbolt", from: borrowed},
	{name: "postgres", from: borrowed, needs: startPostgres},
	{name: "lastwrite", from: borrowed, needs: startPostgres},
	{name: "redis", from: borrowed, needs: startRedis},

	{name: "unmodelled", from: plain, cause: "system call sched_rr_get_interval is not modelled"},
}

func named(name string) program {
	return programs[slices.IndexFunc(programs, func(p program) bool { return p.name == name })]
}

// each runs a parallel subtest for every program that matches.
func each(t *testing.T, match func(program) bool, test func(*testing.T, program)) {
	t.Parallel()
	for _, p := range programs {
		if match(p) && p.mustReplay() {
			t.Run(p.name, func(t *testing.T) {
				t.Parallel()
				test(t, p)
			})
		}
	}
}

func offloadIsForced() bool { return strings.Contains(*recordFlags, alwaysOffload) }

func skipIfOffloadIsForced(t *testing.T, why string) {
	if offloadIsForced() {
		t.Skip("offload is forced, and ", why)
	}
}

// mustReplay is false of the program with a data race, if its goroutines may be offloaded.
func (p program) mustReplay() bool { return p.name != "datarace" || !offloadIsForced() }

// roles names a program's processes.
func (p program) roles() []string {
	if p.pair {
		return []string{"server", "client"}
	}
	return []string{p.name}
}

// launch starts a program's processes. That of one role, if any, is built by stock Go.
func (p program) launch(s *stage, stock string) {
	if p.needs != nil {
		s.env = append(s.env, p.needs(s.t))
	}
	for _, role := range p.roles() {
		b := p.from.shimmed
		if role == stock {
			b = p.from.stock
		}
		s.start(role, b.path(s.t), p.name, role)
	}
}

// record runs a program to its end.
func (p program) record(t *testing.T, pace pace, stock string, flags ...string) (*recording, *window.Window) {
	t.Helper()
	p.from.build(t)
	r := record(t, pace, flags...)
	p.launch(r.stage, stock)
	r.wait(p.status)
	return r, r.finish()
}

// recordCheckpoints is record at the usual pace, and for longer if a checkpoint is put off.
func (p program) recordCheckpoints(t *testing.T, stock string) (*recording, *window.Window) {
	t.Helper()
	p.from.build(t)
	r := record(t, usual)
	r.runUntilCheckpoints(func() { p.launch(r.stage, stock) }, stock)
	r.wait(p.status)
	return r, r.finish()
}

// regenerates reports whether a process reads bytes that only its peer's replay can supply.
func regenerates(t *testing.T, w *window.Window, p *window.Process) bool {
	for r := range events(t, w, p) {
		if r.Kind == abi.Read && r.Result > 0 && r.Flags&abi.Kept == 0 {
			return true
		}
	}
	return false
}

func TestExact(t *testing.T) {
	each(t, func(p program) bool { return p.cause == "" }, func(t *testing.T, p program) {
		r, w := p.recordCheckpoints(t, "")
		r.replays(w, p.roles()...)
		r.replaysFromMidRun(w, p.roles()...)
		for _, process := range w.Processes {
			if p.pair && !offloadIsForced() && !regenerates(t, w, process) {
				t.Errorf("%s kept every payload, though its peer was recorded", process.Name)
			}
			// Its small replies could hide that the profiles were kept for want of tags.
			if p.name == "cpuprofile" && strings.Trim(reads(t, w, process.Name), "T") != "" {
				t.Errorf("%s has reads with no tag: %s", process.Name, reads(t, w, process.Name))
			}
		}
	})
}

// An outside peer checks every byte that it gets, so this also shows that it sees no tags.
func TestExactWithAnOutsidePeer(t *testing.T) {
	each(t, func(p program) bool { return p.pair }, func(t *testing.T, p program) {
		for recorded, outside := range map[string]string{"server": "client", "client": "server"} {
			t.Run(recorded, func(t *testing.T) {
				t.Parallel()
				r, w := p.recordCheckpoints(t, outside)
				r.replays(w, recorded)
				r.replaysFromMidRun(w, recorded)
			})
		}
	})
}

// With nothing draining its ring, a service must carry on and lose events, and not wait.
func TestAFullRingMakesAHole(t *testing.T) {
	t.Parallel()
	p := named("blocking") // each line that it prints follows 100 kB of input
	p.from.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch}, "--ring-size", strconv.Itoa(abi.MinRingSize))
	p.launch(r.stage, "")
	r.awaitLines(p.name, 1)
	must(t, r.recorder.Process.Signal(syscall.SIGSTOP))
	r.awaitLines(p.name, 2*abi.MinRingSize/100_000)
	must(t, r.processes[p.name].Process.Signal(syscall.SIGTERM))
	r.wait(-int(syscall.SIGTERM))
	must(t, r.recorder.Process.Signal(syscall.SIGCONT))

	const cause = "the ring overflowed"
	reprise(t, "replay", r.finish().Dir()).expect(t, 3, cause)
}

// A process that sleeps through whole epochs wakes in another than the one its input was sent in.
func TestPausedProcessesReplay(t *testing.T) {
	t.Parallel()
	p := named("http2")
	p.from.build(t)
	r := record(t, pace{length: 2 * usual.length, epoch: usual.epoch / 2})
	p.launch(r.stage, "")
	r.awaitLines("client", 1)
	for _, role := range slices.Repeat(p.roles(), 2) {
		_ = r.processes[role].Process.Signal(syscall.SIGSTOP) // on a slow machine it may be over
		time.Sleep(rand.N(2 * usual.epoch))
		_ = r.processes[role].Process.Signal(syscall.SIGCONT)
		time.Sleep(rand.N(usual.epoch / 2))
	}
	r.wait(0)
	r.replays(r.finish(), p.roles()...)
}

// The victim is in the midst of whatever it does; its peer's reads must all have their writes.
func TestSIGKILLAtAnyInstant(t *testing.T) {
	victims := map[string]bool{"tcp": true, "http2": true, "bulk": true, "udp": true, "wal": true, "collector": true}
	each(t, func(p program) bool { return victims[p.name] }, func(t *testing.T, p program) {
		for _, within := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second} {
			t.Run(within.String(), func(t *testing.T) { killAndReplay(t, p, within) })
		}
	})
}

func killAndReplay(t *testing.T, p program, within time.Duration) {
	p.from.build(t)
	r := record(t, pace{length: time.Hour, epoch: 100 * time.Millisecond})
	read(t, p.from.shimmed.path(t)) // so that no process waits for the disk to supply it
	p.launch(r.stage, "")
	roles := p.roles()
	rand.Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
	// Waits for a core or a disk are the machine's doing. TestAProcessDoesNotSleepBeforeItsFirstCheckpoint looks for every other wait.
	var lived time.Duration // the longest time on a core
	for _, role := range roles {
		after := rand.N(within)
		t.Logf("killing %s after %v", role, after)
		time.Sleep(after)
		_ = r.processes[role].Process.Kill() // it may have missed its peer, and gone
		lived = max(lived, timeOnACore(t, r.processes[role].Process.Pid))
		_ = r.processes[role].Wait()
	}
	again := map[string]replayed{}
	w := r.finishIfBegun()
	if w != nil {
		for _, p := range replay(t, w.Dir()) {
			again[p.Name] = p
		}
	}
	for _, role := range roles {
		live := read(t, r.in(role+".out"))
		if w == nil && (live != "" || lived > 20*time.Millisecond) {
			t.Errorf("%s printed %d bytes in %v, and nothing was recorded", role, len(live), lived)
		}
		requireKilledOutput(t, live, again[role])
	}
	if made, _ := os.ReadDir(r.in("work")); w == nil && len(made) > 0 {
		t.Errorf("%v were made, and nothing was recorded", made)
	}
}

// timeOnACore waits for a child to die, and says for how long it ran.
func timeOnACore(t *testing.T, pid int) (ran time.Duration) {
	for unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
	_, err := fmt.Sscan(read(t, fmt.Sprintf("/proc/%d/schedstat", pid)), &ran)
	must(t, err)
	return ran
}

// Most of these kills fall between the record of a line and the end of its write: some before the
// file has it, and some after.
func TestAProcessKilledAsItPrintsReplaysJustWhatItPrinted(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Hour, epoch: endless})
	const lives = 40
	for life := range lives {
		name := fmt.Sprint("printer-", life)
		r.start(name, plain.shimmed.path(t), "printer")
		for start := time.Now(); read(t, r.in(name+".out")) == "" && time.Since(start) < patience; {
			time.Sleep(time.Millisecond)
		}
		must(t, r.processes[name].Process.Kill())
		_ = r.processes[name].Wait()
	}
	again := replay(t, r.finish().Dir())
	for _, p := range again {
		requireKilledOutput(t, read(t, r.in(p.Name+".out")), p)
	}
	if len(again) != lives {
		t.Errorf("%d of %d processes were replayed", len(again), lives)
	}
}

// requireKilledOutput requires that a killed process prints in replay just what it did live. A kill
// can cut a write short at the end of one of the file's pages, and that write must be owned up to.
func requireKilledOutput(t *testing.T, live string, again replayed) {
	t.Helper()
	begun, ok := strings.CutPrefix(live, again.stdout)
	if doubted := again.Unconfirmed.Text; !ok || begun != "" && (begun == doubted || !strings.HasPrefix(doubted, begun)) {
		t.Errorf("%s printed %d bytes live and %d in replay, which doubts %q", again.Name, len(live), len(again.stdout), doubted)
	}
}

// AVX-512 is where servers differ most. This can fail only on a machine that has it.
func TestFeaturesArePinned(t *testing.T) {
	t.Parallel()
	r, _ := named("features").record(t, pace{length: time.Millisecond, epoch: usual.epoch}, "")
	if said := read(t, r.in("features.out")); !strings.HasPrefix(said, "avx512=false") {
		t.Errorf("a recorded process was told %s", said)
	}
}

func TestWithNoAgentProgramsWork(t *testing.T) {
	each(t, func(program) bool { return true }, func(t *testing.T, p program) {
		s := newStage(t, pace{length: 300 * time.Millisecond})
		p.launch(s, "")
		s.wait(p.status)
	})
}

func TestWithNoAgentAllCoresAreUsed(t *testing.T) {
	t.Parallel()
	cores := func(b binary) string {
		return strings.Fields(run(t, command(t, b.path(t), "cores")).expect(t, 0).stdout)[0]
	}
	if stock, shimmed := cores(plain.stock), cores(plain.shimmed); shimmed != stock {
		t.Errorf("GOMAXPROCS is %s with the shim and %s without, on %d cores", shimmed, stock, runtime.NumCPU())
	}
}
