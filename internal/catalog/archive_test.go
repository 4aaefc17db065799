package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"

	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/archive"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// The recorders are restored from a backup of 20 s, and the archive has the host's time through 40 s.
func TestTheArchiveFillsWhatRestoredRecordersLack(t *testing.T) {
	const began, second = 1_800_000_000_000_000, 1_000_000
	for name, after := range map[string][][2]int64{"the host goes on": {{40, 60}}, "the host is not back": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ctx := recordertest.NewSmall(t, "us"), t.Context()
			f.StartAll()
			live := seal.Manifest{Cluster: "us", Stored: map[string]int64{}, Roster: roster.Roster{}.Join("h", began).Close(began + 100*second)}
			promise := func(times ...[2]int64) {
				for _, p := range times {
					s := &format.Summary{Host: "h", Cluster: "us", Since: began + p[0]*second, Time: began + p[1]*second}
					must.Do(t, f.DialInsider().Cluster("us").Put(ctx, client.Note(client.TopicSummaries, s.Time, s.Encode())))
					live.Stored["h"] = s.Time
				}
			}
			promise([2]int64{0, 20}, [2]int64{20, 40})
			settings := *f.Config
			settings.Archive = "file://" + t.TempDir()
			copier := archive.Copier{
				Archive: must.Get(archive.Open(settings.Archive, f.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
				Latest: func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
			}
			defer copier.Close()
			must.Get(copier.Turn(ctx, must.Get(copier.Mark(ctx))))

			f.StopAll()
			must.Do(t, os.RemoveAll(f.Dir("us-1")))
			f.StartAll()
			promise(append([][2]int64{{0, 20}}, after...)...)
			storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), 1, live)
			c := must.Get(Open(&settings))
			defer c.Close()
			must.Eventually(t, "sealed time", func() error { // the archive gets only a second to answer
				verdict, err := c.judge(ctx, must.Get(c.look(ctx)), began+25*second, began+35*second)
				if err != nil {
					return err
				}
				if span := verdict.Span(began+25*second, began+35*second); span.State != seal.Sealed {
					return fmt.Errorf("%+v", span)
				}
				return nil
			})
		})
	}
}
