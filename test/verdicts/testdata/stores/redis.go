package main

import (
	"time"

	"github.com/redis/go-redis/v9"
)

var take = redis.NewScript(`if ARGV[1] == "look" then return redis.call("exists", KEYS[1]) end return redis.call("incr", KEYS[1])`)

func redisRaces(address string) {
	cache := redis.NewClient(&redis.Options{Addr: address, DB: 3, Password: "secret", PoolSize: 40, ReadTimeout: time.Minute})
	count := func(key string, _ bool) bool {
		if must(cache.Exists(ctx, key).Result()) > 0 {
			return false
		}
		time.Sleep(pause)
		return must(cache.Incr(ctx, key).Result()) > 1
	}
	race("/count", count)
	// It also goes wrong if an older key has expired.
	check(cache.Set(ctx, "guard", "up", time.Hour).Err())
	race("/guarded", func(key string, first bool) bool { return cache.Get(ctx, "guard").Err() != nil || count(key, first) })
	race("/script", func(key string, _ bool) bool {
		must(cache.Incr(ctx, "visits").Result()) // older than any window, and it does not matter whether it expires
		must(cache.Exists(ctx, key).Result())
		if must(take.Run(ctx, cache, []string{key}, "look").Int()) > 0 {
			return false
		}
		time.Sleep(pause)
		return must(take.Run(ctx, cache, []string{key}, "take").Int()) > 1
	})
	race("/watch", func(key string, _ bool) bool {
		return redis.TxFailedErr == cache.Watch(ctx, func(tx *redis.Tx) error {
			n, _ := tx.Get(ctx, key).Int()
			time.Sleep(pause)
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, n+1, 0).Err() })
			return err
		}, key)
	})
	race("/expiry", func(key string, _ bool) bool { return !must(cache.SetNX(ctx, key, "held", pause).Result()) })
	// The first waits for a token, and takes the one that the second meant for itself.
	race("/blocking", func(key string, first bool) bool {
		if first {
			cache.Do(ctx, "blpop", key, pause.Seconds())
			return false
		}
		must(cache.RPush(ctx, key, "token").Result())
		return cache.LPop(ctx, key).Err() == redis.Nil
	})
}
