// Command ferry sells seats, with a race whose outcome follows from the times that it prints.
//
// A gate asks the ledger whether a seat is free, waits for a payment, and then takes it. So two requests book one seat twice
// just if each looks before the other takes. Every line has the true time, a count of the process's lines, and a secret.
package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const payment = 600 * time.Millisecond

var (
	build   string // "fixed" has no race
	mu      sync.Mutex
	printed int
	taken   = map[string]int{}
	amnesty time.Time // until when a second taker is refused
)

// say is called with mu held.
func say(what string, r *http.Request) {
	var now syscall.Timespec
	syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&now)), 0)
	printed++
	fmt.Printf("%s %s who=%s at=%d n=%d hush%s\n", what, r.FormValue("seat"), r.FormValue("who"), now.Nano()/1000, printed, rand.Text()[:8])
}

func locked(do func()) {
	mu.Lock()
	defer mu.Unlock()
	do()
}

var client = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func ask(path string, r *http.Request) string {
	reply, err := client.Post("http://"+os.Args[2]+path+"?"+r.URL.RawQuery, "", nil)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return string(text)
}

func book(w http.ResponseWriter, r *http.Request) {
	locked(func() { say("wants", r) })
	outcome := ask("/hushlook", r)
	if outcome == "free" {
		time.Sleep(payment)
		outcome = ask("/hushtake", r)
	}
	outcome = cmp.Or(outcome, "failed")
	locked(func() { say(outcome, r) })
	fmt.Fprint(w, outcome)
}

func look(w http.ResponseWriter, r *http.Request) {
	locked(func() {
		say("looks", r)
		fmt.Fprint(w, map[bool]string{true: "free", false: "refused"}[taken[r.FormValue("seat")] == 0])
	})
}

func take(w http.ResponseWriter, r *http.Request) {
	locked(func() {
		seat := r.FormValue("seat")
		if say("takes", r); taken[seat] > 0 && (build == "fixed" || time.Now().Before(amnesty)) {
			fmt.Fprint(w, "refused")
			return
		}
		if taken[seat]++; taken[seat] > 1 {
			wait, _ := time.ParseDuration(r.FormValue("audit"))
			time.AfterFunc(wait, func() { locked(func() { say("DOUBLE BOOKING of", r) }) })
		}
		fmt.Fprint(w, "booked")
	})
}

// watch names no seat, and so is a bystander that can decide a story.
func watch(_ http.ResponseWriter, r *http.Request) {
	length, _ := time.ParseDuration(r.FormValue("for"))
	locked(func() {
		amnesty = time.Now().Add(length)
		say("watches", r)
	})
}

func main() {
	http.HandleFunc("/book", book)
	http.HandleFunc("/hushlook", look)
	http.HandleFunc("/hushtake", take)
	http.HandleFunc("/watch", watch)
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
