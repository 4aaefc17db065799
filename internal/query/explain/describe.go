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

	"golang.org/x/sync/errgroup"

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

// summarize fills in what a cause's summary and rival are by the recording alone.
func (e *explainer) summarize(c *cure, cause *Cause) {
	cause.Summary = fmt.Sprintf("The symptom goes if %s (%v) at least %v later.", inWords(&c.Event), c.ID, c.least)
	if len(cause.RerunFlags) > 2 {
		cause.Summary += fmt.Sprintf(" The request that reports it (%v) is delayed too, so that it still comes after that work.", e.story.Alarm.ID)
	}
	if own, rival := staleReads(e.story, c.Step); own != nil {
		cause.Summary, cause.Rival = own.inWords(rival)+" "+cause.Summary, &rival.write.ID
	}
}

// describe adds the rest, and the sources.
func (e *explainer) describe(ctx context.Context, c *cure, cause *Cause) (err error) {
	alarm := []*inspect.Event{&e.story.Symptoms[0]}
	if own, rival := staleReads(e.story, c.Step); own != nil {
		cause.Sources, err = e.sources(ctx, [][]*inspect.Event{{&own.read.Event}, {&rival.write.Event}, alarm})
		return err
	}
	shown := [][]*inspect.Event{e.actionsFrom(c.Step)}
	rival, err := e.rivalOf(ctx, c)
	if err != nil {
		return err
	} else if rival != nil {
		cause.Rival, shown = &rival.ID, append(shown, e.actionsFrom(rival))
		cause.Summary += fmt.Sprintf(" That puts it after %s (%v), which in the recording it beat by %v.", inWords(&rival.Event), rival.ID, rival.Time.Sub(c.Time).Round(100*time.Microsecond))
	}
	cause.Sources, err = e.sources(ctx, append(shown, alarm))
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

// rivalOf returns the first event that a cure's least delay passes and a shorter one does not; or else the last that it passes, unless half that delay does too; or nil. It prefers one in the same service.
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
		passed := s.Time.After(c.Time.Add(c.tooShort/2)) && !s.Time.After(end) && s.Kind != inspect.Output && (isTimer(c.Step) || !slices.Contains(s.Starts, c.Starts[0]))
		settled := rival != nil && local(rival) && rival.Kind == inspect.Send && rival.Time.After(c.Time.Add(c.tooShort-rerun.ModelError))
		if passed && !settled && (rival == nil || local(s) || !local(rival)) && slices.ContainsFunc(again, stays) {
			rival = s
		}
	}
	if rival != nil && rival.Reply && rival.Kind == inspect.Send { // its request says more, if the delay passes that too
		if i := slices.IndexFunc(e.story.Steps, func(s verdict.Step) bool { return s.ID == rival.Starts[0] && s.Time.After(c.Time) }); i >= 0 {
			rival = &e.story.Steps[i]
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
	switch {
	case e.Protocol != "" && e.Kind == inspect.Send:
		return fmt.Sprintf("%s sends %s to %s", e.Process, what, e.Protocol)
	case e.Protocol != "":
		return fmt.Sprintf("%s hears from %s about %s", e.Process, e.Protocol, what)
	case what == "":
		what = "a message"
	case e.Reply:
		what = "the reply to " + what
	}
	if e.Kind == inspect.Send {
		return fmt.Sprintf("%s sends %s to %s", e.Process, what, e.Peer)
	}
	return fmt.Sprintf("%s gets %s from %s", e.Process, what, e.Peer)
}

// sources returns the source line of the first event in each group that has one.
func (e *explainer) sources(ctx context.Context, groups [][]*inspect.Event) ([]Source, error) {
	found := make([]*Source, len(groups))
	workers := 1
	if e.Scoped { // its processes replay by themselves, so there is memory for all at once
		workers = len(groups)
	}
	var running errgroup.Group
	running.SetLimit(workers)
	for i, events := range groups {
		running.Go(func() (err error) {
			found[i], err = e.firstSource(ctx, events)
			return err
		})
	}
	err, all := running.Wait(), []Source{}
	for _, s := range found {
		if s != nil && !slices.ContainsFunc(all, func(other Source) bool { return other.Event == s.Event }) {
			all = append(all, *s)
		}
	}
	return all, err
}

// firstSource returns nil if no event has one.
func (e *explainer) firstSource(ctx context.Context, events []*inspect.Event) (*Source, error) {
	stepper, err := e.Window.NewStepper()
	if err != nil {
		return nil, err
	}
	defer stepper.Close()
	for _, event := range events {
		if !event.Segment.IsExact() {
			continue
		}
		stack, err := stackAt(ctx, stepper, event.ID)
		if err != nil && !errors.Is(err, core.ErrStripped) {
			return nil, err
		}
		if i := slices.IndexFunc(stack, isOwn); i >= 0 {
			return &Source{event.ID, inWords(event), stack[i]}, nil
		}
	}
	return nil, nil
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
