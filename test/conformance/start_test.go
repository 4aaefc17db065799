package conformance

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// shell runs a script in the recording's folder, with a program as $0.
func (r *recording) shell(script, program string) outcome {
	r.t.Helper()
	c := command(r.t, "sh", "-c", script, program)
	c.Dir, c.Env = r.in("work"), r.env
	return run(r.t, c)
}

func wantHole(t *testing.T, w *window.Window, cause string) {
	t.Helper()
	if !slices.ContainsFunc(w.Holes, func(h window.Hole) bool { return strings.Contains(h.Cause, cause) }) {
		t.Errorf("the holes are %v, and none is for %q", w.Holes, cause)
	}
}

func TestAServiceThatExecutesItselfIsStillRecorded(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual)
	r.start("reloaded", plain.shimmed.path(t), "reexec")
	r.wait(0)
	w := r.finish()
	for _, p := range w.Processes {
		for e := range events(t, w, p) {
			if p.Name == "reloaded" && e.Kind == abi.Output {
				return
			}
		}
	}
	t.Error("what the service printed in its second life was not recorded")
}

func TestClosedStandardDescriptorsBecomeDevNull(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual)
	for _, build := range []binary{plain.stock, plain.shimmed} {
		r.shell(`exec "$0" daemon <&- >&- 2>&-`, build.path(t)).expect(t, 0)
		if got := read(t, r.in("work"), "standard"); got != strings.Repeat("/dev/null\n", 3) {
			t.Errorf("%s has as its standard descriptors:\n%s", build.path(t), got)
		}
	}
	if w := r.finish(); len(w.Processes) != 1 || len(w.Holes) != 0 {
		t.Errorf("%d processes were recorded, with the holes %v", len(w.Processes), w.Holes)
	}
}

func TestAHardenedServiceRuns(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for name, c := range map[string]struct {
		limit     string
		forbidden uint32
		hole      string // or else it is recorded
	}{
		"small files":         {limit: "ulimit -f 20000", hole: "LimitFSIZE"},
		"large files":         {limit: "ulimit -f 2000000"},
		"little memory":       {limit: "ulimit -v 4000000", hole: "LimitAS"},
		"few descriptors":     {limit: "ulimit -n 8", hole: "LimitNOFILE"},
		"enough descriptors":  {limit: "ulimit -n 64"},
		"no files, and a log": {limit: "exec 2>log; ulimit -f 0", hole: "its ring"},
		"no change of policy": {forbidden: unix.SYS_SCHED_SETSCHEDULER},
		"no fallocate":        {forbidden: unix.SYS_FALLOCATE, hole: "seccomp"},
	} {
		t.Run(name, func(t *testing.T) {
			r := record(t, usual)
			if c.forbidden != 0 {
				forbid(t, c.forbidden, fatal)
			}
			for _, build := range []binary{plain.stock, plain.shimmed} {
				r.shell(c.limit+"\n"+`exec "$0" -for 1ms timers`, build.path(t)).expect(t, 0)
			}
			if w := r.finish(); c.hole != "" {
				wantHole(t, w, c.hole)
			} else if len(w.Holes) > 0 || len(replay(t, w.Dir())) != 1 {
				t.Errorf("it was not recorded: the holes are %v", w.Holes)
			}
		})
	}
}

// The two differ in one byte, far from the first page, and have one size and one time of change.
func TestTwoBuildsThatLookAlikeAreBothStored(t *testing.T) {
	t.Parallel()
	program := []byte(read(t, plain.shimmed.path(t)))
	r := record(t, pace{length: time.Millisecond, epoch: usual.epoch})
	for _, name := range []string{"1", "2"} {
		path := r.in(name)
		must(t, os.WriteFile(path+".txt", append(bytes.Clone(program), name...), 0o600))
		// A file that we wrote may still be open in another test's fork, and could not then be run.
		run(t, command(t, "install", path+".txt", path)).expect(t, 0)
		must(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		r.start(name, path, "timers")
	}
	r.wait(0)
	if p := r.finish().Processes; len(p) != 2 || slices.Equal(p[0].Executable, p[1].Executable) {
		t.Error("the two builds were stored as one")
	}
}

// The process ends at once, so that only its wait for the agent's check can have made it known.
func TestAServiceThatCanLeaveNoRingIsAHole(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Millisecond, epoch: usual.epoch})
	r.start("bystander", plain.shimmed.path(t), "timers")
	r.wait(0)
	must(t, os.Chmod(r.host, 0o777)) // no service trusts such a folder
	elsewhere := filepath.Join(t.TempDir(), "another-path")
	must(t, os.Symlink(r.host, elsewhere))
	r.shell(abi.EnvHost+"="+elsewhere+` exec "$0" -for 1ms timers`, plain.shimmed.path(t)).expect(t, 0, "not recording")
	w := r.finish()
	wantHole(t, w, "could not use the host folder")
	reprise(t, "replay", w.Dir()).expect(t, 3, "could not use the host folder")
}

// sighted reports whether a check finds a process that the folder's agent cannot account for.
func sighted(t *testing.T, d *hostdir.Dir) bool {
	before := d.Sighting()
	must(t, d.CheckClaims(hostdir.ThisHost))
	return d.Sighting() != before
}

func pollUntil(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// openHost opens a folder as its agent would. A new folder may have the inode number of one that another
// test has just deleted, so it waits until the claims on that one have ended.
func openHost(t *testing.T, path string) *hostdir.Dir {
	_, missing := os.Lstat(path)
	if missing != nil { // an image's writer outlives a process that is killed, and may name the image as the folder is removed
		t.Cleanup(func() { pollUntil(t, "the host folder is removed", func() bool { return os.RemoveAll(path) == nil }) })
	}
	d, err := hostdir.Open(path, hostdir.Config{Name: path, Successors: true})
	must(t, err)
	t.Cleanup(func() { must(t, d.Close()) })
	if missing != nil {
		awaitNoClaim(t, path)
	}
	return d
}

func TestAChildThatTakesOverFromItsParentIsAHole(t *testing.T) {
	t.Parallel()
	handOver(t)
}

// handOver has a service leave a child in its place, and requires that to be a hole.
func handOver(t *testing.T, env ...string) {
	d := openHost(t, filepath.Join(t.TempDir(), "host"))
	childsInput, endChild, err := os.Pipe()
	must(t, err)
	defer childsInput.Close()
	defer endChild.Close()
	parent := command(t, plain.shimmed.path(t), "successor")
	parent.Env, parent.ExtraFiles = append(env, abi.EnvHost+"="+d.Path()), []*os.File{childsInput}
	endParent, err := parent.StdinPipe()
	must(t, err)
	out, err := parent.StdoutPipe()
	must(t, err)
	must(t, parent.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)

	if sighted(t, d) {
		t.Error("the child is a hole while its parent lives")
	}
	must(t, endParent.Close())
	must(t, parent.Wait())
	awaitNoRecordedClaim(t, d)
	for check := range 2 {
		if !sighted(t, d) {
			t.Errorf("the parent has ended, and check %d did not take the child for a hole", check)
		}
	}
	must(t, endChild.Close())
	awaitNoSighting(t, d)
}

// awaitNoRecordedClaim waits until the kernel has released the claims of the processes that recorded to a folder.
func awaitNoRecordedClaim(t *testing.T, d *hostdir.Dir) {
	page := []byte(read(t, d.Path(), "host"))
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	defer unix.Close(fd)
	start := time.Now()
	for _, key := range (*abi.Host)(unsafe.Pointer(&page[0])).Claims {
		for ; ; time.Sleep(time.Millisecond) {
			lock := unix.Flock_t{Type: unix.F_WRLCK, Start: key.Start(), Len: abi.ClaimTags}
			must(t, unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock))
			if lock.Type == unix.F_UNLCK {
				break
			}
			if time.Since(start) > patience {
				t.Fatal("a recorded process's claim has outlasted it")
			}
		}
	}
}

func TestAServiceThatLeavesNoRingWhileTheAgentIsDownIsAHole(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "host")
	must(t, openHost(t, path).Close())
	must(t, os.Chmod(path, 0o777)) // no service trusts such a folder
	c := command(t, plain.shimmed.path(t), "-for", "1ms", "timers")
	c.Env = []string{abi.EnvHost + "=" + path}
	run(t, c).expect(t, 0, "not recording")
	awaitNoClaim(t, path)
	if d := openHost(t, path); !sighted(t, d) || sighted(t, d) {
		t.Error("the next agent did not learn of the service just once")
	}
}

// awaitNoClaim waits until the kernel has released the claims of processes that have ended, which it may do after their exit.
func awaitNoClaim(t *testing.T, path string) { awaitNoClaimUnder(t, abi.PathKey([]byte(path))) }

func awaitNoClaimUnder(t *testing.T, key abi.ClaimKey) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	must(t, err)
	defer unix.Close(fd)
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: key.Start(), Len: abi.ClaimTags}
		must(t, unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock))
		if lock.Type == unix.F_UNLCK {
			return
		}
		if time.Since(start) > patience {
			t.Fatal("a claim has outlasted its process")
		}
	}
}
