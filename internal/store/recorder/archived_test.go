package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// The host's summary is a day old, and the archive lacks it. If the host was fenced, the mark's Through has passed it.
func TestWhatIsNotInTheArchiveDoesNotExpire(t *testing.T) {
	now := time.Now().UnixMicro()
	at := now - day
	published := seal.Manifest{Cluster: "us", Stored: map[string]int64{"host": at}, Roster: roster.Roster{}.Join("host", at-2).Close(now)}
	for name, c := range map[string]struct {
		mark      retention.Archived
		failure   error
		keepSize  config.Size
		published bool // and the recorder has restarted since it read the summary
	}{
		"the archive is behind":                   {},
		"it is behind, and keep_size is exceeded": {keepSize: 1},
		"it cannot be read":                       {failure: errors.New("no route"), keepSize: 1},
		"a fenced host is shipping a backlog":     {mark: retention.Archived{Through: now}},
		"a fenced host has shipped a backlog":     {mark: retention.Archived{Through: now}, published: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sweeps atomic.Int64
			var copied atomic.Bool
			f := recordertest.NewSmall(t, "us")
			f.Config.CutEvery, f.Config.KeepFor, f.Config.KeepSize = time.Millisecond, time.Minute, c.keepSize
			f.Archived = func(context.Context, *client.Cluster, config.Recording) (retention.Archived, error) {
				sweeps.Add(1)
				if copied.Load() {
					return retention.Archived{Through: now, Sure: published.Stored}, nil
				}
				return c.mark, c.failure
			}
			f.StartAll()
			cluster, log := f.DialPrivileged().Cluster("us"), chunk(100)
			summary := &format.Summary{Host: "host", Since: at - 1, Time: at, Log: log.ID}
			must.Do(t, cluster.Put(t.Context(), log, client.Note(client.TopicSummaries, at, summary.Encode())))
			outlastsSweeps := func() {
				before := sweeps.Load()
				must.Eventually(t, "several sweeps", func() error {
					if _, err := cluster.Get(t.Context(), log.ID); errors.Is(err, client.ErrAbsent) {
						t.Fatal("it was deleted before it was copied")
					} else if n := sweeps.Load() - before; n < 8 || err != nil {
						return fmt.Errorf("%d so far: %v", n, err)
					}
					return nil
				})
			}
			outlastsSweeps()
			if c.published {
				must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, now, published.Encode())))
				f.StopAll()
				f.StartAll()
				outlastsSweeps()
			}
			copied.Store(true)
			must.Eventually(t, "its expiry once it is copied", func() error {
				if _, err := cluster.Get(t.Context(), log.ID); !errors.Is(err, client.ErrAbsent) {
					return fmt.Errorf("got %v", err)
				}
				return nil
			})
		})
	}
}
