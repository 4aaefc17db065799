package agent_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// undone is a fleet whose recorders were restored to before an operator cleared the faults and set the mode back to auto.
type undone struct {
	*fleet
	web  *node // it heard both orders, and is stopped
	auto mode.Order
}

func restoreOldOrders(t *testing.T) undone { return restoreBefore(t, time.Microsecond) }

// restoreBefore dates the orders that the backup lacks some time after the one that it has.
func restoreBefore(t *testing.T, later time.Duration) undone {
	f := start(t, "us")
	now := time.Now().UnixMicro()
	off := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: now}
	u := undone{f, f.agent("web", "us"), mode.Order{Service: mode.Any, Host: mode.Any, Given: now + later.Microseconds()}}
	whileStopped := func(change func(dir string)) {
		for _, r := range f.recorders {
			r.awaitReady()
		}
		for _, r := range f.recorders {
			change(r.kill().dir)
		}
		for _, r := range f.recorders {
			r.start()
		}
	}
	u.post(config.RoleClient, board.Modes+off.Key(), off, off.Given)
	whileStopped(func(dir string) { must.Do(t, os.CopyFS(dir+".backup", os.DirFS(dir))) })
	u.post(config.RoleClient, board.Modes+u.auto.Key(), u.auto, u.auto.Given)
	u.post(config.RoleInjector, board.Cleared, fault.Bulletin{Cleared: u.auto.Given}, u.auto.Given)
	must.Eventually(t, "the receipts", func() error { return u.obeys("web") })
	u.web.signal(syscall.SIGTERM)
	must.Do(t, u.web.cmd.Wait())
	u.web.cmd = nil
	whileStopped(func(dir string) { must.Do(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".backup", dir))) })
	return u
}

func (u undone) post(role config.Role, key string, value any, at int64) {
	notice := &api.Notice{Key: key, Value: must.Get(json.Marshal(value)), Posted: at, Expires: time.Now().Add(time.Hour).UnixMicro()}
	for _, r := range u.Dial(role).Cluster("us").Recorders {
		must.Eventually(u.t, "posting", func() error {
			_, err := r.Post(u.t.Context(), &api.PostRequest{Notices: []*api.Notice{notice}})
			return err
		})
	}
}

// receipt decodes a notice on the first recorder's board.
func (u undone) receipt(key string, into any) error {
	news, err := u.us.Recorders[0].Watch(u.t.Context(), &api.WatchRequest{})
	for _, n := range news.GetNotices() {
		if n.Key == key {
			return json.Unmarshal(n.Value, into)
		}
	}
	return fmt.Errorf("there is no %s: %v", key, err)
}

// obeys returns nil if a host's receipts show the operator's latest orders.
func (u undone) obeys(host string) error {
	var faults fault.Receipt
	var modes mode.Receipt
	err := errors.Join(u.receipt(board.Receipts+host, &faults), u.receipt(board.ModeReceipts+host, &modes))
	if faults.Cleared != u.auto.Given || modes[u.auto.Key()].Given != u.auto.Given {
		return fmt.Errorf("the orders are of %d, and the host has faults cleared through %d and the modes %v: %v", u.auto.Given, faults.Cleared, modes, err)
	}
	return nil
}

func TestAnAgentRemembersOrdersThatRestoredRecordersLack(t *testing.T) {
	u := restoreOldOrders(t)
	u.web.start()
	must.Eventually(t, "the receipts after the restore", func() error { return u.obeys("web") })
}

// So it is when a fleet whose time was ahead is founded again.
func TestAnAgentForgetsOrdersThatAreDatedAheadOfItsFleet(t *testing.T) {
	u := restoreBefore(t, 6*time.Hour)
	u.web.start()
	must.Eventually(t, "receipts for the recorders' orders alone", func() error {
		var faults fault.Receipt
		var modes mode.Receipt
		_ = u.receipt(board.Receipts+"web", &faults) // a host that knows of no fault need post none
		err := u.receipt(board.ModeReceipts+"web", &modes)
		if given := modes[u.auto.Key()].Given; faults.Cleared != 0 || given == 0 || given == u.auto.Given {
			return fmt.Errorf("the host has faults cleared through %d and the modes %v: %v", faults.Cleared, modes, err)
		}
		return nil
	})
}
