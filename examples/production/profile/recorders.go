package profile

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"

	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

const (
	groupSize = 3
	maxGroups = 50 // in one cluster; their addresses differ only in the last byte
)

type recorder struct {
	name           string
	address        netip.Addr
	cluster, group int
}

// recorders lists the main groups' first.
func (f *Fleet) recorders() (all []recorder) {
	for group := range f.Groups {
		for cluster, name := range Clusters {
			for i := group * groupSize; i < (group+1)*groupSize; i++ {
				all = append(all, recorder{fmt.Sprintf("recorder-%s-%d", name, i+1), addressIn(cluster, recorderByte+i), cluster, group})
			}
		}
	}
	return all
}

// startRecorders gets the fleet's keys, writes its config, and starts this member's recorders.
func (f *Fleet) startRecorders(ctx context.Context) error {
	if f.Build == Stock {
		return nil
	}
	if err := f.shareKeys(ctx); err != nil {
		return err
	}
	if err := f.writeConfig(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, r := range f.recorders() {
		if !f.owns(r.address) {
			continue
		}
		group.Go(func() error {
			m, err := f.bootMachine(r.name, r.address)
			if err != nil {
				return err
			}
			return f.startReprise(ctx, &Node{Name: r.name, Kind: Recorder, Host: r.name, machine: m}, "--name", r.name, "--run-dir", "/dev/shm/recorder")
		})
	}
	return group.Wait()
}

// shareKeys gives every member the keys that the first one makes.
func (f *Fleet) shareKeys(ctx context.Context) error {
	var packed harness.Result
	if f.Team.Me == 0 {
		_, err := harness.Execute(f.Reprise(ctx, "keys", f.path("keys")))
		if err != nil {
			return err
		}
		if packed, err = harness.Execute(harness.Command(ctx, "tar", "-c", "-C", f.Dir, "keys")); err != nil {
			return err
		}
	}
	all, err := Gather(ctx, f.Team, packed.Stdout)
	if err != nil || f.Team.Me == 0 {
		return err
	}
	unpack := harness.Command(ctx, "tar", "-x", "-C", f.Dir, "keys")
	unpack.Stdin = bytes.NewReader(all[0])
	_, err = harness.Execute(unpack)
	return err
}

func (f *Fleet) writeConfig() error {
	type object = map[string]any
	members := map[[2]int][]object{}
	for _, r := range f.recorders() {
		group := [2]int{r.cluster, r.group}
		members[group] = append(members[group], object{"name": r.name, "address": netip.AddrPortFrom(r.address, 7400).String()})
	}
	var clusters []object
	for i, name := range Clusters {
		cluster := object{"name": name, "recorders": members[[2]int{i, 0}]}
		var groups []object
		for group := 1; group < f.Groups; group++ {
			groups = append(groups, object{"name": fmt.Sprintf("%s-group-%d", name, group+1), "recorders": members[[2]int{i, group}]})
			cluster["groups"] = groups // 0.5 refuses the key
		}
		clusters = append(clusters, cluster)
	}
	config := object{"checkpoint_every": f.CheckpointEvery.String(), "faults": true, "clusters": clusters}
	if f.Serial {
		config["offload"] = false
	}
	text, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	return os.WriteFile(f.Config, text, 0o644)
}
