package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// An order violation between two messages, as in Hadoop's schedulers. A task's start goes by a stager, and its kill
// goes straight to the node, which ignores the kill of a task that it does not know. The fix remembers the kill.

func master() {
	handle("/submit", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		return call(ctx, "stager", "/stage?id="+id)
	})
	handle("/cancel", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		return call(ctx, "node", "/kill?id="+id)
	})
}

// stager answers at once, and leaves the work to a pool.
func stager() {
	queue := make(chan string, 100)
	for range 4 {
		go func() {
			for id := range queue {
				time.Sleep(700 * time.Millisecond) // fetching the task's files
				if _, err := call(context.Background(), "node", "/start?id="+id); err != nil {
					fmt.Println("cannot start", id, err)
				}
			}
		}()
	}
	handle("/stage", func(_ context.Context, id string, _ *http.Request) (string, error) {
		queue <- id
		return "queued", nil
	})
}

func node() {
	var mu sync.Mutex
	running, killed := map[string]bool{}, map[string]bool{}
	say := func(severity, text string) {
		fmt.Printf("%s%s node.go] %s\n", severity, time.Now().Format("0102 15:04:05.000000"), text)
	}
	handle("/{action}", func(_ context.Context, id string, r *http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		switch r.PathValue("action") {
		case "start":
			running[id] = !fixed() || !killed[id]
		case "kill":
			running[id], killed[id] = false, true
		case "reap":
			if running[id] {
				say("E", "zombie task "+id)
			}
			say("I", "reaped "+id)
		}
		return "ok", nil
	})
}
