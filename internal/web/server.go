// Package web is the page of `reprise ui`, and the calls by which it asks the engines. No decision
// about a window is made here.
//
// The page is plain files in page/, with no build step. A window holds whole memories, so:
//
//   - The server listens on loopback, and answers only to a loopback name, which defeats DNS rebinding.
//   - Every call bears a token in a header. There is no cookie for another site, or another port, to ride on.
//   - The token reaches the page in the fragment of its address, which a browser never sends.
//   - What services said is hostile text. The page's policy lets nothing parse a string as HTML or script.
package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/window"
)

//go:embed page
var files embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Files returns the page's files, which the team's page draws on too.
func Files() fs.FS {
	page, _ := fs.Sub(files, "page") // the name is valid
	return page
}

// Confine sets the headers of a page that shows hostile text.
func Confine(h http.Header) {
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "no-store")
}

// Options say what to serve.
type Options struct {
	Windows []string       // their folders
	Config  *config.Config // the fleet whose recording to show, or nil
	Keep    string         // where pulls and reruns go; if empty, they are removed at the end
	Port    int
	// Scratch opens the scratch stores of one rerun or search. It may be nil, or return nil.
	Scratch     func() (*scratch.Set, error)
	ScratchFile string // that names them, for the commands that the page shows
	Commands    Commands
}

// A Server serves the page.
type Server struct {
	commands       Commands
	listener       net.Listener
	token          string
	windowRegistry *windowRegistry
	fleet          *fleet // nil without a config
	jobs           jobs
	calls          sync.WaitGroup
}

// Listen opens the windows and the port. The caller must go on to Serve.
func Listen(o Options) (*Server, error) {
	s := &Server{token: rand.Text(), commands: o.Commands, windowRegistry: &windowRegistry{folder: o.Keep, scratch: o.Scratch, scratchFile: o.ScratchFile}}
	var err error
	for _, dir := range o.Windows {
		var w *window.Window
		if w, err = window.Open(dir); err != nil {
			break
		}
		s.windowRegistry.add(w, true)
	}
	if err == nil && o.Config != nil {
		s.fleet, err = openFleet(o.Config)
	}
	if err == nil {
		s.listener, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", o.Port))
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// URL returns the address of a view, with the token.
func (s *Server) URL(view url.Values) string {
	address := fmt.Sprintf("http://%v/#token=%s", s.listener.Addr(), s.token)
	if len(view) > 0 {
		address += "&" + view.Encode()
	}
	return address
}

// Serve answers until ctx ends, and then clears up.
func (s *Server) Serve(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(Files()))
	for name, call := range s.questions() {
		mux.Handle("POST /ask/"+name, s.withToken(call))
	}
	server := &http.Server{
		Handler: guard(mux), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	err := server.Serve(connlimit.New(s.listener, 256)) // any local user can connect
	if errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	return errors.Join(err, s.close())
}

func (s *Server) close() error {
	s.calls.Wait()
	s.jobs.close()
	if s.fleet != nil {
		s.fleet.close()
	}
	return s.windowRegistry.close()
}

// guard turns away whatever another site has made a browser ask. Any port will do, for tunnels.
func guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, origin := (&url.URL{Host: r.Host}).Hostname(), r.Header.Get("Origin")
		if host != "localhost" && !net.ParseIP(host).IsLoopback() || origin != "" && origin != "http://"+r.Host {
			http.Error(w, "This page answers only to itself, at localhost. From another machine, reach it with ssh -L.", http.StatusForbidden)
			return
		}
		Confine(w.Header())
		next.ServeHTTP(w, r)
	})
}

func (s *Server) withToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
			http.Error(w, "Open the address that `reprise ui` printed: it has the token.", http.StatusUnauthorized)
			return
		}
		s.calls.Add(1)
		defer s.calls.Done()
		next.ServeHTTP(w, r)
	})
}
