package recorder_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

func TestAStandingNoticeCountsOnlyWithAServicesDate(t *testing.T) {
	f, c := start(t)
	now := time.Now().UnixMicro()
	removed := roster.Roster{}.Admit(roster.Applicant{Host: "web", Incarnation: 7}, now-2*day).Remove("web", now-day, false)
	must.Eventually(t, "the removal", func() error { _, err := c.Amend(t.Context(), removed); return err })
	secret := must.Get(f.Config.Keys.Secret())
	taken := func(secret, incarnation uint64, at int64) bool {
		notice, dateAt, err := client.StandingNotice(must.Get(f.Config.Keys.AgentTLS("web")), "us", 7)
		must.Do(t, err)
		tag.PutDate(notice[dateAt:], secret, incarnation, at-day, at)
		conn, answer := must.Get(net.Dial("tcp", f.Config.Clusters[0].Recorders[0].Address)), make([]byte, 1)
		defer conn.Close()
		must.Get(conn.Write(notice))
		_, _ = conn.Read(answer) // a failure is a refusal
		return answer[0] == abi.StartNoticeTaken
	}
	if taken(secret+1, 7, now) || taken(secret, 8, now) || taken(secret, 7, now+day) || join(t, c, "other").Awaits("web") {
		t.Error("a stranger's date, another host's, or one in the future was taken")
	}
	must.Eventually(t, "a service's date", func() error {
		if !taken(secret, 7, now) {
			return errors.New("it was refused")
		}
		return nil
	})
	if r := join(t, c, "other"); !r.Awaits("web") {
		t.Errorf("the roster is %s", r.Encode())
	}
}
