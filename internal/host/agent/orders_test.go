package agent_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// undone is a fleet whose recorders were restored to before an operator cleared a fault and set the mode back to auto.
type undone struct {
	*fleet
	web  *node // it heard both orders, and is stopped
	auto mode.Order
}

// whileStopped kills every recorder, changes its folder, and starts them again.
func (f *fleet) whileStopped(change func(dir string)) {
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

// restoreBefore dates the orders that the backup lacks some time after those that it has.
func restoreBefore(t *testing.T, later time.Duration) undone {
	f := start(t, "us")
	now := time.Now().UnixMicro()
	off := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: now}
	u := undone{f, f.agent("web", "us"), mode.Order{Service: mode.Any, Host: mode.Any, Given: now + later.Microseconds()}}
	u.post(config.RoleClient, board.Modes+off.Key(), off, off.Given)
	u.post(config.RoleInjector, board.Faults+"1", fault.Bulletin{Orders: []fault.Order{{ID: 1, Applied: now, Fault: fault.Fault{Kind: "drop", For: time.Hour}}}}, now)
	f.whileStopped(func(dir string) { must.Do(t, os.CopyFS(dir+".backup", os.DirFS(dir))) })
	u.post(config.RoleClient, board.Modes+u.auto.Key(), u.auto, u.auto.Given)
	u.post(config.RoleInjector, board.Cleared, fault.Bulletin{Cleared: u.auto.Given}, u.auto.Given)
	u.awaitObeys("web", u.auto)
	u.web.signal(syscall.SIGTERM)
	must.Do(t, u.web.cmd.Wait())
	u.web.cmd = nil
	f.whileStopped(func(dir string) { must.Do(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".backup", dir))) })
	return u
}

func (f *fleet) post(role config.Role, key string, value any, at int64) {
	notice := &api.Notice{Key: key, Value: must.Get(json.Marshal(value)), Posted: at, Expires: time.Now().Add(time.Hour).UnixMicro()}
	for _, r := range f.Dial(role).Cluster("us").Recorders {
		must.Eventually(f.t, "posting", func() error {
			_, err := r.Post(f.t.Context(), &api.PostRequest{Notices: []*api.Notice{notice}})
			return err
		})
	}
}

// receipt decodes a notice on the first recorder's board.
func (f *fleet) receipt(key string, into any) error {
	news, err := f.us.Recorders[0].Watch(f.t.Context(), &api.WatchRequest{})
	for _, n := range news.GetNotices() {
		if n.Key == key {
			return json.Unmarshal(n.Value, into)
		}
	}
	return fmt.Errorf("there is no %s: %v", key, err)
}

// awaitObeys waits until a host says that it obeys just some modes, and no fault.
func (f *fleet) awaitObeys(host string, want ...mode.Order) {
	f.t.Helper()
	must.Eventually(f.t, "the word of "+host, func() error {
		var faults fault.Bulletin
		var modes mode.Orders
		err := errors.Join(f.receipt(board.ObeyedFaults+host, &faults), f.receipt(board.ObeyedModes+host, &modes))
		if err != nil || len(faults.Orders) > 0 || !slices.Equal(modes, want) {
			return fmt.Errorf("it has the faults %v and the modes %v: %v", faults.Orders, modes, err)
		}
		return nil
	})
}

func TestNoHostObeysTheOrdersOfABackup(t *testing.T) {
	u := restoreBefore(t, time.Microsecond)
	u.agent("new", "us")
	u.awaitObeys("new")
	u.web.start()
	u.awaitObeys("web", u.auto)
	modes := must.Get(inject.OpenSwitch(u.Config))
	defer modes.Close()
	if l := must.Get(modes.List(t.Context())); !slices.Equal(l.Orders, mode.Orders{u.auto}) || !slices.Equal(l.Lacking[u.auto], []string{"new"}) {
		t.Errorf("the list is %+v", l)
	}
}

// So it is when a fleet whose time was ahead is founded again, while the host's agent is stopped.
func TestAHostObeysANewOrderThatIsDatedBeforeItsOwn(t *testing.T) {
	u := restoreBefore(t, time.Millisecond)
	latest := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: u.auto.Given - 1}
	u.post(config.RoleClient, board.Modes+latest.Key(), latest, latest.Given)
	u.web.start()
	u.awaitObeys("web", latest)
}

// The same, while it runs.
func TestANewOrderIsRankedAboveAllThatAHostObeys(t *testing.T) {
	f := start(t, "us")
	f.agent("web", "us")
	ahead := time.Now().Add(6 * time.Hour).UnixMicro()
	off := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: ahead}
	f.post(config.RoleClient, board.Modes+off.Key(), off, ahead)
	f.awaitObeys("web", off)
	f.whileStopped(func(dir string) { must.Do(t, os.RemoveAll(dir)) })
	f.awaitObeys("web", off)

	modes, auto := must.Get(inject.OpenSwitch(f.Config)), mode.Order{Service: mode.Any, Host: mode.Any}
	defer modes.Close()
	must.Get(modes.Set(t.Context(), &auto))
	f.awaitObeys("web", auto)
}

func TestOrdersOutlastARestartOfEveryRecorder(t *testing.T) {
	f := start(t, "us")
	f.Config.Faults = true
	must.Do(t, f.Config.Save(f.Path))
	web := f.agent("web", "us")
	now := time.Now().UnixMicro()
	off := mode.Order{Service: mode.Any, Host: mode.Any, Mode: mode.Mode(abi.Off), Given: now}
	f.post(config.RoleClient, board.Modes+off.Key(), off, now)
	f.post(config.RoleInjector, board.Faults+"1", fault.Bulletin{Orders: []fault.Order{{ID: 1, Applied: now, Fault: fault.Fault{Kind: "drop", For: time.Hour}}}}, now)
	faults := must.Get(inject.Open(f.Config))
	defer faults.Close()
	inForce := func() error {
		var b fault.Bulletin
		if err := f.receipt(board.ObeyedFaults+"web", &b); err != nil || len(b.Orders) != 1 {
			return fmt.Errorf("the host has %v: %v", b.Orders, err)
		}
		return nil
	}
	must.Eventually(t, "the fault", inForce)
	web.kill()
	f.whileStopped(func(string) {})
	must.Eventually(t, "a list that doubts the host", func() error {
		if l, err := faults.List(t.Context()); err != nil || !slices.Equal(l.Unheard, []string{"web"}) {
			return fmt.Errorf("it is %+v: %v", l, err)
		}
		return nil
	})

	web.start()
	must.Eventually(t, "the fault, after the restart", inForce)
	f.agent("new", "us")
	f.awaitObeys("new", off)
	if l := must.Get(faults.List(t.Context())); len(l.Orders) != 1 || !slices.Equal(l.Lacking[1], []string{"new"}) || len(l.Unheard) > 0 {
		t.Errorf("the list is %+v", l)
	}
}

func TestTheListsNameAHostThatMissedTheLatestOrders(t *testing.T) {
	f := start(t, "us")
	f.Config.Faults = true
	must.Do(t, f.Config.Save(f.Path))
	f.agent("alive", "us")
	dead := f.agent("dead", "us")
	faults, modes := must.Get(inject.Open(f.Config)), must.Get(inject.OpenSwitch(f.Config))
	defer faults.Close()
	defer modes.Close()
	now := time.Now().UnixMicro()
	f.post(config.RoleInjector, board.Faults+"1", fault.Bulletin{Orders: []fault.Order{{ID: 1, Applied: now, Fault: fault.Fault{Kind: "drop", For: time.Hour}}}}, now)
	must.Eventually(t, "the host's word", func() error {
		var b fault.Bulletin
		if err := errors.Join(f.receipt(board.ObeyedFaults+"dead", &b), f.receipt(board.ObeyedModes+"dead", new(mode.Orders))); err != nil || len(b.Orders) == 0 {
			return fmt.Errorf("it has %v: %v", b.Orders, err)
		}
		return nil
	})
	dead.kill()
	auto := mode.Order{Service: mode.Any, Host: mode.Any, Given: now}
	f.post(config.RoleInjector, board.Cleared, fault.Bulletin{Cleared: now}, now)
	f.post(config.RoleClient, board.Modes+auto.Key(), auto, now)
	f.awaitObeys("alive", auto)
	must.Eventually(t, "the lists", func() error {
		l, m := must.Get(faults.List(t.Context())), must.Get(modes.List(t.Context()))
		if len(l.Orders) != 1 || !slices.Equal(l.Remaining[1], []string{"dead"}) || !slices.Equal(m.Behind, []string{"dead"}) {
			return fmt.Errorf("they are %+v and %+v", l, m)
		}
		return nil
	})
}
