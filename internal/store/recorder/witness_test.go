package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
)

// The backup has two old summaries. One is pinned after the backup, and both have expired by the time of the restore.
func TestRestoredRecordersDeleteNothingUntilAHostHasHandedBackItsLedger(t *testing.T) {
	t.Parallel()
	f, ctx, now := recordertest.NewSmall(t, "us"), t.Context(), time.Now().UnixMicro()
	f.Config.CutEvery, f.Config.KeepFor = often, 100*24*time.Hour
	var sweeps atomic.Int64
	f.Archived = func(context.Context, *client.Cluster, config.Recording) (retention.Archived, error) {
		sweeps.Add(1)
		return retention.Archived{Through: now, Sure: map[string]int64{"host": now}}, nil
	}
	f.StartAll()
	c, host := f.DialPrivileged().Cluster("us"), f.Dial(config.RoleAgent).Cluster("us")
	var summaries []client.Item
	for _, at := range []int64{now - 5*day, now - 4*day} {
		summaries = append(summaries, client.Note(client.TopicSummaries, at, (&format.Summary{Host: "host", Since: at - 1, Time: at}).Encode()))
	}
	pinned, unpinned := summaries[0], summaries[1]
	must.Do(t, c.Put(ctx, summaries...))
	must.Eventually(t, "joining", func() error { _, err := host.Join(ctx, "host"); return err })
	f.StopAll()
	backup := t.TempDir()
	must.Do(t, os.CopyFS(backup, os.DirFS(f.Dir("us-1"))))
	f.StartAll()
	must.Eventually(t, "pinning", func() error { return retention.Add(ctx, c, "incident", pinned.Time, pinned.Time) })
	var ledger *api.Label
	renew := func() (err error) {
		next, err := host.Witness(ctx, ledger)
		if err == nil {
			ledger = next
		}
		return err
	}
	must.Eventually(t, "a ledger", renew)

	f.StopAll()
	must.Do(t, errors.Join(os.RemoveAll(f.Dir("us-1")), os.RemoveAll(f.Dir("run")), os.CopyFS(f.Dir("us-1"), os.DirFS(backup))))
	f.Config.KeepFor = time.Hour
	for range 2 { // the second is a mere restart
		f.StopAll()
		f.StartAll()
		sweeps.Store(0)
		must.Eventually(t, "several sweeps", func() error {
			_, _ = host.Report(ctx, &api.AgentHealth{Host: "host", Ledger: ledger.Id}) // a report alone hands nothing back
			if n := sweeps.Load(); n < 4 {
				return fmt.Errorf("%d have begun", n)
			}
			return nil
		})
		must.Get(c.Get(ctx, pinned.ID))
	}

	must.Eventually(t, "handing it back", renew)
	must.Eventually(t, "the expiry of what is not pinned", func() error {
		_, _ = host.Report(ctx, &api.AgentHealth{Host: "host", Ledger: ledger.Id}) // it is repeated
		if _, err := c.Get(ctx, unpinned.ID); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("reading it gives %v", err)
		}
		return nil
	})
	must.Get(c.Get(ctx, pinned.ID))
}

func TestAHostsLedgerAddsNoPinOfItsOwnAndRevivesNone(t *testing.T) {
	t.Parallel()
	f, ctx := recordertest.NewSmall(t, "us"), t.Context()
	f.StartAll()
	c, host := f.Dial(config.RoleClient).Cluster("us"), f.Dial(config.RoleAgent).Cluster("us")
	must.Do(t, retention.Add(ctx, c, "removed", 1, 2))
	old := must.Get(host.Witness(ctx, nil))
	must.Get(retention.Remove(ctx, c, "removed"))
	must.Get(host.Witness(ctx, old))

	own := retention.Ledger{Cluster: "us", Pins: []retention.Pin{{Name: "own", From: 1, To: 2, State: retention.Held, Turn: 2}}}.Item()
	own.Topic = client.TopicSummaries // a host can sign no ledger
	if _, err := host.Witness(ctx, must.Get(host.Wrap(own)).Label); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a ledger that no recorder signed: %v", err)
	}
	if pins := must.Get(retention.Read(ctx, c)).Pins; len(pins) != 1 || pins[0].State != retention.Removed {
		t.Errorf("the pins are %+v", pins)
	}
}
