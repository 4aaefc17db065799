package fleet

import (
	"flag"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var runbook = flag.Bool("runbook", false, "follow the runbook's procedures under load, which takes minutes")

// unreliable returns the bucket as seen through a proxy, which delays each request and fails one in seven.
func (b *bucket) unreliable(t *testing.T, delay *atomic.Int64) *bucket {
	listener, err := net.Listen("tcp", loopback()+".1:17070")
	if err != nil {
		t.Fatal(err)
	}
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", b.address }, // the signed Host stays
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	var requests atomic.Int64
	server := &http.Server{ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(delay.Load()))
		if requests.Add(1)%7 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return &bucket{address: listener.Addr().String()}
}

// withSealed adds to some spans the time that `windows` now calls sealed, and joins those that meet.
func (f *fleet) withSealed(spans []span) (joined []span) {
	spans = append(spans, slices.DeleteFunc(list[span](f, f.ok("windows")), func(s span) bool { return s.State != "sealed" })...)
	slices.SortFunc(spans, func(a, b span) int { return a.From.Compare(b.From) })
	for _, s := range spans {
		if last := len(joined) - 1; last < 0 || s.From.Sub(joined[last].To) > time.Microsecond {
			joined = append(joined, s)
		} else if s.To.After(joined[last].To) {
			joined[last].To = s.To
		}
	}
	return joined
}

// whileDead changes a recorder's data folder between two of its lives.
func (f *fleet) whileDead(name string, change func(dir string)) {
	n := f.node(name)
	f.signal(syscall.SIGSTOP, n)
	change(n.DataDir)
	f.restart(syscall.SIGKILL, n)
	f.settle()
}

func TestTheRunbookLosesNoSealedTime(t *testing.T) {
	if !*runbook {
		t.Skip("it is part of the soak; pass -runbook")
	}
	var delay atomic.Int64
	delay.Store(int64(600 * time.Millisecond))
	b := newBucket(t)
	f, finish := busy(t, b.unreliable(t, &delay).setting())
	b.start(f)
	from, incident := time.Now(), next(time.Second)
	var added *exec.Cmd
	var sealed []span
	for _, procedure := range []struct {
		name string
		do   func()
	}{
		{"pin an incident", func() {
			f.ok("pin", "add", "incident", "--from", incident.From.Format(time.RFC3339Nano), "--to", incident.To.Format(time.RFC3339Nano))
		}},
		{"back up a recorder", func() {
			f.whileDead("recorder-eu-1", func(dir string) { f.must(os.CopyFS(f.path("backup"), os.DirFS(dir))) })
		}},
		{"restart nodes in turn, as for an upgrade", func() {
			for _, n := range slices.Concat(f.nodes("recorder-ap-"), f.nodes("agent-ap-")) {
				f.restart(syscall.SIGTERM, n)
				f.settle()
			}
		}},
		{"replace a disk while the bucket is down", func() {
			b.stop()
			f.whileDead("recorder-ap-1", func(dir string) { f.must(os.RemoveAll(dir)) })
			b.start(f)
		}},
		{"restore a recorder", func() {
			f.whileDead("recorder-eu-1", func(dir string) {
				f.must(os.RemoveAll(dir))
				f.must(os.Rename(f.path("backup"), dir))
			})
		}},
		{"revoke a client, and keep more", func() {
			f.changeConfig(func(config map[string]any) { config["revoked"], config["keep_for"] = []string{"client:ada"}, "96h" })
		}},
		{"add a recorder", func() { added = f.addRecorder("added") }},
		{"retire one", func() {
			f.retireFirstRecorder()
			f.lose("recorder-us-1")
		}},
		{"restart one that has no --run-dir while another is dead", func() {
			f.signal(syscall.SIGSTOP, f.node("recorder-us-3"))
			_, _ = added.Process.Kill(), added.Wait()
			added = f.startRecorder("added")
		}},
	} {
		procedure.do()
		done := time.Now()
		f.eventually("sealing goes on after: "+procedure.name, func() bool {
			sealed = f.withSealed(sealed)
			return len(sealed) > 0 && sealed[len(sealed)-1].To.After(done)
		})
		f.Logf("%v: %s", time.Since(from).Round(time.Second), procedure.name)
	}
	f.signal(syscall.SIGCONT, f.node("recorder-us-3"))
	if r := finish(true); r.Errors > 0 {
		t.Errorf("%d requests went unanswered", r.Errors)
	}
	last := sealed[len(sealed)-1]
	if last.From.After(from) {
		t.Errorf("of the time since %v, only %v was sealed", from, sealed)
	}

	var windows []window
	pullAll := func() {
		for _, s := range sealed {
			windows = append(windows, f.pull(s))
		}
	}
	pullAll()
	delay.Store(int64(50 * time.Millisecond)) // a pull reads the archive a chunk at a time
	f.awaitCopy(time.Now())
	f.signal(syscall.SIGSTOP, f.nodes("recorder-")...)
	f.must(added.Process.Kill())
	pullAll()
	f.signal(syscall.SIGKILL, f.nodes("recorder-")...)

	f.down()
	for i, w := range windows {
		if w.To.Before(from) { // the services were still starting
			f.ok("replay", w.path)
			continue
		}
		f.replaysExactly(w, f.services())
		if got, want := one[totals](f, f.ok("check", w.path)), one[totals](f, f.ok("check", windows[i%len(sealed)].path)); got != want {
			t.Errorf("the archive has %+v of %v, and the recorders had %+v", got, w.span, want)
		}
	}
}
