package investigate

import (
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// An Operation is a sort of question. Its name and its arguments are those of the command, where there is one.
type Operation struct {
	Name, Description string
	Needs             access.Rights // at the least
	Question          reflect.Type
	// Changes says that it does more than keep its own answer: it changes the live fleet, a pin, or what others see.
	Changes bool

	shared bool // it is offered only by a team's server
	anyone bool // it needs only a name, and tells nothing of the fleet
	polled bool // pages repeat it, so the audit log has it once a minute
	urgent bool // it is done even if the audit log cannot be written
}

// A question is the arguments of an operation.
type question interface {
	// needs returns what these arguments need beyond what their operation does, or the zero need.
	needs(*call) need
	answer(context.Context, *call) (*answer.Answer, error)
}

// A need is some rights, and the words for a refusal.
type need struct {
	rights      access.Rights
	why, advice string
}

const seeAll = access.Read | access.Bodies

// Operations lists them all.
var Operations []*Operation

func init() { // the questions refer to this list
	Operations = []*Operation{
		{
			Name: "history", Needs: access.Read, Question: reflect.TypeFor[historyQuestion](),
			Description: "Start here. Lists every message and log line that holds some text, in causal order. Search for a log line, and then for the id in it. Its answer's id is the window for the other tools.",
		},
		{
			Name: "trace", Needs: access.Read, Question: reflect.TypeFor[traceQuestion](),
			Description: "Shows the whole request that an event belongs to, as a tree of calls.",
		},
		{
			Name: "state", Needs: seeAll, Question: reflect.TypeFor[stateQuestion](),
			Description: "Shows a process's goroutines, or the values of Go expressions, just before an event.",
		},
		{
			Name: "why", Needs: access.Read, Question: reflect.TypeFor[whyQuestion](),
			Description: "Says whether one event happened before another, and through which messages.",
		},
		{
			Name: "explain", Needs: access.Read, Question: reflect.TypeFor[explainQuestion](),
			Description: "Searches for the delays that cure a symptom, and gives each race with its source lines. Only a CONFIRMED cause is proved.",
		},
		{
			Name: "rerun", Needs: access.Read, Question: reflect.TypeFor[rerunQuestion](),
			Description: "Runs the recording again with a message late, early or lost, and gives a verdict on a symptom. Nothing live is touched. Its answer's id is a window too.",
		},
		{
			Name: "show", Question: reflect.TypeFor[showQuestion](), polled: true,
			Description: "Shows an earlier answer, and waits for one that is running. Also shows an investigation or, with no id, lists those and the alerts.",
		},
		{
			Name: "cancel", Question: reflect.TypeFor[cancelQuestion](), Changes: true,
			Description: "Stops a question that is running.",
		},
		{
			Name: "open", Needs: access.Read, Question: reflect.TypeFor[openQuestion](), shared: true, Changes: true,
			Description: "Opens a shared investigation of a time or an alert, and keeps that time from expiring.",
		},
		{
			Name: "note", Needs: access.Read, Question: reflect.TypeFor[noteQuestion](), shared: true, Changes: true,
			Description: "Adds a note to an investigation. Notes are never masked, so quote no private data.",
		},
		{
			Name: "close", Needs: access.Read, Question: reflect.TypeFor[closeQuestion](), shared: true, Changes: true,
			Description: "Lets an investigation's time expire. Its answers and notes stay.",
		},
		{
			Name: "pull", Needs: access.Pull, Question: reflect.TypeFor[pullQuestion](), shared: true,
			Description: "Makes a copy of a sealed window, to download.",
		},
		{
			Name: "fault_apply", Needs: access.Inject, Question: reflect.TypeFor[applyQuestion](), shared: true, Changes: true,
			Description: "Injects faults into LIVE services.",
		},
		{
			Name: "fault_list", Needs: access.Inject, Question: reflect.TypeFor[listQuestion](), shared: true,
			Description: "Lists the live faults.",
		},
		{
			Name: "fault_clear", Needs: access.Inject, Question: reflect.TypeFor[clearQuestion](), shared: true, Changes: true, urgent: true,
			Description: "Ends every live fault.",
		},
		{Name: "whoami", Question: reflect.TypeFor[whoQuestion](), anyone: true},
		{Name: "download", Needs: access.Pull, Question: reflect.TypeFor[downloadQuestion](), shared: true},
	}
}

// Find returns nil if there is no such operation.
func Find(name string) *Operation {
	if i := slices.IndexFunc(Operations, func(op *Operation) bool { return op.Name == name }); i >= 0 {
		return Operations[i]
	}
	return nil
}

// noMore is part of each question whose arguments never need more than their operation does.
type noMore struct{}

func (noMore) needs(*call) need { return need{} }

// A list also takes one string in JSON.
type list []string

func (l *list) UnmarshalJSON(text []byte) error {
	var one string
	if len(text) > 0 && text[0] == '"' && json.Unmarshal(text, &one) == nil {
		*l = list{one}
		return nil
	}
	return json.Unmarshal(text, (*[]string)(l))
}

// A word also takes a list of one string in JSON, as a cause's Change has it.
type word string

func (w *word) UnmarshalJSON(text []byte) error {
	var all list
	if err := json.Unmarshal(text, &all); err != nil {
		return err
	}
	*w = word(strings.Join(all, ",")) // the command refuses more than one
	return nil
}

type whoQuestion struct{ noMore }

func (*whoQuestion) answer(_ context.Context, c *call) (*answer.Answer, error) {
	caller := &answer.Caller{Name: c.by.Name, SignedIn: c.by.Subject != "", Rights: c.by.Rights.Names(), Operations: []string{}}
	for _, op := range Operations {
		if c.offers(op) && c.by.Rights.Has(op.Needs) && (op.anyone || c.by.Rights != access.None) {
			caller.Operations = append(caller.Operations, op.Name)
		}
	}
	if c.by.Rights.Has(access.Read) {
		caller.Symptoms = c.Probes.Symptoms
	}
	return &answer.Answer{Caller: caller, Lines: []answer.Line{answer.Say(answer.Summary, "You are %s, with the rights %v.", caller.Name, caller.Rights)}}, nil
}
