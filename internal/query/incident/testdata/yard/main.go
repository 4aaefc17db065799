// Yard sells seats, with a race. Its arguments, each NAME=VALUE, stand for other builds.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	settings = map[string]string{}
	mu       sync.Mutex
	sales    = map[string]int{}
)

func sold(seat string, more int) int {
	mu.Lock()
	defer mu.Unlock()
	sales[seat] += more
	return sales[seat]
}

// sweep reports the seats that were sold twice, beside a timer that does nothing.
func sweep(period time.Duration) {
	sweeps, seconds := time.Tick(period), time.Tick(time.Second)
	for {
		select {
		case <-seconds:
		case <-sweeps:
			if sold("SEAT-201", 0) > 1 {
				fmt.Println("SOLD TWICE: SEAT-201")
			}
		}
	}
}

// lookAround asks of the machine what many services do as they start.
func lookAround(folder string) {
	_, statErr := os.Stdout.Stat()
	found, listErr := os.ReadDir(folder)
	null, nullErr := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	random, randomErr := os.Open("/dev/urandom")
	_, readErr := io.CopyN(struct{ io.Writer }{null}, random, 16)
	if err := errors.Join(statErr, listErr, nullErr, randomErr, readErr); err != nil || len(found) != 1 || !found[0].IsDir() {
		log.Fatal(found, err)
	}
	syscall.Umask(0o077)
	os.Stdout.Sync()
}

func main() {
	for _, arg := range os.Args[1:] {
		name, value, _ := strings.Cut(arg, "=")
		settings[name] = value
	}
	if folder := settings["looks"]; folder != "" {
		lookAround(folder)
	}
	_, zone := time.Now().Zone()
	workers := 2
	switch {
	case settings["workers"] == "procs":
		workers = runtime.GOMAXPROCS(0)
	case settings["workers"] == "cpus":
		workers = runtime.NumCPU()
	case settings["workers"] == "one", settings["workers"] == "zone" && zone >= 0:
		workers = 1
	}
	period, err := time.ParseDuration(settings["sweep"])
	if err == nil {
		go sweep(period)
	}
	turns := make(chan bool, workers)
	http.HandleFunc("POST /buy", func(w http.ResponseWriter, r *http.Request) {
		turns <- true
		defer func() { <-turns }()
		seat := r.FormValue("seat")
		if r.FormValue("who") == settings["bars"] || sold(seat, 0) > 0 {
			if settings["refusal"] != "200" {
				w.WriteHeader(http.StatusConflict)
			}
			fmt.Fprintln(w, "refused")
			return
		}
		if settings["mails"] != "" {
			go func() {
				time.Sleep(3 * time.Second)
				fmt.Println("mailed", seat)
				_ = fmt.Sprint(sold(seat, 0))
			}()
		}
		time.Sleep(200 * time.Millisecond)
		if wait, err := time.ParseDuration(settings["reports"]); sold(seat, 1) > 1 && period == 0 {
			report := func() { fmt.Println("SOLD TWICE:", seat) }
			if err == nil {
				time.AfterFunc(wait, report)
				w.WriteHeader(http.StatusAccepted)
			} else {
				report()
			}
		}
		fmt.Fprintln(w, "sold")
	})
	fmt.Println("ready")
	log.Fatal(http.ListenAndServe("127.0.0.1:8000", nil))
}
