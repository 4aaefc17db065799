package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"reprise.dev/reprise/test/harness"
)

// A loneDesk is a fleet of one desk, with a real agent and three recorders.
type loneDesk struct {
	*fleet
	address  string
	services []node
}

// startDesk returns once the desk is serving. A stock one has the same neighbours, with nothing to do.
// Settings are those of the config file. The caller must call stop, even after an error.
func (r *rig) startDesk(ctx context.Context, recorded bool, settings map[string]any, flags ...string) (*loneDesk, error) {
	binary, address := r.stock, loopback()+":7000"
	if recorded {
		binary = r.recorded[0]
	}
	return r.startHost(ctx, address, settings, object{
		"name": "desk", "host": "us-1", "record": recorded,
		"command": append([]string{binary, "desk", "-listen", address}, flags...),
	})
}

type object = map[string]any

// startHost is startDesk for any processes on the host us-1, one of which listens at an address.
func (r *rig) startHost(ctx context.Context, address string, settings map[string]any, processes ...object) (*loneDesk, error) {
	home, err := os.MkdirTemp(r.dir, "desk-")
	d := &loneDesk{fleet: &fleet{rig: r, home: home, processes: len(processes)}, address: address}
	if err != nil {
		return d, err
	}
	topology := object{
		"clusters":  []object{{"name": "us", "recorders": 3}},
		"hosts":     []object{{"name": "us-1", "cluster": "us"}},
		"processes": processes,
	}
	maps.Copy(topology, settings)
	text, err := json.Marshal(topology)
	if err != nil {
		return d, err
	}
	if err := os.WriteFile(d.topology(), text, 0o600); err != nil {
		return d, err
	}
	if err := d.up(ctx); err != nil {
		return d, err
	}
	if d.services, err = d.nodes(ctx, "service"); err != nil {
		return d, err
	}
	return d, awaitListener(ctx, d.address)
}

// awaitListener is patient, since a large heap takes long to fill.
func awaitListener(ctx context.Context, address string) error {
	for end := time.Now().Add(3 * time.Minute); ; {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			return conn.Close()
		}
		if time.Now().After(end) || harness.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) != nil {
			return fmt.Errorf("the desk never listened: %w", err)
		}
	}
}

func (d *loneDesk) stop() {
	d.down()
	d.remove(d.home)
}

func (d *loneDesk) call(ctx context.Context, length time.Duration, rate int) (traffic, error) {
	return d.load(ctx, length, "-desk", d.address, "-rate", strconv.Itoa(rate))
}

// exact is 1 if a stretch seals and replays, and 0 if it is refused. It stops the fleet.
func (d *loneDesk) exact(ctx context.Context, from, to time.Time) (float64, error) {
	window := filepath.Join(d.home, "window")
	if _, _, err := d.pull(ctx, from, to, 2*time.Minute, window); err != nil {
		log.Print(err)
		return 0, ctx.Err()
	}
	d.down()
	_, err := d.replay(ctx, window, d.services)
	return 1, err
}
