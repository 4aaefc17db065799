package verdict

import (
	"regexp"
	"slices"
	"sort"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
)

// One stream can carry many stories: an HTTP reply of server-sent events, or a gRPC call that requests share.
//
// Invariant: a match is dated by the part in which it passed, and is the story's only for what its own record holds or answers.

// matchesIn returns the symptoms in a message, given the texts of its body.
func matchesIn(m *inspect.Message, texts []string, pattern *regexp.Regexp) (found []symptom) {
	if m.Unframed != "" && pattern.MatchString(m.Unframed) {
		return []symptom{{m.Event, m.Unframed}}
	}
	if len(m.Later) > 0 {
		return matchesInParts(m, pattern)
	}
	for _, text := range texts {
		if text != "" && pattern.MatchString(text) {
			found = append(found, symptom{m.Event, text})
		}
	}
	return found
}

// matchesInParts divides a body into records, which end where a part ends with a line. Any other part goes on in the next.
// The head of a message is with its first record.
func matchesInParts(m *inspect.Message, pattern *regexp.Regexp) (found []symptom) {
	body, ends := *m.Body, []int{0}
	for _, part := range m.Later {
		isHead := !m.Part && part.Offset == strings.Index(body, "\n\n")+2
		if part.Offset > 0 && part.Offset < len(body) && body[part.Offset-1] == '\n' && !isHead && isOfRecords(m) {
			ends = append(ends, part.Offset)
		}
	}
	ends = append(ends, len(body))
	add := func(at int, text string) {
		event := m.Event
		if i := sort.Search(len(m.Later), func(i int) bool { return m.Later[i].Offset > at }); i > 0 {
			event = m.Later[i-1].Event
		}
		found = append(found, symptom{event, text})
	}
	for i, begins := range ends[:len(ends)-1] {
		record := body[begins:ends[i+1]]
		if match := pattern.FindStringIndex(record); match != nil {
			add(begins+match[0], record)
		}
	}
	if match := pattern.FindStringIndex(body); match != nil && len(found) == 0 { // it runs from one record into another
		add(match[0], body)
	}
	return found
}

// headOf returns the head of a message that has one, and a body in parts.
func headOf(m *inspect.Message) string {
	if m.Part || len(m.Later) == 0 {
		return ""
	}
	head, _, _ := strings.Cut(*m.Body, "\n\n")
	return head
}

// isOfRecords reports whether a body may be a stream of records. One whose head gives its length is a single document.
func isOfRecords(m *inspect.Message) bool {
	return !strings.Contains(headOf(m), "\nContent-Length: ")
}

// An item is a request or a reply of a gRPC call.
type item struct {
	channel
	time           int64
	isReply, opens bool
	inStory        bool // of a request
}

func isItem(m *inspect.Message) bool {
	return !m.Part && m.Method != nil && strings.HasPrefix(*m.Method, "/")
}

// turns are the requests of one call, as far as its replies need them.
type turns struct {
	owned         bool   // the story opened it
	story, others bool   // whose requests it has had
	unanswered    []bool // whether each is the story's, if every request has one reply
	surplus       bool   // it has had more replies than requests, so that their order does not say what each answers
	// byOrder are the matches that were given to the story, or to others, by that order alone.
	byOrder []symptom
}

// take notes an item. Of a reply, it reports whether it surely answers the story, and whether it only may.
func (r *run) take(i item) (inStory, mayBe bool) {
	r.items = append(r.items, i)
	t := r.turns[i.channel]
	if t == nil || i.opens {
		t = &turns{owned: i.opens && i.inStory}
		r.turns[i.channel] = t
	}
	if !i.isReply {
		t.unanswered, t.story, t.others = append(t.unanswered, i.inStory), t.story || i.inStory, t.others || !i.inStory
		return false, false
	}
	story, others := slices.Contains(t.unanswered, true), slices.Contains(t.unanswered, false)
	if t.surplus = t.surplus || len(t.unanswered) == 0; t.surplus {
		story, others = t.story, t.others
		r.unplace(t.byOrder)
		t.byOrder = nil
	} else {
		t.unanswered = t.unanswered[1:]
	}
	return t.owned || story && !others, story && others
}

// notePlaced remembers a match that lacks the story's text, in a reply that take has placed.
func (r *run) notePlaced(c channel, found symptom) {
	if t := r.turns[c]; t != nil && !t.owned && t.story && t.others {
		t.byOrder = append(t.byOrder, found)
	}
}

func (r *run) unplace(matches []symptom) {
	for _, match := range matches {
		is := func(s symptom) bool { return s.ID == match.ID && s.Record.Time == match.Record.Time }
		r.symptoms, r.unrelated, r.unplaced = slices.DeleteFunc(r.symptoms, is), slices.DeleteFunc(r.unrelated, is), append(r.unplaced, match)
	}
}

// unplacedMatch objects if a run's only matches are replies that may be to the story or to another.
func (e *experiment) unplacedMatch() *objection {
	for _, r := range []*run{e.recorded, e.changed} {
		if len(r.symptoms) == 0 && len(r.unplaced) > 0 {
			return &objection{
				why:    "It is not known whether " + quote(r.unplaced[0]) + " answers the story's request or another's, since they share a stream",
				remedy: "leave out --about, or give it text that the symptom has",
			}
		}
	}
	return nil
}
