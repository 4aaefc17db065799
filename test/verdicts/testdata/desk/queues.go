package main

import (
	"os"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/redis/go-redis/v9"
)

var bus = sync.OnceValue(func() *nats.Conn { return must(nats.Connect(os.Getenv("NATS"), nats.Timeout(time.Hour))) })

// consume makes a call for each record in the queues.
func consume() {
	handle := func(record string) {
		ask(name(record))
		check(cache().Decr(background, "unfinished").Err())
	}
	must(bus().Subscribe("called", func(m *nats.Msg) { handle(string(m.Data)) }))
	queued := make(chan *nats.Msg, 10_000)
	must(bus().ChanSubscribe("queued", queued))
	check(bus().FlushTimeout(time.Hour))
	for range 2 {
		go func() {
			for m := range queued {
				handle(string(m.Data))
			}
		}()
	}
	go func() {
		for {
			handle(must(cache().BRPop(background, 0, "listed").Result())[1])
		}
	}()
}

func init() {
	ways["queues"] = func(request, _ string) {
		check(cache().IncrBy(background, "unfinished", 3).Err())
		check(bus().Publish("called", []byte(name(request))))
		check(bus().PublishMsg(&nats.Msg{Subject: "queued", Header: nats.Header{"A": {"b"}}, Data: []byte(name(request))}))
		check(cache().LPush(background, "listed", name(request)).Err())
	}
	ways["twin"] = func(request, _ string) { // an unrecorded client pushes the same record
		check(cache().IncrBy(background, "unfinished", 2).Err())
		check(cache().LPush(background, "listed", "twin").Err())
	}
	ways["consumed"] = func(string, string) {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if n, err := cache().Get(background, "unfinished").Int(); err == redis.Nil || must(n, err) == 0 {
				return
			}
		}
	}
}
