// Package browser drives real Chromium, for the tests and the benchmark of `reprise ui`.
package browser

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
)

// The size of the page, as on a laptop.
const Width, Height = 1440, 860

// patience bounds every wait. It is generous, since speed is for the benchmark to judge.
const patience = 2 * time.Minute

// Serve starts a `reprise ui --json`, and returns the page's address and a function that stops it.
func Serve(ui *exec.Cmd) (url string, stop func() error, err error) {
	var stderr strings.Builder
	ui.Stderr = &stderr
	out, err := ui.StdoutPipe()
	if err != nil {
		return "", nil, err
	}
	if err := ui.Start(); err != nil {
		return "", nil, err
	}
	stop = func() error {
		if err := errors.Join(ui.Process.Signal(os.Interrupt), ui.Wait()); err != nil || stderr.Len() > 0 {
			return fmt.Errorf("reprise ui: %v\n%s", err, &stderr)
		}
		return nil
	}
	var answer struct{ URL string }
	line, _ := bufio.NewReader(out).ReadBytes('\n') // a line that is cut short does not parse
	if err := json.Unmarshal(line, &answer); err != nil {
		return "", nil, errors.Join(err, stop())
	}
	return answer.URL, sync.OnceValue(stop), nil
}

// A Page is one tab. After its first error it does nothing, so steps need no checks between them.
type Page struct {
	ctx   context.Context
	close func()
	fail  func(error)
	err   error

	mu         sync.Mutex
	complaints []string
}

// Open starts Chromium, which must be on the PATH. Fail is told of the first error.
func Open(ctx context.Context, fail func(error), more ...chromedp.ExecAllocatorOption) *Page {
	ctx, release := chromedp.NewExecAllocator(ctx, append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], more),
		chromedp.WSURLReadTimeout(5*patience), // its own limit on starting is 20 s
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-lcd-text", true))...)
	ctx, cancel := chromedp.NewContext(ctx)
	p := &Page{ctx: ctx, fail: fail, close: func() { cancel(); release() }}
	p.note("starting Chromium", chromedp.Do(ctx, chromedp.EmulateViewport(Width, Height)))
	messages := chromedp.Console(ctx)
	go func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			p.mu.Lock()
			p.complaints = append(p.complaints, m.String())
			p.mu.Unlock()
		}
	}()
	return p
}

// Close ends Chromium.
func (p *Page) Close() { p.close() }

// Complaints returns what has reached the console: exceptions, failed loads and breaches of policy.
func (p *Page) Complaints() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.complaints
}

func (p *Page) note(doing string, err error) {
	if err != nil && p.err == nil {
		ctx, cancel := context.WithTimeout(p.ctx, 10*time.Second)
		defer cancel()
		text, _ := chromedp.Run(ctx, chromedp.Evaluate[string]("location.hash + '\\n' + (document.querySelector('aside') ?? document.body).innerText")) // if it can be had
		p.err = fmt.Errorf("%s: %w\nconsole: %q\npage: %.1000q", doing, err, p.Complaints(), text)
		p.fail(p.err)
	}
}

func run[T any](p *Page, doing string, action chromedp.Action[T]) (result T) {
	if p.err == nil {
		ctx, cancel := context.WithTimeout(p.ctx, patience)
		defer cancel()
		var err error
		result, err = chromedp.Run(ctx, action)
		p.note(doing, err)
	}
	return result
}

// Eval returns the value of a script, or of the promise that it makes.
func Eval[T any](p *Page, script string) T {
	return run(p, script, chromedp.Evaluate[T](script, func(e *runtime.EvaluateParams) { e.AwaitPromise = new(true) }))
}

// Go loads an address afresh.
func (p *Page) Go(url string) {
	run(p, "going to "+url, chromedp.Steps(chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
}

// Address returns the page's address.
func (p *Page) Address() string { return Eval[string](p, "location.href") }

// awaited is a script for the first element that a selector matches and that holds some text.
func awaited(selector, text string) string {
	return fmt.Sprintf(`new Promise(function look(found) {
		const e = [...document.querySelectorAll(%q)].find(e => e.checkVisibility() && e.textContent.includes(%q));
		e ? found(e) : setTimeout(look, 10, found);
	})`, selector, text)
}

// See waits for an element that holds some text, and returns all of its text.
func (p *Page) See(selector, text string) string {
	return Eval[string](p, awaited(selector, text)+".then(e => e.textContent)")
}

// A Box is where an element is.
type Box struct {
	X      float64 `json:"x"`
	Y      float64 `json:"y"`
	Width  float64 `json:"width"`
	Height float64 `json:"height"`
}

// Box waits for an element as See does, scrolls to it, and returns its place.
func (p *Page) Box(selector, text string) Box {
	return Eval[Box](p, `(async function place() {
		const e = await `+awaited(selector, text)+`;
		e.scrollIntoView({block: 'nearest'});
		await new Promise(requestAnimationFrame);
		return e.isConnected ? e.getBoundingClientRect().toJSON() : place();
	})()`)
}

// Click waits for an element as See does, and clicks it with the mouse.
func (p *Page) Click(selector, text string, options ...chromedp.MouseOption) {
	b := p.Box(selector, text)
	p.ClickAt(b.X+b.Width/2, b.Y+b.Height/2, options...)
}

// ClickAt clicks a point of the page.
func (p *Page) ClickAt(x, y float64, options ...chromedp.MouseOption) {
	run(p, "clicking", chromedp.MouseClickXY(x, y, options...))
}

// Drag drags the mouse from one point to another, in some steps.
func (p *Page) Drag(x0, y0, x1, y1 float64, steps int) {
	run(p, "dragging", chromedp.DragAndDropXY(x0, y0, x1, y1, steps))
}

// Type presses keys.
func (p *Page) Type(keys string, options ...chromedp.KeyOption) {
	run(p, "typing "+keys, chromedp.KeyEvent(keys, options...))
}

// Screenshot returns a PNG of the page, for a user who prefers "light" or "dark".
func (p *Page) Screenshot(scheme string) []byte {
	_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
	})
	p.note("choosing a colour scheme", err)
	run(p, "letting the page settle", chromedp.Sleep(700*time.Millisecond))
	return run(p, "taking a screenshot", chromedp.CaptureScreenshot())
}
