package baseline

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// One connection whose entry is not known gives its process its whole run-up, in every run of a verdict.
func TestATableFollowsAConnectionWhoseTagsComeAndGo(t *testing.T) {
	const fd, peer = 5, 77
	write := func(seq uint64, flags abi.Flags) abi.Record {
		return abi.Record{Kind: abi.Write, Op: kernel.SysWrite, Seq: seq, FD: fd, Result: 10, Flags: flags}
	}
	lost := abi.Record{Kind: abi.Read, Op: kernel.SysRead, FD: fd, Result: 3, Flags: abi.Kept | abi.Unlinked, Peer: peer}
	tagged := abi.Record{Kind: abi.Read, Op: kernel.SysRead, FD: fd, Result: 4, Flags: abi.Tagged, Peer: peer, Sent: 30}
	withPeer := abi.Descriptor{Traits: abi.IsCounted | abi.IsTagged, Peer: peer, Wrote: 2, Heard: 20, Offset: 8}
	for name, c := range map[string]struct {
		from   abi.Descriptor
		events []abi.Record
		want   *abi.Descriptor
	}{
		"a proxy's was tagged on the chance": {
			abi.Descriptor{Traits: abi.IsCounted}, []abi.Record{write(8, abi.Tagged), write(9, 0)}, &abi.Descriptor{Traits: abi.IsCounted, Wrote: 8, Sent: 20},
		},
		"that was before the checkpoint": {
			abi.Descriptor{Traits: abi.IsCounted, Wrote: 2}, []abi.Record{write(9, 0)}, &abi.Descriptor{Traits: abi.IsCounted, Wrote: 2, Sent: 10},
		},
		"a recorded peer's tags end": {withPeer, []abi.Record{write(9, 0)}, nil},
		"the last read lost its tag": {withPeer, []abi.Record{tagged, lost}, nil},
		"a later read has one": {
			withPeer, []abi.Record{lost, tagged}, &abi.Descriptor{Traits: withPeer.Traits, Peer: peer, Wrote: 2, Heard: 30, Offset: 4, Received: 7},
		},
	} {
		c.from.FD, c.from.Type = fd, abi.Stream
		room := make([]byte, abi.MaxDescriptor)
		table := NewTable(&abi.Record{Data: room[:abi.PutDescriptor(room, &c.from, nil, nil)]})
		for i := range c.events {
			table.Follow(&c.events[i])
		}
		data, known := table.Data()
		if known != (c.want != nil) {
			t.Errorf("%s: that it is known is %v", name, known)
		} else if known {
			c.want.FD, c.want.Type = fd, abi.Stream
			if got, _, _, _, _ := abi.NextDescriptor(data); got != *c.want {
				t.Errorf("%s: the entry is %+v, want %+v", name, got, *c.want)
			}
		}
	}
}
