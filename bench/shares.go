package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"reprise.dev/reprise/test/harness"
)

// A server has short handlers, and is sent a share of what its stock build can take.
type server struct {
	name     string
	start    func(ctx context.Context, recorded bool) (*loneDesk, error)
	dial     dialer  // its call may be made by many goroutines at once
	capacity float64 // calls a second from 64 callers, once that has been measured
}

func (b *computingBench) atShare(f *figures, s *server, share float64) func(context.Context, bool) (*loneDesk, func() (traffic, error), error) {
	return func(ctx context.Context, recorded bool) (*loneDesk, func() (traffic, error), error) {
		d, err := s.start(ctx, recorded)
		if err == nil && s.capacity == 0 {
			s.capacity, err = s.flatOut(ctx, d.ip())
			f.add(s.name+": stock calls a second", s.capacity)
			d.stop() // what follows must begin with an empty store, as every later run does
			if err == nil {
				d, err = s.start(ctx, recorded)
			}
		}
		if err == nil {
			_, err = s.load(ctx, d.ip(), time.Second, 10)
		}
		return d, func() (traffic, error) { return s.load(ctx, d.ip(), b.phase, share*s.capacity) }, err
	}
}

func (d *loneDesk) ip() string {
	ip, _, _ := strings.Cut(d.address, ":")
	return ip
}

func (s *server) flatOut(ctx context.Context, ip string) (perSecond float64, err error) {
	call, hangUp, err := s.dial(ctx, ip)
	if err != nil {
		return 0, err
	}
	defer hangUp()
	shared := func(context.Context, string) (func() error, func(), error) { return call, func() {}, nil }
	return flatOut(ctx, ip, shared, 64, 3*time.Second)
}

// load makes calls at even intervals, whatever becomes of them. Latency counts from when each was due.
func (s *server) load(ctx context.Context, ip string, length time.Duration, rate float64) (traffic, error) {
	call, hangUp, err := s.dial(ctx, ip)
	if err != nil {
		return traffic{}, err
	}
	defer hangUp()
	took := make([]float64, max(int(rate*length.Seconds()), 1))
	var failed atomic.Int64
	var calling sync.WaitGroup
	began := time.Now()
	for i := range took {
		due := began.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		calling.Go(func() {
			if err := call(); err != nil && failed.Add(1) == 1 {
				log.Printf("the first call that failed, %v into the phase: %v", due.Sub(began), err)
			}
			took[i] = time.Since(due).Seconds() * 1000
		})
	}
	calling.Wait()
	slices.Sort(took)
	return traffic{Requests: len(took), Errors: int(failed.Load()), Latency: latency{P99: took[len(took)*99/100], Max: took[len(took)-1]}}, nil
}

// buildOnce returns one build of a program in a folder of bench.
func (r *rig) buildOnce(ctx context.Context, name string, recorded bool) (string, error) {
	binary, builder := filepath.Join(r.dir, name), "go"
	if recorded {
		binary, builder = binary+"-recorded", r.reprise
	}
	if _, err := os.Stat(binary); err == nil {
		return binary, nil
	}
	return binary, harness.Build(ctx, []string{".", builder, "build", "-o", binary, "./bench/" + name})
}

// echoProcess is the entry in a topology of an echo service with so many cores.
func (r *rig) echoProcess(ctx context.Context, ip, cores string, recorded bool) (object, error) {
	binary, err := r.buildOnce(ctx, "echo", recorded)
	return object{
		"name": "echo", "host": "us-1", "record": recorded, "env": object{"GOMAXPROCS": cores}, "command": []string{binary, ip + ":7000", ip + ":7001"},
	}, err
}

func (r *rig) startEchoOn(ctx context.Context, cores string, recorded bool) (*loneDesk, error) {
	ip := loopback()
	echo, unbuilt := r.echoProcess(ctx, ip, cores, recorded)
	d, err := r.startHost(ctx, ip+":7000", nil, echo)
	return d, errors.Join(unbuilt, err)
}

func (b *computingBench) startEcho(ctx context.Context, recorded bool) (*loneDesk, error) {
	return b.startEchoOn(ctx, "4", recorded)
}

// dialEcho spreads gRPC calls over 16 connections.
func dialEcho(ctx context.Context, ip string) (func() error, func(), error) {
	var calls []func() error
	var hangUps []func()
	hangUpAll := func() {
		for _, hangUp := range hangUps {
			hangUp()
		}
	}
	for range 16 {
		call, hangUp, err := dialGRPC(ctx, ip)
		if err == nil {
			calls, hangUps = append(calls, call), append(hangUps, hangUp)
			err = call()
		}
		if err != nil {
			hangUpAll()
			return nil, nil, err
		}
	}
	return func() error { return calls[rand.IntN(len(calls))]() }, hangUpAll, nil
}

// startEtcd starts a cluster of three.
func (b *computingBench) startEtcd(ctx context.Context, recorded bool) (*loneDesk, error) {
	binary, unbuilt := b.buildOnce(ctx, "etcd", recorded)
	data, err := os.MkdirTemp(b.dir, "etcd-")
	ip := loopback()
	var members []object
	for _, n := range []string{"0", "1", "2"} {
		members = append(members, object{
			"name": "etcd-" + n, "host": "us-1", "record": recorded, "command": []string{binary, n, filepath.Join(data, n), ip},
		})
	}
	d, failed := b.startHost(ctx, ip+":7000", object{"offload": b.offload}, members...)
	return d, errors.Join(unbuilt, err, failed)
}

// dialEtcd returns once the cluster has a leader. Each call is a put.
func dialEtcd(ctx context.Context, ip string) (func() error, func(), error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{ip + ":7000"}})
	if err != nil {
		return nil, nil, err
	}
	value := strings.Repeat("v", 256)
	put := func() error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := client.Put(ctx, strconv.Itoa(rand.IntN(100_000)), value)
		return err
	}
	for range 10 {
		if err = put(); err == nil {
			return put, func() { _ = client.Close() }, nil // every call has ended by then
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("etcd takes no puts: %w", err), client.Close())
}
