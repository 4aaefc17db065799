package threads

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A priority cannot be raised again, so the test runs in a child.
func TestEveryThreadYields(t *testing.T) {
	const inChild = "REPRISE_TEST_YIELDS"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestEveryThreadYields$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	startThread := func() {
		started := make(chan bool)
		go func() {
			runtime.LockOSThread()
			started <- true
			<-t.Context().Done()
		}()
		<-started
	}
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	policy, nice := uint32(unix.SCHED_BATCH), min(before.Nice+niceness, 19)
	if before.Policy == unix.SCHED_IDLE {
		policy, nice = before.Policy, before.Nice
	}
	startThread()
	if err := Yield(); err != nil {
		t.Fatal(err)
	}
	for range 8 {
		startThread()
	}
	err = Each(func(thread int) error {
		attr, err := unix.SchedGetAttr(thread, 0)
		if err == nil && (attr.Policy != policy || attr.Nice != nice) {
			t.Errorf("a thread has policy %d and nice value %d, want %d and %d", attr.Policy, attr.Nice, policy, nice)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
