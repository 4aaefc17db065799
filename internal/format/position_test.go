package format

import (
	"reflect"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAFallbackBeginsARunAtTheMessagesLevel(t *testing.T) {
	fallback := func(epoch int64) abi.Record {
		data := make([]byte, 8)
		abi.PutPiece(data, []byte("busy"))
		return abi.Record{Kind: abi.Fallback, Flags: abi.AtMessages, Result: epoch, Data: data}
	}
	output := abi.Record{Kind: abi.Output, Flags: abi.Kept | abi.AtMessages}
	log := []abi.Record{
		{Kind: abi.Start}, {Kind: abi.Checkpoint, Result: 7}, {Kind: abi.Clock},
		fallback(7), output, fallback(8), {Kind: abi.Part, Flags: abi.AtMessages}, {Kind: abi.Checkpoint, Result: 8},
	}
	type summary struct {
		segment, last uint64
		epoch         int64
		level         Level
		cause         string
	}
	var p Position
	var got []summary
	for i := range log { // each in a flush of its own, so that the Position alone carries the level
		log[i].Seq = uint64(i)
		runs, err := p.Add(nil, &log[i])
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, summary{runs[0].Segment, runs[0].Last, runs[0].Epoch, runs[0].Level, runs[0].Cause})
	}
	want := []summary{
		{0, 0, 0, LevelExact, ""}, {1, 1, 7, LevelExact, ""}, {1, 2, 7, LevelExact, ""},
		{3, 3, 7, LevelMessages, "busy"}, {3, 4, 7, LevelMessages, "busy"},
		{5, 5, 8, LevelMessages, "busy"}, {5, 6, 8, LevelMessages, "busy"}, {7, 7, 8, LevelExact, ""},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got the runs %v, want %v", got, want)
	}
	if IsAnswer(&output) || IsLastPrint(&output) {
		t.Error("a line at the messages level was taken for an answer, or for one that the agent added")
	}
}
