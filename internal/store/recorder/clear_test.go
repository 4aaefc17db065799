package recorder_test

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

func TestAnInjectorCannotKeepFaultsFromBeingCleared(t *testing.T) {
	t.Parallel()
	f := startOne(t)
	c, ctx := f.Dial(config.RoleInjector).Cluster("us"), t.Context()
	post := func(key string, posted int64, b fault.Bulletin) error {
		return c.Post(ctx, &api.Notice{Key: "faults/" + key, Value: must.Get(json.Marshal(b)), Posted: posted, Expires: math.MaxInt64})
	}
	order := fault.Order{ID: 1, Applied: must.Get(c.Now(ctx)), Fault: fault.Fault{Kind: "drop", For: time.Hour}}
	must.Do(t, post("1", 1, fault.Bulletin{Orders: []fault.Order{order}}))

	// To refuse these is one fix.
	_ = post("cleared", math.MaxInt64, fault.Bulletin{Cleared: 1})
	_ = post("2", 1, fault.Bulletin{Orders: []fault.Order{{ID: 2, Applied: math.MaxInt64 - 1}}})

	controller := must.Get(inject.Open(f.Config))
	defer controller.Close()
	must.Eventually(t, "clearing", func() error {
		_, _, err := controller.Clear(ctx)
		return err
	})
	heard := board.New(func() int64 { return order.Applied }) // as by an agent
	heard.Post(must.Get(c.Notices(ctx))...)
	if left := fault.Gather(heard.Read(board.Faults)).Orders; len(left) > 0 {
		t.Errorf("%d faults are left", len(left))
	}
}
