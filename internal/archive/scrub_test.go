package archive

import (
	"context"
	"fmt"
	"testing"
	"time"

	"gocloud.dev/blob"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
)

func TestDamagedObjectsAreRepaired(t *testing.T) {
	h := newHistory(t)
	h.live.Roster = roster.Roster{}.Join("a", began-1).Close(began + minute)
	h.promise("a", 1, 1, 1)
	h.copyUntil(func(m Mark) bool { return m.Through == h.live.Stored["a"] })

	// One chunk is overwritten, one is replaced with another, and one is deleted.
	ctx, bucket := t.Context(), h.copier.bucket
	key := func(i int) string { return chunkKey(h.summaries[i].Log) }
	must.Do(t, bucket.WriteAll(ctx, key(0), []byte("damaged"), nil))
	must.Do(t, bucket.Copy(ctx, key(1), key(2), nil))
	must.Do(t, bucket.Delete(ctx, key(2)))
	objects, _, err := bucket.ListPage(ctx, blob.FirstPageToken, 10, &blob.ListOptions{Prefix: "summaries/"})
	must.Do(t, err)
	for _, object := range objects {
		must.Do(t, bucket.WriteAll(ctx, object.Key, []byte("damaged"), nil))
	}

	running, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	defer func() { stop(); <-stopped }()
	h.copier.Every = 5 * time.Millisecond
	h.copier.Horizon = func(context.Context, *client.Cluster) (int64, error) { return 0, nil }
	go func() { defer close(stopped); h.copier.Run(running) }()
	must.Eventually(t, "the repair", func() error {
		sound := map[client.ID]bool{}
		for _, it := range must.Get(h.reader.Summaries(ctx, began, began+minute)) {
			sound[it.ID] = true
		}
		if len(sound) != len(h.summaries) {
			return fmt.Errorf("%d summaries can be read", len(sound))
		}
		for i, s := range h.summaries {
			if log, err := h.reader.Get(ctx, s.Log); string(log) != fmt.Sprint("log ", i) {
				return fmt.Errorf("log %d: %v", i, err)
			}
		}
		return nil
	})
	if first := must.Get(bucket.ReadAll(ctx, key(0))); string(first) != "damaged" {
		t.Error("an object that this version cannot read was overwritten")
	}
}
