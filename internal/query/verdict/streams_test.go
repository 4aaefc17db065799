package verdict

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
)

func heard(about string, messages ...inspect.Message) *run {
	r := newRun(nil, 0)
	for i := range messages {
		r.hear(&messages[i], Predicate{alarmed.Symptom, about})
	}
	return r
}

func TestASymptomInAStreamIsOfItsOwnRecordAndTime(t *testing.T) {
	alarm, body := alarmed.Symptom.String(), "200 OK\nContent-Type: text/event-stream\n\n"
	feed := inspect.Message{Event: inspect.Event{Kind: inspect.Send, Reply: true, Method: new("GET /feed")}, Body: &body}
	for at, part := range []string{"data: " + alarm + " SHP-7\n\n", "data: booked SHP-1\n\n", "data: " + alarm, " SHP-1\n\n"} {
		feed.Later = append(feed.Later, inspect.LaterPart{Event: inspect.Event{Record: abi.Record{Time: int64(at + 1)}}, Offset: len(body)})
		body += part
	}
	r := heard("SHP-1", feed)
	if len(r.symptoms) != 1 || r.symptoms[0].Record.Time != 3 || len(r.unrelated) != 1 {
		t.Fatalf("the story's symptoms are %v, and the others %v", r.symptoms, r.unrelated)
	}
	rerun := newRun(nil, 3)
	if rerun.inherit(r); len(rerun.symptoms) > 0 {
		t.Error("a rerun takes a symptom that came after its change from the recording")
	}
}

func TestEveryRecordOfARequestIsOfTheStoryThatItsHeadNames(t *testing.T) {
	body := "POST /manifest?id=SHP-1\n\nfirst\n"
	upload := inspect.Message{Event: inspect.Event{Kind: inspect.Send, Method: new("POST /manifest")}, Body: &body, Later: []inspect.LaterPart{{Offset: len(body)}}}
	body += alarmed.Symptom.String() + "\n"
	if r := heard("SHP-1", upload); len(r.symptoms) != 1 {
		t.Errorf("the story's symptoms are %v, and the others %v", r.symptoms, r.unrelated)
	}
}

func TestASymptomInMaskedFramesIsMatched(t *testing.T) {
	write := inspect.Message{Event: inspect.Event{Kind: inspect.Send, Method: new("")}, Body: new(`\x81\x8f`), Unframed: alarmed.Symptom.String() + " SHP-1"}
	if r := heard("SHP-1", write); len(r.symptoms) != 1 {
		t.Errorf("the symptoms are %v", r.symptoms)
	}
}

func TestAReplyOnASharedStreamIsTheStorysOnlyIfItAnswersThat(t *testing.T) {
	// s is the story's request, o another's, a dot a reply, and ! one with the symptom.
	for items, want := range map[string][]int{
		"o.s!": {1, 0, 0}, "o.s.o!": {0, 0, 1}, "o.so!.": {0, 1, 0}, "s.o!": {1, 0, 0},
		"o.s.!": {0, 1, 0}, "o..s.o.!.": {0, 1, 0}, "o.s!..": {0, 1, 0}, "o.!s.": {0, 0, 1},
	} {
		var messages []inspect.Message
		for place, c := range items {
			body := map[rune]string{'s': "SHP-1", 'o': "SHP-7", '.': "booked", '!': alarmed.Symptom.String()}[c]
			e := inspect.Event{Kind: inspect.Deliver, Method: new("/desk/Book"), Reply: c == '.' || c == '!', Record: abi.Record{Stream: uint64(place)}}
			messages = append(messages, inspect.Message{Event: e, Body: &body})
		}
		r := heard("SHP-1", messages...)
		if got := []int{len(r.symptoms), len(r.unplaced), len(r.unrelated)}; !slices.Equal(got, want) {
			t.Errorf("%s has %v symptoms of the story, of either and of others; want %v", items, got, want)
		}
	}
}
