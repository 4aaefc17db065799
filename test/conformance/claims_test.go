package conformance

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestASuccessorIsAHoleHoweverItIsStarted(t *testing.T) {
	t.Parallel()
	renamed := filepath.Join(t.TempDir(), "version-2")
	run(t, command(t, "install", plain.shimmed.path(t), renamed)).expect(t, 0)
	for name, script := range map[string]string{
		"through a shell":       `exec "$0" "$@"`,
		"under another name":    `exec ` + renamed + ` "$@"`,
		"with its limits reset": `exec /usr/bin/prlimit --locks=unlimited --rss=unlimited "$0" "$@"`,
		"with no environment":   `/usr/bin/env -i SUCCESSOR=1 "$0" "$@" &`,
	} {
		t.Run(name, func(t *testing.T) { handOver(t, "THROUGH_SHELL="+script) })
	}
}

func TestASuccessorClaimsItsParentAndNotAnEarlierAncestor(t *testing.T) {
	t.Parallel()
	handOver(t, fmt.Sprintf("%s=%016x%016x", abi.EnvParent, uint64(abi.PathKey([]byte(t.TempDir()))), 1))
}

// closedHost returns a folder that an agent has made and left, and that no service trusts.
func closedHost(t *testing.T, parent string) string {
	path := filepath.Join(parent, "host")
	must(t, openHost(t, path).Close())
	must(t, os.Chmod(path, 0o777))
	return path
}

// startUntilEnded starts a program that runs until its input ends, and returns once it has printed a line.
func startUntilEnded(t *testing.T, c *exec.Cmd) (end func()) {
	input, err := c.StdinPipe()
	must(t, err)
	out, err := c.StdoutPipe()
	must(t, err)
	must(t, c.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	return func() {
		must(t, input.Close())
		must(t, c.Wait())
	}
}

func awaitNoSighting(t *testing.T, d *hostdir.Dir) {
	for start := time.Now(); sighted(t, d); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("the service has ended, and is still a hole")
		}
	}
}

func TestAnUnrecordedServiceThatClosesItsDescriptorsIsAHole(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for name, forbidden := range map[string]uint32{"by a thread": unix.SYS_IO_SETUP, "by a poll": unix.SYS_CLOSE_RANGE} {
		t.Run(name, func(t *testing.T) {
			path := closedHost(t, t.TempDir())
			forbid(t, forbidden, fatal)
			c := command(t, plain.shimmed.path(t), "closer")
			c.Env = []string{abi.EnvHost + "=" + path}
			end := startUntilEnded(t, c)
			d := openHost(t, path)
			sighted(t, d) // for its start
			if !sighted(t, d) {
				t.Error("the service is running, and is not a hole")
			}
			if user, known := d.SightedUser(); !known || int(user) != os.Getuid() || d.Sighting().Pid() != c.Process.Pid {
				t.Errorf("the hole names pid %d and user %d (%v), want pid %d", d.Sighting().Pid(), user, known, c.Process.Pid)
			}
			end()
			awaitNoSighting(t, d)
		})
	}
}

// wantOneSighting requires that the next agent learns of a service that has ended, and the one after it does not.
func wantOneSighting(t *testing.T, path string) {
	t.Helper()
	awaitNoClaim(t, path) // so only its note can show it
	var folder unix.Stat_t
	must(t, unix.Stat(path, &folder))
	awaitNoClaimUnder(t, abi.InodeKey(folder.Dev, folder.Ino)) // the service may know the folder by another path
	d := openHost(t, path)
	if !sighted(t, d) || sighted(t, d) {
		t.Error("the next agent did not learn of the service just once")
	}
	must(t, d.Close())
	if d = openHost(t, path); sighted(t, d) {
		t.Error("a later agent learnt of it again")
	}
	must(t, d.Close())
}

func TestARecordedServiceMayCloseAllDescriptorsOrPickLowOnes(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for name, script := range map[string]string{
		"close":       `"$0" closer`,
		"dup2":        `DUP2=1 "$0" -for 1ms timers`,
		"close_range": `CLOSE_RANGE=1 "$0" -for 1ms timers`,
	} {
		t.Run(name, func(t *testing.T) {
			r := record(t, usual)
			for _, build := range []binary{plain.stock, plain.shimmed} {
				r.shell("exec env "+script, build.path(t)).expect(t, 0)
			}
			if w := r.finish(); name == "close_range" { // which is not modelled
				wantFallback(t, w, name, false)
			} else if len(w.Holes) > 0 || len(replay(t, w.Dir())) != 1 {
				t.Errorf("it was not recorded: the holes are %v", w.Holes)
			}
		})
	}
}

func TestRecordingTakesNoLowDescriptor(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual)
	low := func(b binary) []string {
		return strings.Fields(r.shell(`LIST_BELOW=200 exec "$0"`, b.path(t)).expect(t, 0).stdout)
	}
	stock, recorded := low(plain.stock), low(plain.shimmed)
	if slices.ContainsFunc(recorded, func(fd string) bool { return !slices.Contains(stock, fd) }) {
		t.Errorf("descriptors %v are open, and in stock Go only %v", recorded, stock)
	}
	if w := r.finish(); len(w.Holes) > 0 || len(w.Processes) != 1 {
		t.Errorf("it was not recorded: the holes are %v", w.Holes)
	}
}

func TestCloseRangePassesOverTheDriversDescriptors(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, usual)
	left := strings.Fields(r.shell(`CLOSE_RANGE=1 LIST_BELOW=1024 exec "$0"`, plain.shimmed.path(t)).expect(t, 0).stdout)
	if standard, own := 3, 7; len(left) < standard+own { // its folder, ring and claim, an epoll set and three sources of events
		t.Errorf("only descriptors %v are left", left)
	}
	wantFallback(t, r.finish(), "close_range", false)
}

func TestTheSuccessorOfAnUnrecordedServiceIsAHoleWithNoEnvironment(t *testing.T) {
	t.Parallel()
	path := closedHost(t, t.TempDir())
	childsInput, endChild, err := os.Pipe()
	must(t, err)
	defer childsInput.Close()
	defer endChild.Close()
	parent := command(t, plain.shimmed.path(t), "successor")
	parent.Env = []string{abi.EnvHost + "=" + path, `THROUGH_SHELL=exec /usr/bin/env -i SUCCESSOR=1 "$0" "$@"`}
	parent.ExtraFiles = []*os.File{childsInput}
	startUntilEnded(t, parent)()
	d := openHost(t, path)
	sighted(t, d) // for the parent's note
	if !sighted(t, d) {
		t.Error("the successor is running, and is not a hole")
	}
	must(t, endChild.Close())
	awaitNoSighting(t, d)
}
