//go:build knownissues

package recorder_test

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestKnownIssueRecordersShareOneCertificate(t *testing.T) {
	f := recordertest.Start(t, "us")
	serials := map[string]bool{}
	for _, r := range f.Config.Clusters[0].Recorders {
		conn := must.Get(tls.Dial("tcp", r.Address, must.Get(f.Config.Keys.ClientTLS(config.RoleClient))))
		serials[conn.ConnectionState().PeerCertificates[0].SerialNumber.String()] = true
		must.Do(t, conn.Close())
	}
	if len(serials) < 3 {
		t.Errorf("three recorders have %d serial numbers to revoke", len(serials))
	}
}

func TestKnownIssueAHostCanReportAnotherHostsProcessName(t *testing.T) {
	f, now := recordertest.Start(t, "us"), time.Now().UnixMicro()
	report := func(host string, id format.ProcessID) error {
		agent := must.Get(client.DialAgent(f.Config, host, "us"))
		defer agent.Close()
		join(t, agent.Cluster("us"), host)
		s := &format.Summary{Host: host, Cluster: "us", Since: now - 1, Time: now, Reports: []format.Report{{Process: format.Process{ID: id, Name: "ledger-0"}}}}
		return agent.Cluster("us").Put(t.Context(), client.Note(client.TopicSummaries, now, s.Encode()))
	}
	must.Do(t, report("ledger-host", 1))
	if report("web-host", 2) == nil {
		t.Error("a second host's account of ledger-0 was stored")
	}
}

func TestKnownIssueTheAuditLogTakesAClientsWordForItsWindow(t *testing.T) {
	t.Parallel()
	p := newPast(t, often)
	c := p.f.Dial(config.RoleClient).Cluster("us")
	must.Eventually(t, "the pull", func() error {
		_, err := c.Recorders[0].Get(t.Context(), &api.GetRequest{Id: p.days[5][0].ID[:], Purpose: "the last minute"})
		return err
	})
	entries, _, err := audit.Read(t.Context(), c, 0)
	must.Do(t, err)
	date := time.UnixMicro(p.now - 5*day).UTC().Format(time.DateOnly)
	for _, e := range entries {
		if strings.Contains(e.Detail, date) {
			return
		}
	}
	t.Errorf("no entry says that a log of %s was served", date)
}
