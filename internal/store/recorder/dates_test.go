package recorder_test

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// One recorder spared a chunk when its summary expired. Its peers, which had deleted both, copy it again.
func TestAChunkThatIsCopiedFromAPeerKeepsItsAge(t *testing.T) {
	recordertest.InVirtualTime(t, testAChunkThatIsCopiedFromAPeerKeepsItsAge)
}

func testAChunkThatIsCopiedFromAPeerKeepsItsAge(t *testing.T) {
	f := recordertest.New(t, "us")
	c, log := f.DialPrivileged().Cluster("us"), chunk(100)
	d := must.Get(disk.Open(vfs.Default, f.Dir("us-1"), slog.New(slog.DiscardHandler)))
	must.Do(t, errors.Join(d.Put(must.Get(c.Wrap(log))), d.Needed([]api.ID{log.ID}, time.Now().UnixMicro()-10*day), d.Close()))
	f.Config.CutEvery = time.Hour // no sweeps
	f.StartAll()
	awaitWhole(t, c, []client.Item{log})
	f.StopAll()
	f.Config.CutEvery = often
	f.StartAll()
	must.Eventually(t, "its expiry", func() error {
		if _, err := c.Get(t.Context(), log.ID); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("it is still there: %v", err)
		}
		return nil
	})
}
