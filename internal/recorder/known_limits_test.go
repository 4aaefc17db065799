//go:build knownissues

package recorder_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/recordertest"
)

// See journal/bugs/N-etcd-dials-a-revoked-recorder.md.
func TestKnownIssueEtcdDialsARevokedRecorder(t *testing.T) {
	f := recordertest.Start(t, "us")
	f.StopAll()
	called := make(chan string, 1)
	thief := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/raft") && len(called) == 0 {
			called <- r.URL.Path
		}
	})}
	listener := must.Get(tls.Listen("tcp", f.Config.Clusters[0].Recorders[1].Address, must.Get(f.Config.Keys.ServerTLS())))
	go func() { _ = thief.Serve(listener) }()
	defer thief.Close()
	f.Config.Revoked = config.Revoked{"recorder"}
	f.Start("us-1")
	select {
	case path := <-called:
		t.Errorf("etcd asked the holder of a revoked certificate for %s", path)
	case <-time.After(time.Minute):
	}
}
