// Replica is one member of a hashicorp/raft cluster that keeps its state in files, and so can be restarted.
// It prints each election that it wins, and a hash of all the entries that it has applied.
//
//	replica bolt|journal|snapshots NAME NAME=ADDRESS...
//
// With bolt, the log is a database that is written in place. With journal, it is a file that is only appended to.
// Snapshots is journal with frequent snapshots, each in a folder of its own.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	. "example.com/programs/program"
)

// A chain is a hash of every entry so far.
type chain struct{ Sum uint32 }

func (c *chain) Apply(entry *raft.Log) any {
	c.Sum = crc32.Update(c.Sum, crc32.IEEETable, entry.Data)
	fmt.Printf("index=%d state=%d.%x\n", entry.Index, entry.Term, c.Sum)
	return nil
}

func (c *chain) Snapshot() (raft.FSMSnapshot, error) { return &chain{c.Sum}, nil }
func (c *chain) Restore(from io.ReadCloser) error    { return json.NewDecoder(from).Decode(c) }
func (*chain) Release()                              {}

func (c *chain) Persist(to raft.SnapshotSink) error {
	Check(json.NewEncoder(to).Encode(c))
	return to.Close()
}

// A journal is a store in memory, with a file of all the changes to it.
type journal struct {
	*raft.InmemStore
	file *os.File
}

type change struct {
	Logs         []*raft.Log `json:",omitempty"`
	From, To     uint64      `json:",omitempty"`
	Key, Counter []byte      `json:",omitempty"`
	Value        []byte      `json:",omitempty"`
	Number       uint64      `json:",omitempty"`
}

func openJournal(name string) *journal {
	j := &journal{raft.NewInmemStore(), Must(os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))}
	for line := range bytes.Lines(Must(os.ReadFile(name))) {
		var c change
		Check(json.Unmarshal(line, &c))
		Check(j.apply(c))
	}
	return j
}

func (j *journal) apply(c change) error {
	switch {
	case c.Logs != nil:
		return j.InmemStore.StoreLogs(c.Logs)
	case c.Key != nil:
		return j.InmemStore.Set(c.Key, c.Value)
	case c.Counter != nil:
		return j.InmemStore.SetUint64(c.Counter, c.Number)
	}
	return j.InmemStore.DeleteRange(c.From, c.To)
}

func (j *journal) commit(c change) error {
	Must(j.file.Write(append(Must(json.Marshal(c)), '\n')))
	Check(j.file.Sync())
	return j.apply(c)
}

func (j *journal) StoreLog(l *raft.Log) error        { return j.commit(change{Logs: []*raft.Log{l}}) }
func (j *journal) StoreLogs(l []*raft.Log) error     { return j.commit(change{Logs: l}) }
func (j *journal) DeleteRange(from, to uint64) error { return j.commit(change{From: from, To: to}) }
func (j *journal) Set(key, value []byte) error       { return j.commit(change{Key: key, Value: value}) }

func (j *journal) SetUint64(key []byte, n uint64) error {
	return j.commit(change{Counter: key, Number: n})
}

func main() {
	storage, self := os.Args[1], os.Args[2]
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = raft.ServerID(self), io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout = 400*time.Millisecond, 400*time.Millisecond
	config.LeaderLeaseTimeout = 400 * time.Millisecond

	var members raft.Configuration
	var transport raft.Transport
	for _, member := range os.Args[3:] {
		name, address, _ := strings.Cut(member, "=")
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(address)})
		if name == self {
			transport = Must(raft.NewTCPTransport(address, nil, 2, time.Second, io.Discard))
		}
	}
	var store interface {
		raft.LogStore
		raft.StableStore
	}
	if storage == "bolt" {
		store = Must(raftboltdb.NewBoltStore(self + ".db"))
	} else {
		store = openJournal(self + ".journal")
	}
	var snapshots raft.SnapshotStore = raft.NewInmemSnapshotStore()
	if storage == "snapshots" {
		config.SnapshotInterval, config.SnapshotThreshold, config.TrailingLogs = 500*time.Millisecond, 10, 10
		snapshots = Must(raft.NewFileSnapshotStore(self, 2, io.Discard))
	}
	node := Must(raft.NewRaft(config, new(chain), store, store, snapshots, transport))
	node.BootstrapCluster(members) // it declines if there is a log already
	fmt.Printf("started=%s\n", self)

	for tick := time.Tick(50 * time.Millisecond); ; {
		select {
		case leads := <-node.LeaderCh():
			if term := node.CurrentTerm(); leads && node.State() == raft.Leader {
				fmt.Printf("leader=%s term=%d\n", self, term)
			}
		case now := <-tick:
			node.Apply(fmt.Append(nil, now.UnixMicro(), rand.Uint32()), time.Millisecond)
		}
	}
}
