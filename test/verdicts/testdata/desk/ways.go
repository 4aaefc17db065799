package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

type job struct {
	request string
	done    chan error
}

func submit(queue chan<- *job, request string) {
	j := &job{request, make(chan error, 1)}
	queue <- j
	check(<-j.done)
}

var (
	pool, ticking, lazy, dispatched, batched = make(chan *job, 4), make(chan *job), make(chan *job, 8), make(chan *job, 8), make(chan *job, 8)

	connections = make(chan *http.Client, 2)
	semaphore   = make(chan struct{}, 3)
	flights     singleflight.Group
	startLazily sync.Once
	unfinished  atomic.Int64
)

func viaPool(request, _ string) { submit(pool, request) }

// borrowing makes a call with something that the requests pass to each other in a channel.
func borrowing(request string) {
	c := <-connections
	get(background, c, os.Getenv("BACK"), "/nothing", name(request))
	connections <- c
}

func work(queue chan *job) {
	for j := range queue {
		borrowing(j.request)
		ask(name(j.request))
		j.done <- nil
	}
}

func workAndTick() {
	for ticker := time.NewTicker(50 * time.Millisecond); ; {
		select {
		case j := <-ticking:
			sleep(j.request)
			askByGRPC(name(j.request))
			j.done <- nil
		case <-ticker.C:
			ask(name("nobody"))
		}
	}
}

// dispatch gives each job to a worker that has offered itself.
func dispatch() {
	type worker struct{ jobs chan *job }
	idle := make(chan *worker, 2)
	for range cap(idle) {
		go func() {
			for w := (&worker{make(chan *job)}); ; {
				idle <- w
				j := <-w.jobs
				ask(name(j.request))
				j.done <- nil
			}
		}()
	}
	for j := range dispatched {
		(<-idle).jobs <- j
	}
}

func batch() {
	for first := range batched {
		jobs, requests, timeout := []*job{first}, []string{first.request}, time.After(5*time.Millisecond)
		for collecting := true; collecting && len(jobs) < 3; {
			select {
			case j := <-batched:
				jobs, requests = append(jobs, j), append(requests, j.request)
			case <-timeout:
				collecting = false
			}
		}
		ask(nameAs("MADE", requests...))
		for _, j := range jobs {
			j.done <- nil
		}
	}
}

// A list is a queue in shared memory, whose one worker is started by its first job.
type list struct {
	sync.Once
	more *sync.Cond
	jobs []*job
}

var listed = list{more: sync.NewCond(new(sync.Mutex))}

func (l *list) add(request, _ string) {
	l.Do(func() { go l.work() })
	j := &job{request, make(chan error, 1)}
	l.more.L.Lock()
	l.jobs = append(l.jobs, j)
	l.more.L.Unlock()
	l.more.Signal()
	check(<-j.done)
}

func (l *list) work() {
	for {
		l.more.L.Lock()
		for len(l.jobs) == 0 {
			l.more.Wait()
		}
		j := l.jobs[0]
		l.jobs = l.jobs[1:]
		l.more.L.Unlock()
		ask(nameAs("HIDDEN", j.request))
		j.done <- nil
	}
}

// drained is a list whose every third job starts a goroutine that does all three, and ends.
var drained struct {
	sync.Mutex
	requests []string
	seen     sync.Map
}

func viaDrainer(request, _ string) {
	if _, again := drained.seen.Swap(request, true); again {
		return
	}
	drained.Lock()
	defer drained.Unlock()
	if drained.requests = append(drained.requests, request); len(drained.requests) < 3 {
		return
	}
	requests := drained.requests
	drained.requests = nil
	unfinished.Add(1)
	go func() {
		defer unfinished.Add(-1)
		for _, request := range requests {
			ask(nameAs("HIDDEN", request) + "&about=" + strings.TrimSuffix(request, "."))
		}
	}()
}

var startTicking = sync.OnceFunc(func() { go workAndTick() })

func init() {
	connections <- client
	connections <- client2
	for range 3 {
		go work(pool)
	}
	go dispatch()
	go batch()

	ways["pool"] = viaPool
	ways["drainer"] = viaDrainer
	ways["list"] = listed.add
	ways["dispatcher"] = func(request, _ string) { submit(dispatched, request) }
	ways["batch"] = func(request, _ string) { submit(batched, request) }
	ways["grpc"] = func(request, _ string) { askByGRPC(name(request)) }
	ways["http2"] = func(request, _ string) { get(background, client2, os.Getenv("BACK"), "/children", name(request)) }
	ways["proxy"] = func(request, _ string) { get(background, client, os.Getenv("PROXY"), "/pool", name(request)) }
	ways["ticking"] = func(request, _ string) {
		startTicking()
		submit(ticking, request)
	}
	ways["lazy"] = func(request, _ string) {
		startLazily.Do(func() {
			go work(lazy)
			go work(lazy)
		})
		submit(lazy, request)
	}
	ways["retry"] = func(request, _ string) {
		get(background, client, os.Getenv("BACK"), "/busy", name(request))
		sleep(request)
		ask(name(request))
	}
	ways["timeout"] = func(request, _ string) {
		ctx, cancel := context.WithTimeout(background, 20*time.Millisecond)
		defer cancel()
		fmt.Println("SLEPT", request, "timer")
		get(ctx, client, os.Getenv("BACK"), "/never", name(request))
	}
	ways["children"] = func(request, _ string) {
		results := make(chan error)
		for range 2 {
			go func() {
				semaphore <- struct{}{}
				borrowing(request)
				<-semaphore
				results <- nil
			}()
		}
		check(<-results)
		check(<-results)
	}
	ways["flight"] = func(request, key string) {
		var child sync.WaitGroup
		child.Go(func() {
			check((<-flights.DoChan(key, func() (any, error) {
				askByGRPC(name(request))
				return nil, nil
			})).Err)
			ask(name(request))
		})
		child.Wait()
	}
	ways["afterwards"] = func(request, _ string) {
		unfinished.Add(2)
		go func() {
			defer unfinished.Add(-1)
			sleep(request)
			ask(name(request))
		}()
		fmt.Println("SLEPT", request, "timer")
		time.AfterFunc(3*time.Millisecond, func() {
			defer unfinished.Add(-1)
			ask(name(request))
		})
	}
	ways["finish"] = func(string, string) {
		for unfinished.Load() > 0 { // after a wait on a sync.WaitGroup, the last calls could be taken for this request's
			time.Sleep(time.Millisecond)
		}
	}
}
