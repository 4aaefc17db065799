package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// A stale set in a look-aside cache. A reader misses, reads the origin, and fills the cache after a writer has
// invalidated it. The fix reads the origin again once the cache is filled.

func origin() {
	var mu sync.Mutex
	versions := map[string]int{}
	handle("/{action}", func(_ context.Context, id string, r *http.Request) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		if r.PathValue("action") == "store" {
			versions[id]++
		}
		return strconv.Itoa(versions[id]), nil
	})
}

func profiles() {
	log := slog.New(slog.NewJSONHandler(os.Stdout, nil))
	cache := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS")})
	handle("/view", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		if cached, err := cache.Get(ctx, id).Result(); !errors.Is(err, redis.Nil) {
			return cached, err
		}
		version, err := call(ctx, "origin", "/load?id="+id)
		if err != nil {
			return "", err
		}
		time.Sleep(700 * time.Millisecond) // rendering
		if err := cache.Set(ctx, id, version, 0).Err(); err != nil || !fixed() {
			return version, err
		}
		if now, err := call(ctx, "origin", "/load?id="+id); err != nil || now != version {
			return version, errors.Join(err, cache.Del(ctx, id).Err())
		}
		return version, nil
	})
	handle("/update", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		version, err := call(ctx, "origin", "/store?id="+id)
		return version, errors.Join(err, cache.Del(ctx, id).Err())
	})
	handle("/compare", func(ctx context.Context, id string, _ *http.Request) (string, error) {
		version, err := call(ctx, "origin", "/peek?id="+id)
		if cached := cache.Get(ctx, id).Val(); err == nil && cached != "" && cached != version {
			log.Warn("stale_entry", "key", id, "cached", cached, "origin", version)
		}
		log.Info("compared", "key", id)
		return "", err
	})
}
