package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// injected has a fault of every kind. Each is completed with a process's name and a length.
var injected = []string{
	"kind: delay, by: 200ms, probability: 0.3, from", "kind: drop, probability: 0.2, to", "kind: duplicate, probability: 0.3, to",
	"kind: error, probability: 0.3, to", "kind: reset, probability: 0.05, to", "kind: partition, process", "kind: crash, process",
	"kind: pause, process", "kind: clock, by: -1h, process", "kind: disk, process", "kind: disk, by: 300ms, process",
}

// inject applies those in turn until a time, each to a service drawn at random, and counts them.
// They are no part of the published schedule.
func (b *faultsBench) inject(ctx context.Context, until time.Time) (applied int, err error) {
	services, err := b.nodes(ctx, "service")
	if err != nil {
		return 0, err
	}
	random, file := rand.New(rand.NewPCG(b.seed, 5)), filepath.Join(b.home, "faults.yaml")
	for n := 0; time.Now().Before(until); n++ {
		fault := fmt.Sprintf("{%s: %s, for: %v}", injected[n%len(injected)], services[random.IntN(len(services))].Name, upTo(random, servicePause))
		if err := os.WriteFile(file, []byte("faults: ["+fault+"]"), 0o600); err != nil {
			return applied, err
		}
		// The schedule may have cut off, frozen or killed those that must pass it on.
		if _, err := b.ask(ctx, nil, "fault", "apply", file, "--config", b.config()); err != nil {
			log.Printf("not injected: %s: %v", fault, err)
		} else {
			log.Printf("injected %s", fault)
			applied++
		}
		if err := sleepUntil(ctx, time.Now().Add(upTo(random, b.injectEvery))); err != nil {
			return applied, err
		}
	}
	if applied == 0 {
		return 0, errors.New("no fault could be injected")
	}
	return applied, nil
}
