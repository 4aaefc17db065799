package web

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/browser"
)

// copyAs copies a window into a new folder, under a name.
func copyAs(t *testing.T, dir, name string) string {
	to := filepath.Join(t.TempDir(), name)
	must.Do(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

// viewOf is what follows the # of the page's address.
func viewOf(page *browser.Page) url.Values {
	_, fragment, _ := strings.Cut(page.Address(), "#")
	return must.Get(url.ParseQuery(fragment))
}

func TestAnAddressNeverLeadsToAnotherWindow(t *testing.T) {
	mine, other, page := holed(t), replaytest.Relay(t).Dir(), open(t)
	page.Go(serve(t, copyAs(t, mine, "incident")).URL(url.Values{"w": {"incident"}}))
	page.See(".line.error", "hole: the ring overflowed")
	saved := viewOf(page)

	page.Go(serve(t, copyAs(t, other, "incident")).URL(saved))
	page.See(".notice", "That window is not open here")
	page.Click(".notice a", "Open the other")
	page.See(".toolbar", "3 processes")

	page.Go(serveWith(t, Options{Windows: []string{copyAs(t, other, "incident"), copyAs(t, mine, "renamed")}}).URL(saved))
	page.See(".line.error", "hole: the ring overflowed")

	page.Go(serveWith(t, Options{Windows: []string{other}, Keep: filepath.Dir(copyAs(t, mine, "pulled-7"))}).URL(saved))
	page.See(".line.error", "hole: the ring overflowed")
}

func TestStoppedRecordersAreAnError(t *testing.T) {
	page := open(t)
	fleet := recordertest.Start(t, "us")
	page.Go(serveWith(t, Options{Config: fleet.Config}).URL(nil))
	page.See(".track.fleet", "")
	page.See(".toolbar", "ealed")
	fleet.StopAll()
	page.See(".notice.bad", "recorder")
	if headline := page.See(".toolbar", ""); strings.Contains(headline, "ealed") {
		t.Errorf("the page still says %q", headline)
	}
	fleet.StartAll()
	page.See(".track.fleet", "")
}

func TestBackUndoesAZoom(t *testing.T) {
	page := open(t)
	page.Go(serve(t, holed(t)).URL(nil))
	page.See(".line.error", "exit: SIGKILL")
	const picture = `new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done))).then(() =>
		document.querySelector('canvas').getContext('2d').getImageData(0, 0, 800, 24).data.join())` // the axis
	whole := browser.Eval[string](page, picture)
	page.Click(".line.error", "exit: SIGKILL")
	page.See(".chosen", "secret-service")
	page.Type("www")
	must.Eventually(t, "the zoom is in the address", func() error { return check(viewOf(page).Has("t")) })
	if browser.Eval[string](page, picture) == whole {
		t.Fatal("the zoom did not change the axis")
	}
	// A link gets its address as it is pressed.
	const pressed = `(link => (link.dispatchEvent(new PointerEvent('pointerdown')),
		[link, location].map(({hash}) => new URLSearchParams(hash.slice(1)).get('t') ?? '')))(document.querySelector('nav.tabs a'))`
	if zooms := browser.Eval[[]string](page, pressed); zooms[0] == "" || zooms[0] != zooms[1] {
		t.Errorf("a link in the panel leads to the zoom %q, and the page is at %q", zooms[0], zooms[1])
	}
	browser.Eval[bool](page, "history.back(), true")
	page.See(".welcome", "")
	if browser.Eval[string](page, picture) != whole {
		t.Error("Back has left the view zoomed in")
	}
}

func check(ok bool) error {
	if !ok {
		return os.ErrNotExist
	}
	return nil
}

func TestThePageTakesWhatPeopleType(t *testing.T) {
	w, page := replaytest.Relay(t), open(t)
	page.Go(serve(t, w.Dir()).URL(url.Values{"q": {"grpc-b"}, "near": {"abc"}}))
	page.Click(".event.deliver", "")
	for _, delay := range []string{"0.0000001", "1e21", "-1"} {
		page.Click("form.actions input", "", chromedp.ClickCount(3))
		page.Type(delay + "\r")
		page.See("form.actions .complaint", "from 0.001 ms")
		if viewOf(page).Has("delay") {
			t.Fatalf("a delay of %s was tried", delay)
		}
	}
	id := w.Processes[0].Event(w.Processes[0].Segments[0].Last).String()
	page.Click("#search input", "", chromedp.ClickCount(3))
	page.Type(id + "\r")
	page.See(".chosen", id)
}

func TestThePageNamesWhatASearchDidNotCover(t *testing.T) {
	page := open(t)
	// All of this recording is plain, so the test adds a line to the server's answer.
	page.Go(serve(t, replaytest.Relay(t).Dir()).URL(nil))
	page.See(".welcome", "")
	browser.Eval[bool](page, `(real => window.fetch = async (name, options) => {
		const reply = await real(name, options);
		if (name !== 'ask/history') return reply;
		return new Response((await reply.text()).replace('"events":', '"unsearched":["binary data (2)"],"events":'));
	})(fetch.bind(window)), true`)
	page.Click("#search input", "")
	page.Type("no such text\r")
	page.See(".banner", "binary data (2)")
	if said := page.See(".notice", "was not found"); strings.Contains(said, "Every message") {
		t.Errorf("the page says %q", said)
	}
}

func TestThePageListsWhatAWindowLacks(t *testing.T) {
	b := windowtest.New(t)
	from := b.Now
	b.Start("a", 1)
	b.Now += 1e6
	m := window.Plan(b.Summaries(), window.Span{From: from, To: b.Now})
	m.Missing = []window.Gap{window.NewGap(format.Process{Name: "ledger-2", Host: "eu-1"}, from, b.Now, format.LevelMissing, "its host was lost")}
	page := open(t)
	page.Go(serve(t, b.Finish(m).Dir()).URL(nil))
	page.See(".banner.partial", "events of ledger-2")
	page.See(".lacks .line", "its host was lost")
}
