package larkspur_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/services"
	"larkspur.example/larkspur/internal/topology"
)

// A fleet is a generated topology, run inside the test over real sockets.
type fleet struct {
	*topology.Topology
	t     *testing.T
	stops map[string]func()
	// observe is shown each request and reply at the process that serves it.
	observe func(process topology.Process, m proto.Message, retried bool)

	mu     sync.Mutex
	stdout bytes.Buffer
}

func newFleet(t *testing.T, processes int) *fleet {
	base := netip.AddrFrom4([4]byte{127, byte(128 + rand.IntN(100)), byte(rand.IntN(256)), 1})
	generated, err := topology.Generate(topology.Options{Processes: processes, Base: base})
	if err != nil {
		t.Fatal(err)
	}
	return &fleet{Topology: generated, t: t, stops: map[string]func(){}, observe: func(topology.Process, proto.Message, bool) {}}
}

func (f *fleet) startAll() {
	for _, p := range f.Processes {
		f.start(p)
	}
}

func (f *fleet) start(p topology.Process) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	n := &node.Node{Log: slog.New(slog.NewTextHandler(f, nil)), Observe: func(m proto.Message, retried bool) { f.observe(p, m, retried) }}
	go func() {
		defer close(done)
		if err := services.Run(ctx, n, p.Command[1:]); err != nil {
			f.t.Error(err)
		}
	}()
	f.stops[p.Name] = func() { cancel(); <-done }
	f.t.Cleanup(f.stops[p.Name])
	f.await(p.Name+" to listen", func() bool {
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.Flag("-listen"), "tls://"))
		return err == nil && conn.Close() == nil
	})
}

func (f *fleet) process(name string) topology.Process {
	for _, p := range f.Processes {
		if p.Name == name {
			return p
		}
	}
	panic("no process " + name)
}

func (f *fleet) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stdout.Write(p)
}

func (f *fleet) printed(format string, args ...any) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return strings.Contains(f.stdout.String(), fmt.Sprintf(format, args...))
}

func (f *fleet) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting for %s", what)
		}
	}
}
