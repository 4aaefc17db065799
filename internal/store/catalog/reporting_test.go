package catalog

import (
	"fmt"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAReportFromAClockThatIsAheadDoesNotOutliveItsHost(t *testing.T) {
	f := recordertest.Start(t, "us")
	us := f.Dial(config.RoleRecorder).Cluster("us")
	agent := must.Get(client.DialAgent(f.Config, "ahead", "us"))
	t.Cleanup(agent.Close)
	now := time.Now().UnixMicro()
	for _, r := range agent.Cluster("us").Recorders {
		must.Eventually(t, "reporting", func() error {
			reading, err := r.ReadClock(t.Context())
			if err != nil || reading.Fleet == 0 {
				return fmt.Errorf("it does not know the time: %v", err)
			}
			_, err = r.Report(t.Context(), &api.ReportRequest{Agent: &api.AgentHealth{Host: "ahead", Time: now + 600_000*minute}})
			return err
		})
	}
	for _, h := range us.Health(t.Context()) {
		if reported := h.GetAgents()[0].GetTime(); reported < now || reported > now+120*minute {
			t.Errorf("the report is dated %d µs from now, and would keep the host from being removed", reported-now)
		}
	}
}
