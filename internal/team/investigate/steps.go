package investigate

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// A step is one command that someone had the server run. It is stored before the command starts, and again after its outcome is.
// So a step that is stored as running, and has no job, was cut short by a restart.

const (
	maxWaiting = 64               // steps, running or queued
	maxRun     = time.Hour        // of one command
	maxOutput  = 256 << 20        // bytes that one command may print
	keepLoose  = 24 * time.Hour   // a step that is in no investigation
	keepPulled = 2 * time.Hour    // from when a pull was asked for
	gracePause = 20 * time.Second // for a command to clean up
)

// A Runner runs the reprise command for a person. The error is only for a command that gave no exit code.
type Runner func(ctx context.Context, person string, args []string, stdout, stderr io.Writer) (code int, _ error)

// Itself returns a Runner that runs this program, with some arguments before each command's own.
func Itself(first ...string) Runner {
	return func(ctx context.Context, person string, args []string, stdout, stderr io.Writer) (int, error) {
		cmd := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(first, args)...) // which an upgrade does not replace
		cmd.Args[0], cmd.Stdout, cmd.Stderr = "reprise", stdout, stderr
		cmd.Env = append(os.Environ(), "REPRISE_SERVER=", client.OnBehalfVariable+"="+person)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, gracePause
		runtime.LockOSThread() // the signal above comes when the thread that started the child ends
		defer runtime.UnlockOSThread()
		err := cmd.Run()
		if cmd.ProcessState != nil && cmd.ProcessState.Exited() {
			return cmd.ProcessState.ExitCode(), nil
		}
		return 0, err
	}
}

type step struct {
	ID            string `json:"id"`
	Operation     string `json:"operation"`
	Investigation string `json:"investigation,omitempty"`
	author
	At    time.Time `json:"at"`
	Asked string    `json:"asked,omitempty"` // in Reprise's own words
	source

	State   answer.State `json:"state"`
	Summary string       `json:"summary,omitempty"` // the Text of its first line
}

// A source is a window, and what later questions take from the step that has it.
type source struct {
	Holder  string `json:"holder,omitempty"` // the step in whose folder it is
	Path    string `json:"path,omitempty"`   // or else, with OwnFiles, the folder
	Derived bool   `json:"derived,omitempty"`
	Lacking bool   `json:"lacking,omitempty"`

	// These may quote a service, since whoever asked may have had the right to read that.
	Text    string `json:"text,omitempty"` // of the history
	Symptom string `json:"symptom,omitempty"`
	About   string `json:"about,omitempty"`
}

// An outcome is kept as lines, so that it reads the same in every later release, and as the command printed it.
type outcome struct {
	Code    int               `json:"exit_code"`
	Lines   []answer.Line     `json:"lines"`
	Results []json.RawMessage `json:"results"`
}

// A command is the work of a step.
type command struct {
	step
	args []string
	// tell makes the lines of what the command printed. It may add to the step.
	tell func(st *step, results []json.RawMessage, stderr string) ([]answer.Line, error)
	// done, if not nil, is called when it has ended, or will never start.
	done func()
	// moment is what "now" means in it, if that changes its answer.
	moment time.Time
	// expects says that the command may print its whole answer and then exit 1, as `rerun --expect` does.
	expects bool
	// unqueued commands are brief, and wait for no others.
	unqueued bool
}

// telling returns the tell of a command that prints one object.
func telling[T any](tell func(*step, *T) []answer.Line) func(*step, []json.RawMessage, string) ([]answer.Line, error) {
	return func(st *step, results []json.RawMessage, _ string) (_ []answer.Line, err error) {
		defer func() { // an answer of an unexpected shape must not end everyone's questions
			if broken := recover(); broken != nil {
				err = fmt.Errorf("a bug in Reprise: %v", broken)
			}
		}()
		if len(results) != 1 {
			return nil, fmt.Errorf("the command printed %d objects, and not one", len(results))
		}
		result := new(T)
		if err := json.Unmarshal(results[0], result); err != nil {
			return nil, err
		}
		return tell(st, result), nil
	}
}

type job struct {
	key    string // equal for equal questions of one person; empty once it is told to stop
	cancel context.CancelCauseFunc
	done   chan struct{}
	stderr tail
}

// A tail keeps the last bytes that were written to it.
type tail struct {
	mu   sync.Mutex
	text []byte
}

func (t *tail) Write(b []byte) (int, error) {
	const most = 16 << 10
	t.mu.Lock()
	defer t.mu.Unlock()
	t.text = append(t.text, b...)
	t.text = t.text[max(0, len(t.text)-most):]
	return len(b), nil
}

func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return strings.TrimSpace(string(t.text))
}

// A boundedOutput ends its command once that has printed too much.
type boundedOutput struct {
	text   []byte
	cancel context.CancelCauseFunc
}

func (o *boundedOutput) Write(b []byte) (int, error) {
	if len(o.text)+len(b) > maxOutput {
		o.cancel(answer.Refuse(answer.Invalid, "its answer is over %d MB, which is a server's limit; ask for less, or pull the window", maxOutput>>20))
	} else {
		o.text = append(o.text, b...)
	}
	return len(b), nil
}

func (c *call) newStep() step {
	return step{ID: newID(c.operation.Name), Operation: c.operation.Name, author: c.author(), At: time.Now().UTC(), State: answer.Running}
}

// start runs a command in the background, and answers with as much as there is after the caller's wait.
// If the caller has the same question running, as after a timeout, that one is awaited instead.
func (c *call) start(ctx context.Context, cmd command) (*answer.Answer, error) {
	if cmd.done == nil {
		cmd.done = func() {}
	}
	work, cancel := context.WithCancelCause(c.ctx)
	j := &job{key: fmt.Sprintf("%q %q %s %v", c.author(), cmd.Operation, c.asked, cmd.moment), cancel: cancel, done: make(chan struct{})}
	end := func() {
		cancel(nil)
		cmd.done()
		c.mu.Lock()
		delete(c.jobs, cmd.ID)
		c.mu.Unlock()
		close(j.done)
	}
	id, err := c.enlist(cmd, j)
	if err == nil && id == cmd.ID {
		if err = errors.Join(os.MkdirAll(filepath.Dir(c.folder(id)), 0o700), c.steps.put(id, cmd.step)); err != nil && c.operation.urgent {
			err = nil
			c.steps.remember(id, cmd.step)
		}
	}
	if err != nil || id != cmd.ID {
		end()
	} else {
		c.working.Go(func() {
			defer end()
			c.finish(c.run(work, &cmd, j))
		})
	}
	if err != nil {
		return nil, err
	}
	return c.showStep(ctx, id)
}

// enlist returns the id of the job that answers a command: its own, or an equal one's.
func (s *Service) enlist(cmd command, j *job) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, other := range s.jobs {
		if _, stored := s.steps.get(id); stored && other.key == j.key && !cmd.unqueued {
			return id, nil
		}
	}
	if len(s.jobs) >= maxWaiting && !Find(cmd.Operation).urgent {
		return "", answer.Refuse(answer.Busy, "%d questions are waiting already; try again later", len(s.jobs))
	}
	s.jobs[cmd.ID] = j
	return cmd.ID, nil
}

func (s *Service) job(id string) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs[id]
}

// exitMeanings are all that a masked answer says of a failure.
var exitMeanings = map[int]string{
	2: "its arguments are wrong", 3: "some of that time is not sealed, so it cannot say", 4: "a replay diverged from its recording", 5: "the window is damaged",
}

// An ending is a step and its outcome, once its command has ended.
type ending struct {
	step
	outcome
}

func (s *Service) run(ctx context.Context, cmd *command, j *job) ending {
	e := ending{step: cmd.step}
	fail := func(why, data string) ending {
		e.State, e.Code, e.Lines = answer.Failed, cmp.Or(e.Code, 1), []answer.Line{answer.Say(answer.Summary, "It failed: %s.", why).With(data)}
		return e
	}
	stopped := func() ending {
		if r, ok := errors.AsType[*answer.Refusal](context.Cause(ctx)); ok {
			return fail(r.Message, "")
		}
		return fail(cutShort, "")
	}
	if !cmd.unqueued {
		select {
		case s.slots <- struct{}{}:
			defer func() { <-s.slots }()
		case <-ctx.Done():
			return stopped()
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxRun, answer.Refuse(answer.Busy, "it took over %v", maxRun))
	defer cancel()
	stdout := &boundedOutput{cancel: j.cancel}
	code, err := s.Run(ctx, cmd.By, cmd.args, stdout, &j.stderr)
	if ctx.Err() != nil {
		return stopped()
	}
	said := j.stderr.String()
	if err != nil {
		return fail("its command did not run to the end", fmt.Sprintf("%v\n%s", err, said))
	}
	for line := range bytes.Lines(stdout.text) {
		if !json.Valid(line) {
			return fail("what its command printed is not JSON", said)
		}
		e.Results = append(e.Results, line)
	}
	if e.Code = code; code != 0 && !(cmd.expects && code == 1 && len(e.Results) == 1) {
		return fail(cmp.Or(exitMeanings[code], "its command gave an error"), said[strings.LastIndex(said, "\nreprise: ")+1:])
	}
	if e.Lines, err = cmd.tell(&e.step, e.Results, said); err != nil {
		return fail("what its command printed cannot be read", err.Error())
	}
	e.State = answer.Done
	return e
}

const cutShort = "the server stopped while it ran, so what came of it is not known"

// finish stores an outcome, and then the step that refers to it.
func (s *Service) finish(e ending) {
	e.Summary = e.Lines[0].Text
	if e.State != answer.Done { // first, since it may have filled the disk
		s.removeWindow(e.ID)
	}
	s.makeRoom(time.Now())
	err := s.outcomes.Put(e.ID, e.outcome)
	if err == nil {
		err = s.steps.put(e.ID, e.step)
	}
	if err != nil {
		s.Log.Error("cannot store an answer", "id", e.ID, "error", err)
		e.State, e.Summary = unstored, "Its answer could not be stored, and the server's log says why. It began: "+e.Summary
		s.steps.remember(e.ID, e.step)
		s.removeWindow(e.ID)
	}
}

// unstored is the state, in memory alone, of a step whose outcome is not on disk.
const unstored answer.State = "unstored"

// standing returns a step as it now is, and its job if that has not ended.
func (s *Service) standing(id string) (_ step, _ *job, found bool) {
	j := s.job(id) // first, since a job stores its step before it goes
	st, found := s.steps.get(id)
	switch {
	case st.State != answer.Running:
		return st, nil, found
	case j == nil:
		st.State, st.Summary = unstored, "It failed: "+cutShort+"."
	default:
		st.Summary = fmt.Sprintf("It has been running for %v.", time.Since(st.At).Round(time.Second))
	}
	return st, j, found
}

// showStep answers with a step's outcome, once that has come or the caller's wait is over.
func (c *call) showStep(ctx context.Context, id string) (*answer.Answer, error) {
	if j := c.job(id); j != nil {
		select {
		case <-j.done:
		case <-time.After(c.Wait):
		case <-ctx.Done():
		}
	}
	st, j, found := c.standing(id)
	if !found {
		return nil, noSuch(id)
	}
	c.unmasked = !st.needs().Has(access.Read)
	a := &answer.Answer{ID: id, Operation: st.Operation, State: st.State, Investigation: st.Investigation, Address: c.address(st.Investigation, id)}
	o := outcome{Lines: []answer.Line{{Kind: answer.Summary, Text: st.Summary}}}
	switch st.State {
	case answer.Running:
		o.Lines = withProgress(o.Lines[0], j.stderr.String())
	case unstored:
		a.State, o.Code = answer.Failed, 1
	default:
		var err error
		if o, err = c.outcomes.Get(id); err != nil {
			return nil, err
		}
	}
	a.Code, a.Lines = o.Code, slices.Concat(o.Lines[:1], c.context(st, true), o.Lines[1:])
	if c.Results {
		a.Results = o.Results
	}
	return a, nil
}

// withProgress adds to a summary the last line that a command has said. Its last few sentences follow, since one may be a verdict
// for the story alone, which comes minutes before that with all the traffic.
func withProgress(summary answer.Line, said string) []answer.Line {
	const most = 4
	all := strings.Split(said, "\n")
	lines := []answer.Line{summary.With(all[len(all)-1])}
	sentences := slices.DeleteFunc(all[:len(all)-1], func(line string) bool { return !strings.HasSuffix(line, ".") })
	for _, sentence := range sentences[max(0, len(sentences)-most):] {
		lines = append(lines, answer.Say(answer.Detail, "So far, and not final:").With(sentence))
	}
	return lines
}

// needs returns the rights that it takes to see a step's answer, which are those that it took to ask.
func (st step) needs() access.Rights {
	if op := Find(st.Operation); op != nil {
		return op.Needs
	}
	return access.All // a later release wrote it
}

// context says what a step asked, and of what. It is shown with the step's answer, or with only its summary.
func (s *Service) context(st step, withAnswer bool) (lines []answer.Line) {
	if st.Derived {
		lines = append(lines, answer.Say(answer.Caveat, "This is of a rerun, and not of what happened. It rests on all that the rerun assumed."))
	}
	if st.Lacking && !(withAnswer && st.Operation == "history") {
		lines = append(lines, answer.Say(answer.Caveat, "The window has gaps, which its history lists."))
	}
	if st.Asked != "" {
		lines = append(lines, answer.Say(answer.Detail, "Asked: %s", st.Asked))
	}
	return append(lines, s.probesOf(st)...)
}

// probesOf returns the texts that a step looked for. Each is masked unless anyone might have asked it.
func (s *Service) probesOf(st step) (lines []answer.Line) {
	add := func(label, text string, open bool) {
		if text != "" {
			lines = append(lines, answer.Line{Kind: answer.Detail, Text: label, Data: text, Open: open})
		}
	}
	switch st.Operation {
	case "history":
		add("The text:", st.Text, s.Probes.AllowsText(st.Text))
	case "rerun", "explain":
		add("The symptom:", st.Symptom, s.Probes.AllowsSymptom(st.Symptom))
		add("Only in the story of:", st.About, s.Probes.AllowsText(st.About))
	}
	return lines
}

func noSuch(id string) error {
	return answer.Refuse(answer.Absent, "nothing has the id %.60q; an id is at the top of each answer", id)
}

type cancelQuestion struct {
	ID string `json:"id"`
}

func (q *cancelQuestion) needs(c *call) need {
	st, found := c.steps.get(q.ID)
	if !found {
		return need{}
	}
	if !st.is(c.by) {
		return need{rights: seeAll | st.needs(), why: "stopping someone else's question"}
	}
	return need{rights: st.needs(), why: "stopping that"}
}

func (q *cancelQuestion) answer(_ context.Context, c *call) (*answer.Answer, error) {
	if _, found := c.steps.get(q.ID); !found {
		return nil, noSuch(q.ID)
	}
	said := "It had ended already."
	if j := c.job(q.ID); j != nil {
		c.mu.Lock()
		j.key = ""
		c.mu.Unlock()
		j.cancel(answer.Refuse(answer.Busy, "%s stopped it", c.by.Name))
		said = "It has been told to stop."
	}
	return &answer.Answer{Lines: []answer.Line{{Kind: answer.Summary, Text: said}}}, nil
}
