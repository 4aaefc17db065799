package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	_ "github.com/lib/pq"
)

type querier interface {
	QueryRow(context.Context, string, ...any) pgx.Row
}

func number(q querier, sql string, args ...any) (n int) {
	check(q.QueryRow(ctx, sql, args...).Scan(&n))
	return n
}

// failedWith reports whether an error has a code. Any other error is fatal.
func failedWith(code string, err error) bool {
	var failure *pgconn.PgError
	if errors.As(err, &failure) && failure.Code == code {
		return true
	}
	check(err)
	return false
}

func connect(url, setting string) *pgxpool.Pool {
	config := must(pgxpool.ParseConfig(url + "&pool_min_conns=3&pool_max_conns=40"))
	config.AfterConnect = func(ctx context.Context, c *pgx.Conn) error {
		_, err := c.Exec(ctx, setting)
		return err
	}
	return must(pgxpool.NewWithConfig(ctx, config))
}

func postgresRaces(url string) {
	pool, secure := connect(url, ""), strings.Replace(url, "sslmode=disable", "sslmode=require", 1)
	race("/insert", checkThenInsert(pool))
	race("/by-key", checkThenInsertByKey(pool))
	race("/tls", checkThenInsert(connect(secure, "")))
	race("/pq", checkThenInsertWithPQ(url))
	race("/pq-tls", checkThenInsertWithPQ(secure))
	lockRaces(url, pool)

	// The check reads a view of a table that a trigger writes.
	race("/trigger", func(key string, _ bool) bool {
		if number(pool, "select count(*) from sold_out where key = $1", key) > 0 {
			return false
		}
		time.Sleep(pause)
		must(pool.Exec(ctx, "insert into orders values ($1)", key))
		return number(pool, "select n from sold_out where key = $1", key) > 1
	})
	race("/function", func(key string, _ bool) bool { return number(pool, "select book($1, $2)", key, pause.Seconds()) > 1 })
	race("/lease", func(key string, _ bool) bool {
		const take = `insert into leases values ($1, now() + $2) on conflict (key) do update set until = excluded.until where leases.until < now()`
		return must(pool.Exec(ctx, take, key, pause)).RowsAffected() == 0
	})
	snapshots := connect(url+"&default_transaction_isolation=repeatable%20read", "")
	race("/isolation", func(key string, _ bool) bool {
		open(pool, key)
		return failedWith("40001", pgx.BeginFunc(ctx, snapshots, func(tx pgx.Tx) error {
			balance := number(tx, "select balance from accounts where key = $1", key)
			time.Sleep(pause)
			_, err := tx.Exec(ctx, "update accounts set balance = $2 where key = $1", key, balance+1)
			return err
		}))
	})
}

// open makes an account, unless it is there. It looks first, so that it waits for nobody's lock.
func open(pool *pgxpool.Pool, key string) {
	if number(pool, "select count(*) from accounts where key = $1", key) == 0 {
		must(pool.Exec(ctx, "insert into accounts values ($1, 0) on conflict do nothing", key))
	}
}

// checkThenInsert finds its row again by the values that the server made for it.
func checkThenInsert(pool *pgxpool.Pool) func(string, bool) bool {
	return func(key string, _ bool) bool {
		if number(pool, "select count(*) from bookings where key = $1", key) > 0 {
			return false
		}
		time.Sleep(pause)
		var id int
		var token string
		var at time.Time
		check(pool.QueryRow(ctx, "insert into bookings (key) values ($1) returning id, token, at", key).Scan(&id, &token, &at))
		return number(pool, "select count(*) from bookings where key = (select key from bookings where (id, token, at) = ($1, $2, $3))", id, token, at) != 1
	}
}

// checkThenInsertByKey reads no row but those of its key.
func checkThenInsertByKey(pool *pgxpool.Pool) func(string, bool) bool {
	const count = "select count(*) from bookings where key = $1"
	return func(key string, _ bool) bool {
		if number(pool, count, key) > 0 {
			return false
		}
		time.Sleep(pause)
		must(pool.Exec(ctx, "insert into bookings (key) values ($1)", key))
		return number(pool, count, key) > 1
	}
}

func checkThenInsertWithPQ(url string) func(string, bool) bool {
	db := must(sql.Open("postgres", url))
	db.SetMaxIdleConns(3)
	for _, c := range []*sql.Conn{must(db.Conn(ctx)), must(db.Conn(ctx)), must(db.Conn(ctx))} {
		c.Close()
	}
	prepared := must(db.Prepare("select count(*) from bookings where key = $1"))
	count := func(key string) (n int) {
		check(prepared.QueryRow(key).Scan(&n))
		return n
	}
	return func(key string, _ bool) bool {
		if count(key) > 0 {
			return false
		}
		time.Sleep(pause)
		must(db.Exec("insert into bookings (key) values ($1)", key))
		return count(key) > 1
	}
}

func lockRaces(url string, pool *pgxpool.Pool) {
	// deposit locks some accounts in turn, with a pause after the first.
	deposit := func(ctx context.Context, through *pgxpool.Pool, pause time.Duration, keys ...string) error {
		return pgx.BeginFunc(ctx, through, func(tx pgx.Tx) error {
			for i, key := range keys {
				if _, err := tx.Exec(ctx, "update accounts set balance = balance + 1 where key = $1", key); err != nil {
					return err
				}
				if i == 0 {
					time.Sleep(pause)
				}
			}
			return nil
		})
	}
	race("/deadlock", func(key string, first bool) bool {
		from, to := key+"-a", key+"-b"
		open(pool, from)
		open(pool, to)
		if !first {
			from, to = to, from
		}
		return failedWith("40P01", deposit(ctx, pool, pause, from, to))
	})
	// The first holds its lock for half a pause more, which is as long as the second will wait.
	impatient := connect(url, fmt.Sprint("set lock_timeout = ", pause.Milliseconds()/2))
	race("/timeout", func(key string, first bool) bool {
		open(pool, key)
		return failedWith("55P03", deposit(ctx, impatient, map[bool]time.Duration{true: pause * 3 / 2}[first], key))
	})
	race("/cancel", func(key string, first bool) bool {
		open(pool, key)
		if first {
			return deposit(ctx, pool, pause*3/2, key) != nil
		}
		hurried, cancel := context.WithTimeout(ctx, pause/2)
		defer cancel()
		return deposit(hurried, pool, 0, key) != nil
	})
	// The second queues for the lock, and says so.
	race("/queue", func(key string, first bool) bool {
		open(pool, key)
		if first {
			return deposit(ctx, pool, pause*3/2, key) != nil
		}
		began := time.Now()
		must(pool.Exec(ctx, "update accounts set balance = 0 where key = $1", key))
		return time.Since(began) > pause/2
	})
}
