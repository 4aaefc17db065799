package pairing

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAColumnIsASlice(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for size := range 5 * blockRows {
		var c column[write]
		var want []write
		for seq := uint64(0); len(want) < size; seq += dice.Uint64N(3) {
			want = append(want, write{stamp{seq, dice.Int64()}, dice.Uint64(), dice.Uint32(), dice.Uint32()})
			c.add(want[len(want)-1])
		}
		if !slices.Equal(slices.Collect(c.all()), want) {
			t.Fatalf("a column of %d rows has changed them", size)
		}
		r := reader[write]{column: &c}
		for range 200 {
			seq := dice.Uint64N(uint64(size + 9))
			if got := r.search(func(w write) bool { return w.seq >= seq }); got != sort.Search(size, func(i int) bool { return want[i].seq >= seq }) {
				t.Fatalf("of %d rows, the search for %d gives row %d", size, seq, got)
			}
		}
	}
}

// Two recorded processes talk with no tags.
func TestPairingHoldsLittleForAnUntaggedMessage(t *testing.T) {
	const messages = 1 << 19
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // what another worker allocates during a collection would count as live
	before, most := live(), int64(0)
	end := func(opened, moved abi.Record) func(func(*abi.Record) bool) {
		return func(yield func(*abi.Record) bool) {
			more := yield(&opened)
			for r := moved; more && r.Seq < messages; r.Seq++ {
				more = yield(&r)
			}
			if moved.Kind == abi.Read {
				most = max(most, live()-before)
			}
		}
	}
	client := end(abi.Record{Kind: abi.Syscall, Op: sysConnect, Seq: 1, Time: 1, FD: 3, Conn: 1},
		abi.Record{Kind: abi.Write, Op: sysWrite, Seq: 2, Time: 2, FD: 3, Conn: 1, Result: 1})
	server := end(abi.Record{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 3, Result: 4, Conn: 1},
		abi.Record{Kind: abi.Read, Seq: 2, Time: 4, FD: 4, Conn: 1, Result: 1})
	Find([]Log{{Process: 1, Records: client}, {Process: 2, Records: server}}, StartAt(0), second)
	if most > 16*messages {
		t.Errorf("it holds %d bytes for each message", most/messages)
	}
}
