//go:build knownissues

package agent_test

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/board"
)

func TestKnownIssueAnOrderOutranksOneGivenAfterTimeWasSetBack(t *testing.T) {
	u := restoreBefore(t, time.Millisecond)
	latest := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: u.auto.Given - 1}
	u.post(config.RoleClient, board.Modes+latest.Key(), latest, latest.Given)
	u.web.start()
	var modes mode.Receipt
	must.Eventually(t, "the receipt", func() error { return u.receipt(board.ModeReceipts+"web", &modes) })
	if modes[latest.Key()].Given != latest.Given {
		t.Error("the host obeys the order that it stored, and not the one that was given last")
	}
}
