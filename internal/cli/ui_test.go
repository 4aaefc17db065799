package cli

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/needs"
)

// inPage opens the recording's page, and returns what the body of an async function returns there.
func inPage(t *testing.T, script string) string {
	needs.Programs(t)
	w := replaytest.Relay(t)
	url, stop, err := browser.Serve(w.Command("ui", w.Dir(), "--json", "--config="))
	must.Do(t, err)
	defer func() { must.Do(t, stop()) }()
	p := browser.Open(t.Context(), func(err error) { t.Fatal(err) })
	defer p.Close()
	p.Go(url)
	p.See("#search", "")
	return browser.Eval[string](p, `(async () => {
		const until = async ok => { while (!ok()) await new Promise(go => setTimeout(go, 10)); };
		const shows = (selector, text) => [...document.querySelectorAll(selector)].some(e => e.textContent.includes(text));
		const press = key => document.body.dispatchEvent(new KeyboardEvent('keydown', {key, bubbles: true}));
		const route = name => new URLSearchParams(location.hash.slice(1)).get(name);
		await until(() => shows('.caption', 'Zoom in') || shows('.caption', 'Click an event'));`+script+`})()`)
}

func TestASearchJustAfterAZoomBeginsThere(t *testing.T) {
	near := inPage(t, `
		press('w');
		document.querySelector('#search input').value = 'small';
		document.querySelector('#search').requestSubmit();
		await until(() => route('q'));
		return route('near') ?? '';`)
	if near == "" {
		t.Error("the search has no time to begin at")
	}
}

func TestAStepThatFailsSaysSo(t *testing.T) {
	event := replaytest.Relay(t).Processes[0].Event(1)
	uncaught := inPage(t, `
		let uncaught = '';
		addEventListener('unhandledrejection', e => uncaught = String(e.reason));
		location.hash += '&e=`+event.String()+`';
		await until(() => shows('.chosen', 'Event'));
		window.fetch = () => Promise.reject(new TypeError());
		press('ArrowRight');
		await until(() => uncaught || shows('.notice', 'The server has stopped'));
		return uncaught;`)
	if uncaught != "" {
		t.Errorf("the console has %s", uncaught)
	}
}
