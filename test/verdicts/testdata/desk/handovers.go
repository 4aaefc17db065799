package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/redis/go-redis/v9"
)

// These ways are each used once, in an order that the test stages.

var (
	opened              = make(chan struct{}) // until it is closed, the back end takes up no record and answers no /held
	flight              sync.WaitGroup
	guard               sync.Mutex
	session, endSession = context.WithCancel(background)
	oneWay              = sync.OnceValue(func() net.Conn { return must(net.Dial("tcp", os.Getenv("ONE_WAY"))) })
)

func finishWith(request string) {
	ask(name(request))
	fmt.Println("FINISHED", request)
}

// subscribe starts the back end's consumers.
func subscribe() {
	must(bus().Subscribe("backlog", func(m *nats.Msg) {
		<-opened
		finishWith(string(m.Data))
	}))
	must(bus().Subscribe("bridged", func(m *nats.Msg) {
		check(m.Sub.Unsubscribe())
		check(bus().Publish(m.Subject, m.Data))
		finishWith(string(m.Data))
	}))
	must(bus().Subscribe("pulled", func(m *nats.Msg) {
		check(bus().Publish("$JS.API.CONSUMER.MSG.NEXT.orders.desk", []byte(name(string(m.Data)))))
		check(bus().FlushTimeout(time.Hour))
		fmt.Println("PULLED")
	}))
	check(bus().FlushTimeout(time.Hour))
	store := redis.NewClient(&redis.Options{Addr: os.Getenv("REDIS"), ReadTimeout: -1})
	go func() {
		finishWith(must(store.BLPop(background, 0, "once").Result())[1])
	}()
	go func() {
		ask(name(must(store.BZPopMin(background, 0, "sorted").Result()).Member.(string)))
		fmt.Println("POPPED")
	}()
	go func() {
		for {
			job := must(store.BLPop(background, 0, "trips").Result())[1]
			ask(name(job))
			check(store.BLPop(background, 0, "seats").Err())
			ask(name(job))
			fmt.Println("SEATED")
		}
	}()
	go func() {
		<-opened
		for _, entry := range must(store.XReadStreams(background, "entries", "0").Result())[0].Messages {
			finishWith(entry.Values["call"].(string))
		}
		for {
			finishWith(must(store.BLMove(background, "moved", "busy", "left", "left", 0).Result()))
		}
	}()
}

func init() {
	ways["held"] = func(string, string) { <-opened }
	ways["open"] = func(string, string) { close(opened) }
	ways["later"] = func(request, _ string) { time.AfterFunc(9*time.Second, func() { finishWith(request) }) }
	ways["armed"] = func(request, _ string) { time.AfterFunc(time.Hour, func() { finishWith(request) }) }
	ways["asleep"] = func(request, _ string) {
		go func() {
			time.Sleep(time.Hour)
			finishWith(request)
		}()
	}
	ways["transaction"] = func(request, _ string) {
		must(cache().TxPipelined(background, func(p redis.Pipeliner) error {
			return p.XAdd(background, &redis.XAddArgs{Stream: "entries", Values: []string{"call", name(request)}}).Err()
		}))
	}
	ways["several"] = func(request, _ string) { check(cache().RPush(background, "moved", name(request), name(request)).Err()) }
	ways["trip"] = func(request, _ string) { check(cache().RPush(background, "trips", name(request)).Err()) }
	ways["seat"] = func(request, _ string) { check(cache().RPush(background, "seats", name(request)).Err()) }
	ways["sorted"] = func(request, _ string) {
		check(cache().ZAdd(background, "sorted", redis.Z{Member: name(request)}).Err())
	}
	ways["script"] = func(request, _ string) {
		check(cache().Eval(background, "return redis.call('rpush', KEYS[1], ARGV[1])", []string{"scripted"}, name(request)).Err())
	}
	ways["pull"] = func(request, _ string) { check(bus().Publish("pulled", []byte(name(request)))) }
	ways["again"] = func(_, key string) { check(cache().RPush(background, "once", key).Err()) }
	ways["backlog"] = func(request, _ string) { check(bus().Publish("backlog", []byte(name(request)))) }
	ways["oneway"] = func(request, _ string) { must(fmt.Fprintln(oneWay(), name(request))) }
	ways["lookalike"] = func(request, _ string) {
		c := must(net.Dial("tcp", os.Getenv("ONE_WAY")))
		defer c.Close()
		must(fmt.Fprint(c, "PING\r\n")) // as NATS has it
		must(fmt.Fprintf(c, "%s\r\n", name(request)))
	}
	ways["retried"] = func(request, _ string) { get(background, client, os.Getenv("PROXY"), "/busy", name(request)) }
	ways["lead"] = func(request, _ string) {
		flight.Add(1)
		defer flight.Done()
		guard.Lock()
		defer guard.Unlock()
		get(background, client, os.Getenv("BACK"), "/held", name(request))
	}
	ways["follow"] = func(string, string) { flight.Wait() }
	ways["locked"] = func(string, string) {
		guard.Lock()
		defer guard.Unlock()
	}
	ways["followed"] = func(string, string) {
		awaitGoroutines(1, "[sync.WaitGroup.Wait")
		awaitGoroutines(2, "[sync.Mutex.Lock")
	}
	ways["registered"] = func(request, _ string) { context.AfterFunc(session, func() { finishWith(request) }) }
	ways["cancels"] = func(string, string) { endSession() }
	ways["pending"] = func(request, _ string) { context.AfterFunc(background, func() { finishWith(request) }) }
	ways["stopped"] = func(request, _ string) { context.AfterFunc(background, func() { finishWith(request) })() }
}

func awaitGoroutines(count int, state string) {
	for stacks := make([]byte, 1<<20); bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(state)) < count; {
		time.Sleep(20 * time.Millisecond)
	}
}
