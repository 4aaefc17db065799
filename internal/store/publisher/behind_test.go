package publisher

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAHostIsNotFencedWhileItsSummariesWaitToBeRead(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f := recordertest.NewSmall(t, "us")
		f.AddGroup("us-g1")
		f.Config.FenceAfter = 20 * time.Second
		f.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
			if cluster.IsMain() { // the other group's receipts never come
				Run(ctx, fleet, cluster, place, f.Config.Recording, slog.New(slog.DiscardHandler), func(int64, string) {})
			}
		}
		f.StartAll()
		us, host := f.Dial(config.RoleRecorder).Cluster("us"), "h"
		for i := 0; us.GroupOf(host).IsMain(); i++ {
			host = fmt.Sprint("h", i)
		}
		must.Get(us.Join(t.Context(), host))
		isFenced := func() bool { return len(must.Get(us.Roster(t.Context(), 0)).Fenced()) > 0 }
		for range 100 {
			now := must.Get(us.Now(t.Context()))
			s := &format.Summary{Host: host, Cluster: "us", Since: now - time.Second.Microseconds(), Time: now}
			must.Do(t, us.GroupOf(host).Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
			time.Sleep(time.Second)
		}
		if isFenced() {
			t.Fatal("a host was fenced that stored a summary every second")
		}
		if time.Sleep(2*f.Config.FenceAfter + 5*time.Second); !isFenced() {
			t.Error("it was not fenced once it was silent")
		}
	})
}
