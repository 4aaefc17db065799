package incident

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
)

func TestARecordedReplyIsAGuessForARequestWithOtherHeaders(t *testing.T) {
	const recorded = "POST /charge\nAuthorization: a\nTraceparent: 1\n\n"
	inc := &Incident{Files: map[string]*File{localZone: {}}}
	for asked, isGuess := range map[string]bool{
		recorded: false,
		"POST /charge\nAuthorization: a\nTraceparent: 2\nUser-Agent: go\n\n": false,
		"POST /charge\nAuthorization: a\nIdempotency-Key: ORD-1\n\n":         true,
		"POST /charge\nAuthorization: b\n\n":                                 true,
		"POST /charge\n\n":                                                   true,
	} {
		request, _ := parse(asked)
		if reply := inc.newStub([]Call{{Text: recorded, Reply: "200 OK\n\n"}}, "").answer(request, 0); (reply.Guess != "") != isGuess {
			t.Errorf("%q gets the guess %q", asked, reply.Guess)
		}
	}
}

func TestRivalsThatNowShareAReplicaDoNotPass(t *testing.T) {
	inc := &Incident{Processes: []Process{{Command: rerun.Command{Name: "a", Service: "desk"}}, {Command: rerun.Command{Name: "b", Service: "desk"}}}}
	servedBy := func(processes ...string) *run {
		r := &run{Account: &verdict.Account{InStory: map[format.EventID]bool{{}: true}}, services: map[string]string{"a": "desk", "b": "desk"}}
		for _, name := range processes {
			r.Said = append(r.Said, inspect.Message{Event: inspect.Event{Process: name, Kind: inspect.Deliver, Method: new("POST /buy")}})
		}
		return r
	}
	inc.Baseline.Spreads = inc.spreadsOf(servedBy("a", "b"))
	if swapped, one, shared := inc.gathered(servedBy("b", "a")), inc.gathered(servedBy("a")), inc.gathered(servedBy("a", "a")); swapped != "" || one != "" || shared == "" {
		t.Errorf("the doubts are %q if they swap, %q if only one comes, and %q if both reach one", swapped, one, shared)
	}
}
