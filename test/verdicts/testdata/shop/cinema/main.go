// Cinema sells a seat twice if two sales overlap, whether it keeps its seats in memory, in PostgreSQL or in Redis.
//
//	front ADDRESS   gives out tickets, and passes each sale to the desk that it names; with POSTS, it posts them too
//	desk ADDRESS    looks, pays at LEDGER for a second, and then takes the seat
//
// A test makes other builds of it by writing over the text of build.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"math/big"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

var build = []byte("build:original")

func is(name string) bool { return strings.Contains(string(build), name) }

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if is("broken") {
		log.Fatal("this build is broken")
	}
	if is("tidied") { // it changes all that has nothing to do with the bug
		time.Sleep(130 * time.Millisecond)
		fmt.Println("starting", rand.Text())
	}
	if is("silent") {
		os.Stdout = nil
	}
	map[string]func(){"front": front, "desk": desk}[os.Args[1]]()
	log.Fatal(http.ListenAndServe(os.Args[2], nil))
}

var isWarm atomic.Bool

func handle(path string, serve func(r *http.Request) (int, string)) {
	if is("moved") {
		path = "/v2" + path
	}
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		if is("tidied") {
			fmt.Println("serving", r.URL, rand.Text())
		}
		if is("redirects") && path == "/sell" {
			http.Redirect(w, r, "/v2/sell", http.StatusPermanentRedirect)
			return
		}
		if is("cold") && path == "/sell" && !isWarm.Swap(true) {
			time.Sleep(3 * time.Second)
		}
		status, text := serve(r)
		w.WriteHeader(status)
		fmt.Fprintln(w, text)
	})
}

func get(url string) (int, string) {
	reply, err := http.Get(url)
	if err != nil {
		return http.StatusBadGateway, err.Error()
	}
	defer reply.Body.Close()
	return reply.StatusCode, string(must(io.ReadAll(reply.Body)))
}

func dawdle() {
	time.Sleep(2*time.Second + time.Duration(must(rand.Int(rand.Reader, big.NewInt(int64(6*time.Second)))).Int64()))
}

func front() {
	var tickets, halls sync.Map
	sell := func(r *http.Request) (int, string) {
		return get("http://" + r.FormValue("desk") + "/take?" + r.URL.RawQuery)
	}
	handle("/sell", sell)
	handle("/queue", func(r *http.Request) (int, string) {
		go func() {
			if is("lazy") {
				time.Sleep(3 * time.Second)
			} else if is("jittery") {
				dawdle()
			}
			get("http://" + r.FormValue("desk") + "/take?" + r.URL.RawQuery)
		}()
		return http.StatusAccepted, "queued"
	})
	if os.Getenv("POSTS") != "" {
		post()
	}
	handle("/open", func(*http.Request) (int, string) {
		halls.Store("main", true)
		return http.StatusOK, "open"
	})
	handle("/ticket", func(*http.Request) (int, string) {
		if _, isOpen := halls.Load("main"); !isOpen {
			return http.StatusConflict, "closed"
		}
		ticket := "ticket-1" + rand.Text()
		tickets.Store(ticket, true)
		return http.StatusOK, ticket
	})
	handle("/redeem", func(r *http.Request) (int, string) {
		if _, ok := tickets.Load(r.FormValue("seat")); !ok {
			return http.StatusConflict, "no such ticket"
		}
		return sell(r)
	})
}

// post has a poller send out the tickets that were ordered, and so one that is cancelled while it is paid for.
func post() {
	var orders sync.Map
	handle("/order", func(r *http.Request) (int, string) {
		if is("lazy") {
			time.Sleep(2500 * time.Millisecond)
		}
		orders.Store(r.FormValue("seat"), true)
		return http.StatusAccepted, "ordered"
	})
	handle("/cancel", func(r *http.Request) (int, string) {
		orders.Delete(r.FormValue("seat"))
		return http.StatusOK, "cancelled"
	})
	go func() {
		for range time.Tick(3 * time.Second) {
			if is("dozy") {
				time.Sleep(1500 * time.Millisecond)
			}
			for seat := range orders.Range {
				if is("jittery") {
					dawdle()
				}
				fmt.Println("paying for", seat)
				get(os.Getenv("LEDGER") + "/close?late=1s")
				if _, isWanted := orders.LoadAndDelete(seat); !isWanted && is("fixed") {
					get(os.Getenv("LEDGER") + "/close?refund=1")
				} else if !isWanted {
					fmt.Println("POSTED THOUGH CANCELLED:", seat)
				}
				fmt.Println("done with", seat)
			}
		}
	}()
}

// A store counts a seat's sales, and adds one. Its lock is the fix.
type store struct {
	look, take func(seat string) int
	lock       func(seat string) (unlock func())
}

func desk() {
	stores := map[string]store{"memory": inMemory(false), "swept": inMemory(true)}
	if url := os.Getenv("POSTGRES"); url != "" {
		stores["postgres"], stores["redis"] = inPostgres(url), inRedis(os.Getenv("REDIS"))
	}
	handle("/take", func(r *http.Request) (int, string) {
		seat, s := r.FormValue("seat"), stores[r.FormValue("store")]
		if is("fixed") {
			defer s.lock(seat)()
		} else if is("mutex") { // that is no fix for two desks
			defer stores["memory"].lock(seat)()
		}
		if s.look(seat) > 0 {
			return http.StatusConflict, "taken"
		}
		fmt.Println("paying for", seat)
		if status, text := get(os.Getenv("LEDGER") + "/close?late=1s"); status != http.StatusOK {
			return status, text
		}
		report(seat, s.take(seat))
		return http.StatusOK, "sold"
	})
}

func report(seat string, sales int) {
	if sales > 1 && is("restyled") {
		fmt.Println(strings.ReplaceAll("DOUBLE BOOKING of", " ", ":"), seat)
	} else if sales > 1 {
		fmt.Println("DOUBLE BOOKING of", seat)
	}
}

// inMemory returns a store in which a second sale may be found only by a sweep.
func inMemory(swept bool) store {
	var mu, selling sync.Mutex
	sales := map[string]int{}
	add := func(seat string, more int) int {
		mu.Lock()
		defer mu.Unlock()
		if sales[seat] += more; swept {
			return min(sales[seat], 1)
		}
		return sales[seat]
	}
	go func() {
		for swept {
			time.Sleep(1700 * time.Millisecond)
			mu.Lock()
			for seat, n := range sales {
				report(seat, n)
				sales[seat] = min(n, 1)
			}
			mu.Unlock()
		}
	}()
	lock := func(string) func() {
		selling.Lock()
		return selling.Unlock
	}
	return store{func(seat string) int { return add(seat, 0) }, func(seat string) int { return add(seat, 1) }, lock}
}

func inPostgres(url string) store {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, url))
	number := func(sql string, args ...any) int {
		return must(pgx.CollectOneRow(must(pool.Query(ctx, sql, args...)), pgx.RowTo[int]))
	}
	look := func(seat string) int {
		if is("capped") { // it sells nothing once the cinema is full, which the kept rows cannot show
			number("select count(*) from sales")
		}
		return number("select count(*) from sales where seat = $1", seat)
	}
	take := func(seat string) int {
		must(pool.Exec(ctx, "insert into sales (seat, hall, price) values ($1, 2, $2)", seat, number("select price from halls where id = $1", 2)))
		return look(seat)
	}
	lock := func(seat string) func() {
		tx := must(pool.Begin(ctx))
		must(tx.Exec(ctx, "select pg_advisory_xact_lock(hashtext($1))", seat))
		return func() { must(0, tx.Commit(ctx)) }
	}
	return store{look, take, lock}
}

func inRedis(address string) store {
	ctx, cache := context.Background(), redis.NewClient(&redis.Options{Addr: address})
	look := func(seat string) int {
		must(cache.Get(ctx, "tariff").Result())
		if is("capped") {
			must(cache.Exists(ctx, "bystander-key").Result())
		}
		return int(must(cache.Exists(ctx, seat).Result()))
	}
	lock := func(seat string) func() {
		for !must(cache.SetNX(ctx, "lock:"+seat, "held", time.Minute).Result()) {
			time.Sleep(50 * time.Millisecond)
		}
		return func() { must(cache.Del(ctx, "lock:"+seat).Result()) }
	}
	return store{look, func(seat string) int { return int(must(cache.Incr(ctx, seat).Result())) }, lock}
}
