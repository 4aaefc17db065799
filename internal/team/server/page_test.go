package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/team/answer"
	chromium "reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/needs"
)

// A desk is the team's page in Chromium, with one investigation and one history. Its commands and recorders are the test's.
type desk struct {
	*chromium.Page
	t       *testing.T
	options Options
	url     string
	stop    func()
	reruns  chan []string // their arguments

	investigation, history string
}

const (
	request, alarm = "desk.3fa9c2.7", "desk.3fa9c2.9"
	partialHistory = `{"text": "seat-1", "absent": ["eu-2"], "events": [
		{"id": "` + request + `", "process": "desk", "kind": "deliver", "time": "2027-01-01T00:00:00Z", "method": "POST /book", "body": "seat-1"},
		{"id": "` + alarm + `", "process": "desk", "kind": "output", "time": "2027-01-01T00:00:01Z", "text": "booked seat-1"}]}`
	oneSpan = `{"spans": [{"id": "1", "process": "desk", "kind": "server", "from": "2027-01-01T00:00:00Z", "to": "2027-01-01T00:00:01Z", "events": ["` + request + `"]}]}`
)

func newDesk(t *testing.T) *desk {
	needs.Programs(t)
	d := &desk{t: t, options: options(t, "127.0.0.1:0", must.Get(load(t, groups))), reruns: make(chan []string, 1)}
	d.options.Run, d.options.Fleet = d.run, willing{}
	d.start()
	d.investigation = d.ask("open", `{}`).ID
	d.history = d.ask("history", fmt.Sprintf(`{"text": "seat-1", "investigation": %q}`, d.investigation)).ID
	d.Page = chromium.Open(t.Context(), func(err error) { t.Fatal(err) })
	t.Cleanup(d.Close)
	d.Go(d.url + "/" + d.investigation + "/" + d.history)
	d.See(".summary.done", "The text is in")
	return d
}

// start starts the server, at its earlier address if it had one.
func (d *desk) start() {
	s := must.Get(Listen(d.options))
	ctx, cancel := context.WithCancel(d.t.Context())
	ended := make(chan error)
	go func() { ended <- s.Serve(ctx) }()
	d.url, d.options.Listen = s.url, strings.TrimPrefix(s.url, "http://")
	d.stop = sync.OnceFunc(func() {
		cancel()
		must.Do(d.t, <-ended)
	})
	d.t.Cleanup(d.stop)
}

// run plays each command. An explanation never ends.
func (d *desk) run(ctx context.Context, _ string, args []string, stdout, _ io.Writer) (int, error) {
	for _, arg := range args {
		if folder, found := strings.CutPrefix(arg, "--output="); found {
			must.Do(d.t, os.MkdirAll(folder, 0o700))
		}
	}
	switch args[0] {
	case "explain":
		<-ctx.Done()
	case "rerun":
		d.reruns <- args
	}
	_, err := fmt.Fprintln(stdout, strings.Join(strings.Fields(map[string]string{"history": partialHistory, "trace": oneSpan}[args[0]]), " "))
	return 0, err
}

func (d *desk) ask(operation, question string) (a answer.Answer) {
	response := must.Get(http.Post(d.url+"/api/"+operation, "application/json", strings.NewReader(question)))
	defer response.Body.Close()
	body := must.Get(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK || json.Unmarshal(body, &a) != nil {
		d.t.Fatalf("%s: %s", operation, body)
	}
	return a
}

func (d *desk) shows(selector string) bool {
	return chromium.Eval[bool](d.Page, fmt.Sprintf(`[...document.querySelectorAll(%q)].some(e => e.checkVisibility())`, selector))
}

// enter types into a field, and submits its form.
func (d *desk) enter(form string, values ...string) {
	d.See(form, "")
	chromium.Eval[bool](d.Page, fmt.Sprintf(`{
		const form = document.querySelector(%q), fields = form.querySelectorAll('input, textarea');
		%s.forEach((value, i) => { fields[i].value = value; });
		form.querySelector('button').click();
		true
	}`, form, must.Get(json.Marshal(append([]string{}, values...)))))
}

// willing recorders pin whatever they are asked to.
type willing struct{}

func (willing) Offset(context.Context, time.Time) (time.Duration, error) { return 0, nil }
func (willing) Now(context.Context) (time.Time, error)                   { return time.Now(), nil }
func (willing) Pin(context.Context, string, time.Time, time.Time) error  { return nil }
func (willing) Unpin(context.Context, string) error                      { return nil }
func (willing) Pins(context.Context) ([]string, error)                   { return nil, context.Canceled }
func (willing) Verify(context.Context, []string) (string, error)         { return "", nil }
func (willing) Alerts(context.Context) ([]alerts.Alert, error)           { return nil, nil }

func TestTheSideListSaysThatAHistoryIsPartial(t *testing.T) {
	d := newDesk(t)
	if said := d.See(".trail .entry", "The text is in"); !strings.Contains(said, "The window has gaps") {
		t.Errorf("the side list says %q", said)
	}
}

func TestAnAnswerIsShownOnlyInItsOwnInvestigation(t *testing.T) {
	d := newDesk(t)
	d.Go(d.url + "/" + d.ask("open", `{}`).ID + "/" + d.history)
	if said := d.See(".stage :is(.notice.bad, .summary)", ""); !strings.Contains(said, "has no answer "+d.history) {
		t.Errorf("the page says %q", said)
	}
}

func TestThePageOutlastsARestartOfTheServer(t *testing.T) {
	d := newDesk(t)
	d.enter("form.explain", "booked")
	d.See(".summary.running", "")
	d.stop()
	if strings.Contains(d.See(":is(.notice.bad, .summary.failed)", ""), "It failed") { // the last answer got out as the server stopped
		chromium.Eval[bool](d.Page, `[...document.querySelectorAll('a.entry')][0].click(), true`)
	}
	d.See(".notice.bad", "cannot be reached")
	d.start()
	d.See(".summary:not(.running)", "")
}

func TestClosingIsConfirmedAndThenShown(t *testing.T) {
	d := newDesk(t)
	d.Click("aside summary", "close")
	if chromium.Eval[bool](d.Page, `document.querySelector('form.close').checkValidity()`) {
		t.Fatal("one click would close it")
	}
	d.Click("form.close input", "")
	d.Click("form.close button", "")
	d.See("main > * > .banner", "is closed")
	if d.shows("form:not(.note)") || !d.shows("form.note") {
		t.Error("a closed investigation must offer a note, and nothing else")
	}
}

func TestANoteIgnoresAnEventThatThePageDoesNotShow(t *testing.T) {
	d := newDesk(t)
	for event, want := range map[string]string{"garbage": "notesof garbage", alarm: "notes" + alarm} {
		d.Go(d.url + "/" + d.investigation + "/" + d.history + "?e=" + event)
		d.See(".summary.done", "")
		d.enter("form.note", "of "+event)
		d.See(".entry.note", want)
	}
}

func TestOnlyAMessageCanBeLateAndATraceTakesASymptom(t *testing.T) {
	d := newDesk(t)
	d.Click(".row.choosable", "desk prints")
	if d.See(".chosen-event", alarm); d.shows("form.rerun") {
		t.Error("a line of output is offered a delay")
	}
	d.enter("form.trace")
	d.Click(".row.is-span", "")
	d.enter("form.rerun", "200ms", "booked")
	if args := strings.Join(<-d.reruns, " "); !strings.Contains(args, "--symptom=booked") || !strings.Contains(args, request+"=200ms") {
		t.Errorf("the rerun is %s", args)
	}
}
