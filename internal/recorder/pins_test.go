package recorder_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
	"reprise.dev/reprise/internal/retention"
)

func TestAClientCannotPinAllTime(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	c, ctx, hour := f.Dial(config.RoleClient).Cluster("us"), t.Context(), time.Hour.Microseconds()
	refused := func(name string, from, to int64) {
		t.Helper()
		if err := retention.Add(ctx, c, name, from, to); !errors.Is(err, client.ErrRefused) {
			t.Errorf("pinning %.20s gave %v", name, err)
		}
	}
	refused("all", 0, math.MaxInt64)
	refused("overflowing", math.MinInt64, math.MaxInt64)
	refused(strings.Repeat("long", 100), 1, 2)

	// Short pins count with their run-up, since a row of them would keep everything between.
	must.Do(t, retention.Add(ctx, c, "days", 100*hour, 170*hour))
	for i := range int64(2) {
		must.Do(t, retention.Add(ctx, c, fmt.Sprint("instant ", i), (1+i)*hour, (1+i)*hour))
	}
	refused("a third instant", 3*hour, 3*hour)

	// A lower limit takes no pin away, and allows one that keeps nothing more.
	f.StopAll()
	f.Config.PinLimit = time.Hour
	f.StartAll()
	c = f.Dial(config.RoleClient).Cluster("us")
	must.Do(t, retention.Add(ctx, c, "inside", 110*hour, 120*hour))
	var held []string
	for _, p := range must.Get(retention.Read(ctx, c)).Pins {
		if p.State != retention.Removed {
			held = append(held, p.Name)
		}
	}
	if got := strings.Join(held, ", "); got != "days, inside, instant 0, instant 1" {
		t.Errorf("the pins are %s", got)
	}
	for _, name := range held {
		must.Get(retention.Remove(ctx, c, name))
	}
	must.Do(t, retention.Add(ctx, c, "a third instant", 3*hour, 3*hour))
}
