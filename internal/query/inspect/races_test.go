package inspect_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The keeper stores the first claim in a database, where a watcher reads it and sends the second.
func TestARaceIsUnsureIfACauseMayHavePassedOutside(t *testing.T) {
	for _, throughDatabase := range []bool{false, true} {
		b := windowtest.New(t)
		keeper, claimant, watcher := b.Start("keeper", 1), b.Start("claimant", 1), b.Start("watcher", 1)
		b.Now += 1e6
		claimant.Write(keeper, "first").Read()
		if throughDatabase {
			keeper.Add(abi.Record{Kind: abi.Write, Op: 1, FD: 20, Result: 3})
			watcher.Add(abi.Record{Kind: abi.Read, FD: 20, Result: 3, Flags: abi.Kept, Data: []byte("\x03\x00\x00\x00row")})
		}
		watcher.Write(keeper, "second").Read()
		b.Now += 1e6
		in := inspect.New(b.Window())
		races, err := in.Races(slices.DeleteFunc(whole(t, in), func(m inspect.Message) bool { return m.Process != "keeper" || m.Kind != inspect.Deliver }))
		if err != nil || len(races) != 1 || races[0].Unsure != throughDatabase {
			t.Errorf("through a database: %v; got %+v, %v", throughDatabase, races, err)
		}
	}
}

func TestItemsOfOneStreamDoNotRaceOnceItsSocketHasClosed(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("p", 1)
	for place, fd := range []int32{3, -1} {
		p.Add(abi.Record{Kind: abi.Deliver, Flags: abi.Reply, FD: fd, Conn: 7, Stream: 1<<32 | uint64(place), Data: []byte("/feed.Feed/Watch")})
	}
	in := inspect.New(b.Window())
	if races, err := in.Races(whole(t, in)); err != nil || len(races) > 0 {
		t.Errorf("got %+v, %v", races, err)
	}
}

func TestPairsThatAreLeftOutAreNamed(t *testing.T) {
	for _, answered := range []bool{false, true} {
		b := windowtest.New(t)
		p := b.Start("p", 1)
		if p.Add(abi.Record{Kind: abi.Deliver, FD: 3, Data: []byte("Book")}); answered {
			p.Add(abi.Record{Kind: abi.Send, FD: 3, Data: []byte("Book"), Flags: abi.Reply})
		}
		p.Add(abi.Record{Kind: abi.Deliver, FD: 4, Data: []byte("Book")})
		in := inspect.New(b.Window())
		races, err := in.Races(whole(t, in))
		if named := inspect.LeavesOutClients(whole(t, in)); err != nil || named != answered || named == (len(races) > 0) {
			t.Errorf("answered: %v; named: %v; %+v, %v", answered, named, races, err)
		}
	}
}

func TestRequestsThatShareAConnectionAreNamed(t *testing.T) {
	for _, c := range []struct {
		name         string
		conn, stream uint64 // of the second; the first has 1 and 1
		named        bool
	}{{"two calls", 1, 3, true}, {"two items of a stream", 1, 1, false}, {"two connections", 2, 3, false}} {
		b := windowtest.New(t)
		p := b.Start("p", 1)
		p.Add(abi.Record{Kind: abi.Deliver, FD: 3, Conn: 1, Stream: 1 << 32, Data: []byte("Book")})
		p.Add(abi.Record{Kind: abi.Deliver, FD: 2 + int32(c.conn), Conn: c.conn, Stream: c.stream<<32 + 1, Data: []byte("Book")})
		if inspect.SharesConnections(whole(t, inspect.New(b.Window()))) != c.named {
			t.Errorf("%s: named is not %v", c.name, c.named)
		}
	}
}
