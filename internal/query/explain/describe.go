package explain

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A Source is the line of a service's own code that made an event.
type Source struct {
	Event format.EventID `json:"event"`
	What  string         `json:"what"`
	core.Frame
}

// describe fills in a cause's summary, rival and sources.
func (e *explainer) describe(ctx context.Context, c *cure, cause *Cause) (err error) {
	cause.Summary = fmt.Sprintf("The symptom goes if %s (%v) at least %v later.", inWords(&c.Event), c.ID, c.least)
	shown := [][]*inspect.Event{e.actionsFrom(c.Step)}
	rival, err := e.rivalOf(ctx, c)
	if err != nil {
		return err
	} else if rival != nil {
		cause.Rival, shown = &rival.ID, append(shown, e.actionsFrom(rival))
		cause.Summary += fmt.Sprintf(" That puts it after %s (%v), which in the recording it beat by %v.", inWords(&rival.Event), rival.ID, rival.Time.Sub(c.Time).Round(100*time.Microsecond))
	}
	cause.Sources, err = e.sources(ctx, append(shown, []*inspect.Event{&e.story.Symptoms[0]}))
	return err
}

// actionsFrom returns the first few sends and outputs of a step's work, from that step on. A delivery or a timer has
// none of the service's code on its stack, and nor has a pool's ping.
func (e *explainer) actionsFrom(from *verdict.Step) (actions []*inspect.Event) {
	const few = 3
	for i, s := range e.story.Steps {
		acts := s.Kind == inspect.Send || s.Kind == inspect.Output
		if acts && s.Starts[0] == from.Starts[0] && s.ID.Seq >= from.ID.Seq && len(actions) < few {
			actions = append(actions, &e.story.Steps[i].Event)
		}
	}
	return actions
}

// rivalOf returns the first event that a cure's least delay passes and a shorter one does not; or else the last that it passes, or nil. It prefers one in the same service.
// The event must keep its time in the last rerun; one that moves or goes comes of the delayed message.
func (e *explainer) rivalOf(ctx context.Context, c *cure) (rival *verdict.Step, err error) {
	cured, err := window.Open(e.Output)
	if err != nil {
		return nil, err
	}
	end, slack := c.Time.Add(c.least+rerun.ModelError), max(c.least/4, rerun.ModelError)
	again, err := inspect.New(cured).Slice(ctx, cured.Processes, c.Record.Time, end.Add(slack).UnixMicro(), math.MaxInt32)
	local := func(s *verdict.Step) bool { return s.Segment.Process.Service == c.Segment.Process.Service }
	for i := range e.story.Steps {
		s := &e.story.Steps[i]
		stays := func(m inspect.Message) bool {
			return inWords(&m.Event) == inWords(&s.Event) && m.Time.Sub(s.Time).Abs() <= slack
		}
		passed := s.Time.After(c.Time) && !s.Time.After(end) && s.Kind != inspect.Output && (isTimer(c.Step) || !slices.Contains(s.Starts, c.Starts[0]))
		settled := rival != nil && local(rival) && rival.Kind == inspect.Send && rival.Time.After(c.Time.Add(c.tooShort-rerun.ModelError))
		if passed && !settled && (rival == nil || local(s) || !local(rival)) && slices.ContainsFunc(again, stays) {
			rival = s
		}
	}
	return rival, err
}

func inWords(e *inspect.Event) string {
	switch e.Kind {
	case inspect.Output:
		return e.Process + " prints a line"
	case inspect.Send, inspect.Deliver:
	default:
		return fmt.Sprintf("a %s fires in %s", e.Kind, e.Process)
	}
	what := *e.Method
	if what == "" {
		what = "a message"
	} else if e.Reply {
		what = "the reply to " + what
	}
	if e.Kind == inspect.Send {
		return fmt.Sprintf("%s sends %s to %s", e.Process, what, e.Peer)
	}
	return fmt.Sprintf("%s gets %s from %s", e.Process, what, e.Peer)
}

// sources returns the source line of the first event in each group that has one.
func (e *explainer) sources(ctx context.Context, groups [][]*inspect.Event) ([]Source, error) {
	stepper, err := e.Window.NewStepper()
	if err != nil {
		return nil, err
	}
	defer stepper.Close()
	all := []Source{}
	for _, events := range groups {
		for _, event := range events {
			if !event.Segment.IsExact() || slices.ContainsFunc(all, func(s Source) bool { return s.Event == event.ID }) {
				continue
			}
			stack, err := stackAt(ctx, stepper, event.ID)
			if err != nil && !errors.Is(err, core.ErrStripped) {
				return nil, err
			}
			if i := slices.IndexFunc(stack, isOwn); i >= 0 {
				all = append(all, Source{event.ID, inWords(event), stack[i]})
				break
			}
		}
	}
	return all, nil
}

// stackAt returns the stack of the goroutine that made an event, or nil if none did.
func stackAt(ctx context.Context, stepper *inspect.Stepper, id format.EventID) ([]core.Frame, error) {
	if _, err := stepper.Go(ctx, id); err != nil {
		return nil, err
	}
	process, err := stepper.Core()
	if err != nil {
		return nil, err
	}
	goroutines, err := process.Goroutines()
	if err != nil || len(goroutines) == 0 || goroutines[0].State != "running" {
		return nil, err
	}
	return goroutines[0].Stack, nil
}

// isOwn reports whether a frame is neither generated, nor of the standard library, nor of the shim, nor of a module that the service depends on.
func isOwn(f core.Frame) bool {
	folder, name := path.Split(f.Function)
	name, _, _ = strings.Cut(name, ".")
	pkg := folder + name
	first, _, _ := strings.Cut(pkg, "/")
	standard := !strings.Contains(first, ".") && (strings.HasSuffix(path.Dir(f.File), "/src/"+pkg) || path.Dir(f.File) == pkg) || pkg == "runtime"
	return !standard && !strings.Contains(f.File, "@v") && !strings.Contains(f.File, "/vendor/") && !strings.HasSuffix(f.File, ".pb.go") &&
		!strings.HasPrefix(pkg, "reprise.dev/reprise/") && !strings.HasPrefix(pkg, "google.golang.org/grpc") && path.Ext(f.File) == ".go"
}
