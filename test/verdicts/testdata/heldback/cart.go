package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// A lost update: an atomicity violation in TaxDC's terms. Two replicas read one cart, and each writes it back with its own item.
// The fix uses WATCH, and tries again.

func carts() {
	store := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS")})
	add := func(ctx context.Context, c redis.Cmdable, cart, item string) error {
		items, err := c.Get(ctx, "cart:"+cart).Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return err
		}
		if _, err := post(ctx, "prices", "/quotes/"+cart+"/"+item); err != nil {
			return err
		}
		_, err = c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			p.Set(ctx, "cart:"+cart, items+" "+item, time.Hour)
			p.Incr(ctx, "added:"+item) // every cart shares these keys
			return nil
		})
		return err
	}
	handle("/carts/{cart}/add/{item}", func(r *http.Request) (string, error) {
		ctx, cart, item := r.Context(), r.PathValue("cart"), r.PathValue("item")
		if !fixed() {
			return "added", add(ctx, store, cart, item)
		}
		for {
			err := store.Watch(ctx, func(tx *redis.Tx) error { return add(ctx, tx, cart, item) }, "cart:"+cart)
			if !errors.Is(err, redis.TxFailedErr) {
				return "added", err
			}
		}
	})
	handle("/carts/{cart}/checkout", func(r *http.Request) (string, error) {
		items, err := store.Get(r.Context(), "cart:"+r.PathValue("cart")).Result()
		if stored := fmt.Sprint(len(strings.Fields(items))); stored != r.FormValue("items") {
			fmt.Printf("%s\tWARN\tcart differs from the client's\t{\"cart\": %q, \"stored\": %s}\n", time.Now().Format(time.RFC3339Nano), r.PathValue("cart"), stored)
		}
		return items, err
	})
}
