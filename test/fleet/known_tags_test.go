//go:build knownissues && root

package fleet

import (
	"testing"
	"time"
)

// K18 in journal/bugs.
func TestKnownIssueAFirstListenWaits(t *testing.T) {
	t.Parallel()
	us, _ := startTwoMachines(t)
	second := us.command(program("peer"), "serve", "second", "tcp://10.99.0.11:7002")
	second.Env = []string{"REPRISE_HOST=" + us.node("server").HostDir}
	began := time.Now()
	us.must(second.Start())
	t.Cleanup(func() { _, _ = second.Process.Kill(), second.Wait() })
	us.eventually("it listens", func() bool { return us.sockets("listening", "sport = :7002") == 1 })
	if took := time.Since(began); took > 1400*time.Millisecond {
		t.Errorf("it took %v to listen", took)
	}
}
