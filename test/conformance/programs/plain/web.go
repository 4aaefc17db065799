package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	. "example.com/programs/program"
)

const pageSize = 50_000

// site serves whole bodies, streamed ones and a file, which Go sends with sendfile.
func site() http.Handler {
	Check(os.WriteFile("page", Noise(pageSize), 0o600))
	var served atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("POST /echo", func(w http.ResponseWriter, r *http.Request) {
		got := Must(io.ReadAll(r.Body))
		dawdle()
		fmt.Println(served.Add(1), r.Proto, r.RemoteAddr, sum(got))
		Must(w.Write(got))
	})
	mux.HandleFunc("GET /stream", func(w http.ResponseWriter, _ *http.Request) {
		for range 3 {
			fmt.Fprintln(w, served.Load(), time.Now())
			Check(http.NewResponseController(w).Flush())
			dawdle()
		}
	})
	mux.HandleFunc("GET /page", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, "page") })
	return mux
}

func serve(ctx context.Context, l net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	context.AfterFunc(ctx, func() { Check(server.Close()) })
	fmt.Println(server.Serve(l))
}

func webServer(ctx context.Context) { serve(ctx, Listen(), site()) }

func secureWebServer(ctx context.Context) {
	config := ServerTLS()
	config.NextProtos = []string{"h2"}
	serve(ctx, tls.NewListener(Listen(), config), site())
}

// busyServer computes without end beside its handlers, in a loop that makes no calls.
func busyServer(ctx context.Context) {
	var laps atomic.Uint64
	go func() {
		for x := uint64(1); ; x = x*6364136223846793005 + 1 {
			if x>>54 == 0 {
				laps.Add(1)
			}
		}
	}()
	handler := site()
	serve(ctx, Listen(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Println("laps", laps.Load())
		handler.ServeHTTP(w, r)
	}))
}

// spinningServer has each handler and a helper wait for each other by spinning on an atomic.
func spinningServer(ctx context.Context) {
	var asked atomic.Bool
	var spins atomic.Uint64
	go func() {
		for {
			n := uint64(0)
			for !asked.Load() {
				n++
			}
			spins.Store(n)
			asked.Store(false)
		}
	}()
	handler := site()
	serve(ctx, Listen(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := 0
		for asked.Store(true); asked.Load(); {
			n++
		}
		fmt.Println("spun", n, spins.Load())
		handler.ServeHTTP(w, r)
	}))
}

func body(r *http.Response, err error) []byte {
	Check(err)
	defer r.Body.Close()
	b := Must(io.ReadAll(r.Body))
	Assert(r.StatusCode == http.StatusOK, "%s: %s", r.Status, b)
	return b
}

func browse(ctx context.Context, scheme string, version int, transport *http.Transport) {
	client, base := &http.Client{Transport: transport}, scheme+"://"+Address()
	Load(ctx, func(id, i int) {
		sent := Noise(rand.N(6000))
		request := Must(http.NewRequest(http.MethodPost, base+"/echo", bytes.NewReader(sent)))
		request.Close = version == 1 && i%10 == 9
		r := Must(client.Do(request))
		Assert(r.ProtoMajor == version, "spoke %s", r.Proto)
		Assert(bytes.Equal(body(r, nil), sent), "an echo differs")
		fmt.Println(id, sum(sent), sum(body(client.Get(base+"/stream"))))
		if i%10 == 0 {
			page := body(client.Get(base + "/page"))
			Assert(bytes.Equal(page, Must(os.ReadFile("page"))), "got the page as %s", sum(page))
		}
	})
}

func http1Client(ctx context.Context) { browse(ctx, "http", 1, new(http.Transport)) }

func h2cClient(ctx context.Context) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	browse(ctx, "http", 2, transport)
}

func http2Client(ctx context.Context) {
	browse(ctx, "https", 2, &http.Transport{TLSClientConfig: ClientTLS(), ForceAttemptHTTP2: true})
}

// profiledServer serves net/http/pprof, and gives each profile something to show.
func profiledServer(ctx context.Context) {
	runtime.SetBlockProfileRate(1000)
	runtime.SetMutexProfileFraction(2)
	var mu sync.Mutex
	go Load(ctx, func(id, _ int) {
		mu.Lock()
		defer mu.Unlock()
		litter()
		dawdle()
		fmt.Println(id, heavyLifting())
	})
	serve(ctx, Listen(), http.DefaultServeMux)
}

// heavyLifting is the name that a CPU profile must show.
//
//go:noinline
func heavyLifting() uint64 { return churn(2_000_000 + rand.N(2_000_000)) }

func profile(name string) []byte {
	return body(http.Get("http://" + Address() + "/debug/pprof/" + name))
}

func unzip(b []byte) []byte { return Must(io.ReadAll(Must(gzip.NewReader(bytes.NewReader(b))))) }

func profilesClient(ctx context.Context) {
	Repeat(ctx, func(int) {
		for _, name := range []string{"heap", "allocs", "goroutine", "block", "mutex", "threadcreate"} {
			fmt.Println(name, sum(unzip(profile(name))), sum(profile(name+"?debug=1")))
		}
		stacks := profile("goroutine?debug=2")
		Assert(bytes.Contains(stacks, []byte("main.profiledServer")), "the stacks lack the server:\n%s", stacks)
	})
}

func cpuProfileClient(ctx context.Context) {
	// A second is a whole number of epochs, so every profile may meet a checkpoint, and be kept. These replies cannot all.
	var others sync.WaitGroup
	defer others.Wait()
	others.Go(func() {
		Repeat(ctx, func(int) {
			profile("cmdline")
			time.Sleep(20 * time.Millisecond)
		})
	})
	Repeat(ctx, func(int) {
		p := unzip(profile("profile?seconds=1"))
		Assert(bytes.Contains(p, []byte("main.heavyLifting")), "the profile lacks the busiest function")
		fmt.Println(sum(p))
	})
}

func traceClient(ctx context.Context) {
	Repeat(ctx, func(int) {
		t := profile("trace?seconds=0.3")
		Assert(bytes.HasPrefix(t, []byte("go 1.")), "a trace begins %.20q", t)
		fmt.Println(sum(t))
	})
}
