package inspect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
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
		races, err := racesOf(in, slices.DeleteFunc(whole(t, in), func(m inspect.Message) bool { return m.Process != "keeper" || m.Kind != inspect.Deliver }))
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
	if races, err := racesOf(in, whole(t, in)); err != nil || len(races) > 0 {
		t.Errorf("got %+v, %v", races, err)
	}
}

func racesOf(in *inspect.Inspector, history []inspect.Message) ([]inspect.Race, error) {
	found, err := in.Races(history)
	return found.Races, err
}

// Every peer is outside, so only the process's own events can order two deliveries.
func TestRacesWithTheOutside(t *testing.T) {
	rpc := func(kind abi.Kind, flags abi.Flags) func(conn, stream uint64) abi.Record {
		return func(conn, stream uint64) abi.Record {
			return abi.Record{Kind: kind, Flags: flags, FD: int32(conn), Conn: conn, Stream: stream << 32, Data: []byte("Book")}
		}
	}
	request, answer, call, reply := rpc(abi.Deliver, 0), rpc(abi.Send, abi.Reply), rpc(abi.Send, 0), rpc(abi.Deliver, abi.Reply)
	write := func(conn uint64) abi.Record { return abi.Record{Kind: abi.Write, Op: 1, FD: 9, Conn: conn, Result: 1} }
	read := func(conn uint64) abi.Record {
		return abi.Record{Kind: abi.Read, Flags: abi.Kept, FD: 9, Conn: conn, Result: 1, Data: pieces([]byte("x"))}
	}
	for name, c := range map[string]struct {
		events  []abi.Record
		asked   map[int]int // reads that answer a store's operation, and the writes of those
		want    []string    // the places of each pair, and whether a delay can flip it
		untried bool
	}{
		"a query comes between":        {events: []abi.Record{request(3, 1), write(9), request(4, 1)}, want: []string{"0 2 true"}},
		"a call comes between":         {events: []abi.Record{request(3, 1), call(5, 1), request(4, 1)}, want: []string{"0 2 true"}},
		"the first was answered":       {events: []abi.Record{request(3, 1), call(5, 1), reply(5, 1), answer(3, 1), request(4, 1)}, untried: true},
		"another request was answered": {events: []abi.Record{request(5, 1), request(3, 1), answer(5, 1), request(4, 1)}, want: []string{"0 1 true", "1 3 true"}, untried: true},
		"two calls on one connection":  {events: []abi.Record{request(3, 1), request(3, 3)}, want: []string{"0 1 true"}},
		"two items of one stream":      {events: []abi.Record{request(3, 1), request(3, 1)}},
		"replies to calls in parallel": {events: []abi.Record{call(3, 1), call(3, 3), reply(3, 1), write(9), reply(3, 3)}, want: []string{"2 4 true"}},
		"replies to calls in turn":     {events: []abi.Record{call(3, 1), reply(3, 1), call(4, 1), reply(4, 1)}},
		"a broker's records":           {events: []abi.Record{read(9), read(9)}, want: []string{"0 1 false"}},
		"a store's answers":            {events: []abi.Record{request(3, 1), write(9), read(9), read(9)}, asked: map[int]int{2: 1, 3: 1}},
		"datagrams":                    {events: []abi.Record{read(0), read(0)}, want: []string{"0 1 true"}},
	} {
		b := windowtest.New(t)
		p := b.Start("p", 1)
		for _, r := range c.events {
			p.Add(r)
		}
		in := inspect.New(b.Window())
		history := slices.DeleteFunc(whole(t, in), func(m inspect.Message) bool { return m.Method == nil })
		for i, m := range history {
			history[i].Links = must.Get(in.Link([]inspect.Event{m.Event}))[0]
		}
		for read, write := range c.asked {
			history[read].SetAskedAt(history[write].ID.Seq)
		}
		found := must.Get(in.Races(history))
		var got []string
		for _, r := range found.Races {
			got = append(got, fmt.Sprint(r.First.ID.Seq-history[0].ID.Seq, r.Second.ID.Seq-history[0].ID.Seq, r.Flip > 0))
			if !r.Unsure || r.Doubt == "" {
				t.Errorf("%s: %v and %v are said to have raced for sure", name, r.First.ID, r.Second.ID)
			}
		}
		if !slices.Equal(got, c.want) || len(found.Untried) > 0 != c.untried {
			t.Errorf("%s: the races are %q, and not %q; untried: %q", name, got, c.want, found.Untried)
		}
	}
}

func TestRacesNamesAStoreThatTwoProcessesWroteTo(t *testing.T) {
	f := newSkewed(t)
	f.start("us", 0).dial("10.0.0.1:41000", "10.0.0.8:5432").write("claim")
	f.start("eu", 0).dial("10.0.0.2:41000", "10.0.0.8:5432").write("claim")
	in := f.whole().Inspector
	if found := must.Get(in.Races(whole(t, in))); len(found.Untried) != 1 || !strings.Contains(found.Untried[0], "eu, us to outside 10.0.0.8:5432") {
		t.Errorf("got %+v", found)
	}
}

func TestRacesNamesAStoreThatOnlyTheStorysOtherMessagesWentTo(t *testing.T) {
	f := newSkewed(t)
	f.start("us", 0).dial("10.0.0.1:41000", "10.0.0.8:11211").write("set coat")
	f.start("eu", 0).dial("10.0.0.2:41000", "10.0.0.8:11211").write("get coat")
	in := f.whole().Inspector
	story := whole(t, in)
	for _, history := range [][]inspect.Message{nil, story} {
		found := must.Get(in.Races(history))
		if found.NoteUntried(history, story); len(found.Untried) != 1 || !strings.Contains(found.Untried[0], "eu, us to outside 10.0.0.8:11211") {
			t.Errorf("of a history of %d events: %+v", len(history), found)
		}
	}
}

func TestALaterPartOfAReplyFollowsWhatItsHeadFollows(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("p", 1)
	for _, r := range []abi.Record{
		{Kind: abi.Deliver, FD: 3, Conn: 3},
		{Kind: abi.Send, FD: 5, Conn: 5},
		{Kind: abi.Deliver, FD: 5, Conn: 5, Flags: abi.Reply},
		{Kind: abi.Deliver, FD: 4, Conn: 4},
		{Kind: abi.Deliver, FD: 5, Conn: 5, Flags: abi.Reply},
	} {
		r.Data = []byte("GET /feed")
		p.Add(r)
	}
	in := inspect.New(b.Window())
	history := slices.DeleteFunc(whole(t, in), func(m inspect.Message) bool { return m.Method == nil })
	call, head, unrelated, part := &history[1], &history[2], &history[3], &history[4]
	head.RequestedAt = &call.ID
	part.Part, part.Links = true, inspect.Links{BegunAt: &head.ID}
	races := slices.DeleteFunc(must.Get(racesOf(in, history)), func(r inspect.Race) bool { return r.Second.ID != part.ID })
	if len(races) != 1 || races[0].First.ID != unrelated.ID {
		t.Errorf("the part races with %d deliveries, and not just with the unrelated request", len(races))
	}
}
