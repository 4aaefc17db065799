// Lanes checks, by counting and not by timing, how a recorded process shares its one thread.
// It prints whatever is wrong.
package main

import (
	"fmt"
	"net"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	heapKeepsToItsGoal()
	aWriterKeepsUpWithABacklog()
	workersThatReportAreNoBacklog()
	hogsWaitButDoNotStarve()
}

type node struct {
	next *node
	_    [7]int
}

var garbage *[32]*node

// The thread is never idle, and no goroutine lives long enough to be thought greedy.
func heapKeepsToItsGoal() {
	const live = 32 << 20
	var list *node
	for range live / 64 {
		list = &node{next: list}
	}
	// What is allocated during a cycle counts as live, so the peak settles at 2.8 times the list, as
	// in stock Go. A cycle that began while the list grew could end anywhere, and set the next goal by that.
	runtime.GC()
	// Arenas come 4 MB at a time, and stock Go's often exceed this limit. Its objects do not.
	done, objects, peak := make(chan bool), []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}, uint64(0)
	for range 20 * live / (16 << 10) {
		go func() {
			for range 64 {
				garbage = new([32]*node)
			}
			done <- true
		}()
		<-done
		metrics.Read(objects)
		peak = max(peak, objects[0].Value.Uint64())
	}
	if peak > 3*live {
		fmt.Println("a live heap of", live, "grew to", peak)
	}
	runtime.KeepAlive(list)
}

var sink uint64

func work() {
	for range 10_000 {
		sink = sink*6364136223846793005 + 1
	}
}

// Many requests each queue a frame for one writer, as in gRPC. That queue has no bound, so the writer must keep up.
func aWriterKeepsUpWithABacklog() {
	const waiting, frames = 64, 20_000
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	queue, begun := make(chan bool, frames), new(atomic.Int64)
	var request func()
	request = func() {
		if runtime.Gosched(); begun.Add(1) <= frames {
			work()
			queue <- true
			go request()
		}
	}
	for range waiting {
		go request()
	}
	longest := 0
	for n := range frames {
		<-queue
		longest = max(longest, len(queue))
		if work(); n%16 == 0 {
			_, _ = conn.WriteTo([]byte("frames"), conn.LocalAddr()) // nobody reads them
		}
	}
	if longest > frames/4 {
		fmt.Println(longest, "of", frames, "frames waited for their writer")
	}
}

// Many workers each send a metric after some computing. They wait only for each other, so traffic still goes first.
func workersThatReportAreNoBacklog() {
	const workers, rounds = 40, 20
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	var (
		steps        atomic.Int64
		over         atomic.Bool
		begun, ended sync.WaitGroup
	)
	begun.Add(workers)
	for range workers {
		ended.Go(func() {
			for n := 0; !over.Load(); n++ {
				steps.Add(1)
				if work(); n%64 == 0 {
					_, _ = conn.WriteTo([]byte("items"), conn.LocalAddr()) // nobody reads them
				}
				if n == 2000 {
					begun.Done()
				}
			}
		})
	}
	begun.Wait()
	if overtaken := timesOvertaken(&steps, rounds); overtaken > rounds/2 {
		fmt.Println("workers ran ahead of a goroutine that yielded once,", overtaken, "times in", rounds)
	}
	over.Store(true)
	ended.Wait()
}

// timesOvertaken yields as gRPC's writer does before every reply, and counts how often others took a step meanwhile.
func timesOvertaken(steps *atomic.Int64, rounds int) (overtaken int) {
	for range rounds {
		time.Sleep(time.Microsecond)
		before := steps.Load()
		if runtime.Gosched(); steps.Load() != before {
			overtaken++
		}
	}
	return overtaken
}

func hogsWaitButDoNotStarve() {
	const hogs, rounds = 4, 200
	var spins atomic.Int64
	for range hogs {
		go func() {
			for {
				spins.Add(1)
			}
		}()
	}
	time.Sleep(200 * time.Millisecond)

	if overtaken := timesOvertaken(&spins, rounds); overtaken > rounds/2 {
		fmt.Println("hogs ran ahead of a goroutine that yielded once,", overtaken, "times in", rounds)
	}

	for before, done := spins.Load(), make(chan bool); spins.Load() == before; <-done {
		go func() { done <- true }()
	}
}
