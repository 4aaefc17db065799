package cli

import (
	"cmp"
	"fmt"
	"sync"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/worker"
)

// configFor loads the config that was named, or else the one that a lazy window was made with. The window may be nil.
func (a *app) configFor(w *window.Window) (*config.Config, error) {
	if w == nil {
		return config.Load(a.config)
	}
	return config.Load(cmp.Or(a.config, recalledConfig(w.Root())))
}

// catalogOf opens the fleet that a window is from, or that the config names if it is nil. The result must be closed.
func (a *app) catalogOf(w *window.Window) (*catalog.Catalog, error) {
	if a.env != nil {
		fleet, err := a.env.OpenFleet()
		c, _ := fleet.(*catalog.Catalog)
		return c, err
	}
	cfg, err := a.configFor(w)
	if err != nil {
		return nil, err
	}
	return catalog.Open(cfg)
}

// isWithFleet reports whether a window is only a part of its data, and the fleet has the rest.
func isWithFleet(w *window.Window) bool { return w.Root().IsLazy() || w.Root().Opened != nil }

// dealer returns what runs the command's tasks. The window is nil for a command that begins with none.
// Workers are used only for data that is still with the fleet. The result is closed when the command ends.
func (a *app) dealer(w *window.Window) (*task.Dealer, error) {
	if a.env != nil {
		return a.env.Dealer(), nil
	}
	d := a.dealers
	d.mu.Lock()
	defer d.mu.Unlock()
	if a.offline || w != nil && !isWithFleet(w) {
		d.offline = cmp.Or(d.offline, task.InProcess(nil))
		return d.offline, nil
	}
	if d.fleet != nil {
		return d.fleet, nil
	}
	cfg, err := a.configFor(w)
	if err != nil && w == nil {
		return nil, err
	}
	if err != nil { // the window may hold all that the command needs
		d.fleet = task.InProcess(func() (task.Fleet, error) { return nil, err })
		return d.fleet, nil
	}
	purpose := a.command
	if w != nil {
		purpose += fmt.Sprintf(", from %s to %s", showTime(w.From), showTime(w.To))
	}
	d.home = cfg.Home()
	d.fleet = worker.NewDealer(worker.Asker{
		Config: cfg, Release: release(), Purpose: purpose, Local: a.local,
		Say: func(text string) { fmt.Fprintln(a.stderr, printableLines(text)) },
	})
	return d.fleet, nil
}

// nearby is fleetwide for work that a command does on its way. One that runs on this machine does that here too, and waits for no worker to start.
func (a *app) nearby(w *window.Window) (*task.Dealer, error) {
	if a.env != nil {
		return a.env.Fleetwide(), nil
	}
	d := a.dealers
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.here == nil {
		cfg, err := a.configFor(w)
		if err != nil {
			return nil, err
		}
		d.here = worker.NewDealer(worker.Asker{Config: cfg, Local: true})
	}
	return d.here, nil
}

// fleetDealer is dealer, for a command that begins with no window.
func (a *app) fleetDealer() (*task.Dealer, error) { return a.dealer(nil) }

// dealers are those that a command has needed.
type dealers struct {
	mu                   sync.Mutex
	fleet, offline, here *task.Dealer
	home                 string // the cluster that the command calls from
}

func (d *dealers) close() {
	for _, dealer := range []*task.Dealer{d.fleet, d.offline, d.here} {
		if dealer != nil {
			dealer.Close()
		}
	}
}
