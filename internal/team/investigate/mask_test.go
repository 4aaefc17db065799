package investigate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/team/answer"
)

const secret = "hunter2"

// ownFields are the only strings of the engines' answers that a masked one may repeat. docs/server.md lists them.
var ownFields = []string{
	"Event.Process", "Event.Peer", "Span.Process", "Span.Peer", "Gap.Process", "Gap.Host", "Gap.Cluster", "History.Absent", "Frame.File", "Cause.RerunFlags",
}

// constants are the values of the types that are no free text.
var constants = map[reflect.Type][]any{
	reflect.TypeFor[inspect.Kind]():       {inspect.Send, inspect.Deliver, inspect.Output, inspect.Fault},
	reflect.TypeFor[protocols.Protocol](): {protocols.Protocol(""), protocols.Protocol("redis")},
	reflect.TypeFor[verdict.Verdict]():    {verdict.Cured, verdict.Inconclusive},
	reflect.TypeFor[causal.Relation]():    {causal.Before, causal.Unknown},
	reflect.TypeFor[format.Level]():       {format.LevelMessages, format.LevelMissing},
	reflect.TypeFor[format.EventID]():     {must.Get(format.ParseEventID(anEvent))},
	reflect.TypeFor[time.Time]():          {time.Unix(1e9, 0)},
}

// plant puts the secret in every string of a value but ownFields, so a field that is added to an engine's answer is tried too.
func plant(v reflect.Value, field string, random *rand.Rand, depth int) {
	if values := constants[v.Type()]; values != nil {
		v.Set(reflect.ValueOf(values[random.IntN(len(values))]))
		return
	}
	const deepest = 12
	switch kind := v.Kind(); {
	case depth > deepest:
	case kind == reflect.String && slices.Contains(ownFields, field):
		v.SetString("desk")
	case kind == reflect.String:
		v.SetString([]string{secret, "GET /" + secret, secret + " /", "/" + secret}[random.IntN(4)])
	case kind == reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case kind == reflect.Pointer && (v.Type().Elem().Name() == "Doubt" || v.Type().Elem().Name() == "Trace" || random.IntN(4) > 0): // lists hold no nil
		v.Set(reflect.New(v.Type().Elem()))
		plant(v.Elem(), field, random, depth+1)
	case kind == reflect.Slice:
		n := random.IntN(5)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			plant(v.Index(i), field, random, depth+1)
		}
	case kind == reflect.Struct:
		for f, value := range v.Fields() {
			if f.IsExported() && f.Tag.Get("json") != "-" {
				plant(value, v.Type().Name()+"."+f.Name, random, depth+1)
			}
		}
	}
}

func TestAMaskedAnswerHoldsNothingThatAServiceMayHaveWritten(t *testing.T) {
	for seed := range uint64(8) {
		s, random := newStage(t), rand.New(rand.NewPCG(seed, 0))
		s.with(func() { s.pinError = errors.New(secret) })
		all, told := []string{""}, map[string]bool{}
		ask := func(operation string, question args, prints any, code int) string {
			plant(reflect.ValueOf(prints).Elem(), "", random, 0)
			s.with(func() {
				s.play = func(_ context.Context, _ string, stdout, stderr io.Writer) int {
					fmt.Fprintf(stderr, "found: %s\nreprise: %[1]s\n", secret)
					must.Do(t, json.NewEncoder(stdout).Encode(prints))
					return code
				}
			})
			a := s.ask(admin, operation, question)
			text := must.Get(a.Page(1, 0))
			if (a.State == answer.Done) != (code == 0) {
				t.Fatalf("seed %d: with every right, %s gives %s", seed, operation, text)
			}
			told[operation] = told[operation] || strings.Contains(text, secret)
			all = append(all, a.ID, a.Investigation)
			return a.ID
		}
		window := ask("history", args{"text": secret}, new(trace.Story), 3)
		for range 4 {
			window = ask("history", args{"text": secret}, new(inspect.History), 0)
			ask("trace", args{"window": window, "event": anEvent}, new(trace.Trace), 0)
			ask("why", args{"window": window, "event": anEvent, "other": anEvent}, new(answer.Relation), 0)
			cause := ask("explain", args{"window": window, "symptom": "card " + secret}, new(explain.Explanation), 0)
			ask("rerun", args{"window": cause, "delay": anEvent + "=1s"}, new(verdict.Outcome), 0)
			ask("rerun", args{"window": cause, "delay": anEvent + "=1s"}, new(verdict.Outcome), 1+random.IntN(5))
		}
		ask("rerun", args{"window": window, "drop": anEvent}, new(rerun.Report), 0)
		if !told["history"] || !told["explain"] || !told["rerun"] || !told["trace"] {
			t.Fatalf("seed %d: with every right, the secret is told only by %v", seed, told)
		}

		said := make(chan struct{})
		s.with(func() {
			s.play = func(ctx context.Context, _ string, _, stderr io.Writer) int {
				fmt.Fprintf(stderr, "The story has %s.\nfound in the hosts' caches: %[1]s\n", secret)
				close(said)
				<-ctx.Done()
				return 1
			}
		})
		all = append(all, must.Get(s.Ask(t.Context(), admin, "history", []byte(`{"text": "order-0001"}`), Manner{})).ID)
		<-said
		for _, id := range all {
			a := must.Get(s.Ask(t.Context(), reader, "show", must.Get(json.Marshal(args{"id": id})), Manner{Results: true}))
			if text := string(must.Get(json.Marshal(a))); strings.Contains(strings.ToLower(text), secret) {
				t.Fatalf("seed %d: %s", seed, text)
			}
		}

		must.Do(t, s.outcomes.Remove(window))
		if _, err := s.try(reader, "show", args{"id": window}); reasonOf(err) != answer.Broken || strings.Contains(err.Error(), s.Dir) {
			t.Errorf("an error of the server's own is given as %v", err)
		}
	}
}
