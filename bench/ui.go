package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/harness"
)

// frame is the time between two frames at 60 a second, in ms, with room for the timer's own jitter.
const frame = 17.5

// A uiBench measures the page of `reprise ui` in Chromium, with no GPU.
type uiBench struct {
	*rig
	window, picture string
}

func uiBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b uiBench
	processes := flags.Int("processes", 2400, "the fleet's size; each takes about 15 MB of memory")
	share := flags.Float64("load", 0.1, "the `share` of 75 messages a second to send for each process")
	length := flags.Duration("for", 40*time.Second, "how long to record")
	runs := flags.Int("runs", 3, "how many times to open the page, each with a new server and a new browser")
	flags.StringVar(&b.window, "window", "", "use the window in this `folder`; if there is none, record one and leave it there")
	flags.StringVar(&b.picture, "picture", "", "write the first screen to this PNG `file`")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig, b.window = r, cmp.Or(b.window, filepath.Join(r.dir, "window"))
		if _, err := os.Stat(b.window); err != nil {
			if err := b.record(ctx, *processes, *share, *length); err != nil {
				return err
			}
		}
		for range *runs {
			if err := b.open(ctx, f); err != nil {
				return err
			}
		}
		var t totals
		_, err := b.ask(ctx, &t, "check", b.window)
		f.add("messages in the window", float64(t.Deliveries))
		return err
	}
}

func (b *uiBench) record(ctx context.Context, processes int, share float64, length time.Duration) error {
	log.Printf("recording %d processes", processes)
	fl, err := b.newFleet(ctx, b.recorded[0], processes)
	if err != nil {
		return err
	}
	defer b.remove(fl.home)
	defer fl.down()
	if err := fl.up(ctx); err != nil {
		return err
	}
	if _, err := fl.drive(ctx, warmUp, share); err != nil {
		return err
	}
	from := time.Now()
	if _, err := fl.drive(ctx, length, share); err != nil {
		return err
	}
	_, _, err = fl.pull(ctx, from, from.Add(length), 3*time.Minute, b.window)
	return err
}

// open times the first screen from the start of the command, and then pans at each sort of zoom.
func (b *uiBench) open(ctx context.Context, f *figures) (err error) {
	page := browser.Open(ctx, func(failure error) { err = failure })
	defer page.Close()
	began := time.Now()
	url, stop, serveErr := browser.Serve(harness.Command(ctx, b.reprise, "ui", "--json", b.window))
	if serveErr != nil {
		return serveErr
	}
	defer func() { err = errors.Join(err, stop()) }()
	painted := func(selector, text string) float64 {
		page.See(selector, text)
		browser.Eval[float64](page, "new Promise(done => requestAnimationFrame(() => requestAnimationFrame(done)))")
		return time.Since(began).Seconds()
	}
	page.Go(url)
	lanes, whole := painted(".toolbar", "processes"), painted(".caption", "Zoom in")
	if err != nil {
		return err // a page that has failed is very quick
	}
	f.add("lanes and holes, s", lanes)
	f.add("first screen, with all traffic, s", whole).AtMost = 2
	if b.picture != "" {
		if err := os.WriteFile(b.picture, page.Screenshot("light"), 0o644); err != nil {
			return err
		}
	}

	page.Type("ww")
	pan(page, f, "services: ")
	// Opening from the bottom leaves the services above where they are.
	canvas := page.Box("canvas", "")
	for y := canvas.Y + canvas.Height - 10; y > canvas.Y; y -= 26 {
		page.ClickAt(canvas.X+60, y)
	}
	f.add("services opened", float64(strings.Count(page.Address(), "open="))).AtLeast = 1
	pan(page, f, "processes: ")
	for began = time.Now(); err == nil && time.Since(began) < time.Minute; {
		if page.Type("w"); browser.Eval[bool](page, settled) {
			break
		}
	}
	page.See(".caption", "Click an event")
	pan(page, f, "messages: ")
	if complaints := page.Complaints(); complaints != nil {
		return errors.New(complaints[0])
	}
	return err
}

// settled waits for the page to fetch what a zoom needs, and says whether single messages are shown.
const settled = `new Promise(done => setTimeout(function look() {
	const hint = document.querySelector('.caption').textContent;
	hint.includes('Reading') ? setTimeout(look, 10) : done(hint.includes('Click an event'));
}, 120))`

// pan drags the diagram to and fro, across and down, and notes the time between frames.
func pan(page *browser.Page, f *figures, prefix string) {
	// A picture that did not move would be very smooth. The address follows it when it does.
	browser.Eval[bool](page, settled)
	browser.Eval[string](page, "new Promise(done => setTimeout(() => done(window.before = location.hash), 300))")
	page.Drag(600, 400, 500, 400, 5)
	browser.Eval[bool](page, "new Promise(function look(done) { location.hash !== before ? done(true) : setTimeout(look, 10, done) })")
	browser.Eval[int](page, `window.stamps = []; requestAnimationFrame(function note(t) { window.noting = requestAnimationFrame(note); stamps.push(t) })`)
	for range 2 {
		page.Drag(950, 750, 250, 150, 60)
		page.Drag(250, 150, 950, 750, 60)
	}
	gaps := browser.Eval[[]float64](page, `cancelAnimationFrame(noting); stamps.slice(1).map((t, i) => t - stamps[i])`)
	if len(gaps) == 0 {
		return // the page has failed, and said why
	}
	slices.Sort(gaps)
	f.add(prefix+"frames while panning", float64(len(gaps)))
	f.add(prefix+"frame, p95, ms", gaps[len(gaps)*95/100]).AtMost = frame
	f.add(prefix+"frame, max, ms", gaps[len(gaps)-1])
}
