package inject

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAFaultIsJudgedByFlowsThatWereNotPassedOn(t *testing.T) {
	f := recordertest.NewSmall(t, "us", "eu")
	f.StartAll()
	receipt := func(flow string) []byte {
		return must.Get(json.Marshal(fault.Receipt{StaleFlows: true, Flows: []fault.Flow{{Name: flow}}}))
	}
	for _, cluster := range []string{"us", "eu"} {
		agent := must.Get(client.DialAgent(f.Config, cluster+"-host", cluster))
		defer agent.Close()
		must.Do(t, agent.Cluster(cluster).Post(t.Context(),
			&api.Notice{Key: board.Flows + cluster + "-host", Value: receipt("new"), Posted: 2, Expires: math.MaxInt64},
			&api.Notice{Key: board.Receipts + cluster + "-host", Value: receipt("old"), Posted: 1, Expires: math.MaxInt64}))
	}
	c := &Controller{fleet: f.Dial(config.RoleInjector)}
	for _, cluster := range c.fleet.Clusters {
		seen := board.New(func() int64 { return 0 })
		must.Eventually(t, "passing on the receipts", func() error {
			seen.Post(must.Get(cluster.Notices(t.Context()))...)
			if len(seen.Read(board.Receipts)) < 2 {
				return errors.New("one is missing")
			}
			return nil
		})
		if flows := seen.Read(board.Flows); len(flows) != 1 {
			t.Errorf("cluster %s holds the flows %s", cluster.Name, flows)
		}
	}
	seen, err := c.lookWithFlows(t.Context())
	must.Do(t, err)
	got := seen.receipts
	if want := map[string][]byte{"us-host": receipt("new"), "eu-host": receipt("new")}; !maps.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("got %s", got)
	}
}
