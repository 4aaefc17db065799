package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/test/harness"
)

// arrivalsPerProcess is the load, in arrivals a second, that makes 75 messages a second for each process.
const arrivalsPerProcess = 3.45

// A fleet is one Larkspur fleet, in a folder of its own.
type fleet struct {
	*rig
	home      string
	processes int
}

// A node is a line of "reprise ps".
type node struct {
	Name, Kind, Cluster, Stdout string
	DataDir                     string `json:"data_dir"`
	Pid                         int
	Running                     bool
}

// newFleet writes a topology whose processes run the given binary.
func (r *rig) newFleet(ctx context.Context, binary string, processes int, options ...string) (*fleet, error) {
	home, err := os.MkdirTemp(r.dir, "fleet-")
	if err != nil {
		return nil, err
	}
	f := &fleet{rig: r, home: home, processes: processes}
	options = append(options, "-processes", strconv.Itoa(processes), "-bin", home, "-base", loopback())
	res, err := harness.Execute(harness.Command(ctx, r.generator, options...))
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(f.topology(), res.Stdout, 0o600); err != nil {
		return nil, err
	}
	return f, f.install(binary)
}

func (f *fleet) topology() string { return filepath.Join(f.home, "topology.yaml") }
func (f *fleet) standin() string  { return filepath.Join(f.home, "standin") }
func (f *fleet) config() string   { return filepath.Join(f.standin(), "config.yaml") }

// install makes binary the one that processes run when they next start.
func (f *fleet) install(binary string) error {
	fresh := filepath.Join(f.home, "larkspur.new")
	if err := os.Link(binary, fresh); err != nil {
		return err
	}
	return os.Rename(fresh, filepath.Join(f.home, "larkspur"))
}

func (f *fleet) up(ctx context.Context) error {
	_, err := f.ask(ctx, nil, "up", f.topology(), "--dir", f.standin())
	return err
}

// down stops the fleet, even once the benchmark has been interrupted. It is harmless to repeat.
func (f *fleet) down() {
	if _, err := f.ask(context.Background(), nil, "down", "--dir", f.standin()); err != nil {
		log.Print(err)
	}
}

// nodes lists the nodes of a kind, by name.
func (f *fleet) nodes(ctx context.Context, kind string) (nodes []node, err error) {
	if nodes, _, err = askList[node](ctx, f.rig, "ps", "--dir", f.standin()); err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(n node) bool { return n.Kind != kind })
	slices.SortFunc(nodes, func(a, b node) int { return strings.Compare(a.Name, b.Name) })
	return nodes, nil
}

// drive sends a share of Larkspur's usual load.
func (f *fleet) drive(ctx context.Context, length time.Duration, share float64) (traffic, error) {
	return f.load(ctx, length, "-topology", f.topology(), "-rate", fmt.Sprint(share*arrivalsPerProcess*float64(f.processes)))
}

// warmUntilEpoch warms the fleet up, and returns as the next epoch begins. If the load that is
// measured begins then, what is replayed is just what was measured live.
func (f *fleet) warmUntilEpoch(ctx context.Context, epoch time.Duration, share float64) (time.Time, error) {
	if _, err := f.drive(ctx, warmUp, share); err != nil {
		return time.Time{}, err
	}
	start := time.Unix(0, (time.Now().UnixNano()/int64(epoch)+1)*int64(epoch))
	return start, harness.SleepUntil(ctx, start)
}

// sealLag is how far the seal is behind the present, in seconds, as an engineer who asks sees it.
func (f *fleet) sealLag(ctx context.Context) (float64, error) {
	var status struct {
		SealedThrough time.Time `json:"sealed_through"`
	}
	_, err := f.ask(ctx, &status, "status", "--config", f.config())
	return time.Since(status.SealedThrough).Seconds(), err
}

// pull fetches a window, and returns its size in bytes too.
func (f *fleet) pull(ctx context.Context, from, to time.Time, wait time.Duration, window string, more ...string) (harness.Result, float64, error) {
	var pulled struct{ Bytes float64 }
	res, err := f.ask(ctx, &pulled, append([]string{"pull", "--config", f.config(), "-o", window, "--wait", wait.String(),
		"--from", from.Format(time.RFC3339Nano), "--to", to.Format(time.RFC3339Nano)}, more...)...)
	return res, pulled.Bytes, err
}

// replay replays a window, and checks from outside that what it prints is what was printed live.
func (f *fleet) replay(ctx context.Context, window string, services []node) (harness.Result, error) {
	logs := window + ".logs"
	defer f.remove(logs)
	res, err := f.ask(ctx, nil, "replay", window, "--logs", logs)
	if err != nil {
		return res, err
	}
	printed := 0
	for _, s := range services {
		replayed, err := os.ReadFile(filepath.Join(logs, s.Name+".out"))
		if os.IsNotExist(err) {
			continue // it was down, or silent, throughout
		}
		if err != nil {
			return res, err
		}
		live, err := os.ReadFile(s.Stdout)
		if err != nil {
			return res, err
		}
		if line := strayLine(replayed, live); line != nil {
			return res, fmt.Errorf("in replay %s printed %q, which it did not print there live", s.Name, line)
		}
		printed += len(replayed)
	}
	if printed == 0 {
		return res, fmt.Errorf("the replay of %s printed nothing", window)
	}
	return res, nil
}

// strayLine returns the first line of part that is not in whole, in the same order; or nil.
func strayLine(part, whole []byte) []byte {
	for line := range bytes.Lines(part) {
		var found bool
		if _, whole, found = bytes.Cut(whole, line); !found {
			return line
		}
	}
	return nil
}
