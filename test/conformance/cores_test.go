package conformance

import (
	"syscall"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

func onAllCores(name string) probe {
	return probe{name: name, env: "GOMAXPROCS=4", fallback: abi.OrderedMessages, flags: []string{"--messages"}}
}

func acrossSwitches(name string) probe {
	return probe{name: name, env: "GOMAXPROCS=4", fallback: "outgrew", flags: []string{"--outgrow-after=-100ms"}}
}

func TestEveryThreadChangesItsIdentityOnAllCores(t *testing.T) {
	tryProbes(t, onAllCores("cores-identity"))
}

func TestAChildNeedsNothingOfItsParentsOtherThreads(t *testing.T) {
	held := onAllCores("cores-held-children")
	held.prepare = func(r *recording) { r.setInPage(unsafe.Offsetof(abi.Host{}.Links), uint64(time.Hour.Microseconds())) }
	tryProbes(t, held, onAllCores("cores-children"), probe{name: "raw-fork", fallback: "not modelled"})
}

func TestAWaitOnAllCoresHoldsUpOnlyItsGoroutine(t *testing.T) {
	tryProbes(t, acrossSwitches("cores-unmodelled-waits"), onAllCores("cores-raw-waits"))
}

func TestAWaitInOpenLetsTheProcessReturnToOneCore(t *testing.T) {
	tryProbes(t, acrossSwitches("cores-fifo"))
}

func TestAServiceKeepsItsOwnGOMAXPROCS(t *testing.T) {
	tryProbes(t, acrossSwitches("cores-capped"), acrossSwitches("cores-restored"))
}

func TestAPoolThatIsSizedByGOMAXPROCSHasAllItsWorkers(t *testing.T) {
	tryProbes(t, probe{name: "sized-pool", env: "GOMAXPROCS=8"})
}

func TestASignalToItselfEndsAProcessOnAllCoresAtOnce(t *testing.T) {
	p := onAllCores("cores-raise")
	p.status = -int(syscall.SIGTERM)
	tryProbes(t, p)
}

func TestALockedThreadsClockNeverRunsBackwards(t *testing.T) {
	tryProbes(t, acrossSwitches("cores-thread-clock"))
}

var pinned = collect("pinned")

func TestATableForEachProcessorFitsAllCores(t *testing.T) {
	t.Parallel()
	pinned.build(t)
	acrossSwitches("pinned").try(t, pinned.stock.path(t), pinned.shimmed.path(t))
}
