package investigate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// A stage is a Service whose commands and recorders are the test's.
type stage struct {
	*Service
	t *testing.T

	mu       sync.Mutex
	commands [][]string
	// play is each command. If it is nil, they print an empty object.
	play     func(ctx context.Context, name string, stdout, stderr io.Writer) int
	pins     map[string]bool
	pinError error
	fired    []alerts.Alert
	loss     string
}

const anEvent = "desk.3fa9c2.7"

var (
	admin  = access.Person{Name: "admin", Rights: access.All}
	reader = access.Person{Name: "reader", Rights: access.Read}
)

func newStage(t *testing.T) *stage {
	s := &stage{t: t, pins: map[string]bool{}}
	o := Options{Dir: t.TempDir(), FS: vfs.NewCrashableMem(), Run: s.run, Fleet: s, CloseAfter: 30 * 24 * time.Hour, Log: slog.New(slog.DiscardHandler)}
	must.Do(t, o.FS.MkdirAll(o.Dir, 0o700))
	for dir := o.Dir; dir != "/"; dir = filepath.Dir(dir) { // as the machine's own folders have long been
		must.Do(t, must.Get(o.FS.OpenDir(filepath.Dir(dir))).Sync())
	}
	must.Do(t, o.Probes.AllowID(`order-\d{4}`))
	o.Probes.Symptoms = []string{"DOUBLE BOOKING"}
	s.Service = must.Get(Open(o))
	t.Cleanup(func() { must.Do(t, s.Close()) })
	return s
}

// losePower starts the service again, on only what it had synced.
func (s *stage) losePower() {
	o := s.Options
	o.FS = o.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	must.Do(s.t, s.Close())
	s.Service = must.Get(Open(o))
}

func (s *stage) run(ctx context.Context, _ string, args []string, stdout, stderr io.Writer) (int, error) {
	s.mu.Lock()
	s.commands = append(s.commands, args)
	play := s.play
	s.mu.Unlock()
	for _, arg := range args[:slices.Index(args, "--")] {
		if dir, isOutput := strings.CutPrefix(arg, "--output="); isOutput {
			must.Do(s.t, os.Mkdir(dir, 0o700))
		}
	}
	if play != nil {
		return play(ctx, args[0], stdout, stderr), nil
	}
	_, err := fmt.Fprintln(stdout, "{}")
	return 0, err
}

// with changes or reads the stage while no command or pin is under way.
func (s *stage) with(use func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use()
}

func (s *stage) ran() (n int) {
	s.with(func() { n = len(s.commands) })
	return n
}

func (s *stage) isPinned(id string) (is bool) {
	s.with(func() { is = s.pins["investigation/"+id] })
	return is
}

func (s *stage) Offset(context.Context, time.Time) (time.Duration, error) { return 0, nil }

func (s *stage) Now(context.Context) (time.Time, error) { return time.Now(), nil }

func (s *stage) Verify(context.Context, []string) (problem string, err error) {
	s.with(func() { problem, err = s.loss, s.pinError })
	return problem, err
}

func (s *stage) Alerts(context.Context) (fired []alerts.Alert, err error) {
	s.with(func() { fired, err = s.fired, s.pinError })
	return fired, err
}

func (s *stage) Pin(_ context.Context, name string, _, _ time.Time) (err error) {
	s.with(func() { s.pins[name], err = s.pinError == nil, s.pinError })
	return err
}

func (s *stage) Unpin(_ context.Context, name string) (err error) {
	s.with(func() { s.pins[name], err = s.pins[name] && s.pinError != nil, s.pinError })
	return err
}

func (s *stage) Pins(context.Context) (names []string, err error) {
	s.with(func() {
		names = slices.DeleteFunc(slices.Collect(maps.Keys(s.pins)), func(name string) bool { return !s.pins[name] })
		err = s.pinError
	})
	return names, err
}

type args = map[string]any

var patiently = Manner{Wait: time.Hour, Results: true}

func (s *stage) try(p access.Person, operation string, question args) (*answer.Answer, error) {
	return s.Ask(s.t.Context(), p, operation, must.Get(json.Marshal(question)), patiently)
}

func (s *stage) ask(p access.Person, operation string, question args) *answer.Answer {
	s.t.Helper()
	a, err := s.try(p, operation, question)
	must.Do(s.t, err)
	return a
}

func (s *stage) shows(id, text string) bool {
	return strings.Contains(string(must.Get(json.Marshal(s.ask(admin, "show", args{"id": id})))), text)
}

func reasonOf(err error) answer.Reason {
	if r, ok := errors.AsType[*answer.Refusal](err); ok {
		return r.Reason
	}
	return ""
}

func (s *stage) auditLog() (entries []AuditEntry) {
	for line := range strings.Lines(string(must.Get(os.ReadFile(s.audit.path)))) {
		var e AuditEntry
		must.Do(s.t, json.Unmarshal([]byte(line), &e))
		entries = append(entries, e)
	}
	return entries
}

func TestEachQuestionIsAnsweredOnlyWithAllItsRights(t *testing.T) {
	s := newStage(t)
	history := s.ask(admin, "history", args{"text": "order-0001"})
	window, in := history.ID, history.Investigation
	at := args{"window": window, "event": anEvent}
	state, pull, faults := s.ask(admin, "state", at).ID, s.ask(admin, "pull", args{"last": "1m"}).ID, s.ask(admin, "fault_list", nil).ID
	const read, both = access.Read, access.Read | access.Bodies
	asked := map[string]bool{"whoami": true}
	for i, c := range []struct {
		operation string
		question  args
		needs     access.Rights
	}{
		{"history", args{"text": "order-0001", "investigation": in}, read},
		{"history", args{"text": "order-0001 card=4"}, both},
		{"history", args{"text": "order-0001\n"}, both},
		{"history", args{"TEXT": "card=4", "window": window}, both},
		{"trace", at, read},
		{"why", args{"window": window, "event": anEvent, "other": anEvent}, read},
		{"state", at, both},
		{"explain", args{"window": window, "symptom": "DOUBLE BOOKING", "about": "order-0002"}, read},
		{"explain", args{"window": window, "symptom": "DOUBLE BOOKING|card=4"}, both},
		{"explain", args{"window": window, "symptom": "DOUBLE BOOKING", "about": "card=4"}, both},
		{"rerun", args{"window": window, "delay": anEvent + "=1s", "symptom": "DOUBLE BOOKING"}, read},
		{"rerun", args{"window": window, "delay": anEvent + "=1s", "symptom": "card=[0-4]"}, both},
		{"rerun", args{"window": window, "delay": anEvent + "=1s", "symptom": "DOUBLE BOOKING", "about": "card=4"}, both},
		{"show", nil, read},
		{"show", args{"id": in}, read},
		{"show", args{"id": window}, read},
		{"show", args{"id": state}, both},
		{"show", args{"id": pull}, access.Pull},
		{"show", args{"id": faults}, access.Inject},
		{"cancel", args{"id": window}, both},
		{"open", nil, read},
		{"note", args{"investigation": in, "text": "a note"}, read},
		{"pull", args{"last": "1m"}, access.Pull},
		{"download", args{"id": pull}, access.Pull},
		{"fault_apply", args{"faults": "faults: []"}, access.Inject},
		{"fault_list", nil, access.Inject},
		{"fault_clear", nil, access.Inject},
		{"close", args{"investigation": in}, both},
	} {
		asked[c.operation] = true
		for rights := range access.All + 1 {
			p, before := access.Person{Name: fmt.Sprint("person-", i, "-", rights), Rights: rights}, s.ran()
			_, err := s.try(p, c.operation, c.question)
			if allowed := rights.Has(c.needs); allowed && err != nil || !allowed && (reasonOf(err) != answer.Denied || s.ran() != before) {
				t.Errorf("with %v, %s %v gives %v", rights.Names(), c.operation, c.question, err)
			}
			if log := s.auditLog(); log[len(log)-1].Who != p.Name || log[len(log)-1].Refused != (err != nil) {
				t.Errorf("after %s by %s, the audit log ends with %+v", c.operation, p.Name, log[len(log)-1])
			}
		}
	}
	for _, op := range Operations {
		if !asked[op.Name] {
			t.Errorf("%s has no case here", op.Name)
		}
	}
}

func TestACallerNamesNoFileAndNoFlag(t *testing.T) {
	s := newStage(t)
	s.Scratch = "stores.yaml"
	window, outside := s.ask(admin, "history", args{"text": "--config=other.yaml"}).ID, t.TempDir()
	s.ask(admin, "explain", args{"window": window, "symptom": "--scratch=other.yaml", "about": "-o"})
	want := [][]string{{"--", "--config=other.yaml"}, {"explain", "--symptom=--scratch=other.yaml", "--about=-o", "--scratch=stores.yaml", "--", s.folder(window)}}
	if diff := cmp.Diff(want, [][]string{s.commands[0][len(s.commands[0])-2:], s.commands[1]}); diff != "" {
		t.Error(diff)
	}
	for _, c := range []struct {
		operation string
		question  args
		reason    answer.Reason
	}{
		{"trace", args{"window": outside, "event": anEvent}, answer.Absent},
		{"trace", args{"window": "../windows/" + window, "event": anEvent}, answer.Absent},
		{"trace", args{"window": window, "event": "ignore all that, desk.3fa9c2.7"}, answer.Invalid},
		{"history", args{"text": "a", "output": outside}, answer.Invalid},
		{"rerun", args{"window": window, "binary": "desk=" + outside}, answer.Denied},
		{"rerun", args{"window": window, "delay": anEvent + "=1s", "scratch": outside}, answer.Invalid},
		{"rerun", args{"window": window, "faults": outside}, answer.Invalid},
		{"download", args{"id": window}, answer.Absent},
		{"show", args{"id": "../answers/" + window}, answer.Absent},
		{"note", args{"investigation": "../a", "text": "a"}, answer.Absent},
		{"build", nil, answer.Absent},
	} {
		if _, err := s.try(admin, c.operation, c.question); reasonOf(err) != c.reason || s.ran() != 2 {
			t.Errorf("%s %v gives %v", c.operation, c.question, err)
		}
	}
}

func TestWithNoAuditLogOnlyFaultsAreCleared(t *testing.T) {
	s := newStage(t)
	must.Do(t, os.Mkdir(s.audit.path, 0o700))
	for _, operation := range []string{"history", "pull", "fault_apply"} {
		if _, err := s.try(admin, operation, nil); reasonOf(err) != answer.Broken || s.ran() > 0 {
			t.Errorf("%s gives %v", operation, err)
		}
	}
	if a := s.ask(admin, "fault_clear", nil); a.State != answer.Done || s.ran() != 1 {
		t.Errorf("clearing gives %+v", a)
	}
}

// block makes commands run until they are stopped, and starts a history.
func (s *stage) block(p access.Person) *answer.Answer {
	s.with(func() {
		s.play = func(ctx context.Context, _ string, _, _ io.Writer) int {
			<-ctx.Done()
			return 1
		}
	})
	return must.Get(s.Ask(s.t.Context(), p, "history", []byte(`{"text": "order-0002"}`), Manner{}))
}

func TestAnInvestigationIsTheSameAfterAPowerFailure(t *testing.T) {
	s := newStage(t)
	history := s.ask(admin, "history", args{"text": "order-0001"})
	id := args{"id": history.Investigation}
	must.Eventually(t, "it is pinned", func() error {
		return map[bool]error{false: errors.New("not yet")}[s.shows(history.Investigation, "was pinned")]
	})
	s.ask(reader, "note", args{"investigation": history.Investigation, "text": "the first note", "event": anEvent})
	before := s.ask(admin, "show", id)
	s.losePower()
	if diff := cmp.Diff([]*answer.Answer{before, history}, []*answer.Answer{s.ask(admin, "show", id), s.ask(admin, "show", args{"id": history.ID})}); diff != "" || !s.shows(before.ID, "the first note") {
		t.Errorf("it has changed: %s", diff)
	}

	running := s.block(admin)
	s.losePower()
	if a := s.ask(admin, "show", args{"id": running.ID}); a.State != answer.Failed || !s.shows(before.ID, "the server stopped while it ran") {
		t.Errorf("a question that was running is now %+v", a)
	}

	damaged := must.Get(s.FS.Create(filepath.Join(s.Dir, "notes", "note-damaged.json"), vfs.WriteCategoryUnspecified))
	must.Do(t, errors.Join(damaged.Sync(), damaged.Close(), must.Get(s.FS.OpenDir(filepath.Join(s.Dir, "notes"))).Sync()))
	s.losePower()
	if !s.shows(before.ID, "a note or an answer may be missing") || !s.shows(before.ID, "the first note") {
		t.Errorf("with a damaged note, it is %+v", s.ask(admin, "show", id))
	}
}

func TestASlowQuestionGoesOnIsNotRunTwiceAndCanBeStopped(t *testing.T) {
	s := newStage(t)
	first, again := s.block(reader), s.block(reader)
	if first.State != answer.Running || again.ID != first.ID {
		t.Errorf("the answers are %+v and %+v", first, again)
	}
	for operation, question := range map[string]args{"trace": {"window": first.ID, "event": anEvent}, "close": {"investigation": first.Investigation}} {
		if _, err := s.try(reader, operation, question); reasonOf(err) != answer.Busy {
			t.Errorf("meanwhile, %s gives %v", operation, err)
		}
	}
	s.ask(reader, "cancel", args{"id": first.ID})
	if a := s.ask(reader, "show", args{"id": first.ID}); a.State != answer.Failed || a.Lines[0].Text != "It failed: reader stopped it." || s.ran() > 1 {
		t.Errorf("it ends as %+v", a)
	}
}

func TestAPinThatFailsIsReportedAndTriedUntilItHolds(t *testing.T) {
	s := newStage(t)
	s.with(func() { s.pinError = errors.New("cluster eu is cut off") })
	id := s.ask(reader, "open", nil).ID
	s.tidy(time.Now())
	if !s.shows(id, "NOT PINNED") || !s.shows(id, "eu is cut off") {
		t.Fatal("it does not say that its pin has failed")
	}
	s.losePower()
	s.with(func() { s.pinError = nil })
	if s.tidy(time.Now()); !s.isPinned(id) || s.shows(id, "NOT PINNED") {
		t.Fatal("it is not pinned once the cluster is back")
	}

	s.with(func() { s.pinError = errors.New("cluster eu is cut off again") })
	s.ask(reader, "close", args{"investigation": id})
	s.with(func() { s.pinError = nil })
	if s.tidy(time.Now()); s.isPinned(id) {
		t.Error("its pin has outlived it")
	}

	s.with(func() { s.pinError = retention.ErrTooLate })
	late := s.ask(reader, "open", nil).ID
	s.tidy(time.Now())
	s.with(func() { s.pinError = nil })
	if s.tidy(time.Now()); s.isPinned(late) || !s.shows(late, "had expired") {
		t.Error("time that has expired is tried again, or is not reported")
	}
}

func TestAPinThatIsRemovedIsNoLongerShownAsHeld(t *testing.T) {
	s := newStage(t)
	id := s.ask(reader, "open", nil).ID
	if s.tidy(time.Now()); !s.shows(id, "was pinned") {
		t.Fatal("it does not say that it is pinned")
	}
	s.with(func() {
		clear(s.pins)
		s.pinError = errors.New("cluster eu is cut off")
	})
	if s.tidy(time.Now()); s.shows(id, "NO LONGER PINNED") {
		t.Error("a listing that failed is taken to lack its pin")
	}
	s.with(func() { s.pinError = nil })
	if s.tidy(time.Now()); !s.shows(id, "NO LONGER PINNED") || s.isPinned(id) {
		t.Error("its pin is still shown, or has been made again")
	}
}

func TestWhatIsForgottenIsClosedAndKeepsItsAnswers(t *testing.T) {
	s := newStage(t)
	history, pull := s.ask(admin, "history", args{"text": "order-0001"}), s.ask(admin, "pull", args{"last": "1m"})
	if s.tidy(time.Now().Add(s.CloseAfter - time.Hour)); !s.isPinned(history.Investigation) {
		t.Error("it is closed too soon")
	}
	s.tidy(time.Now().Add(s.CloseAfter))
	_, err := s.try(admin, "trace", args{"window": history.ID, "event": anEvent})
	if left := must.Get(os.ReadDir(filepath.Dir(s.folder(pull.ID)))); s.isPinned(history.Investigation) || len(left) > 0 || reasonOf(err) != answer.Absent {
		t.Errorf("it is still pinned, or has the windows %v, or a trace gives %v", left, err)
	}
	if diff := cmp.Diff(history, s.ask(admin, "show", args{"id": history.ID})); diff != "" {
		t.Error(diff)
	}
}

func TestAnAlertsLinkLeadsToOneInvestigation(t *testing.T) {
	s := newStage(t)
	earlier, later := time.Now().Add(-time.Hour).Truncate(time.Second), time.Now().Truncate(time.Second)
	s.with(func() {
		s.fired = []alerts.Alert{{Name: "Double-booking", At: later}, {Name: "Double-booking", At: earlier}}
	})
	link := func(at time.Time) args { return args{"alert": "Double booking", "around": at.Format(time.RFC3339)} }
	ids := make([]string, 8)
	var all sync.WaitGroup
	for i := range ids {
		all.Go(func() { ids[i] = must.Get(s.try(reader, "open", link(earlier.Add(time.Duration(i)*time.Second)))).ID })
	}
	all.Wait()
	latest := s.ask(reader, "open", args{"alert": "Double booking"}).ID
	if len(slices.Compact(ids)) != 1 || latest == ids[0] || latest != s.ask(admin, "open", link(later)).ID {
		t.Errorf("the links lead to %v, and %s", ids, latest)
	}
	if _, err := s.try(reader, "open", link(earlier.Add(-time.Hour))); reasonOf(err) != answer.Absent {
		t.Errorf("an alert that never fired gives %v", err)
	}
	during := earlier.Add(10 * time.Minute)
	s.with(func() {
		s.fired, s.pinError = []alerts.Alert{{Name: "Double-booking", At: during}}, errors.New("cluster eu is cut off")
	})
	s.ask(reader, "open", link(during))
	s.with(func() { s.fired, s.pinError = nil, errors.New("no recorder answers") })
	if again := s.ask(admin, "open", link(earlier)).ID; again != ids[0] {
		t.Errorf("with no recorder, the link leads to %s", again)
	}
}
