// Command production is Larkspur as the production profile runs it: bookings are in PostgreSQL and are cached
// in Redis, some handlers compute, and every service logs a sample of the requests that it serves.
//
// It takes the arguments of larkspur, and these variables:
//
//	LARKSPUR_POSTGRES  for booking, the database's URL
//	LARKSPUR_REDIS     for booking, the address of its region's cache
//	LARKSPUR_COMPUTE   for a desk, the cores that its handlers compute on, on average
//	LARKSPUR_PROBE     how often to ask a callee for its health
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/services"
)

// version is set at link time: -ldflags "-X main.version=v2". The version "fixed" books no shipment twice.
var version = "v1"

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	log := slog.New(slog.NewTextHandler(os.Stdout, nil))
	log.Info("starting", "version", version)
	if url := os.Getenv("LARKSPUR_POSTGRES"); url != "" {
		r, err := openRegister(url, os.Getenv("LARKSPUR_REDIS"), version == "fixed")
		if err != nil {
			return err
		}
		services.SharedRegister = r
	}
	if text := os.Getenv("LARKSPUR_COMPUTE"); text != "" {
		cores, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("LARKSPUR_COMPUTE: %w", err)
		}
		node.Middleware.Server = []grpc.ServerOption{grpc.ChainUnaryInterceptor((&planner{cores: cores}).intercept)}
	}
	if text := os.Getenv("LARKSPUR_PROBE"); text != "" {
		every, err := time.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("LARKSPUR_PROBE: %w", err)
		}
		probe(ctx, every, log)
	}
	observe := func(m proto.Message, _ bool) {
		// One shipment in ten is logged at every hop. A recorded history can be checked against these lines.
		if id := shipmentOf(m); strings.HasSuffix(id, "0") {
			log.Info("served", "request", proto.MessageName(m).Name(), "shipment", id)
		}
	}
	return services.Run(ctx, &node.Node{Log: log, Observe: observe}, os.Args[1:])
}

// shipmentOf returns the id of the shipment that a request is about, or "" for a reply.
func shipmentOf(m proto.Message) string {
	switch request := m.(type) {
	case interface{ GetShipment() *freight.Shipment }:
		return request.GetShipment().GetId()
	case interface{ GetShipment() string }:
		return request.GetShipment()
	}
	return ""
}
