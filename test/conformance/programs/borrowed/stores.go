package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
	"go.etcd.io/bbolt"

	. "example.com/programs/program"
)

// boltStore reads through bbolt's mapping of its file, while writes make the file grow.
func boltStore(ctx context.Context) {
	db := Must(bbolt.Open("bolt", 0o600, nil))
	name := []byte("things")
	Load(ctx, func(id, _ int) {
		key, value := fmt.Append(nil, id, rand.N(200)), Noise(rand.N(6000))
		Check(db.Update(func(tx *bbolt.Tx) error { return Must(tx.CreateBucketIfNotExists(name)).Put(key, value) }))
		Check(db.View(func(tx *bbolt.Tx) error {
			Assert(bytes.Equal(tx.Bucket(name).Get(key), value), "%s reads back differently", key)
			all := crc32.NewIEEE()
			defer func() { fmt.Println(id, tx.ID(), tx.Size(), all.Sum32()) }()
			return tx.Bucket(name).ForEach(func(_, v []byte) error {
				_, err := all.Write(v)
				return err
			})
		}))
	})
	Check(db.Close())
}

// postgresClient moves money between accounts in the database at $POSTGRES, and loses none.
func postgresClient(ctx context.Context) {
	always := context.Background()
	pool := Must(pgxpool.New(always, os.Getenv("POSTGRES")))
	defer pool.Close()
	Must(pool.Exec(always, `create table accounts as select generate_series(0, 9) id, 100 balance`))
	Load(ctx, func(id, _ int) {
		low, amount := rand.N(9), rand.N(21)-10
		Check(pgx.BeginFunc(always, pool, func(tx pgx.Tx) error {
			var moves pgx.Batch
			moves.Queue(`update accounts set balance = balance - $1 where id = $2`, amount, low)
			moves.Queue(`update accounts set balance = balance + $1 where id = $2`, amount, low+1)
			return tx.SendBatch(always, &moves).Close()
		}))
		var total, most int
		var now time.Time
		Check(pool.QueryRow(always, `select sum(balance), max(balance), now() from accounts`).Scan(&total, &most, &now))
		Assert(total == 1000, "the accounts hold %d", total)
		fmt.Println(id, most, now)
	})
}

// redisClient counts, pipelines and subscribes on the server at $REDIS.
func redisClient(ctx context.Context) {
	always := context.Background()
	client := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), ReadTimeout: time.Minute})
	defer client.Close()
	Together(4, func(id int) {
		own := fmt.Sprint("client", id)
		news := client.Subscribe(always, own)
		defer news.Close()
		Must(news.Receive(always))
		Repeat(ctx, func(i int) {
			batch := client.TxPipeline()
			mine, shared, now := batch.Incr(always, own), batch.Incr(always, "shared"), batch.Time(always)
			batch.Publish(always, own, i)
			Must(batch.Exec(always))
			heard := Must(news.ReceiveMessage(always)).Payload
			Assert(mine.Val() == int64(i+1) && heard == fmt.Sprint(i), "round %d counted %d and heard %s", i, mine.Val(), heard)
			fmt.Println(id, shared.Val(), now.Val())
		})
	})
}

// lastWrite has its own server write A and, a little later, B to one row in PostgreSQL, and then
// reads which stayed.
func lastWrite(ctx context.Context) {
	always := context.Background()
	pool := Must(pgxpool.New(always, os.Getenv("POSTGRES")))
	defer pool.Close()
	Must(pool.Exec(always, `create table cell as select 'none' as value`))
	written := make(chan string, 2)
	l := Listen()
	defer l.Close()
	go http.Serve(l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the listener
		Must(pool.Exec(always, `update cell set value = $1`, r.URL.RawQuery))
		written <- r.URL.RawQuery
	}))
	Repeat(ctx, func(i int) {
		Together(2, func(id int) {
			time.Sleep(time.Duration(id) * 150 * time.Millisecond)
			Check(Must(http.Post(fmt.Sprintf("http://%s/write?%c%d", l.Addr(), 'A'+id, i), "", nil)).Body.Close())
		})
		var value string
		Check(pool.QueryRow(always, `select value from cell`).Scan(&value))
		fmt.Println((<-written)[:1], "then", (<-written)[:1], "left", value)
	})
}
