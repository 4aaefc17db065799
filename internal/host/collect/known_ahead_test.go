//go:build knownissues

package collect_test

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/must"
)

// See journal/bugs/O62-limited-ring-fills-early.md.
func TestKnownIssueACrowdedHostCannotGiveEachLimitedServiceItsRing(t *testing.T) {
	const ringSize = 4 << 20
	clock, path := func() int64 { return time.Hour.Microseconds() }, t.TempDir()
	dir := must.Get(hostdir.Open(path, hostdir.Config{Name: "a", Allocates: true, RingSize: ringSize, Monotonic: clock, Root: machineWith(t, 256)}))
	defer dir.Close()
	c := must.Get(collect.New(dir, newHost(t), collect.Config{Host: "a", Joined: dir.Now()}))
	defer c.Close()
	all := bearIdleLimited(t, path, 1, 20, clock)
	must.Do(t, c.Flush(t.Context()))
	if usable := all[0].Header.Allocated; usable < ringSize {
		t.Errorf("a service may use %d bytes of its ring", usable)
	}
}
