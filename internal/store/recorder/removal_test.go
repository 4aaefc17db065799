package recorder_test

import (
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestAHostThatReportsToOneRecorderIsNotRemoved(t *testing.T) {
	recordertest.InVirtualTime(t, testAHostThatReportsToOneRecorderIsNotRemoved)
}

func testAHostThatReportsToOneRecorderIsNotRemoved(t *testing.T) {
	f := recordertest.Start(t, "us")
	agent, operator := f.Dial(config.RoleAgent).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	must.Eventually(t, "joining", func() error { _, err := agent.Join(t.Context(), "host"); return err })
	// A report from the future stays recent however slowly the test runs.
	report := &api.ReportRequest{Agent: &api.AgentHealth{Host: "host", Time: time.Now().Add(time.Hour).UnixMicro()}}
	must.Eventually(t, "reporting", func() error { _, err := agent.Recorders[2].Report(t.Context(), report); return err })
	must.Eventually(t, "a refusal", func() error {
		r, err := operator.Remove(t.Context(), "host")
		if err == nil {
			t.Fatalf("the host was removed while its agent ran: %+v", r.Removals)
		} else if errors.Is(err, client.ErrRefused) {
			return nil
		}
		return err
	})
}

func TestARecorderRemovesNoHostBeforeItsAgentCouldReport(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderRemovesNoHostBeforeItsAgentCouldReport)
}

func testARecorderRemovesNoHostBeforeItsAgentCouldReport(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	began := time.Now()
	f.StartAll()
	agent, operator := f.Dial(config.RoleAgent).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	must.Eventually(t, "joining", func() error { _, err := agent.Join(t.Context(), "host"); return err })
	must.Eventually(t, "removing", func() error { _, err := operator.Remove(t.Context(), "host"); return err })
	if took := time.Since(began); took < client.DeadAfter {
		t.Errorf("a recorder that had run for %v took the host for dead", took)
	}
}

func TestOnlyAHostsOwnGroupMustVouchForItsSilence(t *testing.T) {
	recordertest.InVirtualTime(t, testOnlyAHostsOwnGroupMustVouchForItsSilence)
}

func testOnlyAHostsOwnGroupMustVouchForItsSilence(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	for _, name := range []string{"n", "other"} {
		f.AddGroup(name)
	}
	agent, operator := f.Dial(config.RoleAgent).Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	own := operator.GroupOf("host")
	if own.IsMain() {
		t.Fatal("the host ships to the main group")
	}
	f.Start("us-1")
	must.Eventually(t, "joining", func() error { _, err := agent.Join(t.Context(), "host"); return err })
	time.Sleep(2 * client.DeadAfter)
	if _, err := operator.Remove(t.Context(), "host"); err == nil {
		t.Fatal("the host was removed while its group was down")
	}
	began := time.Now()
	f.Start(own.Name)
	must.Eventually(t, "removing", func() error { _, err := operator.Remove(t.Context(), "host"); return err })
	if took := time.Since(began); took < client.DeadAfter {
		t.Errorf("a group that had run for %v took the host for dead", took)
	}
}
