package profile

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sync/errgroup"
)

const maxWorkers = 50 // in one cluster; their addresses differ only in the last byte

type worker struct {
	name    string
	address netip.Addr
}

func (f *Fleet) workers() (all []worker) {
	for i := range f.Workers {
		for cluster, name := range Clusters {
			all = append(all, worker{fmt.Sprintf("worker-%s-%d", name, i+1), addressIn(cluster, workerByte+i)})
		}
	}
	return all
}

// startWorkers starts this member's.
func (f *Fleet) startWorkers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range f.workers() {
		if !f.owns(w.address) {
			continue
		}
		group.Go(func() error {
			m, err := f.bootMachine(w.name, w.address)
			if err != nil {
				return err
			}
			if f.WorkerData != "" {
				folder, err := os.MkdirTemp(f.WorkerData, w.name+"-")
				if err = errors.Join(err, os.Symlink(folder, f.path("data", w.name))); err != nil {
					return err
				}
			}
			flags := []string{"--name", w.name, "--cluster", Clusters[clusterOf(w.address)]}
			if f.WorkerCores > 0 {
				flags = append(flags, "--cores", fmt.Sprint(f.WorkerCores))
			}
			return f.startReprise(ctx, &Node{Name: w.name, Kind: Worker, Host: w.name, machine: m}, flags...)
		})
	}
	return group.Wait()
}
