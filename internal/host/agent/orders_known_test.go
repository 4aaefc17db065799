//go:build knownissues

package agent_test

import (
	"testing"

	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/board"
)

func TestKnownIssueANewHostObeysTheOrdersOfABackup(t *testing.T) {
	u := restoreOldOrders(t)
	u.web.start()
	must.Eventually(t, "the old host's receipts", func() error { return u.obeys("web") })
	u.agent("new", "us")
	var modes mode.Receipt
	must.Eventually(t, "the new host's receipt", func() error { return u.receipt(board.ModeReceipts+"new", &modes) })
	if modes[u.auto.Key()].Given != u.auto.Given {
		t.Error("the new host obeys the order that was replaced")
	}
}
