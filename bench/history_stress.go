package main

import (
	"context"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise.dev/reprise/examples/production/profile"
	"reprise.dev/reprise/test/harness"
)

// tell times one history, and checks it. It may be called from any goroutine.
func (b *historyBench) tell(ctx context.Context, lines []*liveLine) (seconds float64) {
	shipment := shipmentID.FindString(lines[0].text)
	window := filepath.Join(b.rig.dir, "story-"+shipment)
	defer b.rig.remove(window)
	var h history
	told, err := b.ask(ctx, &h, "history", shipment, "--around", b.guessOf(lines), "-o", window)
	b.telling.Lock()
	defer b.telling.Unlock()
	if err != nil {
		b.fail(fmt.Errorf("%s: %w", shipment, err))
	} else if err := h.check(lines); err != nil {
		b.wrongAnswer("the history of %s %w", shipment, err)
	}
	return told.Wall.Seconds()
}

// timeAtOnce asks about some requests at once, while the workers replay the whole epoch.
func (b *historyBench) timeAtOnce(ctx context.Context, requests [][]*liveLine, healthy float64) error {
	if len(requests) == 0 {
		return nil
	}
	whole := filepath.Join(b.rig.dir, "whole")
	if _, err := b.ask(ctx, nil, "open", "--partial", "--from", b.Run.From.Format(time.RFC3339Nano), "--to", b.Run.To.Format(time.RFC3339Nano), "-o", whole); err != nil {
		return err
	}
	replaying, stop := context.WithCancel(ctx)
	var background, all sync.WaitGroup
	defer background.Wait()
	defer stop()
	background.Go(func() {
		for replaying.Err() == nil { // with --logs, no stored result is used
			if _, err := b.ask(replaying, nil, "replay", whole, "--logs", whole+".logs"); err != nil && replaying.Err() == nil {
				log.Print("the replay beside the histories: ", err)
				return
			}
			b.rig.remove(whole + ".logs")
		}
	})
	if err := harness.SleepUntil(ctx, time.Now().Add(3*time.Second)); err != nil {
		return err
	}
	took := make([]float64, len(requests))
	for i, lines := range requests {
		all.Go(func() { took[i] = b.tell(ctx, lines) })
	}
	all.Wait()
	b.figures.add(fmt.Sprintf("slowest of %d histories at once, beside a replay, s", len(took)), slices.Max(took))
	b.figures.add("that, over a healthy history", slices.Max(took)/healthy).AtMost = 2
	return nil
}

// timeFailing asks about each of some requests while a recorder is dead, and kills a worker in the middle of each. The caller has paused a host.
func (b *historyBench) timeFailing(ctx context.Context, requests [][]*liveLine, healthy float64) {
	if len(requests) == 0 {
		return
	}
	killing, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	recorder, workers := b.fleet.Nodes(profile.Recorder)[0], b.fleet.Nodes(profile.Worker)
	background.Go(func() { // it is started again each second
		for harness.SleepUntil(killing, time.Now().Add(20*time.Millisecond)) == nil {
			recorder.Signal(syscall.SIGKILL)
		}
	})
	var took []float64
	for i, lines := range requests {
		kill := time.AfterFunc(time.Duration(healthy/2*float64(time.Second)), func() {
			if len(workers) > 0 {
				workers[i%len(workers)].Signal(syscall.SIGKILL)
			}
		})
		took = append(took, b.tell(ctx, lines))
		kill.Stop()
		b.figures.add("history with a worker killed, a recorder dead and a host paused, s", took[i]).AtMost = 25
	}
	b.figures.add("the slowest of those, over a healthy history", slices.Max(took)/healthy).AtMost = 2
}
