package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// noteUnheld is called for each system call that has been answered. It sets abi.Ring.Unheld once the process has read
// from an internet socket whose input no fault can hold: it blocks, or the driver cannot wake whoever polls it.
func (d *fileLayer) noteUnheld(x *exchange) {
	const reads = port.Takes | port.OnFD
	r := &x.record
	if x.shape.Traits&reads != reads || r.Result <= 0 || r.Kind == abi.Pending || !d.begun || ring().Unheld != 0 {
		return
	}
	var family int64
	switch s := d.socketOf(r.FD); {
	case s == nil && d.mannerOf(r.FD) == blocking:
		family = kernel.Option(int64(r.FD), kernel.SolSocket, kernel.SoDomain)
	case s != nil && !s.watched() && (!s.loop.present || s.loop.unfit):
		family = int64(s.family)
	}
	if family == kernel.FamilyInet || family == kernel.FamilyInet6 {
		ring().Unheld = 1
	}
}
