package fleet

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestALazyWindowGainsWhatWasSealedAfterItsHistory(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	f.pull(next(2 * blur))
	shipment := f.collide().Shipment
	f.pull(next(blur)) // so the story is sealed, and its gap reaches to the present
	agent := f.node("agent-ap-1")
	f.signal(syscall.SIGSTOP, agent)
	told := f.ok("history", shipment, "--around", time.Now().Format(time.RFC3339Nano), "--gap", "5m", "-o", f.path("lazy"))
	f.signal(syscall.SIGCONT, agent)
	isAwaited := func(l lack) bool { return strings.Contains(l.Cause, "waiting for") }
	if h := one[history](f, told); !slices.ContainsFunc(h.Missing, isAwaited) {
		t.Fatalf("the history awaits nothing of a paused agent: %+v", h.Missing)
	}
	f.eventually("the whole window of that time awaits nothing", func() bool {
		return !slices.ContainsFunc(one[history](f, f.ok("history", f.path("lazy"), shipment)).Missing, isAwaited)
	})
}
