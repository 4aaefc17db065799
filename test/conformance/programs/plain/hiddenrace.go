package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	. "example.com/programs/program"
)

// hiddenRaceServer has a data race as it starts. It prints what came of that only if its second request is late, and then forgets it.
func hiddenRaceServer(ctx context.Context) {
	var changes uint64 // between two reads in a row, which no serial run has
	Together(2, func(id int) {
		for range 200_000_000 {
			if id == 0 {
				poke()
			} else {
				first := peek()
				changes |= peek() - first
			}
		}
	})
	var last time.Time
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	serve(ctx, Listen(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if last.IsZero() {
			last = time.Now()
			return
		}
		if time.Since(last) > time.Second {
			fmt.Println("overlapped:", changes != 0)
		}
		changes = 0
		time.AfterFunc(3*time.Second, stop)
	}))
}

//go:noinline
func poke() { unguarded++ }

// twoCallsClient waits for LATE before its second call.
func twoCallsClient(context.Context) {
	body(http.Get("http://" + Address()))
	time.Sleep(Must(time.ParseDuration(os.Getenv("LATE"))))
	body(http.Get("http://" + Address()))
}
