package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

// An idempotency key that is too coarse. Two refunds of one order share a key, so whichever comes second is taken for a retry.
// They overlap, so it looks like a race, but no timing cures it. The fix puts the refund's item in the key.

func support() {
	handle("/orders/{order}/refund/{item}", func(r *http.Request) (string, error) {
		order, item := r.PathValue("order"), r.PathValue("item")
		key := order
		if fixed() {
			key += "." + item
		}
		refunded, err := post(r.Context(), "proxy", "/refunds/"+order+"/"+item+"?key="+key)
		if err == nil && refunded != item {
			fmt.Printf("%d|ERROR|WRONG_REFUND|%s|asked=%s|got=%s\n", time.Now().UnixMicro(), order, item, refunded)
		}
		return refunded, err
	})
}

func refunds() {
	store := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS")})
	handle("/refunds/{order}/{item}", func(r *http.Request) (string, error) {
		earlier, err := store.SetArgs(r.Context(), "refund:"+r.FormValue("key"), r.PathValue("item"), redis.SetArgs{Mode: "NX", Get: true, TTL: 24 * time.Hour}).Result()
		if !errors.Is(err, redis.Nil) {
			return earlier, err
		}
		time.Sleep(30 * time.Millisecond) // the bank
		return r.PathValue("item"), nil
	})
}
