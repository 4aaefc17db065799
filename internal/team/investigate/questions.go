package investigate

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/window"
)

// These are the questions about what was recorded. Each becomes one command line, in which a caller's text is only ever
// the value in --flag=value, or an argument after "--".

// flag returns a flag for each value that is not empty.
func flag(name string, values ...string) (flags []string) {
	for _, v := range values {
		if v != "" {
			flags = append(flags, "--"+name+"="+v)
		}
	}
	return flags
}

// option returns a flag that has no value, if it is set.
func option(name string, set bool) []string {
	if !set {
		return nil
	}
	return []string{"--" + name}
}

func commandLine(name string, flags []string, arguments ...string) []string {
	return slices.Concat(strings.Fields(name), flags, []string{"--"}, arguments)
}

func invalid(format string, args ...any) error { return answer.Refuse(answer.Invalid, format, args...) }

// eventForm is what the name of a process may be, so an id that has it is safe to repeat as Reprise's own word.
var eventForm = regexp.MustCompile(`^[\w.-]+$`)

func checkEvents(ids ...string) error {
	const longestEvent = 300
	for _, id := range ids {
		if _, err := format.ParseEventID(id); err != nil || len(id) > longestEvent || !eventForm.MatchString(id) {
			return invalid("%.100q is not an event's id, which looks like booking-us-1.3fa9c2.48211; a history has them in brackets", id)
		}
	}
	return nil
}

func checkDurations(texts ...string) error {
	for _, text := range texts {
		if d, err := quantity.Duration(text); text != "" && (err != nil || d < 0) {
			return invalid("%.40q is not a length of time, such as 30s", text)
		}
	}
	return nil
}

// stepOf begins a step that asks about the window of an earlier one.
func (c *call) stepOf(id string) (step, error) {
	st := c.newStep()
	earlier, j, found := c.standing(id)
	switch {
	case id == "":
		return st, invalid("window is missing: give the id of a history's answer")
	case !found && c.OwnFiles:
		w, err := window.Open(id)
		if err != nil {
			return st, answer.Refuse(answer.Absent, "that is neither the id of an answer nor a window's folder: %.300s", err.Error())
		}
		st.Derived, st.Lacking = w.Derived != "", len(answer.Lacks(w.Absent, w.Missing)) > 0
		st.Path, err = filepath.Abs(id)
		return st, err
	case !found || !c.by.Rights.Has(earlier.needs()):
		return st, noSuch(id)
	case j != nil:
		return st, answer.Refuse(answer.Busy, "%s is still running; show it, to wait for it", id)
	case earlier.State != answer.Done || earlier.Holder+earlier.Path == "" || earlier.Operation == "pull":
		return st, invalid("%s has no window; give the id of a history that did not fail", id)
	}
	st.Investigation, st.source = earlier.Investigation, earlier.source
	st.Derived = st.Derived || earlier.Operation == "rerun"
	if _, err := os.Stat(c.folderOf(st.source)); err != nil {
		return st, answer.Refuse(answer.Absent, "the window of %s has been deleted, as when its investigation is closed or the server's disk is full; ask for the history again", id)
	}
	return st, nil
}

// needsToProbe is what it takes to look for some texts and a symptom, any of which may be empty.
func (c *call) needsToProbe(text, symptom string) need {
	switch {
	case text != "" && !c.Probes.AllowsText(text):
		return need{seeAll, "a search for that text", "; without it, search for an id of a form that the server's searchable_ids lists"}
	case symptom != "" && !c.Probes.AllowsSymptom(symptom):
		return need{seeAll, "that symptom", fmt.Sprintf("; without it, give one of %q", c.Probes.Symptoms)}
	}
	return need{}
}

type historyQuestion struct {
	Text          string `json:"text" jsonschema:"exact text: an id, or part of a log line"`
	Around        string `json:"around,omitempty" jsonschema:"roughly when: RFC 3339, or '5m ago'; default now"`
	Within        string `json:"within,omitempty" jsonschema:"how far from then to look; default 10m"`
	Gap           string `json:"gap,omitempty" jsonschema:"time to keep around the story; default 5s"`
	Window        string `json:"window,omitempty" jsonschema:"search this window, such as a rerun, and not the fleet"`
	Investigation string `json:"investigation,omitempty"`
	Thorough      bool   `json:"thorough,omitempty" jsonschema:"also replay what a caveat says was skipped; slow"`
	Decoded       bool   `json:"decoded,omitempty"`
	FleetTime     bool   `json:"fleet-time,omitempty"`
}

func (q *historyQuestion) flags() []string {
	return slices.Concat(option("thorough", q.Thorough), option("decoded", q.Decoded))
}

// timeOfStory returns the time that later questions about a history may read. It has some events.
func (q *historyQuestion) timeOfStory(h *inspect.History) span {
	const usualMargin = time.Minute
	gap, _ := quantity.Duration(q.Gap) // it has been checked, or is empty
	byTime := func(a, b inspect.Message) int { return a.Time.Compare(b.Time) }
	margin := max(usualMargin, 2*gap)
	return span{slices.MinFunc(h.Events, byTime).Time.Add(-margin), slices.MaxFunc(h.Events, byTime).Time.Add(margin)}
}

func (q *historyQuestion) needs(c *call) need { return c.needsToProbe(q.Text, "") }

func (q *historyQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	if q.Text == "" {
		return nil, invalid("text is missing: give an id, or part of a log line")
	}
	if err := checkDurations(q.Within, q.Gap); err != nil {
		return nil, err
	}
	cmd := command{tell: telling(func(st *step, h *inspect.History) []answer.Line {
		st.Lacking = st.Lacking || len(answer.Lacks(h.Absent, h.Missing)) > 0
		lines := answer.OfHistory(h)
		if q.Window == "" && st.Investigation != "" && len(h.Events) > 0 {
			if err := c.cover(st.Investigation, q.timeOfStory(h)); err != nil {
				lines = slices.Insert(lines, 1, answer.Say(answer.Caveat, "Its time is NOT PINNED, and may expire.").With(err.Error()))
			}
		}
		return lines
	})}
	var err error
	if q.Window != "" {
		err = q.inWindow(c, &cmd)
	} else {
		err = q.inFleet(ctx, c, &cmd)
	}
	if err != nil {
		return nil, err
	}
	cmd.Text, cmd.Symptom, cmd.About = q.Text, "", ""
	return c.start(ctx, cmd)
}

func (q *historyQuestion) inWindow(c *call, cmd *command) (err error) {
	if q.Around+q.Within+q.Gap != "" {
		return invalid("all of a window is searched, so leave out around, within and gap")
	}
	if cmd.step, err = c.stepOf(q.Window); err == nil {
		cmd.args = commandLine("history", q.flags(), c.folderOf(cmd.source), q.Text)
	}
	return err
}

func (q *historyQuestion) inFleet(ctx context.Context, c *call, cmd *command) error {
	around, err := parseTime(q.Around)
	if err != nil {
		return err
	}
	cmd.step = c.newStep()
	cmd.Holder = cmd.ID
	flags, within, isFleets := append(q.flags(), flag("output", c.folder(cmd.ID))...), q.Within, q.FleetTime
	if c.Fleet != nil || q.Investigation != "" {
		in, err := c.investigationFor(ctx, q.Investigation, around, q.FleetTime)
		if err != nil {
			return err
		}
		if q.Around == "" && q.Investigation != "" {
			around = in.Around
		} else if !q.FleetTime {
			around = around.Add(in.Offset)
		}
		if around.Before(in.From) || around.After(in.To) {
			return invalid("that time is outside %s, which is from %s to %s; leave out investigation", in.ID, answer.Instant(in.From), answer.Instant(in.To))
		}
		cmd.Investigation, isFleets = in.ID, true
		within = cmp.Or(within, min(in.Around.Sub(in.From), widestSearch).String())
	}
	cmd.args = commandLine("history", slices.Concat(flags, option("fleet-time", isFleets), flag("around", around.Format(time.RFC3339Nano)), flag("within", within), flag("gap", q.Gap)), q.Text)
	return nil
}

type traceQuestion struct {
	noMore
	Window string `json:"window"`
	Event  string `json:"event"`
}

func (q *traceQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepOf(q.Window)
	if err := cmp.Or(err, checkEvents(q.Event)); err != nil {
		return nil, err
	}
	st.Asked = "the request of " + q.Event
	return c.start(ctx, command{
		step: st, args: commandLine("trace", nil, c.folderOf(st.source), q.Event),
		tell: telling(func(_ *step, t *trace.Trace) []answer.Line { return answer.OfTrace(t) }),
	})
}

type stateQuestion struct {
	noMore
	Window    string `json:"window"`
	Event     string `json:"event"`
	Print     list   `json:"print,omitempty" jsonschema:"Go expressions, as in Delve"`
	Goroutine int64  `json:"goroutine,omitempty" jsonschema:"whose local variables to use"`
}

func (q *stateQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepOf(q.Window)
	if err := cmp.Or(err, checkEvents(q.Event)); err != nil {
		return nil, err
	}
	st.Asked = "the memory at " + q.Event
	return c.start(ctx, command{
		step: st, args: commandLine("state", append(flag("print", q.Print...), fmt.Sprint("--goroutine=", q.Goroutine)), c.folderOf(st.source), q.Event),
		tell: telling(func(_ *step, m *answer.Memory) []answer.Line { return answer.OfMemory(m) }),
	})
}

type whyQuestion struct {
	Window string `json:"window"`
	Event  string `json:"event"`
	Other  string `json:"other"`
	About  string `json:"about,omitempty"`
}

func (q *whyQuestion) needs(c *call) need { return c.needsToProbe(q.About, "") }

func (q *whyQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepOf(q.Window)
	if err := cmp.Or(err, checkEvents(q.Event, q.Other)); err != nil {
		return nil, err
	}
	return c.start(ctx, command{
		step: st, args: commandLine("why", flag("about", q.About), c.folderOf(st.source), q.Event, q.Other),
		tell: telling(func(_ *step, r *answer.Relation) []answer.Line { return answer.OfRelation(q.Event, q.Other, r) }),
	})
}

// A predicate is what a rerun or a search for causes is to judge.
type predicate struct {
	Symptom string `json:"symptom,omitempty" jsonschema:"a regular expression for the bad log line or message"`
	About   string `json:"about,omitempty" jsonschema:"count only symptoms that hold this id"`
	Traffic word   `json:"traffic,omitempty" jsonschema:"story (quick) or all"`
}

// needsOn also counts the symptom that a question would take from an earlier step, which may be someone else's.
func (p *predicate) needsOn(c *call, window string) need {
	earlier, _ := c.steps.get(window)
	return c.needsToProbe(p.About, cmp.Or(p.Symptom, earlier.Symptom))
}

// flags returns those of a step's symptom and story. Only a question that gives no symptom takes them from the step that it follows.
func (p *predicate) flags(c *call, st *step) ([]string, error) {
	if p.Symptom != "" {
		if _, err := regexp.Compile(p.Symptom); err != nil {
			return nil, invalid("symptom: %.300s", err.Error())
		}
		st.Symptom, st.About = p.Symptom, ""
	}
	st.About = cmp.Or(p.About, st.About)
	return slices.Concat(flag("symptom", st.Symptom), flag("about", st.About), flag("traffic", string(p.Traffic)), flag("scratch", c.Scratch)), nil
}

type explainQuestion struct {
	Window string `json:"window"`
	predicate
	Budget string `json:"budget,omitempty" jsonschema:"stop after this long, such as 45s"`
}

func (q *explainQuestion) needs(c *call) need { return q.needsOn(c, q.Window) }

func (q *explainQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	st, err := c.stepOf(q.Window)
	if err := cmp.Or(err, checkDurations(q.Budget)); err != nil {
		return nil, err
	}
	flags, err := q.flags(c, &st)
	if err != nil {
		return nil, err
	}
	if st.Symptom == "" {
		return nil, invalid("symptom is missing: give a regular expression that matches the bad log line or message")
	}
	return c.start(ctx, command{
		step: st, args: commandLine("explain", append(flags, flag("budget", q.Budget)...), c.folderOf(st.source)),
		tell: telling(func(st *step, x *explain.Explanation) []answer.Line {
			st.About = cmp.Or(st.About, x.About)
			return answer.OfExplanation(x)
		}),
	})
}

type rerunQuestion struct {
	Window  string `json:"window" jsonschema:"the id of a history, or of an explain to take its symptom"`
	Delay   list   `json:"delay,omitempty" jsonschema:"each EVENT=DURATION"`
	Advance list   `json:"advance,omitempty" jsonschema:"each EVENT=DURATION"`
	Drop    list   `json:"drop,omitempty" jsonschema:"events"`
	Fail    list   `json:"fail,omitempty" jsonschema:"events"`
	Binary  list   `json:"binary,omitempty" jsonschema:"each SERVICE=PATH of a fix from 'reprise build'; not on a server"`
	predicate
	For    string `json:"for,omitempty" jsonschema:"how long to follow the change"`
	Expect string `json:"expect,omitempty"`
}

func (q *rerunQuestion) needs(c *call) need { return q.needsOn(c, q.Window) }

// change returns the flags of the change, and the same in words.
func (q *rerunQuestion) change(ownFiles bool) (flags []string, words string, _ error) {
	for _, shift := range slices.Concat(q.Delay, q.Advance) {
		event, by, _ := strings.Cut(shift, "=")
		if by == "" {
			return nil, "", invalid("%.100q: want an event's id and a duration, as in booking-us-1.3fa9c2.48211=1s", shift)
		}
		if err := cmp.Or(checkEvents(event), checkDurations(by)); err != nil {
			return nil, "", err
		}
	}
	if err := checkEvents(slices.Concat(q.Drop, q.Fail)...); err != nil {
		return nil, "", err
	}
	flags = slices.Concat(flag("delay", q.Delay...), flag("advance", q.Advance...), flag("drop", q.Drop...), flag("fail", q.Fail...))
	words = strings.Join(flags, " ")
	if builds := flag("binary", q.Binary...); len(builds) > 0 {
		if !ownFiles {
			return nil, "", answer.Refuse(answer.Denied, "a server runs no program that a caller names; pull the window, and rerun it on your own machine")
		}
		flags, words = append(flags, builds...), strings.TrimSpace(words+" on another build")
	}
	if len(flags) == 0 {
		return nil, "", invalid("say what to change: delay, advance, drop or fail")
	}
	return flags, words, nil
}

func (q *rerunQuestion) answer(ctx context.Context, c *call) (*answer.Answer, error) {
	change, words, err := q.change(c.OwnFiles)
	if err := cmp.Or(err, checkDurations(q.For)); err != nil {
		return nil, err
	}
	st, err := c.stepOf(q.Window)
	if err != nil {
		return nil, err
	}
	flags, err := q.flags(c, &st)
	if err != nil {
		return nil, err
	}
	cmd := command{step: st, args: commandLine("rerun", slices.Concat(change, flags, flag("for", q.For), flag("expect", q.Expect), flag("output", c.folder(st.ID))), c.folderOf(st.source))}
	cmd.Asked, cmd.Holder, cmd.Path, cmd.expects = words, st.ID, "", q.Expect != ""
	cmd.tell = telling(func(_ *step, o *verdict.Outcome) []answer.Line { return answer.OfVerdict(o) })
	if st.Symptom == "" {
		cmd.tell = telling(func(_ *step, r *rerun.Report) []answer.Line { return answer.OfRerun(r) })
	}
	return c.start(ctx, cmd)
}
