package conformance

import (
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// startAmongMachines starts a program on a host whose news takes some time to reach other machines.
func startAmongMachines(t *testing.T, program string, spread time.Duration) *recording {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.editEntry(filepath.Join(r.host, "host"), int64(unsafe.Offsetof(abi.Host{}.Spread)), uint64(spread.Microseconds()))
	r.start(program, sockets.shimmed.path(t), program)
	r.until("the program to print", func() bool { return read(t, r.in(program+".out")) != "" })
	r.wait(0)
	r.finishIfBegun()
	return r
}

func TestAFirstListenDoesNotWaitForOtherMachines(t *testing.T) {
	startAmongMachines(t, "firstlisten", time.Hour)
}
