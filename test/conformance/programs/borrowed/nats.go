package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	. "example.com/programs/program"
)

// natsServer is nats-server, with JetStream on disk.
func natsServer(ctx context.Context) {
	s := Must(server.NewServer(&server.Options{
		Host: "127.0.0.1", Port: server.RANDOM_PORT,
		JetStream: true, StoreDir: "jetstream", SyncInterval: 200 * time.Millisecond,
	}))
	s.Start()
	Assert(s.ReadyForConnections(time.Minute), "nats-server did not start")
	Announce(s.ClientURL())
	Repeat(ctx, func(int) {
		v, j := Must(s.Varz(nil)), Must(s.Jsz(nil))
		fmt.Println(v.ID, v.InMsgs, v.OutBytes, v.Mem, v.CPU, j.Messages, j.Bytes)
		time.Sleep(50 * time.Millisecond)
	})
	s.Shutdown()
	s.WaitForShutdown()
}

// natsClient publishes to a stream and consumes it, and requires every message once, in order.
func natsClient(ctx context.Context) {
	conn := Must(nats.Connect(Address(), nats.Timeout(time.Minute)))
	defer conn.Close()
	js, always := Must(jetstream.New(conn, jetstream.WithDefaultTimeout(time.Minute))), context.Background()
	stream := Must(js.CreateStream(always, jetstream.StreamConfig{Name: "orders", Subjects: []string{"orders.*"}}))
	Together(4, func(id int) {
		subject := fmt.Sprint("orders.", id)
		consumer := Must(stream.CreateConsumer(always, jetstream.ConsumerConfig{
			Durable: fmt.Sprint("reader", id), FilterSubject: subject,
		}))
		messages := Must(consumer.Messages())
		defer messages.Stop()
		Repeat(ctx, func(int) {
			sent := Noise(rand.N(2000))
			ack := Must(js.Publish(always, subject, sent))
			got := Must(messages.Next())
			Assert(bytes.Equal(got.Data(), sent), "message %d differs", ack.Sequence)
			Check(got.Ack())
			fmt.Println(id, ack.Sequence, Must(got.Metadata()).Timestamp)
		})
	})
}
