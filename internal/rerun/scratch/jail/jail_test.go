package jail

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/test/needs"
)

func start(t *testing.T, folders ...string) *Jail {
	needs.Programs(t)
	j, err := New(t.Context(), folders)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(j.Close)
	return j
}

// shell returns what a script prints.
func shell(t *testing.T, j *Jail, dir, script string) (string, error) {
	err := j.Run(t.Context(), Command{Args: []string{"/bin/bash", "-c", script}, Dir: dir, Output: Home + "/out"})
	return j.LastLines(Home + "/out"), err
}

func TestAProgramReachesNothingOfTheHost(t *testing.T) {
	shared, hidden := t.TempDir(), t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := os.Chmod(shared, 0o777); err != nil {
		t.Fatal(err)
	}
	j := start(t, shared)
	for script, succeeds := range map[string]bool{
		"ls " + shared:              true,
		"touch " + shared + "/file": false,
		"ls " + hidden:              false,
		"ls /host/etc":              false,
		"test $(id -u) = 0":         false,
		"grep -E '^Cap(Eff|Prm|Amb):.*[1-9]' /proc/self/status":                     false,
		"echo > /dev/tcp/" + strings.ReplaceAll(listener.Addr().String(), ":", "/"): false,
	} {
		if out, err := shell(t, j, Home, script); (err == nil) != succeeds {
			t.Errorf("%s: %v, %s", script, err, out)
		}
	}
}

func TestAForkLeavesItsOriginAlone(t *testing.T) {
	j, backup := start(t), t.TempDir()
	if err := os.WriteFile(backup+"/file", []byte("old\n"), 0o400); err != nil {
		t.Fatal(err)
	}
	if err := j.Import(t.Context(), backup, Home+"/base"); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		fork, err := j.Fork(t.Context(), Home+"/base")
		if err != nil {
			t.Fatal(err)
		}
		if out, err := shell(t, j, fork, "echo new >> file; cat file"); out != "old / new" {
			t.Errorf("a fork has %q, %v", out, err)
		}
		if err := j.Drop(t.Context(), fork); err != nil {
			t.Error(err)
		}
	}
}

func TestAClockStandsWhereItIsSet(t *testing.T) {
	j := start(t)
	clock, err := j.NewClock(Home)
	if err != nil {
		t.Fatal(err)
	}
	defer clock.Close()
	if out, err := shell(t, j, Home, "echo $EPOCHREALTIME"); len(out) < len("1700000000.000000") {
		t.Errorf("before it is set, the time is %q, %v", out, err)
	}
	if err := clock.Set(1234_000_567); err != nil {
		t.Fatal(err)
	}
	if out, err := shell(t, j, Home, "echo $EPOCHREALTIME"); out != "1234.000567" {
		t.Errorf("the time is %q, %v", out, err)
	}
}

func TestProgramsEndWithTheJail(t *testing.T) {
	j := start(t)
	seconds := fmt.Sprint("1000.", os.Getpid())
	running := func() bool {
		all, _ := filepath.Glob("/proc/[0-9]*/cmdline") // the pattern is good
		for _, path := range all {
			if b, _ := os.ReadFile(path); string(b) == "/bin/sleep\x00"+seconds+"\x00" {
				return true
			}
		}
		return false
	}
	p, err := j.Start(t.Context(), Command{Args: []string{"/bin/sleep", seconds}, Output: Home + "/out"})
	if err != nil {
		t.Fatal(err)
	}
	for !running() {
		if j.Exited(p) {
			t.Fatal("it never ran")
		}
	}
	j.Close()
	if running() {
		t.Error("it still runs")
	}
}

func TestARealTimerNeverFires(t *testing.T) {
	const script = `perl -MTime::HiRes=setitimer,getitimer -e 'setitimer(0, 100); print((getitimer(0))[0])'`
	if out, err := shell(t, start(t), Home, script); out != "0" {
		t.Errorf("a timer has %q left, %v", out, err)
	}
}

func TestAProgramIsWatchedWherePartOfProcIsMasked(t *testing.T) {
	const masked = "REPRISE_TEST_MASKED"
	if needs.Programs(t); os.Getenv(masked) == "" {
		again := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", `mount --bind /dev/null /proc/sys/kernel/random/boot_id && exec "$0" -test.run "$1"`, os.Args[0], t.Name())
		again.Env = append(os.Environ(), masked+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	j := start(t)
	if out, err := shell(t, j, Home, "test -e /proc/self"); err == nil {
		t.Fatalf("the jail has a /proc all the same: %s", out)
	}
	p, err := j.Start(t.Context(), Command{Args: []string{"/bin/sleep", "1000"}, Output: Home + "/out"})
	if err != nil {
		t.Fatal(err)
	}
	for !j.Asleep(p) {
		if j.Exited(p) {
			t.Fatal("it is said to have ended")
		}
	}
	if err := j.Signal(t.Context(), p, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if err := j.Wait(t.Context(), p); err == nil || !j.Exited(p) {
		t.Errorf("it is not seen to have been killed: %v", err)
	}
}
