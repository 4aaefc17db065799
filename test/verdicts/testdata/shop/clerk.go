package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
)

// clerk runs the SQL in ?what=, or the command of Redis if that begins with a capital, and prints the answer.
func clerk() {
	ctx := context.Background()
	db, cache := must(pgxpool.New(ctx, os.Getenv("POSTGRES"))), redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), ReadTimeout: -1})
	if os.Getenv("WORKER") != "" {
		go work(ctx, cache)
	}
	// This one asks about whatever was last noted, and cannot go on without the answer.
	var noted atomic.Value
	noted.Store("nothing")
	handle("/note", func(r *http.Request) string {
		noted.Store(r.FormValue("key"))
		return "noted"
	})
	impatient := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), ReadTimeout: time.Second, MaxRetries: -1})
	handle("/look", func(*http.Request) string {
		return fmt.Sprint(must(impatient.Exists(ctx, noted.Load().(string)).Result()))
	})
	handle("/do", func(r *http.Request) string {
		what, answer := r.FormValue("what"), ""
		if what[0] < 'a' {
			var args []any
			for word := range strings.FieldsSeq(what) {
				args = append(args, word)
			}
			answer = fmt.Sprint(cache.Do(ctx, args...).Val())
		} else {
			conn := must(db.Acquire(ctx))
			defer conn.Release()
			for sql := range strings.SplitSeq(what, ";") {
				results, err := conn.Conn().PgConn().Exec(ctx, sql).ReadAll()
				if err != nil || answer == "refused" {
					answer = "refused"
				} else {
					answer = fmt.Sprintf("%s", results[0].Rows)
				}
			}
		}
		fmt.Printf("%s of %s got %s.\n", r.FormValue("who"), r.FormValue("key"), answer)
		return "done"
	})
}

// work takes jobs from a list, and looks up what each needs. It rests when none has come for a second.
func work(ctx context.Context, cache *redis.Client) {
	for {
		job, err := cache.BLPop(ctx, time.Second, "jobs").Result()
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		fmt.Printf("worker of %s got %s.\n", job[1], cmp.Or(cache.HGet(ctx, "needs", job[1]).Val(), "nothing"))
	}
}
