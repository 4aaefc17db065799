// One region's booking desk. Its argument is its address, and the rest is in the environment.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func call(address, path string, within time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "POST", "http://"+address+path, nil)
	reply, err := http.DefaultClient.Do(request)
	if err == nil {
		io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
	return err
}

func handle(path string, do func(ctx context.Context, id string) string) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		id := r.URL.Query().Get("id")
		outcome := do(context.Background(), id)
		fmt.Println(outcome, id)
		fmt.Fprint(w, outcome)
	})
}

func main() {
	// An order is stored in this region, or else in the standby's.
	handle("/order", func(_ context.Context, id string) string {
		for _, ledger := range []string{os.Getenv("PRIMARY"), os.Getenv("STANDBY")} {
			if call(ledger, "/store?id="+id, 150*time.Millisecond) == nil {
				return "ordered"
			}
		}
		return "ORDER FAILED"
	})
	handle("/store", func(context.Context, string) string { return "stored" })
	if watched := os.Getenv("WATCH"); watched != "" {
		go func() {
			watcher := http.Client{Transport: new(http.Transport)} // with a connection of its own
			for range time.Tick(500 * time.Millisecond) {
				if reply, err := watcher.Head("http://" + watched + "/health"); err == nil {
					reply.Body.Close()
				}
			}
		}()
	}

	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(os.Getenv("OWN_IP"))}}
	seats := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), Dialer: dialer.DialContext})
	handle("/book", func(ctx context.Context, id string) string {
		if seats.Exists(ctx, id).Val() == 1 {
			return "taken"
		}
		if seats.Incr(ctx, id).Val() > 1 {
			return "DOUBLE BOOKING"
		}
		return "booked"
	})
	handle("/hold", func(ctx context.Context, id string) string {
		seats.Set(ctx, id, 1, 0)
		if seats.Get(ctx, id).Val() == "" {
			return "HOLD LOST"
		}
		return "held"
	})
	handle("/release", func(ctx context.Context, id string) string {
		if seats.Exists(ctx, id).Val() == 0 {
			return "not held"
		}
		seats.Del(ctx, id)
		return "released"
	})
	// A quote stands until a deadline, which is given to Redis as a time.
	handle("/quote", func(ctx context.Context, id string) string {
		seats.Do(ctx, "set", id, 1, "pxat", time.Now().Add(500*time.Millisecond).UnixMilli())
		return "quoted"
	})
	handle("/accept", func(ctx context.Context, id string) string {
		if seats.Exists(ctx, id).Val() == 0 {
			return "QUOTE GONE"
		}
		return "accepted"
	})

	l, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Println("ready")
	panic(http.Serve(l, nil))
}
