package catalog

import (
	"context"
	"errors"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"reprise.dev/reprise/internal/store/client"
)

// A judgement of a large fleet takes seconds or minutes, and gigabytes. Go has no priorities, so each goroutine that it keeps
// runnable delays every call to its recorder by a time slice. A recorder that answers late makes hosts late, and that time is dearer to judge.
//
// Invariant: whatever judgements cost, a recorder makes one at a time, leaves a core to its other work, and gives one up
// sooner than run out of memory. See journal/recorders-under-strain.md.

// longestJudgement bounds one. What it has stored by then stands.
const longestJudgement = 5 * time.Minute

var errTooLarge = errors.New("judging that time would take more memory than the recorder has")

// A Budget is what one recorder may spend on judging. A nil Budget has no limits.
type Budget struct {
	turn, cores chan struct{} // each holds a value for each that is in use
	memory      int64
	liveHeap    func() int64
}

// NewBudget allows some cores, which are one at least, and a live heap of some bytes in all.
func NewBudget(cores int, memory int64) *Budget {
	return &Budget{turn: make(chan struct{}, 1), cores: make(chan struct{}, max(1, cores)), memory: memory, liveHeap: liveHeap}
}

func liveHeap() int64 {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

// spend makes a judgement in its turn. Those of a small fleet mostly wait for calls, and take no turns.
func (b *Budget) spend(ctx context.Context, v *view, judge func(context.Context) error) error {
	if b == nil || !v.isLarge() {
		return judge(ctx)
	}
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for client.Sleep(ctx, time.Second/4) {
			if b.liveHeap() > b.memory {
				giveUp(errTooLarge)
			}
		}
	}()
	limited, cancel := context.WithTimeout(ctx, longestJudgement)
	defer cancel()
	err := judge(limited)
	if err != nil && errors.Is(context.Cause(ctx), errTooLarge) {
		debug.FreeOSMemory() // or else the next would be given up for this one's heap
		return errTooLarge
	}
	return err
}

// takeCore waits for one. Its holder must wait for nothing else.
func (b *Budget) takeCore() (release func()) {
	if b == nil {
		return func() {}
	}
	b.cores <- struct{}{}
	return func() { <-b.cores }
}

// slicesAtOnce returns how many slices of time are listed at once from each of some groups.
func (b *Budget) slicesAtOnce(groups int) int {
	if b == nil {
		return slicesAtOnce
	}
	return min(max(2, 2*slicesAtOnce/groups), slicesAtOnce)
}
