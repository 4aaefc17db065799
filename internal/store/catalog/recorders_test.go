package catalog

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
)

func TestSettleWaitsForANodeWithAnOldListOfAnotherCluster(t *testing.T) {
	const gone = "127.0.0.1:1"
	for name, old := range map[string]func([]config.Recorder) []config.Recorder{
		"a retired recorder": func(list []config.Recorder) []config.Recorder {
			return append(slices.Clip(list), config.Recorder{Name: "retired", Address: gone})
		},
		"an old address": func(list []config.Recorder) []config.Recorder {
			return []config.Recorder{{Name: list[0].Name, Address: gone}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "us", "eu")
			c, stale := s.open(), *s.recorders.Config
			stale.Clusters = slices.Clone(stale.Clusters)
			stale.Clusters[1].Recorders = old(stale.Clusters[1].Recorders)
			s.whileStopped("us", func(string) error { s.recorders.Config = &stale; return nil })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := c.AwaitRecorders(ctx, func(why error) {
				if strings.Contains(why.Error(), gone) {
					cancel()
				}
			})
			if err == nil || !strings.Contains(err.Error(), gone) {
				t.Errorf("the wait ended with %v", err)
			}
		})
	}
}
