package simkernel

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
)

// Requests cross in 1 ms, but for one that a pause holds for 400 ms, and a later one that another holds for 1 s.
func TestAPauseHoldsUpTheMessagesOfItsOwnTime(t *testing.T) {
	trip := func(sent, latency int64) crossing {
		return crossing{route{from: "client", to: "server"}, baseline.Trip{Sent: sent * ms, Latency: latency * ms}}
	}
	quick, held := trip(100, 1), trip(1000, 401)
	all := crossingsOf([]crossing{quick, held, trip(3000, 1), trip(5000, 1001)})
	for name, c := range map[string]struct {
		like crossing
		sent int64
		want transit
	}{
		"as it was":                      {held, 1001, transit{401 * ms, 401 * ms, false}},
		"later in its pause":             {held, 1300, transit{101 * ms, 101 * ms, false}},
		"after that":                     {held, 1500, transit{ms, ms, false}},
		"before another has passed":      {held, 50, transit{ms, ms, false}},
		"when that pause may have begun": {held, 800, transit{ms, 601 * ms, false}},
		"into another's pause":           {quick, 1200, transit{201 * ms, 201 * ms, false}},
		"into a long one":                {quick, 5500, transit{501 * ms, 501 * ms, false}},
		"when that may have begun":       {quick, 4000, transit{ms, 2001 * ms, true}},
	} {
		if got := all.cross(c.like, "server", c.sent*ms); got != c.want {
			t.Errorf("a request that is sent %s takes %+v", name, got)
		}
	}
}
