package recorder

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/framed"
)

// serve answers calls until ctx ends, and returns once none is using the disk.
func (r *recorder) serve(ctx context.Context) error {
	calls, intake, refusals := connect.NewServer(), newIntake(), connecthttp.NewErrorWriter()
	api.RegisterRecorderHandler(calls, r)
	mux := http.NewServeMux()
	codecs := connecthttp.WithCodecs(boundedProto{connectproto.NewBinaryCodec()}, boundedJSON{connectproto.NewJSONCodec()})
	connecthttp.Mount(mux, calls, append(client.Options(), codecs)...)
	mux.HandleFunc(client.FramedPath, func(w http.ResponseWriter, request *http.Request) { r.serveFramed(w, request, calls, intake) })
	mux.HandleFunc(client.OfferTunnelPath, r.offerTunnel)
	mux.HandleFunc(client.OpenTunnelPath, r.openTunnel)
	mux.HandleFunc(client.OfferWorkerPath, r.offerWorker)
	mux.HandleFunc(client.OpenWorkerPath, r.openWorker)
	mux.HandleFunc(client.WorkersPath, r.listWorkers)
	mux.HandleFunc(client.ResultPath, r.serveResult)

	var open sync.RWMutex
	defer open.Lock() // and never unlock
	return r.Listen(ctx, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		caller := config.CallerOf(request.TLS)
		countConn(request.Context(), caller, request.URL.Path)
		path := request.URL.Path
		if err := r.Config.CheckPeer(request.TLS); err != nil {
			w.Header().Set("Connection", "close")
			_ = refusals.Write(w, request, connect.NewError(connect.CodePermissionDenied, err.Error()))
			return
		}
		if caller.Role == config.RoleRecorder && r.member != nil && !strings.HasPrefix(path, "/"+api.RecorderName) && path != client.OpenTunnelPath && path != client.FramedPath {
			r.member.ServeHTTP(w, request) // its streams have no limit of time
			return
		}
		limitCall(w, request, caller.Role)
		envelope := client.EnvelopeOf(request.Header)
		caller.For = envelope.For
		switch err := r.checkCall(caller, path, request.ContentLength, envelope); {
		case err != nil:
			_ = refusals.Write(w, request, err) // it fails only if the caller has gone
		case open.TryRLock():
			defer open.RUnlock()
			request = request.WithContext(context.WithValue(request.Context(), callerKey{}, caller))
			done, err := intake.admit(request.Context(), request.ContentLength)
			if err != nil {
				_ = refusals.Write(w, request, err)
				return
			}
			defer done()
			if request.ContentLength > smallCall { // a sender that freezes halfway must not keep its place
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(client.CallTimeout)) // only a simulation has none
			}
			mux.ServeHTTP(w, request)
		default:
			http.Error(w, "the recorder is stopping", http.StatusServiceUnavailable)
		}
	}))
}

// checkCall says why a call of some size is refused, if it is.
func (r *recorder) checkCall(caller config.Caller, path string, size int64, e client.Envelope) error {
	if !mayCall(caller.Role, path) {
		return forbidden(caller, "call "+path)
	}
	if limit := maxRequest(caller.Role, path); size > limit {
		return connect.Errorf(connect.CodeResourceExhausted, "the call is of %d bytes, and may be of %d at most", size, limit)
	}
	if err := r.identity.checkCall(caller.Role, path, e); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	return nil
}

// serveFramed answers the calls on a request's connection, each as if it had that request's envelope.
// The connection may outlast its certificate's revocation, so each call checks that.
func (r *recorder) serveFramed(w http.ResponseWriter, request *http.Request, calls *connect.Server, intake intake) {
	conn, _, err := leaveHTTP(w) // the caller sends nothing before it has the response, so nothing is buffered
	if err != nil {
		return
	}
	caller, envelope := callerOf(request.Context()), client.EnvelopeOf(request.Header)
	admit := func(ctx context.Context, procedure string, size int64) (func(), error) {
		if err := r.Config.CheckPeer(request.TLS); err != nil {
			return nil, connect.NewError(connect.CodePermissionDenied, err.Error())
		}
		if err := r.checkCall(caller, procedure, size, envelope); err != nil {
			return nil, err
		}
		return intake.admit(ctx, size)
	}
	server := framed.Server{Calls: calls, Admit: admit, Decode: decodeBounded, Timeout: client.CallTimeout}
	server.Serve(request.Context(), conn)
}

// listen passes the calls that come to a port to a handler, until ctx ends.
func (r *recorder) listen(ctx context.Context, listener net.Listener, calls http.Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // if the listener fails, nothing else ends the tunnels
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConn,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: client.CallTimeout,
		IdleTimeout:       2 * time.Minute, // longer than the callers', so that they are the ones to close
		ErrorLog:          slog.NewLogLogger(r.Log.Handler(), slog.LevelDebug),
		Handler:           calls,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(listener)
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
