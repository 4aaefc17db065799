package recorder_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAStolenCertificateCanBeShutOut(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	injector := must.Get(f.Config.Keys.ClientTLS(config.RoleInjector)).Certificates[0].Leaf
	f.Config.Revoked = config.Revoked{"agent:host", fmt.Sprintf("serial:%X", injector.SerialNumber)}
	must.Do(t, f.Config.Save(f.Path))
	f.Config = must.Get(config.Load(f.Path))
	f.StartAll()

	for role, notice := range map[config.Role]*api.Notice{
		config.RoleAgent:    {Key: "listeners/host", Value: []byte("{}"), Expires: math.MaxInt64},
		config.RoleInjector: bulletin(allClear),
	} {
		if err := f.Dial(role).Cluster("us").Post(t.Context(), notice); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the %s's call gave %v", role, err)
		}
	}
	other := must.Get(client.DialAgent(f.Config, "host-2", "us"))
	defer other.Close()
	join(t, other.Cluster("us"), "host-2")

	wary := *f.Config
	wary.Revoked = config.Revoked{"recorder"}
	caller := must.Get(client.Dial(&wary, config.RoleClient, "us"))
	defer caller.Close()
	if _, err := caller.Cluster("us").List(t.Context(), "t", 0, 1); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a call to a recorder whose certificate is revoked gave %v", err)
	}

	wary.Revoked = config.Revoked{"web-17"}
	must.Do(t, wary.Save(f.Path))
	if _, err := config.Load(f.Path); err == nil {
		t.Error("an entry that revokes nothing was accepted")
	}
}

func TestEtcdTellsARevokedRecorderNothing(t *testing.T) {
	t.Parallel()
	f := recordertest.New(t, "us")
	f.Config.Revoked = config.Revoked{"serial:1"} // which is nobody's, so etcd must work
	f.StartAll()
	f.StopAll()

	var dials, calls atomic.Int32
	secure := must.Get(f.Config.Keys.ServerTLS())
	secure.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedVersions, tls.VersionTLS12) { // only etcd offers it
			dials.Add(1)
		}
		return nil, nil
	}
	thief := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	thief.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) })
	listener := must.Get(tls.Listen("tcp", f.Config.Clusters[0].Recorders[1].Address, secure))
	go func() { _ = thief.Serve(listener) }()
	defer thief.Close()

	f.Config.Revoked = config.Revoked{"recorder"}
	f.Start("us-1")
	must.Eventually(t, "dialling", func() error {
		if calls.Load() > 0 {
			t.Fatal("the holder of a revoked certificate was called")
		}
		if dials.Load() < 30 { // each of etcd's few diallers has then given up several times
			return errors.New("etcd has not dialled enough")
		}
		return nil
	})
}

// The thief's host is on the roster, and its client was calling before the certificate was revoked.
func TestACertificateThatWasInUseCanBeShutOut(t *testing.T) {
	t.Parallel()
	f := startOne(t)
	stolen := f.Dial(config.RoleAgent).Cluster("us")
	join(t, stolen, "host")
	notice := &api.Notice{Key: "listeners/host", Value: []byte("{}"), Expires: math.MaxInt64}
	must.Eventually(t, "a first notice", func() error { return stolen.Post(t.Context(), notice) })

	f.StopAll()
	f.Config.Revoked = config.Revoked{"agent:host"}
	must.Do(t, f.Config.Save(f.Path))
	f.Config = must.Get(config.Load(f.Path))
	f.StartAll()
	must.Eventually(t, "a refusal", func() error {
		err := stolen.Post(t.Context(), notice)
		if err == nil {
			t.Fatal("the certificate still works")
		}
		if errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "revoked") {
			return nil
		}
		return err // it has yet to reconnect
	})
}
