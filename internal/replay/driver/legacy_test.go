package driver

import (
	"fmt"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAPartFromRelease01GetsItsMessagesFieldsAndItsPlace(t *testing.T) {
	earlier := map[uint64]*abi.Record{5: {Kind: abi.Send, Seq: 5, FD: 8, Flags: abi.Reply, Data: []byte("GET /feed")}}
	d := New(new(tracee.Process), &format.Process{Legacy: true}, abi.Record{}, func(seq uint64) (*abi.Record, error) { return earlier[seq], nil })
	var seen []string
	d.Observer.Followed = func(seq uint64, _ []byte) error { seen = append(seen, fmt.Sprint(seq)); return nil }
	d.Observer.Part = func(of *abi.Record, part []byte) error {
		seen = append(seen, fmt.Sprintf("%s of %d, %s, fd %d, outgoing %v", part, of.Seq, of.Data, of.FD, abi.PartTraits(of.Result)&abi.Outgoing != 0))
		return nil
	}
	d.Queue(Event{Record: &abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, Seq: 10, FD: 7, Data: []byte("POST /orders")}, Flags: abi.Show | abi.ShowParts})
	d.Queue(Event{Record: &abi.Record{Kind: abi.Read, Seq: 11, FD: 7}, Flags: abi.ShowParts})
	for _, r := range []abi.Record{
		{Kind: abi.Deliver, Seq: 10},
		{Kind: abi.Read, Seq: 11},
		{Op: abi.OpBody, Seq: 10, Data: []byte("order")},
		{Op: abi.OpBody, Seq: 5, Data: []byte("news")},
		{Op: abi.OpBody, Seq: 1, Data: []byte("of a message before the window")},
	} {
		must.Do(t, d.receive(&r))
	}
	if want := []string{"10", "11", "order of 10, POST /orders, fd 7, outgoing false", "news of 5, GET /feed, fd 8, outgoing true"}; !slices.Equal(seen, want) {
		t.Errorf("observed %q", seen)
	}
}
