package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestARequestIsNotGivenTheReplyOfItsRetry(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("server", 1)
	request := abi.Record{Kind: abi.Deliver, FD: 7, Stream: 2 << 32, Data: []byte("POST /book")}
	reply := request
	reply.Kind, reply.Flags = abi.Send, abi.Reply
	p.Add(request) // its client gives up, and comes back on a connection with the same descriptor
	retry, answer := p.Add(request), p.Add(reply)

	in := inspect.New(b.Window())
	links, err := in.Link(allEvents(t, in, inspect.Query{Kinds: []inspect.Kind{inspect.Send, inspect.Deliver}}))
	switch {
	case err != nil:
		t.Fatal(err)
	case links[0].RepliedAt != nil:
		t.Errorf("the first request is said to be answered at %v", links[0].RepliedAt)
	case links[1].RepliedAt == nil || links[1].RepliedAt.Seq != answer.Seq || links[2].RequestedAt == nil || links[2].RequestedAt.Seq != retry.Seq:
		t.Errorf("the retry and its reply have the links %+v", links[1:])
	}
}
