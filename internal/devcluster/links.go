package devcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/devcluster/relay"
	"reprise.dev/reprise/internal/devcluster/topology"
)

// linksOf lists both directions between every two clusters, all whole.
func linksOf(t *topology.Topology) config.Links {
	delays := map[[2]string]time.Duration{}
	for _, l := range t.Links {
		a, b := l.Between[0], l.Between[1]
		delays[[2]string{a, b}], delays[[2]string{b, a}] = l.Delay, l.Delay
	}
	links := config.Links{}
	for _, from := range t.Clusters {
		for _, to := range t.Clusters {
			if from.Name != to.Name {
				links = append(links, config.Link{From: from.Name, To: to.Name, Delay: delays[[2]string{from.Name, to.Name}]})
			}
		}
	}
	return links
}

// A LinkChange cuts or heals the link between two clusters.
type LinkChange struct {
	From, To string
	OneWay   bool // whether to leave the way back as it is
	Cut      bool
	For      time.Duration // if not 0, the cut heals by itself after this long
}

// ChangeLink applies a change, and returns the state of every link.
func (d Dir) ChangeLink(c LinkChange) (config.Links, error) {
	if _, alive := d.supervisor(); !alive {
		return nil, fmt.Errorf("no stand-in is up in %s", d)
	}
	links, changed, err := d.editLinks(func(l *config.Link) bool {
		there, back := l.From == c.From && l.To == c.To, l.From == c.To && l.To == c.From
		if !there && (c.OneWay || !back) {
			return false
		}
		l.Cut, l.Until = c.Cut, time.Time{}
		if c.Cut && c.For > 0 {
			l.Until = time.Now().Add(c.For)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	if !changed {
		return nil, fmt.Errorf("there is no link from %q to %q; name two different clusters of %s", c.From, c.To, d.Config())
	}
	time.Sleep(2 * config.LinksPoll) // for the agents and the relays to notice
	return links, nil
}

// editLinks passes every link to edit, which reports whether it changed it.
func (d Dir) editLinks(edit func(*config.Link) bool) (links config.Links, changed bool, err error) {
	folder, err := os.Open(string(d)) // the file is replaced, so editors take turns on its folder
	if err != nil {
		return nil, false, err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return nil, false, err
	}
	if links, err = config.ReadLinks(d.path(linksFile)); err != nil {
		return nil, false, err
	}
	for i := range links {
		changed = edit(&links[i]) || changed
	}
	return links, changed, links.Save(d.path(linksFile))
}

// serveRelays carries Reprise's own traffic between clusters until ctx ends.
func (d Dir) serveRelays(ctx context.Context, routes []route) error {
	first, err := config.ReadLinks(d.path(linksFile))
	if err != nil {
		return err
	}
	var links atomic.Pointer[config.Links]
	links.Store(&first)
	go func() {
		for ctx.Err() == nil {
			time.Sleep(config.LinksPoll)
			if latest, err := config.ReadLinks(d.path(linksFile)); err == nil {
				links.Store(&latest)
			}
		}
	}()
	way := func(from, to string) relay.Direction {
		return func() (time.Duration, bool) { return links.Load().Between(from, to, time.Now()) }
	}
	for _, r := range routes {
		l, err := net.Listen("tcp", r.Listen)
		if err != nil {
			return fmt.Errorf("relaying from %s to %s: %w", r.From, r.To, err)
		}
		go relay.Relay{Target: r.Target, Out: way(r.From, r.To), Back: way(r.To, r.From)}.Serve(ctx, l)
	}
	return nil
}
