package pairing

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// One accept is stamped before its connect.
func TestPairingHoldsLittleForATaggedMessage(t *testing.T) {
	const messages = 1 << 20
	before, most := live(), int64(0)
	client := func(yield func(*abi.Record) bool) {
		_ = yield(&abi.Record{Kind: abi.Clock, Seq: 1, Time: 100}) && yield(&abi.Record{Kind: abi.Syscall, Op: sysConnect, Seq: 2, Time: 100, FD: 3, Conn: 1})
	}
	server := func(yield func(*abi.Record) bool) {
		more := yield(&abi.Record{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 50, Result: 4, Conn: 1})
		for i := uint64(2); more && i < messages; i++ {
			more = yield(&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Seq: i, Time: 200, FD: 4, Conn: 1, Peer: 1, Sent: 2, Result: 1})
		}
		most = max(most, live()-before)
	}
	Find([]Log{{Process: 1, Records: client}, {Process: 2, Records: server}}, StartAt(0), 1000)
	if most > 8*messages {
		t.Errorf("it holds %d bytes for each message", most/messages)
	}
}

func live() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestPackedReadsAreKeptWhole(t *testing.T) {
	var packed packedReads
	var want []edge
	senders, dice := []*node{{process: 1}, {process: 2}, {process: 3}}, rand.New(rand.NewPCG(1, 1))
	for e := (edge{stamp: stamp{0, 1 << 50}, kind: tagged}); len(want) < 1000; want = append(want, e) {
		e.seq, e.time = e.seq+dice.Uint64N(3), e.time+dice.Int64N(second)
		e.from, e.sent = senders[dice.IntN(3)], dice.Uint64()>>dice.IntN(64)
		packed.add(e)
	}
	for range 2 {
		var got []edge
		for packed.rewind(); packed.next() != nil; packed.pop() {
			got = append(got, *packed.next())
		}
		if !slices.Equal(got, want) {
			t.Fatal("the edges differ")
		}
	}
}

// Two processes of one machine answer outside clients. One is stamped too early, so the logs are read again after the clock has ordered them.
func TestPairingHoldsLittleForAnOutsideMessage(t *testing.T) {
	const messages = 1 << 19
	checkpoint := abi.Record{Kind: abi.Checkpoint, Seq: 1, Stream: 1, Offset: abi.StampsFollowReadings, Time: 1, Mono: 1}
	before, most := live(), int64(0)
	busy := func(yield func(*abi.Record) bool) {
		more := yield(&checkpoint)
		for i := int64(2); more && i < messages; i++ {
			more = yield(&abi.Record{Kind: abi.Write + abi.Kind(i%2), Seq: uint64(i), Time: i, Mono: i, FD: 4, Conn: 1, Result: 1})
		}
		most = max(most, live()-before)
	}
	early := func(yield func(*abi.Record) bool) {
		_ = yield(&checkpoint) && yield(&abi.Record{Kind: abi.Read, Seq: 2, Time: 2, Mono: 100, FD: 4, Conn: 2, Result: 1})
	}
	found := Find([]Log{{Process: 1, Records: busy}, {Process: 2, Records: early}}, StartAt(0), second)
	if most > 8*messages || len(found[1].Raises) != 1 {
		t.Errorf("it holds %d bytes for each message, and raises %v", most/messages, found[1].Raises)
	}
}
