//go:build root

package conformance

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

const sharedGroup, agentUser, serviceUser, neighbourUser = 61400, 61401, 61402, 61403

// A tenancy is a host whose agent, which is `reprise record`, and services all run as different users.
type tenancy struct {
	t             *testing.T
	dir, host     string
	tool, program string
}

func newTenancy(t *testing.T) *tenancy {
	dir, err := os.MkdirTemp("/dev/shm", "tenancy")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	must(t, os.Chmod(dir, 0o777|os.ModeSticky))
	n := &tenancy{t: t, dir: dir, host: filepath.Join(dir, "host")}
	public, err := os.MkdirTemp("/tmp", "tenancy") // /dev/shm may forbid running programs
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(public)) })
	must(t, os.Chmod(public, 0o755))
	n.tool, n.program = filepath.Join(public, "reprise"), filepath.Join(public, "plain")
	run(t, command(t, "install", repriseTool.path(t), plain.shimmed.path(t), public)).expect(t, 0)
	return n
}

func (n *tenancy) as(user uint32, groups []uint32, path string, args ...string) *exec.Cmd {
	c := command(n.t, path, args...)
	c.Dir, c.Env = n.dir, []string{"PATH=" + os.Getenv("PATH"), abi.EnvHost + "=" + n.host}
	c.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: groups}}
	return c
}

// launch starts c, and returns once it has printed a line.
func (n *tenancy) launch(c *exec.Cmd) {
	out, err := c.StdoutPipe()
	must(n.t, err)
	must(n.t, c.Start())
	lines := bufio.NewScanner(out)
	if !lines.Scan() {
		n.t.Fatalf("%v printed nothing: %v", c.Args, c.Wait())
	}
	go func() {
		for lines.Scan() {
			continue
		}
	}()
}

// startAgent returns a function that ends the recording, and returns the path of its window.
func (n *tenancy) startAgent() (finish func() string) {
	window := filepath.Join(n.dir, "window")
	c := n.as(agentUser, nil, n.tool, "record", "-o", window, "--host-dir", n.host, "--", "sh", "-c", "echo; exec cat")
	c.SysProcAttr.Credential.Gid, c.Stderr = sharedGroup, n.t.Output()
	release, err := c.StdinPipe()
	must(n.t, err)
	n.launch(c)
	return func() string {
		must(n.t, release.Close())
		must(n.t, c.Wait())
		return window
	}
}

var member = []uint32{sharedGroup}

func TestANeighbourCanNeitherReadNorChangeAServicesFiles(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	finish := n.startAgent()
	victim := n.as(serviceUser, member, n.program, "-for", "1h", "timers")
	n.launch(victim)

	var files []string
	must(t, filepath.WalkDir(n.host, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) != abi.UnrecordedFile { // which is for anyone to write
			files = append(files, path)
		}
		return nil
	}))
	const attack = `for f; do
		case $f in */processes/*|*/binaries/*) head -c1 "$f" >/dev/null && echo "read $f";; esac
		[ -f "$f" ] && truncate -c -s0 "$f" && [ -f "$f" ] && echo "emptied $f"
		mv "$f" "$f.moved" && echo "moved $f"
	done 2>/dev/null; true`
	if did := run(t, n.as(neighbourUser, member, "sh", append([]string{"-c", attack, "sh"}, files...)...)).expect(t, 0).stdout; did != "" {
		t.Fatalf("the neighbour:\n%s", did)
	}
	must(t, victim.Process.Kill())
	_ = victim.Wait() // it was killed
	if replayed := replay(t, finish()); len(replayed) != 1 {
		t.Errorf("%d processes were recorded", len(replayed))
	}
}

func TestAServiceFollowsNoLinkInTheHostFolder(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	finish := n.startAgent()
	run(t, n.as(serviceUser, member, n.program, "-for", "1ms", "timers")).expect(t, 0)
	var copies []string
	for start := time.Now(); len(copies) == 0; time.Sleep(time.Millisecond) { // the copy's writer may outlive the service
		if copies, _ = filepath.Glob(filepath.Join(n.host, "binaries", "[^.]*")); time.Since(start) > patience {
			t.Fatal("the binary was never copied")
		}
	}
	private := filepath.Join(n.dir, "private")
	must(t, os.WriteFile(private, []byte("private"), 0o600))
	must(t, os.Chown(private, serviceUser, serviceUser))
	must(t, os.Remove(copies[0]))
	run(t, n.as(neighbourUser, member, "ln", "-s", private, filepath.Join(n.host, "binaries", "."+filepath.Base(copies[0])))).expect(t, 0)
	run(t, n.as(serviceUser, member, n.program, "-for", "1ms", "timers")).expect(t, 0)
	finish()
	if got := read(t, private); got != "private" {
		t.Errorf("the service wrote %d bytes over its own file", len(got))
	}
}

func TestAServiceWithNoRightsOnTheHostFolderIsAHole(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	finish := n.startAgent()
	run(t, n.as(serviceUser, member, n.program, "-for", "1ms", "timers")).expect(t, 0)
	run(t, n.as(neighbourUser, nil, n.program, "-for", "1ms", "timers")).expect(t, 0, "not recording")
	reprise(t, "replay", finish()).expect(t, 3, "could not use the host folder")
}

// The agent here stands for a stranger who made the folder first, and opened it to everyone.
func TestAServiceDoesNotRecordToAStrangersFolder(t *testing.T) {
	t.Parallel()
	n := newTenancy(t)
	n.startAgent()
	run(t, command(t, "chmod", "-R", "o+rwX", n.host)).expect(t, 0)
	must(t, os.Chmod(n.host, 0o755))
	if o := run(t, n.as(serviceUser, nil, n.program, "-for", "1ms", "timers")).expect(t, 0); !strings.Contains(o.stderr, "its owner is a stranger") {
		t.Errorf("the service says %q", o.stderr)
	}
}
