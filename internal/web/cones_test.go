package web

import (
	"maps"
	"net/url"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/browser"
)

// sidesDrawn is a script for the side that each delivery is painted on, by its method, once all have one.
// A canvas has no elements to look at, so it catches the diagram as that is next repainted.
const sidesDrawn = `import('./diagram/diagram.js').then(({Diagram}) => new Promise(found => {
	const {repaint} = Diagram.prototype;
	let diagram;
	Diagram.prototype.repaint = function () { repaint.call(diagram = this); };
	(function look() {
		dispatchEvent(new Event('theme'));
		const others = diagram?.scene.events.filter(e => e.method && e.id !== diagram.scene.chosen?.id);
		others?.length && others.every(e => e.side) ? found(Object.fromEntries(others.map(e => [e.method, e.side]))) : setTimeout(look, 10);
	})();
}))`

// The last event here is in the chosen one's future, but the page does not look so far.
func TestWhatWasNotLookedAtIsNotDrawnAsApart(t *testing.T) {
	b := windowtest.New(t)
	far, early, p, late := b.Start("far", 1), b.Start("early", 1), b.Start("chosen", 1), b.Start("late", 1)
	deliver := func(to *windowtest.Process, method string) abi.Record {
		return to.Add(abi.Record{Kind: abi.Deliver, Data: []byte(method)})
	}
	deliver(far, "/long-before")
	b.Now += 2 * coneReach.Microseconds()
	deliver(early, "/before")
	early.Write(p, "cause").Read()
	deliver(late, "/meanwhile")
	chosen := deliver(p, "/chosen")
	p.Write(late, "effect").Read()
	deliver(late, "/after")
	b.Now += 2 * coneReach.Microseconds()
	late.Write(far, "effect").Read()
	deliver(far, "/long-after")
	w := b.Window()

	s, page := serve(t, w.Dir()), open(t)
	page.Go(s.URL(url.Values{"e": {w.Process(p.ID).Event(chosen.Seq).String()}}))
	page.See(".caption", "Click an event")
	want := map[string]string{"/long-before": "beyond", "/before": "past", "/meanwhile": "apart", "/after": "future", "/long-after": "beyond"}
	if got := browser.Eval[map[string]string](page, sidesDrawn); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
