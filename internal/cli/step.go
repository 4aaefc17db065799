package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

const stepHelp = `  n, next [N]       go forward in this process       N, Next [N]   in any process
  b, back [N]       go back in this process          B, Back [N]   in any process
  f, follow         go to this message's receiver, or its sender
  r, reply          go to this request's reply, or this reply's request
  g, go EVENT       go to an event
  p, print EXPR     show the value of a Go expression
  s, stacks         show the goroutines
  q, quit           an empty line repeats the last command`

func stepCommand(a *app) *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "step WINDOW [EVENT]",
		Short: "Walk through a window, forwards and backwards, with the real processes to look at",
		Long: `Step starts at EVENT, or at the window's first event, and reads commands from its input.
An event has the same state whichever way it is reached. With --json, each answer is one line.

` + stepHelp,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			given, err := a.open(args[0])
			if err != nil {
				return err
			}
			walker, end, err := a.walkerOf(cmd.Context(), given, all)
			if err != nil {
				return err
			}
			defer end()
			if err := walker(cmd.Context(), beginning, strings.Join(args[1:], "")); err != nil {
				return err
			}
			return a.commandLoop(cmd.Context(), cmd.InOrStdin(), walker)
		},
	}
	// This stops at what a process read from the kernel too. It is off because those events bury the messages; use
	// it to study one process. It has no gain to measure. See journal/stopping.md.
	cmd.Flags().BoolVar(&all, "all", false, "stop at every kind of event: clock readings, system calls and the rest")
	return cmd
}

// A walk is one interactive session of the step command.
type walk struct {
	*app
	given        *window.Window
	in           *inspect.Inspector // of that, or of its extension that holds the current event
	logs         *inspect.Inspector // of a window that has every log, once that has been needed
	doneWithLogs func() error       // see everyLog
	played       *window.Window     // that has its process
	stepper      *inspect.Stepper
	release      func() // of that
	kinds        []inspect.Kind
	at           inspect.Event
	asLive       inspect.Certainty // of the memory there
}

// A walker carries out one command of a session.
type walker func(ctx context.Context, command, argument string) error

// beginning is the command that starts a session, at an event or at the window's first. No line can be read as it.
const beginning = " "

// newWalk begins a session in this process. It is nowhere yet, and must be closed.
func (a *app) newWalk(ctx context.Context, given *window.Window, allKinds bool) (w *walk, err error) {
	if given, err = a.orderedLogs(ctx, given); err != nil {
		return nil, err
	}
	w = &walk{app: a, given: given, in: inspect.New(given), played: given, kinds: inspect.UsualKinds}
	if allKinds {
		w.kinds = nil
	}
	w.stepper, w.release, err = a.stepperOf(ctx, given, given)
	return w, err
}

func (w *walk) close() {
	w.release()
	_ = w.dropLogs() // each reader has asked for its failure
}

// dropLogs frees the window that has every log, and returns its failure to fetch, if any.
func (w *walk) dropLogs() error {
	if w.logs == nil {
		return nil
	}
	w.logs = nil
	return w.doneWithLogs()
}

func (w *walk) begin(ctx context.Context, event string) error {
	if w.label(w.given.Manifest); event != "" {
		return w.do(ctx, "go", event)
	}
	var first format.EventID
	err := w.inEveryLog(ctx, w.given.From, func(logs *inspect.Inspector) error {
		scan := inspect.Scan{Window: logs.Window, Processes: logs.Processes}
		for s, r := range scan.Records(logs.From, logs.To) {
			first = s.Process.Event(r.Seq)
			return nil
		}
		return cmp.Or(scan.Err, errors.New("the window has no events"))
	})
	if err != nil {
		return err
	}
	return w.move(ctx, first, false)
}

func (a *app) commandLoop(ctx context.Context, input io.Reader, do walker) error {
	// Reading apart lets an interrupt end the wait for a line.
	lines := make(chan string)
	go func() {
		defer close(lines)
		for s := bufio.NewScanner(input); s.Scan(); {
			select {
			case lines <- strings.TrimSpace(s.Text()):
			case <-ctx.Done():
				return
			}
		}
	}()
	for last := "next"; ; {
		fmt.Fprint(a.stderr, "(step) ")
		select {
		case <-ctx.Done():
			return nil
		case line, ok := <-lines:
			if !ok || line == "q" || line == "quit" {
				return nil
			}
			last = cmp.Or(line, last)
		}
		command, argument, _ := strings.Cut(last, " ")
		if err := do(ctx, command, strings.TrimSpace(argument)); err != nil && a.json {
			if err := a.printJSON(map[string]string{"error": err.Error()}); err != nil {
				return err
			}
		} else if err != nil {
			fmt.Fprintln(a.stderr, err)
		}
	}
}

func (w *walk) do(ctx context.Context, command, argument string) error {
	var to format.EventID
	var err error
	switch command {
	case beginning:
		return w.begin(ctx, argument)
	case "n", "next", "N", "Next", "b", "back", "B", "Back", "f", "follow", "r", "reply":
		to, err = w.destination(ctx, command[0], argument)
	case "g", "go":
		to, err = format.ParseEventID(argument)
		err = task.Mistake(err)
	case "p", "print", "s", "stacks":
		return w.look(command[0] == 'p', argument)
	default:
		return task.Mistake(errors.New("the commands are:\n" + stepHelp))
	}
	if err != nil {
		return err
	}
	return w.move(ctx, to, command[0] == 'N' || command[0] == 'B')
}

// destination returns the event that a command leads to, by its first letter. In a lazy window, a step
// across processes or out of the segment could pass over events, so it is taken in all the logs.
func (w *walk) destination(ctx context.Context, letter byte, argument string) (format.EventID, error) {
	to, err := w.step(w.in, w.at, letter, argument)
	inSegment := err == nil && to.Life == w.at.ID.Life && w.at.Segment.Process.Segment(to.Seq) == w.at.Segment
	if !w.given.IsLazy() || err == nil && letter == 'f' || inSegment && letter != 'N' && letter != 'B' {
		return to, err
	}
	var near int64
	if letter == 'N' || letter == 'B' {
		near = w.at.Record.Time
	}
	err = w.inEveryLog(ctx, near, func(in *inspect.Inspector) error {
		at, err := in.Event(w.at.ID)
		if err == nil {
			to, err = w.step(in, at, letter, argument)
		}
		return err
	})
	return to, err
}

// inEveryLog calls a function with a window that has every log. If near is not 0, it will read every process's at that time.
func (w *walk) inEveryLog(ctx context.Context, near int64, read func(*inspect.Inspector) error) error {
	if w.logs == nil {
		logs, done, err := w.everyLog(ctx, w.given)
		if err != nil {
			return err
		}
		w.logs, w.doneWithLogs = inspect.New(logs), done
	}
	var err error
	if near != 0 {
		err = w.logs.WillRead(w.logs.Processes, near-second, near+second)
	}
	if err == nil {
		err = read(w.logs)
	}
	if w.logs.FetchError() != nil { // the next command begins afresh
		return w.dropLogs()
	}
	return err
}

// markOrder marks an event that the stored order has led to, as a list of every process would.
func (w *walk) markOrder(ctx context.Context, e *inspect.Event) error {
	return w.inEveryLog(ctx, 0, func(in *inspect.Inspector) error {
		listed, err := in.Event(e.ID)
		if err == nil {
			err = in.MarkOrder(&listed)
		}
		e.OrderUncertain, e.WaitedFrom = listed.OrderUncertain, listed.WaitedFrom
		return err
	})
}

func (w *walk) step(in *inspect.Inspector, at inspect.Event, letter byte, argument string) (_ format.EventID, err error) {
	defer func() { err = task.Mistake(err) }() // it only reads logs, and damage to those is never taken for one
	if letter == 'f' || letter == 'r' {
		return follow(in, at, letter == 'r')
	}
	count, err := strconv.Atoi(cmp.Or(argument, "1"))
	if err != nil || count < 1 {
		return format.EventID{}, fmt.Errorf("%q is not a number of events", argument)
	}
	if letter == 'b' || letter == 'B' {
		count = -count
	}
	return in.Neighbour(at, inspect.Step{Count: count, Across: letter == 'N' || letter == 'B', Kinds: w.kinds})
}

func follow(in *inspect.Inspector, at inspect.Event, reply bool) (format.EventID, error) {
	links, err := in.Link([]inspect.Event{at})
	if err != nil {
		return format.EventID{}, err
	}
	to, what := cmp.Or(links[0].SentAt, links[0].DeliveredAt), "other end"
	if reply {
		to, what = cmp.Or(links[0].RepliedAt, links[0].RequestedAt), "reply or request"
	}
	switch {
	case to != nil:
		return *to, nil
	case at.Peer == "":
		return format.EventID{}, fmt.Errorf("%v is not a message: its kind is %s", at.ID, at.Kind)
	}
	return format.EventID{}, fmt.Errorf("the window has no %s for this message, whose peer is %s", what, at.Peer)
}

// enter changes to the window that holds an event.
func (w *walk) enter(ctx context.Context, id format.EventID) error {
	holder, played, err := w.playing(ctx, w.given, id)
	if err != nil || holder.Hash == w.in.Hash && played.Hash == w.played.Hash {
		return err
	}
	if _, err := holder.Locate(id); err != nil {
		return err
	}
	if w.env != nil { // another session may have the next one, and be waiting for this
		w.release()
		w.release = func() {}
	}
	stepper, release, err := w.stepperOf(ctx, holder, played)
	if err != nil {
		return err
	}
	w.release()
	w.in, w.played, w.stepper, w.release = inspect.New(holder), played, stepper, release
	return nil
}

func (w *walk) move(ctx context.Context, to format.EventID, byStoredOrder bool) error {
	if err := w.enter(ctx, to); err != nil {
		return err
	}
	state, err := w.stepper.Visit(ctx, to)
	if err == nil && byStoredOrder {
		err = w.markOrder(ctx, &state.Event.Event)
	}
	if err != nil {
		return err
	}
	w.at, w.asLive = state.Event.Event, state.AsLive
	if w.json {
		return w.printJSON(state)
	}
	w.printState(state)
	return nil
}

func (w *walk) look(evaluate bool, expression string) error {
	process, err := w.stepper.Core()
	if err != nil {
		return err
	}
	if evaluate {
		value, err := process.Evaluate(expression, 0)
		if err == nil && w.json {
			return w.printJSON(struct {
				core.Value
				AsLive inspect.Certainty `json:"as_live"`
			}{value, w.asLive})
		} else if err == nil {
			w.printValue(value, w.asLive)
		}
		return task.Mistake(err)
	}
	goroutines, err := process.Goroutines()
	if err == nil && w.json {
		return w.printJSON(map[string]any{"goroutines": goroutines})
	} else if err == nil {
		w.printGoroutines(goroutines)
	}
	return err
}
