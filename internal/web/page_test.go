package web

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/diff"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/browser"
)

// A staged page has a window that cannot be replayed. The test gives the answers that would take a replay.
type staged struct {
	*browser.Page
	window *window.Window
	alarm  inspect.Message
}

func stage(t *testing.T) staged {
	b := windowtest.New(t)
	p := b.Start("booking", 1)
	b.Now += 1e6
	printed := p.Add(abi.Record{Kind: abi.Output, Op: 1, FD: 1, Result: 1})
	s := staged{Page: open(t), window: b.Window()}
	s.alarm.Event = must.Get(inspect.New(s.window).Event(p.Event(printed.Seq)))
	s.alarm.Text = new(`level=ERROR msg="DOUBLE BOOKING" id=S1`)
	s.alarm.Body = s.alarm.Text
	s.Go(serve(t, s.window.Dir()).URL(nil))
	s.See(".welcome", "")
	return s
}

// show adds to the page's address, and gives some questions fixed answers.
func (s staged) show(view url.Values, answers map[string]any) {
	browser.Eval[bool](s.Page, fmt.Sprintf(`{
		const answers = %s, real = fetch;
		fetch = async (path, request) => path.slice(4) in answers ? new Response(JSON.stringify({answer: answers[path.slice(4)]}) + '\n') : real(path, request);
		location.hash += %q;
		true
	}`, must.Get(json.Marshal(answers)), "&"+view.Encode()))
}

func (s staged) history(events ...inspect.Message) history {
	h := &inspect.History{From: window.Time(s.window.From), To: window.Time(s.window.To), Events: append([]inspect.Message{}, events...)}
	return history{&trace.Story{History: h}, inspect.Races{Races: []inspect.Race{}}}
}

// report has the two runs part at the alarm, and say the same.
func (s staged) report() *diff.Report {
	none := diff.Changes{Gone: []inspect.Message{}, New: []inspect.Message{}, Changed: []diff.Answer{}}
	return &diff.Report{
		To: window.Time(s.window.To), FirstDifference: &s.alarm.ID, Output: none, Replies: none,
		Spread: []diff.Parting{{Event: s.alarm.ID, Process: "booking", Was: &s.alarm.Event}},
	}
}

func (s staged) compare(text string, r *diff.Report, story ...inspect.Message) {
	w := s.window
	s.show(url.Values{"view": {"compare"}, "delay": {s.alarm.ID.String() + "=500ms"}, "q": {text}}, map[string]any{
		"outline": outline{From: w.From, To: w.To, Reruns: []*rerun.Report{{}}, Processes: []life{{Name: "booking", From: w.From, To: w.To}}},
		"diff":    newComparison(r, 500*time.Millisecond), "history": s.history(story...), "slice": story,
		"verdict": verdict.Outcome{Verdict: verdict.Inconclusive, Reason: "As the controls found."},
	})
}

func TestAComparisonThatStoppedEarlyDoesNotSayThatNothingDiffers(t *testing.T) {
	s := stage(t)
	r, line := s.report(), s.alarm
	line.Text = new("booked S1")
	r.UntrustedFrom = &window.Doubt{Process: "booking", First: line.ID, Time: line.Time, Peer: "its peer ledger is not recorded exactly", Why: "that was sent something else"}
	r.Uncompared = []string{"ledger, for a while: its mode is off"}
	s.compare("S1", r, line)
	if said := s.See("aside:has(.verdict)", "Cannot be trusted"); strings.Contains(said, "The same was") || strings.Contains(said, "in the rerunNothing.") {
		t.Fatalf("the page says %q", said)
	}
	s.See(".verdict h2", "could not be compared")
	s.See(".verdict", "Not compared: ledger")
	s.See(".untrusted", fmt.Sprintf("At %v, its peer ledger is not", line.ID))
}

func TestAnAlarmThatMayOnlyBeLateIsNoCure(t *testing.T) {
	s := stage(t)
	r, early := s.report(), s.alarm
	early.ID.Seq, early.Time, early.Text = 0, early.Time.Add(-time.Minute), new("booked S1")
	r.Output.Gone = []inspect.Message{early, s.alarm}
	if late := newComparison(r, time.Second).Late; !slices.Equal(late, []format.EventID{s.alarm.ID}) {
		t.Errorf("these may be late: %v", late)
	}
	s.compare("", r, s.alarm)
	if said := s.See("aside section", "Only in what happened"); !strings.Contains(said, "The window ends too soon") {
		t.Fatalf("the page says %q", said)
	}
	s.See(".too-soon + .line", "DOUBLE BOOKING")
	s.See(".verdict", "Inconclusive about “DOUBLE BOOKING”As the controls found.")
}

func TestAHistoryShowsTheServersCaveats(t *testing.T) {
	s := stage(t)
	h := s.history(s.alarm)
	h.Unfinished, h.Unsearched, h.Untried = []string{"later: the window has no more"}, []string{"binary data"}, []string{"They may have raced there."}
	s.show(url.Values{"q": {"S1"}}, map[string]any{"history": h})
	said := s.See("main", "What raced")
	for _, caveat := range slices.Concat(h.Unfinished, h.Unsearched, h.Untried) {
		if !strings.Contains(said, caveat) {
			t.Errorf("the page does not say %q", caveat)
		}
	}
}

func TestNoCauseInAPartialWindowSaysThatItIsPartial(t *testing.T) {
	s := stage(t)
	s.show(url.Values{"view": {"explain"}, "symptom": {"DOUBLE BOOKING"}}, map[string]any{
		"outline": outline{From: s.window.From, To: s.window.To, Absent: []string{"eu-2"}},
		"explain": map[string]any{"causes": []any{}, "conclusion": "No delay cured it."},
	})
	if said := s.See("main", "No cause of"); !strings.Contains(said, "A partial window.It lacks whatever ran on eu-2") {
		t.Errorf("the page says %q", said)
	}
}

func TestAMistypedEventIsNamedAsSuch(t *testing.T) {
	s := stage(t)
	s.show(url.Values{"q": {s.alarm.ID.String() + "99"}}, map[string]any{"history": s.history()})
	if said := s.See("main", "Nothing holds"); !strings.Contains(said, "No event has that id") {
		t.Errorf("the page says %q", said)
	}
}

func TestRowsAreLegibleAndWithinReachOfTheKeyboard(t *testing.T) {
	s := stage(t)
	s.show(url.Values{"q": {"S1"}}, map[string]any{"history": s.history(s.alarm)})
	s.See(".event", "DOUBLE BOOKING")
	got := browser.Eval[string](s.Page, `{
		const row = document.querySelector('.event');
		row.dataset.side = 'apart';
		row.focus();
		[document.activeElement === row, row.tabIndex, getComputedStyle(row).opacity].join()
	}`)
	if got != "true,0,1" {
		t.Fatalf("a dimmed row's focus, tab index and opacity are %s", got)
	}
	s.Type("\r")
	s.See(".chosen", s.alarm.ID.String())
}

func TestAPartialWindowShowsWhatItLacks(t *testing.T) {
	b := windowtest.New(t)
	from, p := b.Now, b.Start("booking-eu-1", 1)
	b.Now += 1e6
	p.Add(abi.Record{Kind: abi.Clock})
	m := window.Plan(b.Summaries(), window.Span{From: from, To: b.Now})
	m.Missing = []window.Gap{window.NewGap(m.Processes[0].Process, from+5e5, b.Now, format.LevelMissing, strings.Repeat("its agent lost its data, ", 5))}
	s := staged{Page: open(t)}
	s.Go(serve(t, b.Finish(m).Dir()).URL(nil))
	if said := s.See(".troubles:not(:has(.soft))", "missing from this window"); strings.Contains(said, "None") {
		t.Errorf("the page says %q", said)
	}
	s.See(".lacks", "booking-eu-1")
	if browser.Eval[bool](s.Page, `[...document.querySelectorAll('.lacks .line *')].some(e => e.scrollWidth > e.clientWidth)`) {
		t.Error("a name or a cause is cut short")
	}
	browser.Eval[bool](s.Page, `new Promise(drawn => {
		CanvasRenderingContext2D.prototype.fillText = text => text === 'missing' && drawn(true);
		dispatchEvent(new Event('theme'));
	})`)
}

func TestEveryWindowHasALink(t *testing.T) {
	b := windowtest.New(t)
	b.Start("other", 1)
	b.Now += 1e6
	page := open(t)
	page.Go(serveWith(t, Options{Windows: []string{b.Window().Dir(), holed(t)}}).URL(nil))
	page.Click(".others a", "")
	page.See(".toolbar .chip", "broken")
}

func TestALinkInThePanelKeepsTheClockAndTheZoom(t *testing.T) {
	s := stage(t)
	s.show(url.Values{"q": {"S1"}}, map[string]any{"history": s.history(s.alarm)})
	s.See(".line.error", "DOUBLE BOOKING")
	zoom := fmt.Sprint(s.window.From, "-", s.window.To)
	// The viewport rewrites the zoom in the address a little later, so this is all one step.
	got := browser.Eval[string](s.Page, fmt.Sprintf(`import('/route.js').then(({adjust}) => {
		adjust({clock: 'wall', t: %q});
		const link = document.querySelector('.line.error');
		link.click();
		return link.hash;
	})`, zoom))
	if !strings.Contains(got, "clock=wall") || !strings.Contains(got, "t="+zoom) {
		t.Errorf("the link leads to %s", got)
	}
	s.See(".chosen", s.alarm.ID.String())
}
