package main

import (
	"os"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

var (
	database = sync.OnceValue(func() *pgxpool.Pool { return must(pgxpool.New(background, os.Getenv("POSTGRES")+"&pool_max_conns=2")) })
	cache    = sync.OnceValue(func() *redis.Client {
		return redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), PoolSize: 2, ReadTimeout: -1, PoolTimeout: 1 << 40})
	})
)

func init() {
	ways["postgres"] = func(request, key string) {
		var child sync.WaitGroup
		child.Go(func() {
			check(pgx.BeginFunc(background, database(), func(tx pgx.Tx) error {
				var seats int64
				check(tx.QueryRow(background, "select seats from flights where key = $1 and $2::text <> '' for update", key, name(request)).Scan(&seats))
				must(tx.Exec(background, "insert into bookings values ($1, $2)", name(request), seats))
				return nil
			}))
		})
		child.Wait()
	}
	ways["redis"] = func(request, key string) {
		must(cache().Pipelined(background, func(p redis.Pipeliner) error {
			p.HSet(background, key, name(request), "held")
			p.HExists(background, key, name(request))
			return nil
		}))
	}
}
