// Chores shows how late a goroutine wakes beside each of the collector's chores, with a live
// heap of 256 MB. Run it under reprise record.
package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

type item struct {
	next *item
	_    [31]int
}

var (
	items   = make([]*item, 1<<20)
	garbage any
)

func main() {
	for i := range items {
		items[i*7919%len(items)] = new(item)
	}
	beside("marking", runtime.GC)
	beside("assists", func() { go func() { garbage = new([4096]*item) }(); time.Sleep(20 * time.Microsecond) })
	beside("clearing", func() { garbage = make([]byte, 64<<20) })
	items = nil
	beside("giving back", func() { runtime.GC(); time.Sleep(time.Second) })
}

func beside(name string, chore func()) {
	var over atomic.Bool
	done := make(chan bool)
	go func() {
		for !over.Load() {
			chore()
		}
		close(done)
	}()
	var late []time.Duration
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
		start := time.Now()
		time.Sleep(time.Millisecond)
		late = append(late, time.Since(start)-time.Millisecond)
	}
	over.Store(true)
	<-done
	slices.Sort(late)
	fmt.Printf("%s: p99 %v, worst %v\n", name, late[len(late)*99/100].Round(10*time.Microsecond), late[len(late)-1].Round(10*time.Microsecond))
}
