package investigate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/window"
)

// Pulls and faults have rights of their own, which cover all that their answers say.

// stepIn begins a step in an investigation, or in none.
func (c *call) stepIn(investigation string) (step, error) {
	st := c.newStep()
	if _, found := c.investigations.get(investigation); investigation != "" && !found {
		return st, noSuch(investigation)
	}
	st.Investigation = investigation
	return st, nil
}

type pullQuestion struct {
	noMore
	From          string `json:"from,omitempty" jsonschema:"RFC 3339"`
	To            string `json:"to,omitempty"`
	Around        string `json:"around,omitempty"`
	Length        string `json:"length,omitempty"`
	Last          string `json:"last,omitempty"`
	Wait          string `json:"wait,omitempty"`
	Process       list   `json:"process,omitempty"`
	Partial       bool   `json:"partial,omitempty"`
	AcceptAbsent  list   `json:"accept-absent,omitempty"`
	Reads         bool   `json:"reads,omitempty"`
	Part          string `json:"part,omitempty"`
	FleetTime     bool   `json:"fleet-time,omitempty"`
	Investigation string `json:"investigation,omitempty"`
}

type pulled struct {
	From, To time.Time
	State    string
	Bytes    int64
	Absent   []string
	Missing  []window.Gap
}

func (q *pullQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepIn(q.Investigation)
	if err := cmp.Or(err, checkDurations(q.Length, q.Last, q.Wait)); err != nil {
		return nil, err
	}
	flags, moment, err := q.span(ctx, c)
	if err != nil {
		return nil, err
	}
	flags = slices.Concat(flags, flag("length", q.Length), flag("process", q.Process...), flag("accept-absent", q.AcceptAbsent...), flag("part", q.Part),
		option("partial", q.Partial), option("reads", q.Reads), flag("output", c.folder(st.ID)))
	return c.start(ctx, command{step: st, moment: moment, args: commandLine("pull", flags), tell: telling(func(st *step, p *pulled) []answer.Line {
		return slices.Concat(
			[]answer.Line{answer.Say(answer.Summary, "A %s window from %s to %s, of %.1f MB.", p.State, answer.Instant(p.From), answer.Instant(p.To), float64(p.Bytes)/1e6)},
			answer.Lacks(p.Absent, p.Missing),
			[]answer.Line{answer.Say(answer.Detail, "Until %s, its zip file is at %s%s", answer.Instant(st.At.Add(keepPulled)), c.URL+DownloadPath, st.ID)})
	})})
}

// sealWait is the command's own default for a span that ends now.
const sealWait = "15s"

// span returns the flags that give a pull's time, which is fixed now, since the command may wait long for its turn.
// The moment is zero unless that time is counted from the present.
func (q *pullQuestion) span(ctx context.Context, c *call) (flags []string, moment time.Time, err error) {
	for name, text := range map[string]string{"from": q.From, "to": q.To, "around": q.Around} {
		if text == "" {
			continue
		}
		at, err := parseTime(text)
		if err != nil {
			return nil, moment, err
		}
		flags = append(flags, flag(name, at.Format(time.RFC3339Nano))...)
	}
	if q.Last == "" || len(flags) > 0 { // the command refuses both together
		return slices.Concat(flags, flag("last", q.Last), flag("wait", q.Wait), option("fleet-time", q.FleetTime)), moment, nil
	}
	length, _ := quantity.Duration(q.Last) // it has been checked
	if length == 0 || q.Part != "" {
		return nil, moment, invalid("last must be more than zero, and a part needs from and to")
	}
	moment, err = c.Fleet.Now(ctx)
	return slices.Concat(flag("from", moment.Add(-length).Format(time.RFC3339Nano)), flag("to", moment.Format(time.RFC3339Nano)),
		flag("wait", cmp.Or(q.Wait, sealWait)), option("fleet-time", true)), moment, err
}

// DownloadPath, and then the id of a pull, is where a server gives its window.
const DownloadPath = "/api/download/"

// A downloadQuestion asks whether a pull's window is there to be had.
type downloadQuestion struct {
	noMore
	ID string `json:"id"`
}

func (q *downloadQuestion) answer(_ context.Context, c *call) (*answer.Answer, error) {
	st, found := c.steps.get(q.ID)
	if !found || st.Operation != "pull" || st.State != answer.Done {
		return nil, noSuch(q.ID)
	}
	if _, err := os.Stat(c.folder(st.ID)); err != nil {
		return nil, answer.Refuse(answer.Absent, "the window of %s has been deleted; pull it again", st.ID)
	}
	return &answer.Answer{ID: st.ID, Lines: []answer.Line{answer.Say(answer.Summary, "It is ready.")}}, nil
}

// Download returns a function that writes the window of a pull, as a zip file. Any error is an *answer.Refusal.
func (s *Service) Download(ctx context.Context, p access.Person, id string) (func(io.Writer) error, error) {
	question, _ := json.Marshal(map[string]string{"id": id}) // strings always encode
	a, err := s.Ask(ctx, p, "download", question, Manner{})
	if err != nil {
		return nil, err
	}
	return func(w io.Writer) error { return window.ArchiveTo(w, s.folder(a.ID)) }, nil
}

type applyQuestion struct {
	noMore
	Faults        string `json:"faults" jsonschema:"the YAML of a file of faults"`
	Investigation string `json:"investigation,omitempty"`
}

func (q *applyQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepIn(q.Investigation)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp("", "faults-*.yaml")
	if err != nil {
		return nil, err
	}
	remove := func() { _ = os.Remove(file.Name()) } // it holds only what the audit log does
	_, err = file.WriteString(q.Faults)
	if err := errors.Join(err, file.Close()); err != nil {
		remove()
		return nil, err
	}
	return c.start(ctx, command{step: st, args: commandLine("fault apply", nil, file.Name()), tell: tellFaults("Applied"), done: remove, unqueued: true})
}

type listQuestion struct{ noMore }

func (*listQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	return c.start(ctx, command{step: c.newStep(), args: commandLine("fault list", nil), tell: tellFaults("In force"), unqueued: true})
}

type clearQuestion struct{ noMore }

func (*clearQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	return c.start(ctx, command{step: c.newStep(), args: commandLine("fault clear", nil), tell: tellFaults("Cleared"), unqueued: true})
}

// tellFaults passes on all that the command says, since any of it may be that a fault has not taken, or has not ended.
func tellFaults(what string) func(*step, []json.RawMessage, string) ([]answer.Line, error) {
	return func(_ *step, results []json.RawMessage, stderr string) ([]answer.Line, error) {
		lines := []answer.Line{answer.Say(answer.Summary, "%s: %s.", what, answer.Count(len(results), "fault", "faults"))}
		if stderr != "" {
			lines = append(lines, answer.Say(answer.Caveat, "The command warns:").With(stderr))
		}
		for _, result := range results {
			lines = append(lines, answer.Say(answer.Detail, "A fault:").With(string(result)))
		}
		return lines, nil
	}
}
