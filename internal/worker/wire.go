// Package worker is the node that runs tasks beside a cluster's recorders, and a command's connections to such nodes.
//
// A worker calls its recorders, and a command reaches it through a tunnel at one of them. Inside the tunnel the two speak
// TLS of their own, and in that HTTP/2. One connection is one JOB:
//
//	POST /job    lasts as long as the job. The command sends a hello and then answers, and the worker sends news.
//	POST /task   one task. The command sends a task.Call, and the worker sends events until one ends the task.
//
// Each body is a stream of gobs. Cancelling a request cancels its task.
//
// Invariant: a worker has no key to recorded data but those that a command has lent it, and asks for those only while
// that command's job lasts. What it keeps afterwards is served only to commands that could read it themselves.
package worker

import (
	"net"
	"net/http"
	"time"

	"filippo.io/age"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/task"
)

const (
	jobPath, taskPath = "/job", "/task"
	// releaseHeader is on a job's request and its response. Nothing else of this protocol need be alike in two releases.
	releaseHeader = "Reprise-Release"

	// heartbeat is the longest that a worker goes without sending news.
	heartbeat = 500 * time.Millisecond
)

type hello struct {
	Secret  [32]byte // see client.Fleet.ReadersSecret
	Purpose string
	Ticket  ticket // see onward.go
	Depth   int
}

// news is a worker's state, and what it needs.
type news struct {
	Cores, Load int
	Memory      uint64 // as in a task.Status
	Questions   []question
}

// A question asks for the file key that some stanzas wrap, calls a task.Offer, or else asks for what the command has shared under a hash.
type question struct {
	ID      uint64
	Stanzas []*age.Stanza
	Shared  format.Hash
	Offer   uint64
	Asked   []byte
}

type answer struct {
	ID    uint64
	Bytes []byte
	Error string
}

// An event has one of its fields set.
type event struct {
	Progress      float64
	Queued        bool
	Output, Notes []byte
	Ended         bool // and then, one of these
	Outcome       task.Outcome
	Failure       *task.Failure
}

// http2Only speaks HTTP/2 with no TLS of net/http's, since a tunnel has its own.
func http2Only() (*http.Protocols, *http.HTTP2Config) {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	// The pings only free what a vanished peer holds. Its tasks have been dealt again long before.
	return &p, &http.HTTP2Config{
		SendPingTimeout: 15 * time.Second, PingTimeout: 45 * time.Second, MaxConcurrentStreams: 4096,
		MaxReceiveBufferPerStream: 4<<20 - 1, MaxReadFrameSize: 1 << 20,
	}
}

// An opaque hides from net/http that a connection is a *tls.Conn.
type opaque struct{ net.Conn }
