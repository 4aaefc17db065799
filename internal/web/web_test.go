package web

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
	"reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/needs"
)

// The tour of the whole page is in test/fleet. Here are the doors, and the states that a healthy fleet never shows.

func TestMain(m *testing.M) { replaytest.Main(m) }

func serve(t *testing.T, dir string) *Server { return serveWith(t, Options{Windows: []string{dir}}) }

func serveWith(t *testing.T, o Options) *Server {
	s, err := Listen(o)
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- s.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return s
}

func open(t *testing.T) *browser.Page {
	needs.Programs(t)
	page := browser.Open(t.Context(), func(err error) { t.Fatal(err) })
	t.Cleanup(page.Close)
	return page
}

func holed(t *testing.T) string {
	b := windowtest.New(t)
	p := b.Start("secret-service", 1)
	p.Hole(5, "the ring overflowed")
	p.Checkpoint(2)
	b.Now += 1e6
	p.Add(abi.Record{Kind: abi.Exit, Result: -9})
	return b.Window().Dir()
}

func TestOnlyThePageItselfIsAnswered(t *testing.T) {
	s := serve(t, holed(t))
	address := s.listener.Addr().String()
	for _, c := range []struct {
		name, method, host, origin, token string
		want                              int
	}{
		{"the page", "POST", address, "http://" + address, s.token, http.StatusOK},
		{"through a tunnel", "POST", "localhost:9", "http://localhost:9", s.token, http.StatusOK},
		{"no token", "POST", address, "", "", http.StatusUnauthorized},
		{"part of the token", "POST", address, "", s.token[:20], http.StatusUnauthorized},
		{"a rebound name", "POST", "evil.example", "http://evil.example", s.token, http.StatusForbidden},
		{"a name that looks local", "POST", "127.0.0.1.evil.example", "", s.token, http.StatusForbidden},
		{"another site", "POST", address, "https://evil.example", s.token, http.StatusForbidden},
		{"another port", "POST", address, "http://127.0.0.1:9", s.token, http.StatusForbidden},
		{"a link", "GET", address, "", s.token, http.StatusNotFound},
	} {
		r, _ := http.NewRequest(c.method, "http://"+address+"/ask/outline", strings.NewReader(`{"w":"001"}`))
		r.Host = c.host
		r.Header.Set("Origin", c.origin)
		r.Header.Set("Authorization", "Bearer "+c.token)
		reply, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body)
		if reply.Body.Close(); reply.StatusCode != c.want || strings.Contains(string(body), "secret-service") != (c.want == http.StatusOK) {
			t.Errorf("%s: got %s, %s", c.name, reply.Status, body)
		}
	}
}

func TestAHoleIsShownAndRefused(t *testing.T) {
	s, page := serve(t, holed(t)), open(t)
	page.Go("http://" + s.listener.Addr().String())
	page.See(".notice", "This page needs its token")
	page.Go(s.URL(nil))
	page.See(".toolbar .chip", "broken")
	page.See(".line.error", "hole: the ring overflowed")
	page.Click(".line.error", "exit: SIGKILL")
	page.See(".chosen", "secret-service")
	page.Go(s.URL(url.Values{"q": {"anything"}}))
	page.See(".notice", "This window has a hole")
	page.Go(s.URL(url.Values{"w": {"another"}}))
	page.See(".notice", "no window named")
}

func TestADivergenceLeadsToItsEvent(t *testing.T) {
	w := replaytest.Relay(t)
	var lie format.EventID
	dir := windowtest.Rewrite(t, w.Dir(), windowtest.Edit{Record: func(s *window.Segment, r *abi.Record) {
		if r.Kind == abi.Output && r.Seq > 200 && lie.Life == "" {
			lie, r.Digest = s.Process.Event(r.Seq), r.Digest+1
		}
	}})
	s, page := serve(t, dir), open(t)
	page.Go(s.URL(url.Values{"q": {"small"}}))
	page.See(".notice", "At "+lie.String()+", the process did not do what it did live")
	page.Click(".notice a", "Stop at that event")
	page.See(".chosen", lie.String())
	page.See(".frame.own", "main.")
}

func TestAClusterIsBlamedOnlyForItsOwn(t *testing.T) {
	span := seal.Span{
		State: seal.Broken, Absent: []string{"ap-1"},
		Holes: []seal.Hole{{Process: format.Process{Cluster: "us"}}}, Waits: []seal.Wait{{Cluster: "us"}, {Cluster: "eu"}},
	}
	for cluster, want := range map[string]seal.State{"us": seal.Broken, "eu": seal.Open, "ap": seal.Partial, "af": seal.Sealed} {
		m := seal.Manifest{Cluster: cluster, Roster: roster.Roster{Members: []roster.Member{{Host: cluster + "-1"}}}}
		if got := blame(span, m).State; got != want {
			t.Errorf("%s is %v, want %v", cluster, got, want)
		}
	}
}

func TestAJobOutlastsAReloadButNotALeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var js jobs
		var begun, cancelled atomic.Int32
		ask := func(key string, wait time.Duration) (string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			return once(ctx, &js, new(meter), key, func(ctx context.Context, _ *meter) (string, error) {
				begun.Add(1)
				select {
				case <-time.After(time.Minute):
					return key, nil
				case <-ctx.Done():
					cancelled.Add(1)
					return "", ctx.Err()
				}
			})
		}
		if _, err := ask("reloaded", time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		for range 2 {
			if got, err := ask("reloaded", time.Hour); got != "reloaded" || begun.Load() != 1 {
				t.Fatalf("got %q, %v, after %d beginnings", got, err, begun.Load())
			}
		}
		_, _ = ask("left", time.Second)
		if time.Sleep(2 * idleJobTimeout); cancelled.Load() != 1 {
			t.Error("work went on that nobody wanted")
		}
		if got, err := ask("left", time.Hour); got != "left" {
			t.Errorf("asked again: %q, %v", got, err)
		}
		time.Sleep(2 * idleJobTimeout)
		js.close()
	})
}

func TestTheListMarksAnUncertainOrder(t *testing.T) {
	page := open(t)
	page.Go(serve(t, holed(t)).URL(nil))
	got := browser.Eval[string](page, `import('/panels/list.js').then(({eventList}) => {
		const events = [false, true].map(order_uncertain => ({kind: 'output', title: 'said', t: 0, order_uncertain}));
		return [...eventList(events).element.querySelectorAll('time')].map(time => time.textContent.endsWith('~')).join();
	})`)
	if got != "false,true" {
		t.Errorf("the marks are %s", got)
	}
}

// A symptom that held a time or a value would be missing from any rerun, and so any delay would seem to cure it.
func TestASymptomHoldsNothingThatARerunMayChange(t *testing.T) {
	page := open(t)
	page.Go(serve(t, holed(t)).URL(nil))
	for line, want := range map[string][2]string{
		`[19:38:47] [ERROR] scrub: case-00122 has lost part 1`:                        {"has lost part", "error"},
		`[19:38:47] [DEBUG] writing case-00122: rpc error: code = InvalidArgument`:    {"InvalidArgument", ""},
		`1799437111650123|ERROR|WRONG_REFUND|case-00120|asked=scarf|got=hat`:          {"WRONG_REFUND", "error"},
		`E0108 19:37:31.123456   4711 callback.go] ignoring the result of job j-17`:   {"ignoring the result of job", "error"},
		`<3>Jan  8 19:37:14 archive[99]: two writers on case-00123.csv (week, day)`:   {"two writers on", "error"},
		`mailer 2027/01/08 19:36:42.789123 job.go:52: no welcome mail for u7: failed`: {"no welcome mail for", ""},
		`10.0.0.1:5185 - - [08/Jan/2027:19:37:44 +0000] "POST /p/7 HTTP/1.1" 502 0`:   {`HTTP/1.1" 502`, "error"},
		`{"level":"warn","msg":"the lock expired after 1.2s","key":"k"}`:              {"the lock expired after", "warning"},
		`time=2027-01-08T19:37:44Z level=ERROR msg="DOUBLE BOOKING" seat=4`:           {"DOUBLE BOOKING", "error"},
	} {
		got := browser.Eval[[2]string](page, fmt.Sprintf(`import('/words.js').then(({toEvent}) => {
			const time = '2027-01-08T00:00:00Z', e = toEvent({id: 'a.0.1', kind: 'output', time, wall_time: time, text: %q});
			return [e.title, e.alarm ?? ''];
		})`, line))
		if got != want {
			t.Errorf("the symptom and level of %s are %q, want %q", line, got, want)
		}
	}
}
