package conformance

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

var probes = collect("probes")

// A probe is a program that must print the same and end the same, recorded or not.
type probe struct {
	name     string
	status   int
	hole     string   // a word that the cause of its first hole must hold
	fallback string   // or that of its first stretch at the messages level; with neither, it is exact
	lasting  bool     // that stretch lasts to its end
	env      string   // one more variable
	anyHoles bool     // it may or may not have holes, and such stretches
	flags    []string // for reprise record
	dump     string   // something that it must write to standard error

	prepare func(*recording) // runs before the recorded program starts
}

func TestFileCallsAreTheKernels(t *testing.T) {
	tryProbes(t,
		probe{name: "long-read"},
		probe{name: "long-append"},
		probe{name: "direct"},
		probe{name: "bad-pointers", fallback: "bad pointer"},
		probe{name: "past-the-heap", fallback: "bad pointer"},
		probe{name: "copies"},
		probe{name: "clocks"},
		probe{name: "nosplit"},
		probe{name: "second-result"},
	)
}

func TestABadPointerGetsEFAULTOnAnOldKernel(t *testing.T) {
	tryWithoutPopulate(t, probe{name: "bad-pointers", fallback: "bad pointer"})
}

func TestAMappedBufferIsUsableOnAnOldKernel(t *testing.T) {
	tryWithoutPopulate(t, probe{name: "direct"})
}

// tryWithoutPopulate answers MADV_POPULATE_READ and MADV_POPULATE_WRITE as Linux did before 5.14.
func tryWithoutPopulate(t *testing.T, p probe) {
	t.Parallel()
	probes.build(t)
	const load, ifEqual, thirdArgument = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, 32
	filterChildren(t, []unix.SockFilter{
		{Code: load},
		{Code: ifEqual, K: unix.SYS_MADVISE, Jf: 4},
		{Code: load, K: thirdArgument},
		{Code: ifEqual, K: unix.MADV_POPULATE_READ, Jt: 1},
		{Code: ifEqual, K: unix.MADV_POPULATE_WRITE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EINVAL)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	})
	p.try(t, probes.stock.path(t), probes.shimmed.path(t))
}

func TestAWriteThatAResetCutsShortMakesNoHole(t *testing.T) {
	tryProbes(t, probe{name: "reset-in-a-write"},
		probe{name: "reset-in-a-write-outgrown", fallback: "outgrew", flags: []string{"--outgrow-after=-500ms"}})
}

func TestTheRuntimeCountsItsIdleTime(t *testing.T) { tryProbes(t, probe{name: "idle-time"}) }

// On a busy machine the agent may take the first record before it is amended, which makes a hole.
// So only what the service is told is judged here, and that what remains replays.
func TestFailedOutputIsReported(t *testing.T) {
	tryProbes(t, probe{name: "full-output", anyHoles: true}, probe{name: "short-output", anyHoles: true})
}

func TestMappingsAreTheKernels(t *testing.T) {
	tryProbes(t,
		probe{name: "read-only"},
		probe{name: "no-access", fallback: "mprotect"},
		probe{name: "grown", fallback: "mremap", lasting: true},
		probe{name: "generated-code", fallback: "mprotect", lasting: true},
		probe{name: "locked-pages"},
		probe{name: "refused-memory", fallback: "refused the runtime more memory", status: 2, dump: "memory"},
		probe{name: "reserved-memory", fallback: "reserved or freed"},
		probe{name: "freed-pages", env: "GODEBUG=efence=1"},
		probe{name: "mapped-file"},
		probe{name: "mapped-unlocked", fallback: "mapping", lasting: true},
		probe{name: "mapped-appended"},
		probe{name: "mapped-locked-pages"},
		probe{name: "shared-removed"},
		probe{name: "mapped-closed"},
		probe{name: "mapped-punched"},
	)
}

func TestAMappingShowsItsFile(t *testing.T) {
	tryProbes(t,
		probe{name: "mapped-past-end", fallback: "past the end"},
		probe{name: "mapped-shrunk", fallback: "past the end"},
		probe{name: "mapped-reverted"},
		probe{name: "mapped-unmappable", fallback: "mapping"},
		probe{name: "mapped-growing"},
		probe{name: "mapped-private"},
		probe{name: "mapped-two-writers"},
		probe{name: "mapped-earlier"},
		probe{name: "mapped-raced"},
	)
}

func TestMappedFilesTakeNoneOfTheServicesDescriptors(t *testing.T) {
	tryProbes(t, probe{name: "mapped-many"})
}

func TestAMappingThatIsWatchedByNameShowsAWriter(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-many-changed", fallback: "segment-1123", lasting: true})
}

func TestWhatAServiceClosesLeavesNothingBehind(t *testing.T) {
	tryProbes(t, probe{name: "churn", anyHoles: true}, probe{name: "traces", env: fmt.Sprint("BASE=", abi.OffHeapBase)})
}

func TestAPrivateMappingCanGrow(t *testing.T) {
	tryProbes(t, probe{name: "mapped-private-grown"}, probe{name: "mapped-private-unprotected"})
}

func TestAMappingShowsStoresThatIgnoreTheLock(t *testing.T) {
	all := []probe{
		{name: "mapped-stored", fallback: "mapping", lasting: !worksInMemory()},
		{name: "mapped-unpolled", fallback: "mapping", lasting: true},
		{name: "mapped-stored-in-memory", fallback: "mapping"},
		{name: "mapped-stored-beside-an-open", fallback: "mapping"},
		{name: "mapped-opened-in-memory", fallback: "mapping"},
		{name: "mapped-inherited-in-memory", fallback: "mapping"},
		{name: "mapped-read-in-memory"},
		{name: "mapped-inherited-outgrown", fallback: "outgrew", flags: []string{"--outgrow-after=-500ms"}},
	}
	if hasDisk() {
		all = append(all, probe{name: "mapped-stored-again", fallback: "mapping", lasting: true}) // it needs a disk
	}
	tryProbes(t, all...)
}

func hasDisk() bool {
	var fs unix.Statfs_t
	return unix.Access("/var/tmp", unix.W_OK) == nil && unix.Statfs("/var/tmp", &fs) == nil && (fs.Type == unix.EXT4_SUPER_MAGIC || fs.Type == unix.XFS_SUPER_MAGIC)
}

// worksInMemory reports whether the probes' folders are on tmpfs. A lease there proves that another process has
// closed a mapped file, so the probe is rightly exact again once that has exited.
func worksInMemory() bool {
	var fs unix.Statfs_t
	return unix.Statfs(os.TempDir(), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}

func TestADatabaseOnTmpfsIsExact(t *testing.T) {
	tryProbes(t, probe{name: "mapped-alone-in-memory"}, probe{name: "mapped-reopened-in-memory"})
}

// Nothing reports another process's store to these files.
func TestAMappedFileThatOthersCouldStoreToUnseenIsNotExact(t *testing.T) {
	tryProbes(t,
		probe{name: "mapped-sent-in-memory", fallback: "was given", lasting: true},
		probe{name: "mapped-given-in-memory", fallback: "may be open", lasting: true},
		probe{name: "mapped-duplicate-in-memory", fallback: "may be open", lasting: true},
		probe{name: "mapped-handed-down-in-memory", fallback: "may be open", lasting: true},
		probe{name: "mapped-twice-in-memory", fallback: "may be open", lasting: true},
		probe{name: "mapped-copied-in-memory", fallback: "fcntl"}, // it sets the owner first
		probe{name: "writable-held", fallback: "may be open"},
		probe{name: "writable-opened", fallback: "another process opened"},
		probe{name: "writable-inherited", fallback: "was given", lasting: true},
	)
}

func TestAChangeToAMappedFileIsSeenBeforeTheNextEvent(t *testing.T) {
	tryProbes(t, probe{name: "mapped-before-any-input", fallback: "mapping"})
}

func TestALongCopyLetsOtherGoroutinesRun(t *testing.T) {
	tryProbes(t, probe{name: "long-copy", env: "GOMAXPROCS=4"})
}

func TestAWritableMappingIsExact(t *testing.T) {
	tryProbes(t, probe{name: "writable-alone"}, probe{name: "writable-sent-whole"}, probe{name: "writable-grown"},
		probe{name: "writable-onto-itself", fallback: "could not be followed"},
		probe{name: "writable-replaced", fallback: "cannot be followed"})
}

func TestAWritableMappingIsWatchedWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "writable-opened", fallback: "another process opened"})
}

func TestADatabaseOnTmpfsIsExactWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-alone-in-memory"})
}

func TestAMappingOnTmpfsShowsStoresWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-opened-in-memory", fallback: "mapping"})
}

func TestAMappingShowsAWriterWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-overwritten", fallback: "mapping", lasting: !worksInMemory()})
}

func TestAMappingOnTmpfsShowsAnEarlierWriterWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-stored-beside-an-open", fallback: "mapping"})
}

func tryWithoutFanotify(t *testing.T, p probe) {
	t.Parallel()
	probes.build(t)
	forbid(t, unix.SYS_FANOTIFY_INIT, unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))
	p.try(t, probes.stock.path(t), probes.shimmed.path(t))
}

func TestALockedMainGoroutineKeepsTheFirstThread(t *testing.T) {
	tryProbes(t, probe{name: "first-thread"}, probe{name: "first-thread-blocked"},
		probe{name: "first-thread-outgrown", fallback: "outgrew", flags: []string{"--outgrow-after=-50ms"}})
}

func TestAServiceMayTakeTheShimsDescriptors(t *testing.T) {
	tryProbes(t, probe{name: "high-descriptors"},
		probe{name: "high-descriptors-outgrown", fallback: "outgrew", flags: []string{"--outgrow-after=-500ms"}})
}

func TestSignalsAreTheKernels(t *testing.T) {
	tryProbes(t,
		probe{name: "job-control"},
		probe{name: "sent-fault"},
		probe{name: "sent-fault-dumps", status: 2, dump: "main.sentFaultDumps"},
		probe{name: "ignored"},
		probe{name: "raise", status: -int(syscall.SIGTERM)},
		probe{name: "to-a-thread"},
		probe{name: "broken-pipes"},
		probe{name: "exec-pending", hole: "execve"},
	)
}

func TestLockedGoroutinesHaveTheirOwnThreads(t *testing.T) {
	tryProbes(t, probe{name: "own-thread"}, probe{name: "all-threads"},
		probe{name: "thread-self", fallback: "outgrew", flags: []string{"--outgrow-after=-50ms"}})
}

func TestALoopInAssemblyLetsOtherGoroutinesRun(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin", fallback: "assembly", dump: "it saw the store", env: "GOMAXPROCS=4"},
		probe{name: "assembly-spin-untraceable", anyHoles: true, dump: "it saw the store", env: "GOMAXPROCS=4"},
		probe{name: "assembly-calls", fallback: "assembly", env: "GOMAXPROCS=4"},
		probe{name: "assembly-spinners", fallback: "assembly", env: "GOMAXPROCS=4"})
}

func TestASpinInAFunctionWithADirectiveIsPreempted(t *testing.T) {
	tryProbes(t, probe{name: "norace-spin", env: "GOMAXPROCS=4"}, probe{name: "nosplit-spin", env: "GOMAXPROCS=4"})
}

func TestALoopMayFollowAFork(t *testing.T) { tryProbes(t, probe{name: "own-fork", anyHoles: true}) }

func TestARecursionThroughTheLibraryLetsOtherGoroutinesRun(t *testing.T) {
	tryProbes(t, probe{name: "library-recursion", fallback: "no preemption check", env: "GOMAXPROCS=4"})
}

func TestAProcessWithNoWatchdogHasAllCoresForALoopInAssembly(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin-filtered", fallback: "seccomp", lasting: true, dump: "it saw the store", env: "GOMAXPROCS=4"})
}

func TestAProcessThatStartsWithNoWatchdogHasAllCoresForALoopInAssembly(t *testing.T) {
	t.Parallel()
	probes.build(t)
	forbid(t, unix.SYS_TIMER_CREATE, unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))
	p := probe{name: "assembly-spin", fallback: "no timer", lasting: true, dump: "it saw the store", env: "GOMAXPROCS=4"}
	p.try(t, probes.stock.path(t), probes.shimmed.path(t))
}

func TestAProcessKeepsItsCoresWhileAGoroutineWaitsInAssembly(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin-outgrown", anyHoles: true, env: "GOMAXPROCS=4", flags: []string{"--outgrow-after=-100ms"}})
}

func TestARawCallThatWaitsHoldsUpOnlyItsGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "raw-wait", env: "GOMAXPROCS=4"})
}

func TestAPointerIntoAFreedArenaGetsEFAULT(t *testing.T) {
	tryProbes(t, probe{name: "freed-pointer", fallback: "bad pointer", env: "GODEBUG=efence=1"})
}

func TestAServiceOutlivesItsOwnFilter(t *testing.T) {
	tryProbes(t, probe{name: "forbid-open", hole: "seccomp", lasting: true}, probe{name: "allow-only-go", hole: "seccomp"},
		probe{name: "allow-only-go-on-one-core", hole: "seccomp", env: "GOMAXPROCS=1"}, probe{name: "forbid-ptrace", fallback: "seccomp"})
}

func TestAFilterMayComeWhileOtherThreadsAreBusy(t *testing.T) {
	tryProbes(t, probe{name: "allow-only-go-under-load", hole: "seccomp", flags: []string{"--messages"}},
		probe{name: "allow-only-go-with-full-output", anyHoles: true})
}

func TestALockedGoroutineOutlivesAFilterAgainstArchPrctl(t *testing.T) {
	tryProbes(t, probe{name: "forbid-arch-prctl", anyHoles: true})
}

func TestAFilterThatFailsPollHangsNoConnection(t *testing.T) {
	tryProbes(t, probe{name: "refuse-poll-and-ioctl", fallback: "seccomp"}, probe{name: "refuse-every-poll", hole: "seccomp"})
}

var libraryOnlyProbes = built(repriseTool, "probes.library", "programs/probes", "-level=messages")

func TestALibraryOnlyBuildOutlivesItsOwnFilter(t *testing.T) {
	t.Parallel()
	probes.build(t)
	for _, name := range []string{"allow-only-go", "forbid-ioctl-by-prctl"} {
		t.Run(name, func(t *testing.T) {
			probe{name: name, hole: "seccomp"}.try(t, probes.stock.path(t), libraryOnlyProbes.path(t))
		})
	}
}

func TestALibraryOnlyBuildMayTakeAFilterWhileOtherThreadsAreBusy(t *testing.T) {
	t.Parallel()
	probes.build(t)
	for _, p := range []probe{{name: "allow-only-go-under-load", hole: "seccomp"}, {name: "allow-only-go-with-full-output", anyHoles: true}} {
		t.Run(p.name, func(t *testing.T) { p.try(t, probes.stock.path(t), libraryOnlyProbes.path(t)) })
	}
}

func TestACallThatWaitsInAssemblyHoldsUpOnlyItsGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "assembly-wait", env: "GOMAXPROCS=4"}, probe{name: "assembly-wait-collected", env: "GOMAXPROCS=4"})
}

func TestACallThatWaitsUnderProcPinHoldsUpOnlyItsGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "pinned-wait", env: "GOMAXPROCS=4"})
}

func TestACallThatAModuleAnnouncesHoldsUpOnlyItsGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "announced-wait", env: "GOMAXPROCS=4"})
}

func TestAWaitInAssemblyMayBeginAsTheCoresAreGivenBack(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spins-outgrown", anyHoles: true, env: "GOMAXPROCS=4", flags: []string{"--outgrow-after=-100ms"}})
}

// On a busy machine the agent may take a line's record before it is amended, so the level is not judged.
func TestAServiceMayReadAStdoutThatItShares(t *testing.T) {
	tryProbes(t, probe{name: "shared-stdout", anyHoles: true}, probe{name: "shared-fifo", anyHoles: true})
}

func TestOutputToAFIFOKeepsTheServicesLock(t *testing.T) { tryProbes(t, probe{name: "locked-fifo"}) }

func TestALongComputationInAssemblyIsExact(t *testing.T) {
	tryProbes(t, probe{name: "assembly-work"}, probe{name: "assembly-vector-work"})
}

func TestTheWatchdogSparesCodeThatDoesNotWait(t *testing.T) {
	tryProbes(t, probe{name: "assembly-after-calls"}, probe{name: "filtered-action", anyHoles: true})
}

// With one P the process stays exact, though it has ended the watchdog.
func TestAForcedPollIsNotReplayedAsAPreemption(t *testing.T) {
	tryProbes(t, probe{name: "forced-polls", env: "GOMAXPROCS=1"})
}

func TestAPackageMayDeclareItsOwnInt32(t *testing.T) { tryProbes(t, probe{name: "own-int32"}) }

// One build takes all these flags, since each build compiles the standard library again.
func TestBuildsThatChangeEveryPackageAreRecorded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module checked\ngo 1.26\n"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(`package main
import ("os"; "time")
func main() { time.Sleep(time.Millisecond); os.Stdout.WriteString("ran\n") }`), 0o600))
	var paths []string
	for _, words := range [][]string{{goTool.path(t), "build"}, {repriseTool.path(t), "build", "-level=exact"}} {
		paths = append(paths, filepath.Join(t.TempDir(), "checked"))
		args := append(words[1:], "-o", paths[len(paths)-1], "-cover", "-coverpkg=all", "-gcflags=all=-l=4 -d=checkptr", ".")
		build := exec.CommandContext(t.Context(), words[0], args...)
		build.Dir, build.Env = dir, append(os.Environ(), "CGO_ENABLED=0", "GOTOOLCHAIN="+*goRelease)
		run(t, build).expect(t, 0)
	}
	probe{name: "checked", env: "GOCOVERDIR=" + t.TempDir()}.try(t, paths[0], paths[1])
}

func tryProbes(t *testing.T, all ...probe) {
	t.Parallel()
	for _, p := range all {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			probes.build(t)
			p.try(t, probes.stock.path(t), probes.shimmed.path(t))
		})
	}
}

func (p probe) try(t *testing.T, stock, shimmed string) {
	const epoch = 100 * time.Millisecond
	want := p.run(t, os.Environ(), stock, func() bool { return true })

	r := record(t, pace{epoch: epoch}, p.flags...)
	if p.prepare != nil {
		p.prepare(r)
	}
	// A pause lasts for a checkpoint. Where there must be none, it lasts for many chances of one.
	var first int64
	var since time.Time
	got := p.run(t, r.env, shimmed, func() bool {
		if since.IsZero() {
			first, since = r.checkpoints(), time.Now()
		}
		return r.checkpoints() > first+1 || p.lasting && time.Since(since) > 5*epoch
	})
	if got != want {
		t.Errorf("stock Go printed\n%s\nand the recorded build\n%s", want, got)
	}
	p.judge(r, r.finish(), got)
}

// run returns what the program prints. If it pauses, it goes on once ready says so.
func (p probe) run(t *testing.T, env []string, path string, ready func() bool) string {
	t.Helper()
	c := command(t, path, p.name)
	c.Dir, c.Env = t.TempDir(), append(slices.Clip(env), abi.EnvProcess+"=probe", cmp.Or(p.env, "PROBE="))
	ended := make(chan struct{})
	go func() {
		for paused := filepath.Join(c.Dir, "paused"); ; time.Sleep(5 * time.Millisecond) {
			select {
			case <-ended:
				return
			default:
			}
			if _, err := os.Stat(paused); err == nil && ready() {
				_ = os.Remove(paused) // if this fails, the command's patience ends the test
			}
		}
	}()
	defer close(ended)
	o := run(t, c)
	if status(c) != p.status || !strings.Contains(o.stderr, p.dump) {
		t.Fatalf("%s ended with %d, want %d and a mention of %q:\n%.3000v", filepath.Base(path), status(c), p.status, p.dump, o)
	}
	return o.stdout
}

// judge requires the hole or the fallback that p names, and that all the rest replays.
func (p probe) judge(r *recording, w *window.Window, printed string) {
	t := r.t
	t.Helper()
	if p.hole == "" && !p.anyHoles {
		if again := replayAtAnyLevel(t, w.Dir()); len(again) != 1 || again[0].stdout != printed {
			t.Errorf("it printed\n%s\nand its replay\n%v", printed, again)
		}
		if p.fallback != "" {
			wantFallback(t, w, p.fallback, p.lasting)
			return
		}
		wantExact(t, w)
		// Without the first segment, mappings and actions come from an image.
		if len(w.Processes[0].Segments) > 2 {
			replay(t, rewritten(t, w, func(m *window.Manifest) {
				segments := m.Processes[0].Segments
				m.Processes[0].Segments = segments[len(segments)-1:]
			}).Dir())
		}
		return
	}
	if !p.anyHoles && (len(w.Holes) == 0 || !strings.Contains(w.Holes[0].Cause, p.hole)) {
		t.Fatalf("want a hole that names %q, got %v", p.hole, w.Holes)
	}
	replayAtAnyLevel(t, rewritten(t, w, func(m *window.Manifest) { m.Holes = nil }).Dir())
}

// checkpoints is how many the recorded processes that are still running have taken.
func (r *recording) checkpoints() (n int64) {
	rings, _ := filepath.Glob(filepath.Join(r.host, "processes", "[^.]*.ring"))
	for _, name := range rings {
		if f, err := os.Open(name); err == nil {
			var ring abi.Ring
			_, _ = f.Read(unsafe.Slice((*byte)(unsafe.Pointer(&ring)), unsafe.Sizeof(ring))) // a short one has taken none
			n += ring.Checkpoints
			_ = f.Close()
		}
	}
	return n
}
