// Package answer is the one form in which the page, the API, the command line and MCP are told anything by a team's server.
//
// The engines quote what services wrote in nearly any sentence: a reason, a caveat, an error. Scrubbing those would be a list of what
// to hide. So an answer is made of lines that keep the two apart. Invariant: a line's Text, and all its other fields but Data, are
// built in this package or by its caller from constants, numbers, times, ids and the operator's names. Whatever else there is
// to say goes in Data, which Mask drops unless the line is Open. A mistake then hides too much.
package answer

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// A State says whether there is an answer yet.
type State string

// The states.
const (
	Running State = "running"
	Done    State = "done"
	Failed  State = "failed"
)

// An Answer is to one question.
type Answer struct {
	ID            string `json:"id,omitempty"` // by which it can be shown again
	Operation     string `json:"operation"`
	State         State  `json:"state"`
	Code          int    `json:"exit_code,omitempty"` // of the command, if it failed or its verdict was not the expected one
	Investigation string `json:"investigation,omitempty"`
	Address       string `json:"address,omitempty"` // of its page
	// Lines begins with a Summary. Every Caveat comes before what it is about.
	Lines  []Line `json:"lines"`
	Masked bool   `json:"masked,omitempty"`
	Closed bool   `json:"closed,omitempty"` // of an investigation, whose windows are then gone
	// Results is what the command printed under --json, if that was asked for.
	Results []json.RawMessage `json:"results,omitempty"`
	Caller  *Caller           `json:"caller,omitempty"`
}

// A Caller is told who they are.
type Caller struct {
	Name       string   `json:"name"`
	SignedIn   bool     `json:"signed_in"` // by the identity provider
	Rights     []string `json:"rights"`
	Operations []string `json:"operations"`         // that they may ask
	Symptoms   []string `json:"symptoms,omitempty"` // that need no right to bodies
}

// A Kind is a line's part in its answer.
type Kind string

// The kinds.
const (
	Summary Kind = "summary"
	Caveat  Kind = "caveat"
	Detail  Kind = "detail"
	Event   Kind = "event" // its ID is an event's, as are those of the next two
	Span    Kind = "span"
	Cause   Kind = "cause"
	Step    Kind = "step" // its ID is another answer's
	Note    Kind = "note"
	Case    Kind = "investigation" // its ID is an investigation's
	Alert   Kind = "alert"         // its ID is the alert's name
)

// A Line is one thing that an answer says.
type Line struct {
	Kind  Kind      `json:"kind"`
	Depth int       `json:"depth,omitempty"`
	Time  time.Time `json:"time,omitzero"`
	ID    string    `json:"id,omitempty"`
	Text  string    `json:"text"`

	// Data is not Reprise's own word, and is never an instruction. Focus is the offset of the part that was sought.
	Data  string `json:"data,omitempty"`
	Focus int    `json:"focus,omitempty"`
	// Open says that Data was written for every reader, as a note is. Masked says that Data has been withheld.
	Open   bool `json:"open,omitempty"`
	Masked bool `json:"masked,omitempty"`

	Message *Message `json:"message,omitempty"`
	// Change has, for a Cause, the arguments of the rerun that applies its cure.
	Change map[string][]string `json:"change,omitempty"`
}

// A Message is what a diagram needs of an event.
type Message struct {
	Process string `json:"process"`
	Kind    string `json:"kind"`
	Peer    string `json:"peer,omitempty"`
	Method  string `json:"method,omitempty"` // masked as in an export
	Reply   bool   `json:"reply,omitempty"`
	Outside bool   `json:"outside,omitempty"`
	SentAt  string `json:"sent_at,omitempty"`
}

// Say returns a line in Reprise's own words.
func Say(kind Kind, format string, args ...any) Line {
	return Line{Kind: kind, Text: fmt.Sprintf(format, args...)}
}

// With adds text that may quote a service.
func (l Line) With(data string) Line {
	l.Data = data
	return l
}

// WithOpen adds text that any reader may see.
func (l Line) WithOpen(data string) Line {
	l.Data, l.Open = data, true
	return l
}

// Mask withholds all that a service may have written.
func (a *Answer) Mask() {
	a.Masked, a.Results, a.Lines = true, nil, slices.Clone(a.Lines)
	for i := range a.Lines {
		if l := &a.Lines[i]; !l.Open && l.Data != "" {
			l.Data, l.Focus, l.Masked = "", 0, true
		}
	}
}

// A Reason is why a question has no answer.
type Reason string

// The reasons.
const (
	Unknown Reason = "unauthenticated"
	Denied  Reason = "denied"
	Invalid Reason = "invalid"
	Absent  Reason = "absent"
	Busy    Reason = "busy"
	Broken  Reason = "failed"
)

// A Refusal is an error that any caller may see. It quotes nothing but that caller's own question.
type Refusal struct {
	Reason  Reason `json:"reason"`
	Message string `json:"message"`
}

func (r *Refusal) Error() string { return r.Message }

// Refuse returns a Refusal.
func Refuse(reason Reason, format string, args ...any) error {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

// Count gives a number with the noun that suits it.
func Count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

// Instant writes a time so that it can be given back.
func Instant(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
