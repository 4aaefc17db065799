package conformance

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// spread is how long news takes to reach other machines.
const spread = 1500 * time.Millisecond

// setPlan puts faults in force, before any program has started.
func (r *recording) setPlan(rules ...abi.Rule) {
	plan := abi.Plan{Version: 2, Count: uint64(len(rules))}
	copy(plan.Rules[:], rules)
	page, err := os.OpenFile(filepath.Join(r.host, "host"), os.O_WRONLY, 0)
	must(r.t, err)
	_, err = page.WriteAt(unsafe.Slice((*byte)(unsafe.Pointer(&plan)), unsafe.Sizeof(plan)), int64(unsafe.Offsetof(abi.Host{}.Plan)))
	must(r.t, errors.Join(err, page.Close()))
}

// startAmongMachines runs a program on a host of a fleet that has several machines. It returns the time
// that the program printed, and the time for which it had run by then, at most.
func startAmongMachines(t *testing.T, program string, spread time.Duration, faults ...abi.FaultKind) (printed, ran time.Duration) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.editEntry(filepath.Join(r.host, "host"), int64(unsafe.Offsetof(abi.Host{}.Spread)), uint64(spread.Microseconds()))
	var rules []abi.Rule
	for i, kind := range faults {
		rules = append(rules, abi.Rule{ID: uint64(i + 1), Kind: kind, From: abi.NameOf("client"), Until: math.MaxInt64, Odds: abi.Certain})
	}
	r.setPlan(rules...)
	began := time.Now()
	r.start(program, sockets.shimmed.path(t), program)
	r.until("the program to print", func() bool { return read(t, r.in(program+".out")) != "" })
	ran = time.Since(began)
	r.wait(0)
	r.finishIfBegun()
	printed, err := time.ParseDuration(read(t, r.in(program+".out")))
	must(t, err)
	return printed, ran
}

// Until then its connections would have no tags, and the fault would take their clients for outside peers.
func TestUnderAFaultAStartingServiceListensOnlyOnceOtherMachinesKnow(t *testing.T) {
	const starting = 5 * time.Second // an older process does not wait
	if took, ran := startAmongMachines(t, "firstlisten", spread, abi.Partition); took < spread && ran < starting {
		t.Errorf("it listened after %v", took)
	}
}

// If it waited for the news, it would print nothing for an hour.
func TestAFirstListenDoesNotWait(t *testing.T) {
	startAmongMachines(t, "firstlisten", time.Hour)
}

func TestAFirstBindDoesNotWait(t *testing.T) {
	startAmongMachines(t, "firstbind", time.Hour)
}
