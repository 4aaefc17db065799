package monitor

import (
	"testing"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

func TestARecorderThatHasFallenBehindIsNoCopy(t *testing.T) {
	const now, lately, longAgo = 100_000_000, 95_000_000, 40_000_000
	up := func(name string, followed map[string]int64) client.Health {
		return client.Health{Recorder: name, HealthResponse: &api.HealthResponse{Current: true, Followed: followed}}
	}
	a, b := up("a", map[string]int64{"b": lately, "c": longAgo}), up("b", map[string]int64{"a": lately, "c": lately})
	full := up("c", map[string]int64{"a": longAgo, "b": longAgo})
	for name, c := range map[string]struct {
		recorders []client.Health
		want      int
	}{
		"one is full":       {[]client.Health{a, b, full}, 2},
		"one link is cut":   {[]client.Health{a, b, up("c", map[string]int64{"a": longAgo, "b": lately})}, 3},
		"one is down":       {[]client.Health{a, b, {Recorder: "c"}}, 2},
		"two are down":      {[]client.Health{{Recorder: "a"}, {Recorder: "b"}, full}, 1},
		"there is only one": {[]client.Health{up("a", nil)}, 1},
	} {
		if got := copies(now, c.recorders); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
