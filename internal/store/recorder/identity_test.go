package recorder_test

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
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/config/configtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func wantError(t *testing.T, what string, err error, words ...string) {
	t.Helper()
	if err == nil || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(err.Error(), w) }) {
		t.Errorf("%s: want an error with %q, got %v", what, words, err)
	}
}

func TestACallForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us", "eu")
	f.StartAll()
	wrong := *f.Config
	wrong.Clusters = slices.Clone(wrong.Clusters)
	wrong.Clusters[0].Recorders = []config.Recorder{{Name: "us-1", Address: wrong.Clusters[1].Recorders[0].Address}}
	fleet := must.Get(client.Dial(&wrong, config.RoleRecorder, "eu"))
	defer fleet.Close()
	_, err := fleet.Cluster("us").List(t.Context(), client.TopicManifests, 0, 1)
	wantError(t, "a wrong address", err, "cluster us", "cluster eu")
	must.Get(fleet.Cluster("eu").List(t.Context(), client.TopicManifests, 0, 1))
}

func TestAClientWhoseConfigLacksAClusterIsRefused(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us", "eu")
	f.StartAll()
	stale := *f.Config
	stale.Clusters = stale.Clusters[:1]
	fleet := must.Get(client.Dial(&stale, config.RoleClient, "us"))
	defer fleet.Close()
	_, err := fleet.Cluster("us").List(t.Context(), client.TopicManifests, 0, 1)
	wantError(t, "a stale config", err, "cluster eu", "[us]")

	// Faults can be cleared with any config.
	injector := must.Get(client.Dial(&stale, config.RoleInjector, "us"))
	defer injector.Close()
	must.Do(t, injector.Cluster("us").Post(t.Context(), bulletin(allClear)))
}

func TestAnotherClustersDiskIsRefused(t *testing.T) {
	t.Parallel()
	f, other := recordertest.NewSmall(t, "us", "eu"), recordertest.NewSmall(t, "us", "eu")
	f.StartAll()
	manifest := client.Note(client.TopicManifests, 1, seal.Manifest{Cluster: "eu"}.Encode())
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("eu").Put(t.Context(), manifest))
	f.StopAll()
	runOnDisk := func(cfg *config.Config, name string) error {
		ctx, stop := context.WithCancel(t.Context())
		stop() // so a recorder that takes the disk returns no error
		return recorder.Run(ctx, recorder.Options{Config: cfg, Name: name, Dir: f.Dir("eu-1"), Log: slog.New(slog.DiscardHandler)})
	}
	wantError(t, "another cluster", runOnDisk(f.Config, "us-1"), "cluster eu", "cluster us")
	wantError(t, "another fleet", runOnDisk(other.Config, "eu-1"), must.Get(f.Config.Keys.Fleet()), must.Get(other.Config.Keys.Fleet()))

	must.Do(t, os.Remove(filepath.Join(f.Dir("eu-1"), "owner"))) // as 0.1 left it
	wantError(t, "another cluster, with no mark", runOnDisk(f.Config, "us-1"), "cluster eu", "cluster us")
	wantError(t, "another fleet, with no mark", runOnDisk(other.Config, "eu-1"), "other keys")
	f.StartAll()
	must.Get(f.Dial(config.RoleRecorder).Cluster("eu").Recorders[0].Get(t.Context(), &api.GetRequest{Id: manifest.ID[:]}))
}

func TestTwoChangesToTheRecordersAtOnceAreRefused(t *testing.T) {
	t.Parallel()
	f := startOne(t)
	with := func(more ...string) *config.Config {
		cfg := *f.Config
		cfg.Clusters = slices.Clone(cfg.Clusters)
		for _, name := range more {
			cfg.Clusters[0].Recorders = append(slices.Clip(cfg.Clusters[0].Recorders), config.Recorder{Name: name, Address: "127.0.0.1:1"})
		}
		return &cfg
	}
	list := func(cfg *config.Config) error {
		fleet := must.Get(client.Dial(cfg, config.RoleClient, "us"))
		defer fleet.Close()
		_, err := fleet.Cluster("us").Recorders[0].List(t.Context(), &api.ListRequest{Topic: client.TopicRosters})
		return err
	}
	must.Do(t, list(with("us-2")))
	wantError(t, "a caller that is two changes away", list(with("us-2", "us-3")), "[us-1 us-2 us-3]", "[us-1]")

	f.StopAll()
	run := func(cfg *config.Config) error {
		ctx, stop := context.WithCancel(t.Context())
		stop()
		return recorder.Run(ctx, recorder.Options{Config: cfg, Name: "us-1", Dir: f.Dir("us-1"), Log: slog.New(slog.DiscardHandler)})
	}
	wantError(t, "two changes while it was down", run(with("us-2", "us-3")), "one at a time")
	must.Do(t, run(with("us-2")))
	wantError(t, "a second change before it caught up", run(with("us-2", "us-3")), "one at a time")
}

func TestAnEmptyRecorderThatLacksAnAuthorityDoesNotCatchUp(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	entry := audit.Entry{Time: time.Now().UnixMicro()}.Item()
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), entry))
	awaitWhole(t, c, []client.Item{entry})
	f.StopAll()

	// The fleet moves to an authority of the operator's own, which lists no fingerprints.
	path := filepath.Join(string(f.Config.Keys), "ca.crt")
	earlier := must.Get(os.ReadFile(path))
	own := configtest.NewAuthority(t)
	for _, role := range []config.Role{config.RoleRecorder, config.RoleClient} {
		own.Issue(f.Config.Keys, role, time.Now().Add(time.Hour))
	}
	must.Do(t, os.WriteFile(path, append(earlier, own.PEM()...), 0o600))
	f.StartAll()
	f.Stop("us-3")
	must.Do(t, os.RemoveAll(f.Dir("us-3")))
	must.Do(t, os.WriteFile(path, own.PEM(), 0o600))
	f.Start("us-3")

	c = f.Dial(config.RoleClient).Cluster("us")
	must.Eventually(t, "its complaint", func() error {
		health := c.Health(t.Context())[2]
		if health.GetCurrent() {
			t.Fatal("it says that it has lost nothing")
		}
		if !strings.Contains(health.GetProblem(), "ca.crt") {
			return fmt.Errorf("its health is %v", health)
		}
		return nil
	})
	must.Eventually(t, "a reader's complaint", func() error {
		if _, _, err := audit.Read(t.Context(), c, 0); !errors.Is(err, client.ErrOtherAuthority) {
			return fmt.Errorf("it got %v", err)
		}
		return nil
	})
}
