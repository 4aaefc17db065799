package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

// No node that can be reached need know of a host that has yet to enrol, has left, or is newer than restored recorders.
// Time is then sealed without it, so a window must claim no host for any time that the host has not accounted for.
func TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor(t *testing.T) {
	for name, c := range map[string]struct {
		happens   func(*site)
		hosts     string
		unwatched [2]int64 // the other host's minutes
	}{
		"it is enrolled throughout": {func(s *site) { s.record("us", "other", 10, 29) }, "old other", [2]int64{}},
		"it enrols later":           {func(s *site) { s.record("us", "other", 20, 29) }, "old", [2]int64{}},
		"it enrols meanwhile":       {func(s *site) { s.record("us", "other", 15, 29) }, "old other", [2]int64{14, 15}},
		"it has left":               {func(s *site) { s.recordAndLeave("other", 10, 12) }, "old", [2]int64{}},
		"it leaves meanwhile":       {func(s *site) { s.recordAndLeave("other", 10, 15) }, "old other", [2]int64{15, 16}},
		"the recorders forget it": {func(s *site) {
			restore := s.backUp("us")
			s.record("us", "other", 10, 30)
			restore()
		}, "old", [2]int64{}},
	} {
		t.Run(name, func(t *testing.T) {
			recordertest.InVirtualTime(t, func(t *testing.T) {
				s := newSite(t, "us")
				s.record("us", "old", 0, 10)
				c.happens(s)
				s.record("us", "old", 10, 30)
				m, _, err := s.open().plan(t.Context(), Request{Span: between(s.at(14)+1, s.at(16))})
				must.Do(t, err)
				var want []window.Interval
				if from, to := c.unwatched[0], c.unwatched[1]; from != 0 {
					want = append(want, window.Interval{Host: "other", From: window.Time(s.at(from) + 1), To: window.Time(s.at(to))})
				}
				if len(m.Inventories) != 1 || strings.Join(m.Inventories[0].Hosts, " ") != c.hosts || !slices.Equal(m.Inventories[0].Unwatched, want) {
					t.Errorf("the inventories are %+v, want %q with %v unwatched", m.Inventories, c.hosts, want)
				}
				said := window.DescribeInventories(m.Inventories, func(list []string) string { return fmt.Sprint(list) })
				if !strings.Contains(said, "may also have run") || strings.Contains(said, "Not watched throughout: [other from") != (want != nil) {
					t.Errorf("the window is described as %q", said)
				}
			})
		})
	}
}

// recordAndLeave is record for a host of cluster us whose last summary is a farewell.
func (s *site) recordAndLeave(host string, from, to int64) {
	s.record("us", host, from, to-1)
	last := format.Summary{Host: host, Cluster: "us", Incarnation: 1, Since: s.at(to - 1), Time: s.at(to), Farewell: true}
	must.Do(s, s.recorders.DialPrivileged().Cluster("us").Put(s.Context(), client.Note(client.TopicSummaries, last.Time, last.Encode())))
	m := s.live["us"]
	for _, promises := range []map[string]int64{m.Stored, m.Chains} {
		for _, key := range slices.Collect(maps.Keys(promises)) {
			if strings.HasPrefix(key, host) {
				promises[key] = last.Time
			}
		}
	}
	m.Roster = m.Roster.Remove(host, last.Time, true)
	s.live["us"] = m
}
