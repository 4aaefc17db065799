package catalog

import (
	"log/slog"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/roster"
)

func TestACloneOfARunningMachineIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		next format.Summary
		want int64
	}{
		"the next summary":         {format.Summary{Agent: 1, Serial: 6, Since: 500, Time: 600}, 0},
		"a backlog":                {format.Summary{Agent: 1, Serial: 6, Since: 500, Time: 500}, 0},
		"one that is sent again":   {format.Summary{Agent: 1, Serial: 4, Since: 300, Time: 400}, 0},
		"a restarted agent":        {format.Summary{Agent: 2, Serial: 1, Since: 400, Time: 600}, 0},
		"a clone that keeps pace":  {format.Summary{Agent: 1, Serial: 5, Since: 400, Time: 499}, 401},
		"a clone that starts late": {format.Summary{Agent: 1, Serial: 3, Since: 200, Time: 900}, 201},
	} {
		p := &publisher{log: slog.New(slog.DiscardHandler)}
		for _, s := range []format.Summary{{Agent: 1, Serial: 5, Since: 400, Time: 500}, c.next} {
			s.Host, s.Incarnation = "a", 1
			p.noteClone(&s)
		}
		r := roster.Roster{}.Admit(roster.Applicant{Host: "a", Incarnation: 1}, 0)
		if got := r.Amend(p.markClones(r)).Incarnations[0].Cloned; got != c.want {
			t.Errorf("%s: it is cloned since %d, not %d", name, got, c.want)
		}
	}
}
