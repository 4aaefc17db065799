package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// churn computes for about n nanoseconds, with no call that could yield.
func churn(n int) uint64 {
	x := uint64(n)
	for range n {
		x = x*6364136223846793005 + 1442695040888963407
	}
	return x
}

// dawdle lets the scheduler, the clock or neither come between two steps.
func dawdle() {
	switch rand.N(3) {
	case 0:
		runtime.Gosched()
	case 1:
		time.Sleep(rand.N(200 * time.Microsecond))
	default:
		runtime.KeepAlive(churn(rand.N(50_000)))
	}
}

// goroutines prints the order in which racing goroutines finish.
func goroutines(ctx context.Context) {
	Repeat(ctx, func(int) {
		finished := make(chan int)
		for id := range 16 {
			go func() {
				dawdle()
				finished <- id
			}()
		}
		var order []int
		for len(order) < 16 {
			order = append(order, <-finished)
		}
		fmt.Println(order)
		slices.Sort(order)
		Assert(len(slices.Compact(order)) == 16, "a goroutine finished twice")
	})
}

// dataRace loses updates to a counter. On one thread only a preemption between the load and
// the store loses any, so each goroutine runs for longer than a time slice.
func dataRace(ctx context.Context) {
	const racers, steps = 3, 40_000
	Repeat(ctx, func(int) {
		var counter int
		var mixed uint64
		Together(racers, func(id int) {
			for range steps {
				seen := counter
				mixed = mixed*31 + churn(500+id)
				counter = seen + 1
			}
		})
		Assert(counter <= racers*steps, "counted %d", counter)
		fmt.Println("lost", racers*steps-counter, "updates; mixed", mixed)
	})
}

// selects prints which of several ready cases were taken.
func selects(ctx context.Context) {
	Repeat(ctx, func(int) {
		a, b, out := make(chan byte, 16), make(chan byte), make(chan byte, 16)
		for range cap(a) {
			a <- 'a'
		}
		go func() {
			dawdle()
			b <- 'b'
		}()
		var taken []byte
		for !slices.Contains(taken, 'b') || len(a) > 0 {
			select {
			case c := <-a:
				taken = append(taken, c)
			case c := <-b:
				taken = append(taken, c)
			case out <- 0:
				taken = append(taken, 'o')
			}
		}
		Assert(len(taken) == cap(a)+1+len(out), "took %s", taken)
		fmt.Printf("%s\n", taken)
	})
}

// mutexes prints who won each lock. Holding one for over a millisecond brings on starvation mode.
func mutexes(ctx context.Context) {
	Repeat(ctx, func(int) {
		var (
			mu      sync.Mutex
			rw      sync.RWMutex
			once    sync.Once
			first   int
			winners []byte
			version int
			seen    atomic.Int64
		)
		allCame := sync.NewCond(&mu)
		Together(8, func(id int) {
			dawdle()
			once.Do(func() { first = id })
			rw.Lock()
			version++
			dawdle()
			rw.Unlock()
			rw.RLock()
			seen.Add(int64(version))
			rw.RUnlock()

			mu.Lock()
			defer mu.Unlock()
			winners = append(winners, byte('0'+id))
			time.Sleep(rand.N(500 * time.Microsecond))
			for allCame.Broadcast(); len(winners) < 8; {
				allCame.Wait()
			}
			winners = append(winners, byte('a'+id))
		})
		Assert(version == 8 && len(winners) == 16, "version %d, winners %s", version, winners)
		fmt.Printf("%d %s %d\n", first, winners, seen.Load())
	})
}

// timers races timers against each other, and against being stopped.
func timers(ctx context.Context) {
	ticker := time.NewTicker(700 * time.Microsecond)
	defer ticker.Stop()
	Repeat(ctx, func(int) {
		start, fired := time.Now(), make(chan bool, 1)
		rival := time.AfterFunc(time.Millisecond, func() { fired <- true })
		timer := time.NewTimer(time.Hour)
		timer.Reset(time.Millisecond)
		ticks := 0
		for waiting := true; waiting; {
			select {
			case <-ticker.C:
				ticks++
			case <-timer.C:
				waiting = false
			}
		}
		took := time.Since(start)
		Assert(took >= time.Millisecond, "a timer fired after only %v", took)
		fmt.Println(ticks, took, rival.Stop() || !<-fired)
	})
}

// contexts races a deadline against a cancellation, down a tree.
func contexts(ctx context.Context) {
	errChanged := errors.New("changed its mind")
	Repeat(ctx, func(int) {
		parent, cancel := context.WithCancelCause(context.Background())
		time.AfterFunc(time.Millisecond, func() { cancel(errChanged) })
		causes := make([]error, 4)
		Together(len(causes), func(id int) {
			child, stop := context.WithTimeout(parent, time.Duration(id)*500*time.Microsecond)
			defer stop()
			ended := make(chan error)
			context.AfterFunc(child, func() { ended <- context.Cause(child) })
			causes[id] = <-ended
			Assert(causes[id] != nil, "a context ended for no reason")
		})
		fmt.Println(causes)
	})
}

// lockOSThread has several goroutines each claim a thread. Some end without giving it back,
// and some run a coroutine, which must be locked just as its caller is.
func lockOSThread(ctx context.Context) {
	Repeat(ctx, func(int) {
		steps := make(chan byte, 64)
		Together(4, func(id int) {
			runtime.LockOSThread()
			if id%2 == 0 {
				defer runtime.UnlockOSThread()
			}
			thread := syscall.Gettid()
			next, stop := iter.Pull(slices.Values([]byte("abc")))
			defer stop()
			for c, ok := next(); ok; c, ok = next() {
				dawdle()
				steps <- c + byte(3*id)
				Assert(syscall.Gettid() == thread, "a locked goroutine changed threads")
			}
		})
		close(steps)
		var order []byte
		for c := range steps {
			order = append(order, c)
		}
		fmt.Printf("%s\n", order)
	})
}

// spins waits for a timer in each of the ways that never block.
func spins(ctx context.Context) {
	Repeat(ctx, func(i int) {
		var flag atomic.Bool
		var mu sync.Mutex
		closed := make(chan struct{})
		mu.Lock()
		time.AfterFunc(200*time.Microsecond, func() {
			flag.Store(true)
			mu.Unlock()
			close(closed)
		})
		n := 0
		switch i % 5 {
		case 0:
		again:
			if n++; !flag.Load() {
				goto again
			}
		case 1:
			for ; !flag.Load(); n++ {
				runtime.Gosched()
			}
		case 2:
			for !mu.TryLock() {
				n++
			}
		case 3:
			for waiting := true; waiting; n++ {
				select {
				case <-closed:
					waiting = false
				default:
				}
			}
		case 4:
			n = branch(&flag, 60)
		}
		fmt.Println(i%5, n)
	})
}

// branch has no loop, and would take centuries if the flag were never set.
func branch(flag *atomic.Bool, depth int) int {
	if depth == 0 || flag.Load() {
		return 1
	}
	return branch(flag, depth-1) + branch(flag, depth-1)
}

// sum abbreviates bytes for printing.
func sum(b []byte) string { return fmt.Sprintf("%d:%08x", len(b), crc32.ChecksumIEEE(b)) }
