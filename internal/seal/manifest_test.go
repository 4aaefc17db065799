package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

func TestJoiningAgainStoresNothing(t *testing.T) {
	m := seal.Manifest{Stored: map[string]int64{"a": 20}, Roster: roster.Roster{}.Join("a", 10).Join("b", 15).Join("c", 40).Close(50)}
	m.Roster = m.Roster.Fence("a", 20).Fence("b", 16).Close(60).Join("a", 70).Join("b", 70)
	for host, want := range map[string]int64{"a": 20, "b": 16, "c": 41} {
		if got := m.StoredThrough(host); got != want {
			t.Errorf("host %s is stored through %d, not %d", host, got, want)
		}
	}
}
