package monitor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestARecorderThatHasFallenBehindIsNoCopy(t *testing.T) {
	const now, lately, longAgo = 100_000_000, 95_000_000, 40_000_000
	up := func(name string, followed map[string]int64) client.Health {
		return client.Health{Recorder: name, HealthResponse: &api.HealthResponse{Current: true, Followed: followed}}
	}
	a, b := up("a", map[string]int64{"b": lately, "c": longAgo}), up("b", map[string]int64{"a": lately, "c": lately})
	full := up("c", map[string]int64{"a": longAgo, "b": longAgo})
	for name, c := range map[string]struct {
		recorders []client.Health
		want      int
	}{
		"one is full":       {[]client.Health{a, b, full}, 2},
		"one link is cut":   {[]client.Health{a, b, up("c", map[string]int64{"a": longAgo, "b": lately})}, 3},
		"one is down":       {[]client.Health{a, b, {Recorder: "c"}}, 2},
		"two are down":      {[]client.Health{{Recorder: "a"}, {Recorder: "b"}, full}, 1},
		"there is only one": {[]client.Health{up("a", nil)}, 1},
	} {
		if got := copies(now, c.recorders); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

// The only recorder accepts connections and says nothing, until the test closes them.
func TestAMonitorIsReadyOnlyOnceItsFirstLookHasEnded(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	hung := must.Get(net.Listen("tcp", f.Config.Clusters[0].Recorders[0].Address))
	c, page := must.Get(catalog.Open(f.Config)), must.Get(metrics.Listen("127.0.0.1:0"))
	defer c.Close()
	defer page.Close()
	ready := func() error {
		response := must.Get(http.Get("http://" + page.Address() + "/readyz"))
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	// A look that times out cannot end before its warning has been read.
	warnings, log := io.Pipe()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { Run(ctx, c, time.Hour, page, slog.New(slog.NewTextHandler(log, nil))) })

	first := must.Get(hung.Accept())
	if ready() == nil {
		t.Error("it is ready before it has any figures")
	}
	must.Do(t, errors.Join(first.Close(), hung.Close(), warnings.Close()))
	must.Eventually(t, "readiness", ready)
}

func TestAnArchiveThatCannotBeReadIsLateOnlySinceItWasLastRead(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.Config.Archive = "file://" + t.TempDir()
	f.StartAll()
	f.AwaitReady()
	c, page := must.Get(catalog.Open(f.Config)), must.Get(metrics.Listen("127.0.0.1:0"))
	defer c.Close()
	defer page.Close()
	must.Do(t, os.RemoveAll(strings.TrimPrefix(f.Config.Archive, "file://")))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { Run(ctx, c, 100*time.Millisecond, page, slog.New(slog.DiscardHandler)) })

	var lag float64
	must.Eventually(t, "a lag that grows", func() error {
		response := must.Get(http.Get("http://" + page.Address() + "/metrics"))
		defer response.Body.Close()
		_, rest, _ := strings.Cut(string(must.Get(io.ReadAll(response.Body))), `reprise_archive_lag_seconds{cluster="us"}`)
		if _, err := fmt.Sscan(rest, &lag); lag <= 0 {
			return fmt.Errorf("it is %v: %v", lag, err)
		}
		return nil
	})
	if lag > (24 * time.Hour).Seconds() {
		t.Errorf("the archive of a new fleet is %.0f s late", lag)
	}
}
