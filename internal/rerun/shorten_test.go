package rerun

import (
	"encoding/binary"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestNoCheckpointReplacesAWriteThatIsRead(t *testing.T) {
	b := windowtest.New(t)
	till, ledger := b.Start("till", 1), b.Start("ledger", 1)
	idle := till.Add(abi.Record{Kind: abi.Clock, Time: b.Now + 2*leastSaving})
	b.Flush()
	till.Add(abi.Record{Kind: abi.Clock})
	message := till.Write(ledger, "reserve")
	b.Flush()
	till.Add(abi.Record{Kind: abi.Clock})
	message.Read()
	w := b.Window()

	s := &shortening{Process: w.Process(till.ID), logsBuffers: func() bool { return true }}
	must.Do(t, s.chooseStart(w, w.To, must.Get(namedPartEnds(t.Context(), w))[till.ID]))
	if s.checkpoint == nil || s.checkpoint.Seq != idle.Seq {
		t.Errorf("the new checkpoint is %+v; want it in the place of event %d", s.checkpoint, idle.Seq)
	}
}

// Otherwise a story soon after a deploy has the whole run-up of all its processes in memory, and in every run.
func TestAProcessThatHasJustStartedGetsANewCheckpoint(t *testing.T) {
	const file, listener = 5, 6
	address := baseline.Sockaddr(unix.AF_INET, netip.MustParseAddrPort("10.0.0.1:7000"))
	named := make([]byte, abi.MaxDescriptor)
	size := abi.PutPiece(named, address)
	size += abi.PutPiece(named[size:], binary.LittleEndian.AppendUint32(nil, uint32(len(address))))

	b := windowtest.New(t)
	till := b.Start("till", 1)
	for _, r := range []abi.Record{
		{Op: kernel.SysPrlimit64}, {Op: kernel.SysReadlinkat, Result: 9}, {Op: kernel.SysUname},
		{Op: kernel.SysOpenat, Result: file}, {Op: kernel.SysFcntl, FD: file}, {Op: kernel.SysClose, FD: file},
		{Op: kernel.SysSocket, Result: listener}, {Op: kernel.SysBind, FD: listener}, {Op: kernel.SysListen, FD: listener},
		{Op: kernel.SysGetsockname, FD: listener, Data: named[:size]},
	} {
		r.Kind = abi.Syscall
		till.Add(r)
	}
	till.Add(abi.Record{Kind: abi.Clock, Time: b.Now + 2*leastSaving})
	b.Flush()
	till.Add(abi.Record{Kind: abi.Clock})
	w := b.Window()

	s := &shortening{Process: w.Process(till.ID), logsBuffers: func() bool { return true }}
	must.Do(t, s.chooseStart(w, w.To, must.Get(namedPartEnds(t.Context(), w))[till.ID]))
	if s.checkpoint == nil {
		t.Fatal("it has no new checkpoint")
	}
	want := abi.Descriptor{FD: listener, Type: abi.Listening, Traits: abi.HasUsualBuffers, Family: unix.AF_INET}
	if d, local, _, rest, _ := abi.NextDescriptor(s.checkpoint.Data); d != want || string(local) != string(address) || len(rest) > 0 {
		t.Errorf("its checkpoint has %+v at %x, and %d bytes more", d, local, len(rest))
	}
}
