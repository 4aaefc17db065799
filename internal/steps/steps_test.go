package steps

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLongStepsAreTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var said []string
		advances := 0
		ctx := WithListener(t.Context(), Listener{Say: func(line string) { said = append(said, line) }, Advanced: func() { advances++ }})
		slow, quick := Begin(ctx, "fetching %d", 3), Begin(ctx, "reading")
		time.Sleep(time.Second)
		quick.Report("half")
		quick.End()
		time.Sleep(2 * time.Second)
		slow.Report("a third")
		time.Sleep(2 * time.Second)
		slow.Report("half")
		slow.End()
		slow.End()
		time.Sleep(time.Minute)
		slow.Report("more")
		if want := []string{"fetching 3", "fetching 3: half", "fetching 3 took 5.0 s"}; !slices.Equal(said, want) || advances != 6 {
			t.Errorf("with %d advances it said %q, want %q", advances, said, want)
		}
		unheard := Begin(t.Context(), "reading")
		unheard.Report("half")
		unheard.End()
	})
}
