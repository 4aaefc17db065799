package format_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestARunListsTheCallersThatOnlyAHeaderNames(t *testing.T) {
	var p format.Position
	var runs []format.Run
	for seq, r := range []abi.Record{
		{Kind: abi.Start}, {Kind: abi.Checkpoint},
		{Kind: abi.Deliver, Flags: abi.Headed, Peer: 9},
		{Kind: abi.Deliver, Flags: abi.Headed, Peer: 8},
		{Kind: abi.Deliver, Flags: abi.Headed, Peer: 9},
		{Kind: abi.Deliver, Flags: abi.Headed | abi.Reply, Peer: 7},
		{Kind: abi.Deliver, Flags: abi.Tagged, Peer: 6},
		{Kind: abi.Send, Flags: abi.Headed, Peer: 5},
	} {
		r.Seq = uint64(seq)
		var err error
		runs, err = p.Add(runs, &r)
		must.Do(t, err)
	}
	if got := runs[len(runs)-1].Callers; !slices.Equal(got, []format.ProcessID{8, 9}) {
		t.Errorf("the callers are %v", got)
	}
}
