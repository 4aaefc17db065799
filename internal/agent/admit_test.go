package agent_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/agent"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAHostThatStartsWhileCutOffRecordsItsServices(t *testing.T) {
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
				agent = f.node(host, "agent", "--host", host, "--cluster", "us", "--host-dir", f.Dir("new.host"))
				agent.hostDir = f.Dir("new.host")
			}
			agent.start()
			must.Eventually(t, "making the host folder", func() error { _, err := os.Stat(filepath.Join(agent.hostDir, "host")); return err })
			s := newService(t, agent)
			early := s.Add(abi.Record{Kind: abi.Clock})

			for _, r := range f.recorders {
				r.start()
			}
			agent.awaitReady()
			if !s.Rewind() {
				t.Fatal("the service was not told to stamp afresh")
			}
			s.Recover()
			s.checkpoint()
			late := s.Add(abi.Record{Kind: abi.Clock})
			must.Eventually(t, "a promise with the service in it", func() error { return f.recovered(s, early, late) })

			// Time may have been sealed without a new host. A known one was awaited.
			var member roster.Member
			must.Eventually(t, "the roster", func() error {
				r, err := f.us.Roster(t.Context(), 0)
				member, _ = r.Latest(host)
				return err
			})
			if host == "new" && member.Early == 0 {
				t.Errorf("its service began before it joined, and the roster says %+v", member)
			}
		})
	}
}

// recovered reports whether a service's late event is promised, and requires that its early one is a hole.
func (f *fleet) recovered(s *service, early, late abi.Record) error {
	summaries, _ := f.summaries()
	for _, summary := range summaries {
		i := slices.IndexFunc(summary.Reports, func(r format.Report) bool { return r.ID == s.ID })
		if i < 0 {
			continue
		}
		r := summary.Reports[i]
		if slices.ContainsFunc(r.Runs, func(run format.Run) bool { return run.First <= early.Seq && run.Hole == nil }) {
			f.t.Fatalf("events that were stamped by a guess are stored: %+v", r)
		}
		if summary.Since < summary.Time && summary.Time >= late.Time && r.Next > late.Seq && r.Gap == nil {
			return nil
		}
	}
	return fmt.Errorf("none among %d", len(summaries))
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
