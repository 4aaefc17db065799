package investigate

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
)

// prints has each later command print a text, and exit with a code.
func (s *stage) prints(text string, code int) {
	s.with(func() {
		s.play = func(_ context.Context, _ string, stdout, _ io.Writer) int {
			fmt.Fprintln(stdout, text)
			return code
		}
	})
}

// lastFlag returns the value of a flag of the last command, or "".
func (s *stage) lastFlag(name string) (value string) {
	s.with(func() {
		for _, arg := range s.commands[len(s.commands)-1] {
			if text, found := strings.CutPrefix(arg, "--"+name+"="); found {
				value = text
			}
		}
	})
	return value
}

func TestTheServerAsksOnlyWhatItWasAsked(t *testing.T) {
	s := newStage(t)
	history := s.ask(admin, "history", args{"text": "booked order-0001"}).ID
	explained := s.ask(admin, "explain", args{"window": history, "symptom": "DOUBLE BOOKING"})
	if about := s.lastFlag("about"); about != "" {
		t.Errorf("it adds --about=%s", about)
	}
	s.ask(admin, "rerun", args{"window": explained.ID, "delay": []string{anEvent + "=1s"}, "traffic": []string{"all"}}) // as a cause's Change has them
	if got := s.lastFlag("symptom") + "," + s.lastFlag("traffic"); got != "DOUBLE BOOKING,all" {
		t.Errorf("a cause's proof is repeated with %s", got)
	}
	if _, err := s.Ask(t.Context(), admin, "history", []byte("{\"text\": \"M\xfcller\"}"), patiently); reasonOf(err) != answer.Invalid {
		t.Errorf("a text that is not UTF-8 gives %v", err)
	}
	s.prints(`{"verdict": "persists"}`, 1)
	if a := s.ask(admin, "rerun", args{"window": explained.ID, "delay": anEvent + "=1s", "expect": "cured"}); a.Code != 1 || !strings.HasPrefix(a.Lines[0].Text, "PERSISTS") {
		t.Errorf("a verdict that was not expected gives %+v", a)
	}
	s.prints(`{"relation": "unknown", "unread": "the recorders do not answer"}`, 0)
	if a := s.ask(admin, "why", args{"window": history, "event": anEvent, "other": anEvent}); s.shows(a.ID, "No recorded message") || !s.shows(a.ID, "do not answer") {
		t.Errorf("with processes unread, why gives %+v", a)
	}
}

func TestAPullIsOfTheTimeAtWhichItWasAskedFor(t *testing.T) {
	s, before := newStage(t), time.Now()
	s.ask(admin, "pull", args{"last": "10s"})
	from, _ := time.Parse(time.RFC3339, s.lastFlag("from"))
	to, _ := time.Parse(time.RFC3339, s.lastFlag("to"))
	if to.Before(before) || to.Sub(from) != 10*time.Second || s.lastFlag("last") != "" {
		t.Errorf("the command, which may wait for its turn, is %q", s.commands)
	}
}

func TestAStoryBeyondItsInvestigationIsPinnedUntilThatCloses(t *testing.T) {
	s, at := newStage(t), time.Now().Add(-40*time.Minute)
	s.prints(fmt.Sprintf(`{"events": [{"id": %q, "time": %q}]}`, anEvent, at.Format(time.RFC3339)), 0)
	id := s.ask(admin, "history", args{"text": "order-0001", "within": "1h"}).Investigation
	s.ask(admin, "history", args{"text": "order-0001", "within": "2h"})
	s.losePower()
	s.tidy(time.Now())
	in, _ := s.investigations.get(id)
	if len(in.Beyond) != 1 || !in.Beyond[0].From.Before(at) || !in.Beyond[0].To.After(at) || !s.isPinned(id+"/2") {
		t.Fatalf("the investigation is %+v", in)
	}
	s.ask(admin, "close", args{"investigation": id})
	if s.tidy(time.Now()); s.isPinned(id) || s.isPinned(id+"/2") {
		t.Error("a pin has outlived it")
	}
}

func TestOthersWorkIsKnownBySubjectAndIncludesNotesAndSymptoms(t *testing.T) {
	s := newStage(t)
	ada := access.Person{Name: "ada@example.com", Subject: "1", Rights: access.Read}
	namesake := access.Person{Name: ada.Name, Subject: "2", Rights: access.Read}
	own, noted := s.ask(ada, "open", nil).ID, s.ask(ada, "open", nil).ID
	s.ask(reader, "note", args{"investigation": noted, "text": "a note"})
	private := s.ask(admin, "explain", args{"window": s.ask(admin, "history", args{"text": "order-0001"}).ID, "symptom": "card=4"}).ID
	for _, c := range []struct {
		who       access.Person
		operation string
		question  args
	}{
		{namesake, "close", args{"investigation": own}},
		{ada, "close", args{"investigation": noted}},
		{ada, "rerun", args{"window": private, "delay": anEvent + "=1s", "about": "order-0002"}},
		{namesake, "cancel", args{"id": s.block(ada).ID}},
	} {
		if _, err := s.try(c.who, c.operation, c.question); reasonOf(err) != answer.Denied {
			t.Errorf("%s %v by subject %s gives %v", c.operation, c.question, c.who.Subject, err)
		}
	}
	s.ask(ada, "close", args{"investigation": s.ask(ada, "open", nil).ID})
}

func TestALaterAlertDoesNotChangeWhereALinkLeads(t *testing.T) {
	s, first := newStage(t), time.Now().Add(-time.Hour).Truncate(time.Second)
	fire := func(after time.Duration) {
		s.with(func() { s.fired = append(s.fired, alerts.Alert{Name: "a", At: first.Add(after)}) })
	}
	follow := func(after time.Duration) string {
		return s.ask(reader, "open", args{"alert": "a", "around": first.Add(after).Format(time.RFC3339)}).ID
	}
	fire(0)
	second := follow(100 * time.Second)
	fire(150 * time.Second)
	if third := follow(150 * time.Second); third == second || follow(100*time.Second) != second {
		t.Error("the second alert's link leads elsewhere, or the third has no investigation")
	}
}

// A smallDisk is full while it has a window in some folder.
type smallDisk struct {
	vfs.FS
	folder *string
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, err := os.Stat(*d.folder); err == nil {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

func TestWindowsNeverKeepTheDiskFull(t *testing.T) {
	s := newStage(t)
	left := func() (names []string) {
		for _, e := range must.Get(os.ReadDir(s.folder(""))) {
			names = append(names, e.Name())
		}
		return names
	}
	older, newer := s.ask(admin, "history", args{"text": "order-0001"}).ID, s.ask(admin, "history", args{"text": "order-0002"}).ID
	s.with(func() {
		s.play = func(context.Context, string, io.Writer, io.Writer) int {
			must.Do(t, os.Mkdir(s.folder("."+strings.TrimPrefix(s.lastFlag("output"), s.folder("")+"/")+".pulling"), 0o700))
			return 1
		}
	})
	if s.ask(admin, "pull", args{"last": "20m"}); len(left()) != 2 {
		t.Errorf("a pull that failed leaves %v", left())
	}
	must.Do(t, os.Mkdir(s.folder(".cut-short.pulling"), 0o700))
	if s.losePower(); len(left()) != 2 {
		t.Errorf("a restart leaves %v", left())
	}

	o := s.Options
	o.FS = smallDisk{o.FS, new(s.folder(older))}
	must.Do(t, s.Close())
	s.Service = must.Get(Open(o))
	if s.tidy(time.Now().Add(time.Hour)); !slices.Equal(left(), []string{newer}) {
		t.Errorf("a full disk keeps %v", left())
	}
}

func TestARecordWithNoSubjectStillOpens(t *testing.T) {
	var in investigation
	must.Do(t, json.Unmarshal([]byte(`{"id": "i-a", "by": "token:ci", "pin": "held"}`), &in))
	if !in.is(access.Person{Name: "token:ci"}) || in.is(access.Person{Name: "token:ci", Subject: "1"}) || len(in.pins()) != 1 {
		t.Errorf("it reads as %+v", in)
	}
}

func TestAnAnswerWithLargeBodiesIsGiven(t *testing.T) {
	s := newStage(t)
	s.prints(`{"text": "`+strings.Repeat("a", 33<<20)+`"}`, 0)
	if a := s.ask(reader, "history", args{"text": "order-0001"}); a.State != answer.Done {
		t.Error(a.Lines[0].Text)
	}
}

func TestAnInvestigationIsNotCalledPinnedIfItsTimeIsLostOrYetToCome(t *testing.T) {
	s := newStage(t)
	ids := []string{s.ask(reader, "open", nil).ID, s.ask(reader, "open", nil).ID}
	s.with(func() { s.loss = "cluster eu has lost its part" })
	for range 2 * len(ids) { // the service's own first turn may take one
		s.tidy(time.Now())
	}
	for _, id := range ids {
		if s.shows(id, "was pinned") || !s.shows(id, "eu has lost") {
			t.Errorf("it is shown as %+v", s.ask(admin, "show", args{"id": id}).Lines)
		}
	}
	if _, err := s.try(reader, "open", args{"around": time.Now().Add(time.Hour).Format(time.RFC3339)}); reasonOf(err) != answer.Invalid {
		t.Errorf("an hour from now gives %v", err)
	}
}
