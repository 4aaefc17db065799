package incident

import "testing"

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
