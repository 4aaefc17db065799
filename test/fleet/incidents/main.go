// Incidents holds small systems in which a slow code path, chosen by math/rand, now and then outlasts a timeout.
// Each such incident is a line that begins with INCIDENT.
//
//	incidents locks|holder|queue|consumer ADDRESS NAME
package main

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/rpc"
	"os"
	"sync"
	"time"
)

const timeout = 150 * time.Millisecond

func main() {
	roles := map[string]func(address, name string){"locks": locks, "holder": holder, "queue": queue, "consumer": consumer}
	roles[os.Args[1]](os.Args[2], os.Args[3])
}

// work outlasts the timeout one time in fifty.
func work() {
	if rand.N(50) == 0 {
		time.Sleep(2 * timeout)
	}
	time.Sleep(rand.N(10 * time.Millisecond))
}

// locks leases keys over HTTP.
func locks(address, _ string) {
	type lease struct {
		job   string
		until time.Time
	}
	var mu sync.Mutex
	leases := map[string]lease{}
	log.Fatal(http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, job := r.FormValue("key"), r.FormValue("job")
		mu.Lock()
		defer mu.Unlock()
		switch held := leases[key]; {
		case r.URL.Path == "/lock" && time.Now().Before(held.until):
			w.WriteHeader(http.StatusConflict)
		case r.URL.Path == "/lock":
			leases[key] = lease{job, time.Now().Add(timeout)}
		case held.job != job || time.Now().After(held.until):
			fmt.Printf("INCIDENT job=%s outlived its lease\n", job)
		default:
			delete(leases, key)
		}
	})))
}

// holder begins a job every 40 ms, which works under a lease.
func holder(address, name string) {
	call := func(path string, n int) bool {
		reply, err := http.Get(fmt.Sprintf("http://%s/%s?key=%d&job=%s-%d", address, path, n%16, name, n))
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		_, _ = io.Copy(io.Discard, reply.Body)
		return reply.StatusCode == http.StatusOK
	}
	for n := 0; ; n++ {
		time.Sleep(40 * time.Millisecond)
		go func() {
			for !call("lock", n) {
				time.Sleep(20 * time.Millisecond)
			}
			work()
			call("unlock", n)
		}()
	}
}

// A Queue hands a job out again if it is not acknowledged in time.
type Queue struct {
	ready chan int
	mu    sync.Mutex
	retry map[int]*time.Timer
	done  map[int]bool
}

// Take waits for a job.
func (q *Queue) Take(_ string, job *int) error {
	n := <-q.ready
	q.mu.Lock()
	defer q.mu.Unlock()
	*job, q.retry[n] = n, time.AfterFunc(timeout, func() { q.ready <- n })
	return nil
}

// Done acknowledges a job.
func (q *Queue) Done(job int, _ *bool) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.done[job] {
		fmt.Printf("INCIDENT job=%d was done twice\n", job)
	}
	q.done[job] = true
	q.retry[job].Stop()
	return nil
}

// queue makes a job every 20 ms, and serves them by net/rpc.
func queue(address, _ string) {
	q := &Queue{ready: make(chan int, 1000), retry: map[int]*time.Timer{}, done: map[int]bool{}}
	listener, err := net.Listen("tcp", address)
	if err != nil || rpc.Register(q) != nil {
		log.Fatal(err)
	}
	go rpc.Accept(listener)
	for n := 0; ; n++ {
		time.Sleep(20 * time.Millisecond)
		q.ready <- n
	}
}

// consumer does one job at a time, all in one goroutine.
func consumer(address, name string) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		client, err := rpc.Dial("tcp", address)
		for err == nil {
			var job int
			if err = client.Call("Queue.Take", name, &job); err == nil {
				work()
				err = client.Call("Queue.Done", job, new(bool))
			}
		}
	}
}
