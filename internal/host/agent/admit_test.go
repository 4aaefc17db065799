package agent_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/roster"
)

func TestAHostRecordsOnlyOnceItHasEnrolled(t *testing.T) {
	for _, host := range []string{"known", "new"} {
		t.Run(host, func(t *testing.T) {
			f := start(t, "us")
			agent := f.agent("known", "us")
			before := newService(t, agent)
			must.Eventually(t, "shipping", func() error { return f.stored(before) })
			for _, r := range f.recorders {
				r.kill()
			}
			agent.kill()
			before.Kill()
			must.Do(t, errors.Join(os.RemoveAll(agent.hostDir), os.RemoveAll(filepath.Join(agent.dir, "clock")))) // as a restart does
			if host == "new" {
				agent = f.node(host, "agent", "--inventory", "self", "--host", host, "--cluster", "us", "--host-dir", f.Dir("new.host"))
				agent.hostDir = f.Dir("new.host")
			}
			agent.start()
			must.Eventually(t, "starting", func() error { _, err := os.Stat(filepath.Join(agent.hostDir, "incarnation")); return err })
			page := filepath.Join(agent.hostDir, "host")
			if _, err := os.Stat(page); err == nil {
				t.Fatal("its services can record, and no recorder is up")
			}
			for _, r := range f.recorders {
				r.start()
			}
			must.Eventually(t, "making the page", func() error { _, err := os.Stat(page); return err })
			s := newService(t, agent)
			var r roster.Roster
			must.Eventually(t, "the roster", func() (err error) { r, err = f.us.Roster(t.Context(), 0); return err })
			own := r.IncarnationsOf(host)
			i := slices.IndexFunc(own, func(in roster.Incarnation) bool { return in.ID == must.Get(hostdir.Incarnation(agent.hostDir)) })
			if i < 0 || own[i].Since >= s.Logged[0].Time {
				t.Errorf("its first event is at %d, and the roster has %+v", s.Logged[0].Time, own)
			}
		})
	}
}

// The other keys are a whole fleet's, so nothing in their own folder shows that they are wrong.
func TestAnAgentSpoolsNothingUnderAnotherFleetsKey(t *testing.T) {
	f := start(t, "us")
	node := f.agent("host", "us")
	s := newService(t, node)
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
	node.kill()
	s.checkpoint()

	other := *f.Config
	other.Keys = config.Keys(filepath.Join(t.TempDir(), "keys"))
	must.Do(t, other.Keys.Generate())
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err := agent.Run(ctx, agent.Options{
		Config: &other, Host: "host", Cluster: "us", Dir: node.dir, HostDir: node.hostDir,
		Log: slog.New(slog.DiscardHandler), Metrics: new(metrics.Page), Ready: stop,
	})
	if err == nil || !strings.Contains(err.Error(), "another fleet.key") {
		t.Fatalf("got %v", err)
	}
	node.start()
	must.Eventually(t, "shipping", func() error { return f.stored(s) })
}
