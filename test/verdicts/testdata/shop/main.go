// Shop has bugs of timing whose outcomes are known by construction. Each process is given a role and its address.
//
//	desk ADDRESS     books seats: it looks, pays for a second, and then takes the seat, so two bookings that overlap both succeed
//	till ADDRESS     charges through LEDGER, and tries again if that takes over 1.5 s
//	ledger ADDRESS   charges, as often as it is asked
//	clerk ADDRESS    asks a store whatever it is told to
//	office ADDRESS   calls another from timers
package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

// These are long, so that a stall of the machine decides no race.
const (
	payment  = time.Second
	patience = 1500 * time.Millisecond
	period   = 5 * time.Second // of the sweeps
)

// build is "fixed" in one that has neither the double booking nor the double charge, and "broken" in one that cannot start.
var build string

func main() {
	if build == "broken" {
		log.Fatalln("this build is broken, and finds", must(net.LookupHost("db.invalid")))
	}
	if build == "fixed" {
		fmt.Println("this instance is", rand.Uint64())
	}
	map[string]func(){"desk": desk, "till": till, "ledger": ledger, "clerk": clerk, "office": office}[os.Args[1]]()
	if address := os.Getenv("NATS"); address != "" {
		joinQueue(address)
	}
	if address := os.Getenv("SECURE"); address != "" {
		serveTLS(address)
	}
	log.Fatal(http.ListenAndServe(os.Args[2], nil))
}

// handle serves a path. A request with ?late= is held for that long first, which applies a delay live.
func handle(path string, serve func(r *http.Request) string) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		if late, err := time.ParseDuration(r.FormValue("late")); err == nil && os.Args[1] != "till" {
			time.Sleep(late)
		}
		fmt.Fprintln(w, serve(r))
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// A counter is a map that goroutines share.
type counter struct {
	sync.Mutex
	n map[string]int
}

func (c *counter) add(key string, more int) int {
	c.Lock()
	defer c.Unlock()
	if c.n == nil {
		c.n = map[string]int{}
	}
	c.n[key] += more
	return c.n[key]
}

func desk() {
	ctx := context.Background()
	var seats, quiet, audited counter
	var locks sync.Map
	note := func(string, string) {}
	// book takes functions that count a seat's bookings, and that add one and count them again.
	book := func(path string, look, take func(seat string) int) {
		handle(path, func(r *http.Request) string {
			seat := r.FormValue("seat")
			note(seat, r.FormValue("who"))
			if build == "fixed" {
				lock, _ := locks.LoadOrStore(seat, new(sync.Mutex))
				lock.(*sync.Mutex).Lock()
				defer lock.(*sync.Mutex).Unlock()
			}
			if look(seat) > 0 {
				return "refused"
			}
			fmt.Println("paying for", seat)
			time.Sleep(payment)
			if take(seat) > 1 {
				fmt.Println("DOUBLE BOOKING of", seat)
			}
			return "booked"
		})
	}
	book("/memory", func(seat string) int { return seats.add(seat, 0) }, func(seat string) int { return seats.add(seat, 1) })

	// A webhook is signed as it is sent, compressed.
	http.HandleFunc("/signed", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-Encoding") == "gzip" && r.Header.Get("Signature") == fmt.Sprintf("%x", sha256.Sum256(must(io.ReadAll(r.Body)))) {
			r.URL.Path = "/memory"
			http.DefaultServeMux.ServeHTTP(w, r)
		}
	})

	// Only an audit finds a double booking of these.
	book("/quiet", func(seat string) int { return quiet.add(seat, 0) }, func(seat string) int { return min(quiet.add(seat, 1), 1) })
	handle("/audit", func(r *http.Request) string {
		if seat := r.FormValue("seat"); quiet.add(seat, 0) > 1 {
			fmt.Println("DOUBLE BOOKING of", seat)
		}
		return "audited"
	})
	handle("/clock", func(r *http.Request) string {
		var readings []string
		for range 10 {
			fmt.Println("reading the clock")
			readings = append(readings, fmt.Sprint(time.Now().UnixMicro()))
		}
		fmt.Println("the time is", strings.Join(readings, " "))
		return "told"
	})
	book("/swept", func(seat string) int { return audited.add(seat, 0) }, func(seat string) int { return min(audited.add(seat, 1), 1) })
	if os.Getenv("SWEEP") != "" {
		go sweep(&audited)
	}

	if url := os.Getenv("POSTGRES"); url != "" {
		pool := must(pgxpool.New(ctx, url))
		count := func(seat string) (n int) {
			return must(pgx.CollectOneRow(must(pool.Query(ctx, "select count(*) from bookings where seat = $1", seat)), pgx.RowTo[int]))
		}
		note = func(seat, who string) {
			must(pool.Exec(ctx, "select price from halls where id = $1", len(seat)%3))
			began := time.Now()
			must(pool.Exec(ctx, "insert into visits (seat, who, at) values ($1, $2, $3)", seat, who, began))
			if time.Since(began) >= 20*time.Millisecond {
				fmt.Println("the store was slow for", seat)
			}
		}
		book("/postgres", count, func(seat string) int {
			must(pool.Exec(ctx, "insert into bookings (seat) values ($1)", seat))
			return count(seat)
		})
	}
	if address := os.Getenv("REDIS"); address != "" {
		cache := redis.NewClient(&redis.Options{Addr: address})
		book("/redis", func(seat string) int { return int(must(cache.Exists(ctx, seat).Result())) },
			func(seat string) int { return int(must(cache.Incr(ctx, seat).Result())) })
	}
}

// sweep looks for double bookings at intervals, and reports each once.
func sweep(c *counter) {
	for range time.Tick(period) {
		c.Lock()
		fmt.Println("sweeping")
		for seat, n := range c.n {
			if n > 1 {
				fmt.Println("DOUBLE BOOKING of", seat)
				c.n[seat] = 1
			}
		}
		fmt.Println("swept")
		c.Unlock()
	}
}

func till() {
	client := &http.Client{Timeout: patience}
	handle("/pay", func(r *http.Request) string {
		late := r.FormValue("late")
		for attempt := range 2 {
			body := strings.NewReader("order=" + r.FormValue("order") + "&attempt=" + strconv.Itoa(attempt))
			reply, err := client.Post(os.Getenv("LEDGER")+"/charge?late="+late, "application/x-www-form-urlencoded", body)
			if late = ""; err == nil {
				said := strings.TrimSpace(string(must(io.ReadAll(reply.Body))))
				fmt.Println("paid", r.FormValue("order"), "and heard", said)
				return said
			}
		}
		return "failed"
	})
	handle("/reserve", func(r *http.Request) string {
		reply := must(http.Get(os.Getenv("LEDGER") + "/reserve?" + r.URL.RawQuery))
		said := strings.TrimSpace(string(must(io.ReadAll(reply.Body))))
		fmt.Println(r.FormValue("who"), said, r.FormValue("seat"))
		if region := reply.Header.Get("Region"); region != "" {
			fmt.Println(r.FormValue("seat"), "of", r.FormValue("who"), "is in the", region)
		}
		return said
	})
}

func ledger() {
	var charges, seats counter
	handle("/charge", func(r *http.Request) string {
		if build == "fixed" && charges.add(r.FormValue("order"), 0) > 0 {
			return "charge 1"
		}
		n := charges.add(r.FormValue("order"), 1)
		if n > 1 {
			fmt.Println("DOUBLE CHARGE of", r.FormValue("order"))
		}
		return fmt.Sprint("charge ", n)
	})
	handle("/reserve", func(r *http.Request) string {
		if r.FormValue("who") == "carol" && r.Context().Err() != nil {
			return "gone"
		}
		if seats.add(r.FormValue("seat"), 1) > 1 {
			return "lost"
		}
		fmt.Println(r.FormValue("who"), "has", r.FormValue("seat"))
		return "won"
	})
	handle("/close", func(*http.Request) string { return fmt.Sprint(seats.add("the gate", 1) > 0) })
	handle("/board", func(r *http.Request) string {
		if seats.add("the gate", 0) > 0 {
			fmt.Println("LEFT BEHIND:", r.FormValue("who"), "of", r.FormValue("seat"))
		}
		return "done"
	})
	handle("/release", func(*http.Request) string {
		seats.Lock()
		defer seats.Unlock()
		clear(seats.n)
		return "released"
	})
}
