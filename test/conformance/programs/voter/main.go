// Voter is one member of a hashicorp/raft cluster, in a process of its own. It says when it
// becomes the leader, and commits entries for as long as it is.
//
//	voter NAME NAME=ADDRESS...
package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	. "example.com/programs/program"
)

func main() {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = raft.ServerID(os.Args[1]), io.Discard

	var members raft.Configuration
	var transport raft.Transport
	for _, member := range os.Args[2:] {
		name, address, _ := strings.Cut(member, "=")
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(address)})
		if name == os.Args[1] {
			transport = Must(raft.NewTCPTransport(address, nil, 2, 10*time.Second, io.Discard))
		}
	}
	log := Must(raftboltdb.NewBoltStore("log"))
	node := Must(raft.NewRaft(config, &raft.MockFSM{}, log, log, raft.NewInmemSnapshotStore(), transport))
	node.BootstrapCluster(members) // it declines if another member has been first

	for tick := time.Tick(100 * time.Millisecond); ; {
		select {
		case leads := <-node.LeaderCh():
			fmt.Printf("name=%s leads=%v term=%d\n", config.LocalID, leads, node.CurrentTerm())
		case now := <-tick:
			node.Apply([]byte(now.String()), time.Millisecond)
		}
	}
}
