package agent

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

// passOnModes gives each process the mode that an operator has ordered for it, until ctx ends. A process that no order
// names is left as it is, so an agent that starts while cut off turns nothing back on.
func (a *agent) passOnModes(ctx context.Context, dir *hostdir.Dir) {
	// A process that starts takes its mode from the host folder. These looks are for older builds, and for one that read that as it changed.
	const newcomers, stragglers, lifetime = 250 * time.Millisecond, 5 * time.Second, time.Minute // the last is a receipt's
	obeyed, posting := a.keepObeyed(board.ObeyedModes)
	defer together(ctx, posting)()
	posted, written := []byte("{}"), mode.Orders(nil)
	for ctx.Err() == nil {
		changed, stored, again := a.modes.changed.Next(), a.modes.written.Next(), (<-chan time.Time)(nil)
		memory, current := a.modes.read()
		orders := memory.Standing
		if current && len(orders) == 0 {
			obeyed.set(mode.Orders{})
		} else if current {
			var err error
			if !slices.Equal(orders, written) {
				err = dir.SetModes(orders.Rules(a.Host))
			}
			receipt, failure := a.applyModes(dir, orders)
			err = errors.Join(err, failure)
			a.failureLog.note("passing on modes", err)
			if err == nil {
				obeyed.set(orders)
				written = orders
			}
			// An order is obeyed at once, and confirmed only once it is stored.
			if encoded := encode(receipt); err == nil && !bytes.Equal(encoded, posted) && a.modes.wereTried(orders) {
				now := a.clock.Now()
				notice := &api.Notice{Key: board.ModeReceipts + a.Host, Value: encoded, Posted: now, Expires: now + lifetime.Microseconds()}
				go func() { _ = a.cluster.Post(ctx, notice) }() // failing that, the command says that it did not reach us
				posted = encoded
			}
			again = time.After(stragglers)
			if err != nil || len(orders.InForce()) > 0 {
				again = time.After(newcomers)
			}
		}
		select {
		case <-changed:
		case <-stored:
		case <-again:
		case <-ctx.Done():
		}
	}
}

func (a *agent) applyModes(dir *hostdir.Dir, orders mode.Orders) (mode.Receipt, error) {
	receipt := mode.Receipt{}
	for _, o := range orders {
		receipt[o.Key()] = mode.Effect{Given: o.Given}
	}
	ids, _, err := dir.List()
	errs, changed := []error{err}, false
	for _, id := range ids {
		ring, err := dir.OpenRing(id)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				errs = append(errs, err)
			}
			continue
		}
		if o, named := orders.For(a.Host, ring.Service, ring.Name, ring.Binary); named && ring.Alive() {
			effect := receipt[o.Key()]
			effect.Processes++
			if !ring.SupportsModes() {
				effect.Old++
			}
			receipt[o.Key()] = effect
			changed = ring.Order(abi.Mode(o.Mode)) || changed
		}
		errs = append(errs, ring.Close())
	}
	if changed {
		errs = append(errs, dir.WakeServices())
	}
	return receipt, errors.Join(errs...)
}

func offloadSetting(cfg *config.Config) abi.Offload {
	if cfg.Offload {
		return abi.OffloadIfBusy
	}
	return abi.NeverOffload
}
