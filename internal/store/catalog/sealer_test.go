package catalog

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/publisher"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestThePresentIsSealedThoughAHostIsAlwaysLate(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		const lag = 2 * usualLag
		f := recordertest.NewSmall(t, "us")
		f.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
			var sealing sync.WaitGroup
			defer sealing.Wait()
			sealing.Go(func() {
				(&Sealer{Fleet: fleet, Settings: f.Config.Recording, Name: "us-1", Log: slog.Default()}).Run(ctx)
			})
			publisher.Run(ctx, fleet, cluster, place, f.Config.Recording, slog.Default(), func(int64, string) {})
		}
		f.StartAll()
		us := f.Dial(config.RoleRecorder).Cluster("us")
		joined, _ := must.Get(us.Join(t.Context(), "late")).Latest("late")
		time.Sleep(lag)
		promised := joined.Since
		for range 60 {
			time.Sleep(time.Second)
			s := format.Summary{Host: "late", Cluster: "us", Since: promised, Time: promised + second}
			must.Do(t, us.Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
			promised = s.Time
		}
		if sealed := must.Get(storedSeals(t.Context(), us)); len(sealed) != 1 || sealed[0].From != joined.Since+1 || sealed[0].To < promised-5*second {
			t.Errorf("it has promised from %d to %d, and the seals are %v", joined.Since, promised, sealed)
		}
	})
}
