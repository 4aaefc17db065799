package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"reprise.dev/reprise/internal/devcluster/topology"
	"reprise.dev/reprise/test/harness"
)

// injected has a fault of every kind. Each is completed with a process's name and a length.
var injected = []string{
	"kind: delay, by: 200ms, probability: 0.3, from", "kind: drop, probability: 0.2, to", "kind: duplicate, probability: 0.3, to",
	"kind: error, probability: 0.3, to", "kind: reset, probability: 0.05, to", "kind: partition, process", "kind: crash, process",
	"kind: pause, process", "kind: clock, by: -1h, process", "kind: disk, process", "kind: disk, by: 300ms, process",
}

// inject applies those in turn until a time, each to a service drawn at random, and counts them.
// They are no part of the published schedule.
func (f *fleet) inject(ctx context.Context, seed uint64, every time.Duration, until time.Time) (applied int, err error) {
	t, err := topology.Load(f.topology(), "")
	if err != nil {
		return 0, err
	}
	var services []string
	for _, p := range t.Processes {
		services = append(services, p.Name)
	}
	slices.Sort(services)
	random, file := rand.New(rand.NewPCG(seed, 5)), filepath.Join(f.home, "faults.yaml")
	for n := 0; time.Now().Before(until); n++ {
		fault := fmt.Sprintf("{%s: %s, for: %v}", injected[n%len(injected)], services[random.IntN(len(services))], upTo(random, servicePause))
		if err := os.WriteFile(file, []byte("faults: ["+fault+"]"), 0o600); err != nil {
			return applied, err
		}
		// The schedule may have cut off, frozen or killed those that must pass it on.
		if _, err := f.ask(ctx, nil, "fault", "apply", file, "--config", f.config()); err != nil {
			log.Printf("not injected: %s: %v", fault, err)
		} else {
			log.Printf("injected %s", fault)
			applied++
		}
		if err := harness.SleepUntil(ctx, time.Now().Add(upTo(random, every))); err != nil {
			return applied, err
		}
	}
	if applied == 0 {
		return 0, errors.New("no fault could be injected")
	}
	return applied, nil
}
