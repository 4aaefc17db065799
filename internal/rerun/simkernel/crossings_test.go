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
		like        crossing
		sent, takes int64
		isGuess     bool
	}{
		"as it was":                {held, 1001, 401, false},
		"later in its pause":       {held, 1300, 101, false},
		"after that":               {held, 1500, 1, false},
		"long before that":         {held, 200, 1, false},
		"into another's pause":     {quick, 1200, 201, false},
		"into a long one":          {quick, 5500, 501, false},
		"when that may have begun": {quick, 4000, 1, true},
	} {
		if takes, isGuess := all.cross(c.like, "server", c.sent*ms); takes != c.takes*ms || isGuess != c.isGuess {
			t.Errorf("a request that is sent %s takes %d µs, and that is a guess: %v", name, takes, isGuess)
		}
	}
}
