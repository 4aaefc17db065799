package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// Releasing another's lock, as in Redis's "Distributed Locks with Redis". An exporter sees that its lock has expired, and gives up.
// On its way out it deletes the next holder's lock, which lets a third in. The fix deletes a lock only if it holds the owner's token.

const lockLife = 200 * time.Millisecond

var releaseOwn = redis.NewScript(`return redis.call("GET", KEYS[1]) == ARGV[1] and redis.call("DEL", KEYS[1]) or 0`)

func exporter() {
	store := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS")})
	handle("/reports/{report}/{period}", func(r *http.Request) (string, error) {
		ctx, lock, token := r.Context(), "lock:"+r.PathValue("report"), rand.Text()
		export := r.PathValue("report") + "/" + r.PathValue("period")
		for {
			locked, err := store.SetNX(ctx, lock, token, lockLife).Result()
			if err != nil {
				return "", err
			}
			if locked {
				break
			}
			time.Sleep(15 * time.Millisecond)
		}
		lockedAt := time.Now()
		if fixed() {
			defer releaseOwn.Run(ctx, store, []string{lock}, token)
		} else {
			defer store.Del(ctx, lock)
		}
		if _, err := post(ctx, "warehouse", "/queries/"+export); err != nil || time.Since(lockedAt) > lockLife {
			return "gave up", err
		}
		return post(ctx, "archive", "/files/"+export)
	})
}

func warehouse() {
	handle("/queries/{report}/{period}", func(r *http.Request) (string, error) {
		if r.PathValue("period") == "year" {
			time.Sleep(260 * time.Millisecond)
		}
		return "rows", nil
	})
}

func archive() {
	var writers sync.Map
	handle("/files/{report}/{period}", func(r *http.Request) (string, error) {
		report := r.PathValue("report")
		if other, busy := writers.LoadOrStore(report, r.PathValue("period")); busy {
			fmt.Printf("<3>%s archive[%d]: two writers on %s.csv (%s, %s)\n", time.Now().Format(time.Stamp), os.Getpid(), report, other, r.PathValue("period"))
			return "corrupt", nil
		}
		defer writers.Delete(report)
		time.Sleep(140 * time.Millisecond)
		return "stored", nil
	})
}
