package recorder_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAClientCannotFillTheAuditLog(t *testing.T) {
	recordertest.InVirtualTime(t, testAClientCannotFillTheAuditLog)
}

func testAClientCannotFillTheAuditLog(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	c, began := f.Dial(config.RoleClient).Cluster("us"), time.Now()
	for i := range 600 {
		must.Eventually(t, "a pull", func() error {
			_, err := c.Recorders[0].Fetch(t.Context(), &api.FetchRequest{Purpose: fmt.Sprint("purpose ", i)})
			return err
		})
	}
	refilled := int(time.Since(began) / (10 * time.Second))
	entries, _, err := audit.Read(t.Context(), c, 0)
	must.Do(t, err)
	stated := slices.DeleteFunc(slices.Clone(entries), func(e audit.Entry) bool { return !strings.HasPrefix(e.Detail, "purpose ") })
	if len(stated) < 500 || len(stated) > 500+refilled {
		t.Errorf("%d purposes were logged", len(stated))
	}
	if others := len(entries) - len(stated); others == 0 || others > 1+refilled {
		t.Errorf("%d entries stand for the other pulls", others)
	}
}

func TestAStalledDiskDoesNotKeepFaultsInForce(t *testing.T) {
	t.Parallel()
	f, stall := recordertest.NewSmall(t, "us"), new(sync.RWMutex)
	f.FS = map[string]vfs.FS{"us-1": errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			stall.RLock()
			defer stall.RUnlock()
		}
		return nil
	}))}
	f.StartAll()
	c := f.Dial(config.RoleInjector).Cluster("us")
	notice := &api.Notice{Key: board.Cleared, Value: must.Get(json.Marshal(fault.Bulletin{Cleared: 1})), Posted: 1, Expires: math.MaxInt64}

	var posting sync.WaitGroup
	defer posting.Wait()
	stall.Lock()
	defer stall.Unlock()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	posting.Go(func() {
		for ; ctx.Err() == nil; client.Sleep(ctx, time.Second) {
			_ = c.Post(ctx, notice) // it gets no answer
		}
	})
	must.Eventually(t, "the clearing", func() error {
		notices, err := c.Notices(t.Context())
		if err == nil && !slices.ContainsFunc(notices, func(n *api.Notice) bool { return n.Key == board.Cleared }) {
			return errors.New("it is not on the board")
		}
		return err
	})
}
