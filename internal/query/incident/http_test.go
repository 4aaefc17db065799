package incident

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/httpwire"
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

// A mutex in one replica keeps apart the rivals that share it, and no others.
func TestABuildNeverPassesBecauseItsRivalsAreSpreadOtherwise(t *testing.T) {
	for seed := range uint64(200) {
		rng, inc, services := rand.New(rand.NewPCG(seed, 0)), new(Incident), map[string]string{}
		for i := range 2 + rng.IntN(3) {
			inc.Processes, services[fmt.Sprint(i)] = append(inc.Processes, Process{Command: rerun.Command{Name: fmt.Sprint(i), Service: "desk"}}), "desk"
		}
		rivals := 2 + rng.IntN(2)
		spread := func() (r *run, races bool) {
			r = &run{Account: &verdict.Account{InStory: map[format.EventID]bool{{}: true}}, services: services}
			for range rivals {
				name := fmt.Sprint(rng.IntN(len(services)))
				r.Said = append(r.Said, inspect.Message{Event: inspect.Event{Process: name, Kind: inspect.Deliver, Method: new("POST /buy")}})
				races = races || name != r.Said[0].Process
			}
			return r, races
		}
		recorded, racedLive := spread()
		played, races := spread()
		inc.Baseline.Spreads = inc.spreadsOf(recorded)
		if doubt := inc.gathered(played); racedLive && !races && doubt == "" || inc.gathered(recorded) != "" {
			t.Errorf("seed %d: the doubt is %q", seed, doubt)
		}
	}
}

func TestALaterRequestNamesTheIDThatThisRunMadeUp(t *testing.T) {
	for _, form := range []string{"200 OK\n\nID", "200 OK\nSet-Cookie: basket=ID; Path=/\n\n", "303 See Other\nLocation: /baskets/ID\n\n"} {
		inc := Incident{Requests: []Request{{Text: "POST /open\n\n", Reply: strings.ReplaceAll(form, "ID", "b111")}, {Text: "POST /checkout\nCookie: basket=b111\n\n"}}}
		reply, _ := parse(strings.ReplaceAll(form, "ID", "b222"))
		if sent := string(inc.words(1, []*httpwire.Message{reply})); !strings.Contains(sent, "basket=b222") {
			t.Errorf("after %q it sends %q", form, sent)
		}
	}
}

func TestACompressedRequestIsSentAsItCame(t *testing.T) {
	inc := Incident{Requests: []Request{
		{Text: "POST /open\n\n", Reply: "200 OK\n\nb111"},
		{Text: "POST /pay\nContent-Encoding: gzip\nContent-Length: 6\n\nbasket b111"},
	}}
	inc.Requests[1].keepEncoded([]byte("signed"))
	for id, body := range map[string]string{"b111": "signed", "b222": "\x1f\x8b"} {
		reply, _ := parse("200 OK\n\n" + id)
		sent, ok := httpwire.ParseRequest(inc.words(1, []*httpwire.Message{reply}))
		if !ok || sent.Header.Get("Content-Encoding") != "gzip" || !strings.HasPrefix(string(sent.Body), body) {
			t.Errorf("after the id %s it sends %+v", id, sent)
		}
	}
}

func TestAnEditedBodyLeavesNoCopyOfTheOldOne(t *testing.T) {
	inc := Incident{Requests: []Request{{Text: "POST /login\nContent-Encoding: gzip\n\npassword=secret"}}}
	r := &inc.Requests[0]
	r.keepEncoded([]byte("secret, compressed"))
	r.Text = strings.Replace(r.Text, "secret", "hidden", 1)
	if sent, _ := httpwire.ParseRequest(inc.words(0, nil)); strings.Contains(string(r.Encoded), "secret") || !strings.HasPrefix(string(sent.Body), "\x1f\x8b") {
		t.Errorf("it keeps %q, and sends %q", r.Encoded, sent.Body)
	}
}
