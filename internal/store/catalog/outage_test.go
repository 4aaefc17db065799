package catalog

import (
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestALongOutageOfTheWholeFleetIsJudgedInFewCalls(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	f.Judge = Judge
	f.StartAll()
	const outage = 6 * 60 * minute
	began := time.Now().UnixMicro() - outage - 41*minute
	stopped, resumed, ended := began+20*minute, began+20*minute+outage, began+40*minute+outage
	m := seal.Manifest{Cluster: "us", Stored: map[string]int64{"a": ended}}
	m.Roster = m.Roster.Join("a", began).Close(ended)
	var items []client.Item
	for since := began; since < ended; {
		s := format.Summary{Host: "a", Cluster: "us", Since: since, Time: since + minute/12}
		if since == stopped {
			s.Since, s.Time, s.Lost = resumed, resumed+minute/12, "the host restarted"
		}
		items, since = append(items, client.Note(client.TopicSummaries, s.Time, s.Encode())), s.Time
	}
	must.Do(t, f.DialPrivileged().Cluster("us").Put(t.Context(), items...))
	must.Do(t, f.Dial(config.RoleRecorder).Cluster("us").Put(t.Context(), client.Note(client.TopicManifests, ended, m.Encode())))

	c := must.Get(Open(f.Config))
	defer c.Close()
	v := must.Get(c.look(t.Context()))
	must.Eventually(t, "the recorder is current", func() error {
		if listing, err := c.fleet.Cluster("us").Last(t.Context(), client.TopicSummaries, ended, 1); err != nil || !listing.Complete {
			return errors.Join(err, errors.New("the listing is not complete"))
		}
		return nil
	})
	var calls atomic.Int64
	counting := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) { calls.Add(1) }})
	spans := must.Get(c.spans(counting, v, began+1, ended))
	if len(spans) != 3 || spans[0].State != seal.Sealed || spans[1].State != seal.Broken || spans[2].State != seal.Sealed ||
		spans[0].To != stopped || spans[1].To < resumed || spans[2].To != ended {
		t.Errorf("the fleet was down from %d to %d, and the spans are %+v", stopped, resumed, spans)
	}
	if n := calls.Load(); n == 0 || n > 20_000 {
		t.Errorf("it took %d calls", n)
	}
}
