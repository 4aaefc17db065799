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
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
)

func TestWhatIsNotInTheArchiveDoesNotExpire(t *testing.T) {
	t.Parallel()
	var sweeps, archived atomic.Int64
	f := recordertest.NewSmall(t, "us")
	f.Config.CutEvery, f.Config.KeepFor = time.Millisecond, time.Minute
	f.Archived = func(context.Context, *client.Cluster, config.Recording) (int64, error) {
		sweeps.Add(1)
		return archived.Load(), nil
	}
	f.StartAll()
	c, log, at := f.DialInsider().Cluster("us"), chunk(100), time.Now().UnixMicro()-day
	summary := &format.Summary{Host: "host", Since: at - 1, Time: at, Log: log.ID}
	must.Do(t, c.Put(t.Context(), log, client.Note(client.TopicSummaries, at, summary.Encode())))
	before := sweeps.Load()
	must.Eventually(t, "several sweeps", func() error {
		must.Get(c.Get(t.Context(), log.ID))
		if n := sweeps.Load() - before; n < 5 {
			return fmt.Errorf("%d so far", n)
		}
		return nil
	})
	archived.Store(at + day)
	must.Eventually(t, "its expiry once it is copied", func() error {
		if _, err := c.Get(t.Context(), log.ID); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
}
