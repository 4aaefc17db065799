package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// office has timers that call its DEPOT, which is another office: a check of its health, and an outbox that names no seat.
func office() {
	const tick = 500 * time.Millisecond
	var isDown atomic.Bool
	var unsent, received atomic.Int64
	handle("/health", func(*http.Request) string { return "well" })
	handle("/parcels", func(r *http.Request) string { return fmt.Sprint(received.Add(1)) })
	handle("/ship", func(r *http.Request) string {
		if !isDown.Load() {
			fmt.Println("SHIPPED", r.FormValue("seat"))
		}
		return "done"
	})
	handle("/post", func(r *http.Request) string {
		fmt.Println("POSTED", r.FormValue("seat"))
		return fmt.Sprint(unsent.Add(1))
	})
	depot, client := os.Getenv("DEPOT"), &http.Client{Timeout: patience}
	call := func(path, body string) bool {
		reply, err := client.Post(depot+path, "text/plain", strings.NewReader(body))
		if err == nil {
			_, err = io.ReadAll(reply.Body)
		}
		return err == nil
	}
	every := func(do func()) {
		for range time.Tick(tick) {
			do()
		}
	}
	if depot != "" {
		go every(func() { isDown.Store(!call("/health", "")) })
		go every(func() {
			if n := unsent.Swap(0); n > 0 {
				call("/parcels", fmt.Sprint(n))
			}
		})
	}
}
