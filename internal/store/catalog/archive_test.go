package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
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
					must.Do(t, f.DialPrivileged().Cluster("us").Put(ctx, client.Note(client.TopicSummaries, s.Time, s.Encode())))
					live.Stored["h"] = s.Time
				}
			}
			promise([2]int64{0, 20}, [2]int64{20, 40})
			settings := *f.Config
			settings.Archive = "file://" + t.TempDir()
			copier := archive.Copier{
				Archive: must.Get(archive.Open(settings.Archive, f.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
				Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
				Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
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
				verdict, err := c.evaluate(ctx, must.Get(c.look(ctx)), began+25*second, began+35*second)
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

// The recorders have given up the first 100 s, and hold nothing of them. The archive has all but 60 s to 70 s.
func TestTimeThatOnlyTheArchiveHoldsHasNotExpired(t *testing.T) {
	t.Parallel()
	const began, second = 1_800_000_000_000_000, 1_000_000
	f, ctx := recordertest.NewSmall(t, "us"), t.Context()
	f.StartAll()
	live := seal.Manifest{Cluster: "us", Stored: map[string]int64{"h": began + 100*second}, Roster: roster.Roster{}.Join("h", began).Close(began + 100*second)}
	log := client.Item{ID: format.Sum([]byte("log")), Body: []byte("log")}
	items := []client.Item{log}
	for at := int64(began); at < began+100*second; at += 10 * second {
		s := &format.Summary{Host: "h", Cluster: "us", Since: at, Time: at + 10*second, Log: log.ID}
		if at == began+60*second {
			s.Log = format.Sum([]byte("lost"))
		}
		items = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode()))
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(ctx, items...))
	settings, bucket := *f.Config, t.TempDir()
	settings.Archive = "file://" + bucket
	copier := archive.Copier{
		Archive: must.Get(archive.Open(settings.Archive, f.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
		Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
		Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
	}
	defer copier.Close()
	must.Get(copier.Turn(ctx, must.Get(copier.Mark(ctx))))

	f.StopAll()
	must.Do(t, os.RemoveAll(f.Dir("us-1")))
	f.StartAll()
	storeManifest(t, f.Dial(config.RoleRecorder).Cluster("us"), 1, live)
	must.Get(retention.Advance(ctx, f.Dial(config.RoleRecorder).Cluster("us"), began+100*second))
	c := must.Get(Open(&settings))
	defer c.Close()
	var v *view
	kept := func(from, to int64) error {
		v = must.Get(c.lookFor(ctx, between(began+from*second, began+to*second)))
		return v.checkKept(began+from*second, began+to*second)
	}

	must.Do(t, kept(25, 35))
	if span := must.Get(c.evaluate(ctx, v, began+25*second, began+35*second)).Span(began+25*second, began+35*second); span.State != seal.Sealed {
		t.Errorf("the time is %+v", span)
	}
	if got, err := c.newFetcher(v, Request{}, nil).one(ctx, log.ID, []int{0}); string(got) != "log" {
		t.Errorf("its log is %q: %v", got, err)
	}
	if err := kept(55, 65); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("a gap of the archive: %v", err)
	}
	c.closeArchives()
	if err := kept(25, 35); err == nil || strings.Contains(err.Error(), "expired") || !strings.Contains(err.Error(), "archive cannot be read") {
		t.Errorf("with the archive away: %v", err)
	}
}
