package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	. "example.com/programs/program"
)

// Tally is a replicated count of how often each key was sent.
type Tally struct {
	name   string
	raft   *raft.Raft
	mu     sync.Mutex
	counts counts
}

type counts map[string]int

// Apply counts the key in a committed entry.
func (t *Tally) Apply(entry *raft.Log) any {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[string(entry.Data)]++
	fmt.Printf("%s applied %d.%d %s\n", t.name, entry.Term, entry.Index, entry.Data)
	return t.counts[string(entry.Data)]
}

// Snapshot copies the counts.
func (t *Tally) Snapshot() (raft.FSMSnapshot, error) { return t.read(), nil }

// Restore replaces the counts with a snapshot's.
func (t *Tally) Restore(from io.ReadCloser) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.counts)
	return json.NewDecoder(from).Decode(&t.counts)
}

func (t *Tally) read() counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.counts)
}

func (c counts) Persist(to raft.SnapshotSink) error {
	Check(json.NewEncoder(to).Encode(c))
	return to.Close()
}

func (counts) Release() {}

// Join adds a member. It has no vote, so that a slow machine cannot cost the founder its lead.
func (t *Tally) Join(s raft.Server, _ *int) error {
	return t.raft.AddNonvoter(s.ID, s.Address, 0, 0).Error()
}

// Count commits a key, and tells its new count.
func (t *Tally) Count(key string, n *int) error {
	applied := t.raft.Apply([]byte(key), 0)
	Check(applied.Error())
	*n = applied.Response().(int)
	return nil
}

// openTally starts a member whose log is in bbolt, and which snapshots often.
func openTally(name string) (*Tally, raft.Server) {
	config := raft.DefaultConfig()
	config.LocalID, config.LogLevel = raft.ServerID(name), "error"
	config.HeartbeatTimeout, config.ElectionTimeout = 200*time.Millisecond, 200*time.Millisecond
	config.LeaderLeaseTimeout, config.SnapshotInterval = 200*time.Millisecond, 200*time.Millisecond
	config.SnapshotThreshold, config.TrailingLogs = 20, 20

	snapshots := Must(raft.NewFileSnapshotStore(name, 2, io.Discard))
	log := Must(raftboltdb.NewBoltStore(filepath.Join(name, "log")))
	transport := Must(raft.NewTCPTransport("127.0.0.1:0", nil, 2, time.Minute, os.Stderr))
	t := &Tally{name: name, counts: counts{}}
	t.raft = Must(raft.NewRaft(config, t, log, log, snapshots, transport))
	return t, raft.Server{ID: config.LocalID, Address: transport.LocalAddr()}
}

func raftFounder(ctx context.Context) {
	t, self := openTally("founder")
	Check(t.raft.BootstrapCluster(raft.Configuration{Servers: []raft.Server{self}}).Error())
	Assert(<-t.raft.LeaderCh(), "the only voter lost an election")
	Check(rpc.Register(t))
	go rpc.Accept(Listen())
	<-ctx.Done()
}

// raftJoiners runs two more members, loads the store, and requires that they catch up.
func raftJoiners(ctx context.Context) {
	founder := rpc.NewClient(Must(net.Dial("tcp", Address())))
	var members []*Tally
	for _, name := range []string{"second", "third"} {
		t, self := openTally(name)
		Check(founder.Call("Tally.Join", self, new(int)))
		members = append(members, t)
	}
	var mu sync.Mutex
	want := counts{}
	Load(ctx, func(id, _ int) {
		key, n := fmt.Sprint("key", rand.N(10)), 0
		Check(founder.Call("Tally.Count", key, &n))
		fmt.Println(id, key, n)
		mu.Lock()
		defer mu.Unlock()
		want[key]++
	})
	for _, t := range members {
		for !maps.Equal(t.read(), want) {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
