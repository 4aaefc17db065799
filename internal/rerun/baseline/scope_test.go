package baseline

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const leftOut = 2

func lifeInScope() *Life { return &Life{Process: &window.Process{Process: format.Process{ID: 1}}} }

func TestAConnectionFromBeyondTheScopeIsNotPairedByItsPort(t *testing.T) {
	l, address := lifeInScope(), Sockaddr(unix.AF_INET, netip.MustParseAddrPort("127.0.0.1:40000"))
	accepted := &Opening{Life: l, Remote: address, Descriptor: abi.Descriptor{Type: abi.Stream, Traits: abi.IsTagged, Conn: 20, Peer: leftOut}}
	dialled := &Opening{Life: l, Local: address, Descriptor: abi.Descriptor{Type: abi.Stream, Traits: abi.IsTagged | abi.IsDialled, Conn: 10}}
	joinQuiet([]*Opening{accepted, dialled})
	if accepted.Peer != nil {
		t.Error("it is paired with another process's connection")
	}
}

func TestADatagramFromBeyondTheScopeArrivesOnlyInTheRunUp(t *testing.T) {
	l := lifeInScope()
	o := &Opening{Life: l, Descriptor: abi.Descriptor{Type: abi.Datagrams}}
	o.Arrivals = []Input{{Record: abi.Record{Seq: 5, Peer: leftOut}}, {Record: abi.Record{Seq: 15, Peer: leftOut}}}
	l.Openings, l.Resumes = []*Opening{o}, 10
	CutOffOthers([]*Life{l})
	if len(o.Arrivals) != 1 || o.Arrivals[0].Seq != 5 {
		t.Errorf("these arrive: %+v", o.Arrivals)
	}
}
