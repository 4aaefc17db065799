package agent

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// Recorders that are all restored from a backup post orders that have since been undone. So an agent stores the
// modes and the ends of faults that it hears of, and those outrank the older notices after it restarts too.

// isRemembered reports whether a notice can undo an earlier order.
func isRemembered(n *api.Notice) bool {
	return strings.HasPrefix(n.Key, board.Modes) ||
		strings.HasPrefix(n.Key, board.Faults) && len(fault.Gather(map[string][]byte{n.Key: n.Value}).Orders) == 0
}

// watchBoard keeps the agent's board up to date until ctx ends.
func (a *agent) watchBoard(ctx context.Context) {
	earlier, err := a.readOrders()
	if err != nil {
		a.Log.Warn("cannot read the stored orders; going by the recorders' alone", "error", err)
	}
	earlier = a.dropPostdated(ctx, earlier)
	orders := board.New(a.clock.Now)
	orders.Post(earlier...)
	changed := orders.Changed()
	hear := func(notices ...*api.Notice) {
		orders.Post(slices.DeleteFunc(slices.Clone(notices), func(n *api.Notice) bool { return !isRemembered(n) })...)
		// The stored orders may be out of date too, so they are never on the board without a recorder's.
		a.board.Post(slices.Concat(notices, earlier)...)
	}
	var watchers sync.WaitGroup
	for _, r := range a.cluster.Recorders {
		watchers.Go(func() { r.WatchBoard(ctx, hear) })
	}
	a.storeOrders(ctx, orders, changed)
	watchers.Wait()
}

// dropPostdated forgets the stored orders that are dated after the recorders' present. They are from before the
// fleet's time was set back, and would outrank every new order. It waits until a recorder has told the time.
func (a *agent) dropPostdated(ctx context.Context, stored []*api.Notice) []*api.Notice {
	const lookEvery, slack = 10 * time.Millisecond, 5 * time.Second
	for len(stored) > 0 && a.clock.Heard() == 0 {
		if !client.Sleep(ctx, lookEvery) {
			return stored
		}
	}
	count, latest := len(stored), a.clock.Heard()+slack.Microseconds()
	stored = slices.DeleteFunc(stored, func(n *api.Notice) bool { return n.Posted > latest })
	if len(stored) < count {
		if err := a.writeOrders(stored); err != nil {
			a.Log.Warn("cannot delete the stored orders from before the fleet's time was set back", "error", err)
		}
	}
	return stored
}

// storeOrders writes the orders each time that they change, until ctx ends.
func (a *agent) storeOrders(ctx context.Context, orders *board.Board, changed <-chan struct{}) {
	var retry <-chan time.Time
	for {
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			if changed == orders.Changed() {
				return
			}
		}
		changed, retry = orders.Changed(), nil
		err := a.writeOrders(orders.News(&api.WatchRequest{}).Notices)
		if a.failureLog.note("storing orders", err); err != nil {
			retry = time.After(reportEvery)
		}
	}
}

// ordersPath names the fleet, since a host that changes fleets must not obey its old one.
func (a *agent) ordersPath() (string, error) {
	fleet, err := a.Config.Keys.Fleet()
	return filepath.Join(a.Dir, "orders-"+fleet), err
}

func (a *agent) writeOrders(notices []*api.Notice) error {
	path, err := a.ordersPath()
	if err != nil {
		return err
	}
	text, err := proto.Marshal(&api.PostRequest{Notices: notices})
	if err != nil {
		return err
	}
	return a.writeFile(path, string(text))
}

func (a *agent) readOrders() ([]*api.Notice, error) {
	path, err := a.ordersPath()
	if err != nil {
		return nil, err
	}
	file, err := a.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	var stored api.PostRequest
	if err := errors.Join(err, proto.Unmarshal(text, &stored)); err != nil {
		return nil, err
	}
	return stored.Notices, nil
}
