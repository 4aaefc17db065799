package cli

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAnAgentWithAnotherFleetsKeysIsRefusedAtStart(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	cfg := *f.Config
	cfg.Keys = recordertest.NewSmall(t, "us").Config.Keys
	must.Do(t, cfg.Keys.Issue("host"))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := runAgent(ctx, agent.Options{
		Config: &cfg, Host: "host", Cluster: "us", Dir: t.TempDir(), HostDir: filepath.Join(t.TempDir(), "host"),
		Log: slog.New(slog.DiscardHandler), Ready: func() { t.Error("it is ready") },
	})
	if err == nil || !strings.Contains(err.Error(), "another fleet") {
		t.Errorf("got %v", err)
	}
}

// Recorders of another fleet stand for a stranger, who needs only a certificate of its own making.
func TestAStrangerAtTheRecordersAddressesCannotStopAnAgent(t *testing.T) {
	own, strangers := recordertest.NewSmall(t, "us"), recordertest.NewSmall(t, "us")
	own.StartAll()
	strangers.StartAll()
	must.Do(t, own.Config.Keys.Issue("host"))
	cfg := *own.Config
	o := agent.Options{Config: &cfg, Dir: t.TempDir()}
	check := func(ctx context.Context) error {
		fleet := must.Get(client.DialAgent(&cfg, "host", "us"))
		defer fleet.Close()
		return checkKeys(ctx, o, fleet.Cluster("us"))
	}
	must.Do(t, check(t.Context()))
	cfg.Clusters = strangers.Config.Clusters
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // it asks until then
	defer cancel()
	must.Do(t, check(ctx))
}
