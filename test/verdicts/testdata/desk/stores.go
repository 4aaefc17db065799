package main

import (
	"os"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

var cache = sync.OnceValue(func() *redis.Client {
	return redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), PoolSize: 2, ReadTimeout: -1, PoolTimeout: 1 << 40})
})

// booking returns a way that uses its own pool of connections to PostgreSQL.
func booking(sslmode string) func(request, key string) {
	database := sync.OnceValue(func() *pgxpool.Pool {
		return must(pgxpool.New(background, strings.Replace(os.Getenv("POSTGRES"), "disable", sslmode, 1)+"&pool_max_conns=2"))
	})
	return func(request, key string) {
		var child sync.WaitGroup
		child.Go(func() {
			check(pgx.BeginFunc(background, database(), func(tx pgx.Tx) error {
				var seats int64
				check(tx.QueryRow(background, "select seats from flights where key = $1 and $2::text <> ''", key, name(request)).Scan(&seats))
				must(tx.Exec(background, "insert into bookings values ($1, $2)", name(request), seats))
				return nil
			}))
		})
		child.Wait()
	}
}

func init() {
	ways["postgres"], ways["tls"] = booking("disable"), booking("require")
	ways["redis"] = func(request, key string) {
		must(cache().Pipelined(background, func(p redis.Pipeliner) error {
			p.HSet(background, key, name(request), "held")
			p.HExists(background, key, name(request))
			return nil
		}))
	}
}
