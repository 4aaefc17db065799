package cli

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/agent"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/recordertest"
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
