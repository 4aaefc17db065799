package conformance

import (
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// spread is how long news takes to reach other machines.
const spread = 1500 * time.Millisecond

// startAmongMachines runs a program on a host of a fleet that has several machines. It returns the time
// that the program printed, and the time for which it had run by then, at most.
func startAmongMachines(t *testing.T, program string) (printed, ran time.Duration) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.editEntry(filepath.Join(r.host, "host"), int64(unsafe.Offsetof(abi.Host{}.Spread)), uint64(spread.Microseconds()))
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

// Until then its connections would have no tags, and a fault would take their clients for outside peers.
func TestAStartingServiceListensOnlyOnceOtherMachinesKnow(t *testing.T) {
	const starting = 5 * time.Second // an older process does not wait
	if took, ran := startAmongMachines(t, "firstlisten"); took < spread && ran < starting {
		t.Errorf("it listened after %v", took)
	}
}
