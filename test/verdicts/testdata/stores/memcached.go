package main

import (
	"errors"
	"time"

	"github.com/bradfitz/gomemcache/memcache"
)

func memcachedRaces(address string) {
	cache := memcache.New(address)
	cache.Timeout = time.Minute
	// A room is free if the cache has no count for it, and both guests find that.
	race("/cached", func(key string, first bool) bool {
		if _, err := cache.Get(key); !errors.Is(err, memcache.ErrCacheMiss) {
			check(err)
			return false
		}
		time.Sleep(pause)
		check(cache.Set(&memcache.Item{Key: key, Value: []byte("taken"), Expiration: 3600}))
		return !first
	})
	// A swap that fails is not tried again.
	race("/swapped", func(key string, _ bool) bool {
		if err := cache.Add(&memcache.Item{Key: key, Value: []byte("guests")}); !errors.Is(err, memcache.ErrNotStored) {
			check(err)
		}
		item := must(cache.Get(key))
		time.Sleep(pause)
		item.Value = append(item.Value, '+')
		err := cache.CompareAndSwap(item)
		if !errors.Is(err, memcache.ErrCASConflict) {
			check(err)
		}
		return err != nil
	})
}
