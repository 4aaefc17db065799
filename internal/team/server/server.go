// Package server is `reprise serve`: a page, an API and MCP over HTTP, in front of package investigate. It decides who is asking,
// and that package what they may be told.
//
//   - With a provider, a caller is a session's cookie, a session's token or a program's token.
//   - With none, the server listens only on loopback and answers only to a loopback name, which defeats DNS rebinding. A caller
//     is then a program's token, or a socket of the user who runs the server, and who can read its keys anyway.
//   - Nothing changes on a GET, and a browser's POST from another origin is refused, so no other page can act for anyone.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/sync/singleflight"

	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/ownuser"
	"reprise.dev/reprise/internal/quantity"
	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/team/durable"
	"reprise.dev/reprise/internal/team/investigate"
	"reprise.dev/reprise/internal/team/tools"
	"reprise.dev/reprise/internal/web"
)

//go:embed page
var files embed.FS

// Options say what to serve.
type Options struct {
	investigate.Options // but for its URL, Probes and CloseAfter
	Settings            *Settings
	Listen              string
	Owner               access.Person // whoever runs the server
	Version             string
}

// A Server has its port and its folder open.
type Server struct {
	settings *Settings
	owner    access.Person
	version  string
	log      *slog.Logger
	url      string

	listener    net.Listener
	certificate *certificate // nil without TLS
	service     *investigate.Service
	sessions    sessions
	toProvider  *http.Client
	provider    atomic.Pointer[oidc.Provider]
	sessionKeys sync.Map // by hash, the sessionKey of each browser's session that was used since the start
	refreshes   singleflight.Group
}

// Listen opens a server. The caller must go on to Serve.
func Listen(o Options) (_ *Server, err error) {
	s := &Server{settings: o.Settings, owner: o.Owner, version: o.Version, log: o.Log}
	if err := s.readSecrets(); err != nil {
		return nil, err
	}
	address, err := net.ResolveTCPAddr("tcp", o.Listen)
	switch {
	case err != nil:
		return nil, err
	case !address.IP.IsLoopback() && !o.Settings.hasProvider():
		return nil, fmt.Errorf("with no identity provider the server listens only on loopback, and %s is not that; use 127.0.0.1, or give --settings with oidc and tls", o.Listen)
	case !address.IP.IsLoopback() && s.certificate == nil:
		return nil, fmt.Errorf("%s is not a loopback address, so the settings need tls", o.Listen)
	}
	if s.listener, err = net.ListenTCP("tcp", address); err != nil {
		return nil, err
	}
	scheme := map[bool]string{true: "http://", false: "https://"}[s.certificate == nil]
	s.url = cmp.Or(o.Settings.URL, scheme+s.listener.Addr().String())
	o.URL, o.Probes, o.CloseAfter = s.url, o.Settings.probes, o.Settings.CloseAfter
	if s.service, err = investigate.Open(o.Options); err != nil {
		return nil, errors.Join(err, s.listener.Close())
	}
	if s.sessions.folder, err = durable.Open[session](vfs.Default, o.Dir, "sessions"); err != nil {
		return nil, errors.Join(err, s.service.Close(), s.listener.Close())
	}
	return s, nil
}

// readSecrets fails now if a file that the settings name would fail later.
func (s *Server) readSecrets() (err error) {
	if files := s.settings.TLS; files.Certificate != "" {
		if s.certificate, err = loadCertificate(files.Certificate, files.Key, s.log); err != nil {
			return err
		}
	}
	if s.toProvider, err = access.Client(s.settings.OIDC.CAFile); err != nil {
		return err
	}
	s.toProvider.Timeout = providerTimeout
	_, err = s.settings.OIDC.secret()
	return err
}

// URL is the address of the page.
func (s *Server) URL() string { return s.url }

type ownUserKey struct{}

// Serve answers until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	const maxConnections = 1024
	server := &http.Server{
		Handler: s.handler(), ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog:    slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, ownUserKey{}, sync.OnceValue(func() bool { return ownuser.Holds(conn) }))
		},
	}
	stopRefreshing := s.keepRefreshing(ctx)
	defer stopRefreshing()
	ended := make(chan error, 1)
	go func() {
		listener := connlimit.New(s.listener, maxConnections)
		if s.certificate == nil {
			ended <- server.Serve(listener)
			return
		}
		server.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: s.certificate.get}
		ended <- server.ServeTLS(listener, "", "")
	}()
	var err error
	select {
	case err = <-ended:
	case <-ctx.Done():
	}
	const lastCalls = 5 * time.Second // their contexts have ended, so only a download takes longer
	ending, cancel := context.WithTimeout(context.Background(), lastCalls)
	defer cancel()
	_, _ = server.Shutdown(ending), server.Close() // the second ends whatever the first has not
	return errors.Join(err, s.service.Close())
}

// pagePath matches the page's addresses: the list, an alert, an investigation, or an answer.
var pagePath = regexp.MustCompile(`^/(alert/[^/]+|(i-\w+/)?\w+-\w+)?$`)

func (s *Server) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("GET /page/", http.FileServerFS(files))
	mux.Handle("GET /ui/", http.StripPrefix("/ui", http.FileServerFS(web.Files()))) // for its diagram and its styles
	mux.HandleFunc("GET /", s.page)
	mux.Handle("POST /api/{operation}", s.known(s.ask))
	mux.Handle("GET "+investigate.DownloadPath+"{id}", s.known(s.download))
	for _, method := range []string{"GET", "POST", "DELETE"} {
		mux.Handle(method+" /mcp", s.known(s.mcp))
	}
	if s.settings.hasProvider() {
		mux.HandleFunc("GET "+callbackPath, s.finishSignIn)
		mux.HandleFunc("POST /api/token", s.makeToken)
		mux.HandleFunc("POST /api/sign_out", s.signOut)
	}
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		web.Confine(w.Header())
		if strings.HasPrefix(s.url, "https:") {
			w.Header().Set("Strict-Transport-Security", "max-age=31536000")
		}
		if !s.settings.hasProvider() && !isFromThisMachine(r) {
			http.Error(w, "With no identity provider, this server answers only to itself, at localhost. From another machine, reach it with ssh -L.", http.StatusForbidden)
			return
		}
		protected.ServeHTTP(w, r)
	})
}

// isFromThisMachine is false for another site's page, under its own name or a rebound one, and for what a proxy has passed on.
func isFromThisMachine(r *http.Request) bool {
	if r.Header.Get("Forwarded")+r.Header.Get("X-Forwarded-For")+r.Header.Get("X-Real-Ip")+r.Header.Get("Via") != "" {
		return false
	}
	origin := r.Header.Get("Origin")
	return access.IsLoopback((&url.URL{Host: r.Host}).Hostname()) && (origin == "" || origin == "http://"+r.Host || origin == "https://"+r.Host)
}

// caller returns whoever has sent a request.
func (s *Server) caller(r *http.Request) (access.Person, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		if program, found := s.settings.program(token); found {
			return program, nil
		}
	} else {
		token = s.cookieOf(r, "session")
	}
	if !s.settings.hasProvider() {
		if scheme == "" && r.Context().Value(ownUserKey{}).(func() bool)() {
			return s.owner, nil
		}
		return access.Person{}, answer.Refuse(answer.Unknown, "with no identity provider, this server answers only the user who runs it, and the tokens in its settings")
	}
	who, err := s.currentSession(token)
	if errors.Is(err, os.ErrNotExist) {
		err = answer.Refuse(answer.Unknown, "you are not signed in, or no longer; open %s, or run: reprise login %[1]s", s.url)
	}
	if err != nil {
		return access.Person{}, err
	}
	return s.personOf(who), nil
}

// known serves only those whom the server knows.
func (s *Server) known(serve func(http.ResponseWriter, *http.Request, access.Person)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p, err := s.caller(r); err != nil {
			s.refuse(w, err)
		} else {
			serve(w, r, p)
		}
	})
}

var statuses = map[answer.Reason]int{
	answer.Unknown: http.StatusUnauthorized, answer.Denied: http.StatusForbidden, answer.Invalid: http.StatusBadRequest,
	answer.Absent: http.StatusNotFound, answer.Busy: http.StatusConflict, answer.Broken: http.StatusInternalServerError,
}

func (s *Server) refuse(w http.ResponseWriter, err error) {
	refusal, ok := errors.AsType[*answer.Refusal](err)
	if !ok {
		s.log.Error("cannot answer", "error", err)
		refusal = &answer.Refusal{Reason: answer.Broken, Message: "the server could not do that, and its log says why"}
	}
	if refusal.Reason == answer.Unknown {
		w.Header().Set("WWW-Authenticate", `Bearer realm="reprise"`)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statuses[refusal.Reason])
	_ = json.NewEncoder(w).Encode(refusal) // it fails only if the caller has gone
}

func (s *Server) page(w http.ResponseWriter, r *http.Request) {
	if !pagePath.MatchString(r.URL.Path) {
		http.NotFound(w, r)
		return
	}
	switch _, err := s.caller(r); {
	case err == nil:
		http.ServeFileFS(w, r, files, "page/team.html")
	case s.settings.hasProvider():
		s.beginSignIn(w, r)
	default:
		s.refuse(w, err)
	}
}

func (s *Server) ask(w http.ResponseWriter, r *http.Request, p access.Person) {
	query := r.URL.Query()
	manner := investigate.Manner{Wait: investigate.UsualWait, Results: query.Get("results") == "true"}
	if query.Has("wait") {
		wait, err := quantity.Duration(query.Get("wait"))
		if err != nil || wait < 0 || wait > investigate.UsualWait {
			s.refuse(w, answer.Refuse(answer.Invalid, "wait is from 0s to %v", investigate.UsualWait))
			return
		}
		manner.Wait = wait
	}
	question, err := io.ReadAll(http.MaxBytesReader(w, r.Body, investigate.MaxQuestion))
	if err != nil {
		s.refuse(w, answer.Refuse(answer.Invalid, "the question cannot be read, or is over %d bytes", investigate.MaxQuestion))
		return
	}
	a, err := s.service.Ask(r.Context(), p, r.PathValue("operation"), question, manner)
	if err != nil {
		s.refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(a) // it fails only if the caller has gone
}

func (s *Server) download(w http.ResponseWriter, r *http.Request, p access.Person) {
	write, err := s.service.Download(r.Context(), p, r.PathValue("id"))
	if err != nil {
		s.refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.zip"`, r.PathValue("id")))
	if err := write(w); err != nil {
		s.log.Warn("a download was cut short", "who", p.Name, "error", err)
		panic(http.ErrAbortHandler) // so that the caller does not take it for whole
	}
}

// mcp keeps no sessions, so each call has the rights that its own token has then.
func (s *Server) mcp(w http.ResponseWriter, r *http.Request, p access.Person) {
	server := func(*http.Request) *mcp.Server { return tools.NewServer(s.service.For(p), s.version) }
	mcp.NewStreamableHTTPHandler(server, &mcp.StreamableHTTPOptions{
		Stateless: true, JSONResponse: true, MaxRequestBodyBytes: 2 * investigate.MaxQuestion, PropagateRequestCancellation: true,
		DisableLocalhostProtection: true, // handler does that where there is no provider. With one, a proxy on loopback has a public name.
	}).ServeHTTP(w, r)
}
