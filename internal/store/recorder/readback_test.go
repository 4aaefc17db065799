package recorder_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// The bucket loses objects after its marks have vouched for them, and before the recorders delete their own copies.
func TestWhatTheArchiveHasLostIsCopiedAgainBeforeItIsDeleted(t *testing.T) {
	for _, folder := range []string{"packs", "index", "summaries"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			p, bucket := newPast(t, often), t.TempDir()
			address := "file://" + bucket
			live := seal.Manifest{Cluster: "us", Stored: map[string]int64{"host": p.now}}
			copier := archive.Copier{
				Archive: must.Get(archive.Open(address, p.f.Dial(config.RoleRecorder).Cluster("us"))), Log: slog.New(slog.DiscardHandler),
				Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
				Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
			}
			defer copier.Close()
			for ago := int64(len(p.days)) - 1; ago >= 0; ago-- { // each turn passes over the idle day before it
				at := p.now - ago*day
				live.Stored["host"], live.Roster = at, roster.Roster{}.Join("host", p.now-10*day).Close(at)
				must.Eventually(t, "the copy", func() error {
					last := must.Get(copier.Mark(t.Context()))
					last.Sure["host"] = at - 1
					if _, err := copier.Turn(t.Context(), last); err != nil || must.Get(copier.Mark(t.Context())).Through < at {
						return fmt.Errorf("it is behind: %v", err)
					}
					return nil
				})
			}
			must.Do(t, os.RemoveAll(filepath.Join(bucket, "us", folder)))

			p.f.StopAll()
			p.f.Config.Archive, p.f.Archived, p.f.OpenArchive = address, catalog.Archived, catalog.OpenArchive
			p.restart(84*time.Hour, 0)
			p.awaitOnly(0, 1, 2, 3)
			reader := must.Get(archive.Open(address, p.c))
			defer reader.Close()
			for ago := 4; ago < len(p.days); ago++ {
				log, summary := p.days[ago][0], p.days[ago][1]
				if len(must.Get(reader.Summaries(t.Context(), summary.Time, summary.Time))) == 0 {
					t.Errorf("the summary of %d days ago has no copy left", ago)
				}
				if _, err := reader.Chunks(summary.Time, summary.Time).Get(t.Context(), log.ID); err != nil {
					t.Errorf("the log of %d days ago: %v", ago, err)
				}
			}
		})
	}
}
