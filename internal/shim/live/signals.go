package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// collectSignals moves the blocked signals that are pending, for the process or for this thread, to
// where the signal handler puts the others.
func (p *poller) collectSignals() {
	const most = 64 // real-time signals are queued, and could keep coming
	var info [32]uint32
	for n := 0; n < most && kernel.Read(p.signals, kernel.BytesOf(&info)) > 0; n++ {
		changeCaught(1<<(info[0]-1), 0)
	}
}

// noteBrokenPipe is called for a call that another thread made. Linux sent its SIGPIPE to that thread alone,
// where it is blocked and nothing reads it.
func (d *fileLayer) noteBrokenPipe(x *exchange, result int64) {
	if result == -kernel.EPIPE && flagsOf(x)&kernel.MsgNoSignal == 0 {
		d.poller.collectSignals() // if it was this thread after all, the signal must not come twice
		changeCaught(1<<(kernel.SigPipe-1), 0)
	}
}

func changeCaught(set, unset uint64) {
	caught := &port.TheControl().Caught
	for {
		if old := kernel.Load(caught); kernel.Swap(caught, old, old&^unset|set) {
			return
		}
	}
}

func signalled() bool { return kernel.Load(&port.TheControl().Caught) != 0 }

// takeSignal makes r a Signal, if one has come and no Wakeups are ahead of it.
func (d *fileLayer) takeSignal(r *abi.Record) bool {
	caught := kernel.Load(&port.TheControl().Caught)
	if caught == 0 || d.poller.count > 0 {
		return false
	}
	bit := 0
	for caught>>bit&1 == 0 {
		bit++
	}
	changeCaught(0, 1<<bit)
	r.Kind, r.Result = abi.Signal, int64(bit+1)
	return true
}
