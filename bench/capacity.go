package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"log"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// A capacityBench calls a service with empty handlers as fast as it answers.
type capacityBench struct {
	*rig
	cores          string
	callers        int
	warmUp, length time.Duration
}

// A dialer makes one connection to the echo service at an IP address, and returns what makes a call on it.
type dialer func(ctx context.Context, ip string) (call func() error, hangUp func(), err error)

func capacityBenchmark(flags *flag.FlagSet) func(context.Context, *rig, *figures) error {
	var b capacityBench
	runs := flags.Int("runs", 3, "how many times to alternate the builds")
	flags.StringVar(&b.cores, "cores", "4", "the service's GOMAXPROCS")
	flags.IntVar(&b.callers, "callers", 64, "how many connections each have one call under way")
	flags.DurationVar(&b.warmUp, "warm-up", 4*time.Second, "how long the load runs before it is measured")
	flags.DurationVar(&b.length, "for", 5*time.Second, "how long it is measured")
	return func(ctx context.Context, r *rig, f *figures) error {
		b.rig = r
		for i := range *runs {
			log.Printf("run %d of %d", i+1, *runs)
			if err := errors.Join(b.compare(ctx, f, "HTTP", dialHTTP), b.compare(ctx, f, "gRPC", dialGRPC)); err != nil {
				return err
			}
		}
		return nil
	}
}

func (b *capacityBench) compare(ctx context.Context, f *figures, protocol string, dial dialer) error {
	stock, _, err := b.measure(ctx, false, dial)
	if err != nil {
		return err
	}
	recorded, logged, err := b.measure(ctx, true, dial)
	f.add(protocol+": stock, calls a second", stock)
	f.add(protocol+": recorded, % of stock", 100*recorded/stock).AtLeast = 90
	f.add(protocol+": time in no hole, %", 100*logged).AtLeast = 100
	return err
}

// measure also returns the share of the time in which at least messages were recorded.
func (b *capacityBench) measure(ctx context.Context, recorded bool, dial dialer) (perSecond, logged float64, err error) {
	d, err := b.startEchoOn(ctx, b.cores, recorded)
	defer d.stop()
	if err == nil {
		_, err = flatOut(ctx, d.ip(), dial, b.callers, b.warmUp)
	}
	if err != nil {
		return 0, 0, err
	}
	finish := sampleEvery(ctx, 50*time.Millisecond, func() (float64, error) {
		if ring, err := ringOf(d.services[0].Pid); err == nil && ring.LostSince == 0 {
			return 1, nil
		}
		return 0, nil
	})
	perSecond, err = flatOut(ctx, d.ip(), dial, b.callers, b.length)
	samples, failed := finish()
	for _, sample := range samples {
		logged += sample
	}
	return perSecond, logged / float64(len(samples)), errors.Join(err, failed)
}

func flatOut(ctx context.Context, ip string, dial dialer, connections int, length time.Duration) (perSecond float64, err error) {
	var served atomic.Int64
	var callers errgroup.Group
	end := time.Now().Add(length)
	for range connections {
		callers.Go(func() error {
			call, hangUp, err := dial(ctx, ip)
			if err != nil {
				return err
			}
			defer hangUp()
			for ; err == nil && time.Now().Before(end); served.Add(1) {
				err = call()
			}
			return err
		})
	}
	err = callers.Wait()
	return float64(served.Load()) / length.Seconds(), err
}

func dialHTTP(_ context.Context, ip string) (func() error, func(), error) {
	client := &http.Client{Transport: new(http.Transport)}
	return func() error {
		reply, err := client.Get("http://" + ip + ":7000/parcel")
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, reply.Body)
		return errors.Join(err, reply.Body.Close())
	}, client.CloseIdleConnections, nil
}

func dialGRPC(ctx context.Context, ip string) (func() error, func(), error) {
	conn, err := grpc.NewClient(ip+":7001", grpc.WithTransportCredentials(insecure.NewCredentials()))
	call := func() error {
		_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
		return err
	}
	return call, func() { _ = conn.Close() }, err // every call has ended by then
}
