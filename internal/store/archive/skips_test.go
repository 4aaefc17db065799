package archive

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	_ "gocloud.dev/blob/fileblob"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// A host moves to another group and back, and one minute of it is lost in each. Either group may copy first.
func TestTheGapsAreWhatNoGroupHas(t *testing.T) {
	t.Parallel()
	f := recordertest.NewSmall(t, "us")
	f.AddGroup("new")
	f.StartAll()
	const end = began + 12*minute
	live := seal.Manifest{Cluster: "us", Stored: map[string]int64{"a": end}, Chains: map[string]int64{roster.Key("a", 1): end}}
	live.Roster = live.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 1, Asked: began + 1}, began).Close(end)
	for i, group := range []string{"us", "", "us", "new", "new", "", "new", "new", "us", "us", "new", "us"} {
		s := &format.Summary{Host: "a", Cluster: "us", Incarnation: 1, Since: began + int64(i)*minute, Time: began + int64(i+1)*minute}
		if group != "" {
			must.Do(t, f.DialPrivileged().Group(group).Put(t.Context(), client.Note(client.TopicSummaries, s.Time, s.Encode())))
		}
	}
	want := seal.Stretches{{From: began + minute + 1, To: began + 2*minute}, {From: began + 5*minute + 1, To: began + 6*minute}}
	for _, order := range [][]string{{"us", "new"}, {"new", "us"}} {
		address := "file://" + t.TempDir()
		var gaps seal.Stretches
		for _, group := range slices.Concat(order, order) {
			c := &Copier{
				Archive: must.Get(Open(address, f.Dial(config.RoleRecorder).Group(group))), Log: slog.New(slog.DiscardHandler),
				Latest:  func(context.Context, *client.Cluster) (seal.Manifest, error) { return live, nil },
				Expired: func(context.Context, *client.Cluster) (seal.Stretches, error) { return nil, nil },
			}
			must.Eventually(t, "the copy", func() error {
				must.Get(c.Turn(t.Context(), must.Get(c.Mark(t.Context()))))
				mark := must.Get(c.Mark(t.Context()))
				if gaps = gaps.With(mark.Skipped...).With(mark.Lacking...); mark.Sure[roster.Key("a", 1)] < end {
					return fmt.Errorf("its mark is %+v", mark)
				}
				return nil
			})
			c.Close()
		}
		if !slices.Equal(gaps, want) {
			t.Errorf("if %s copies first, the gaps are %v, not %v", order[0], gaps, want)
		}
	}
}
