package edits

import (
	"bytes"
	"embed"
)

// A Library is a module that gets hooks: all of them, or none if any edit does not fit its version.
type Library struct {
	Module string
	Known  string // the versions that the edits are known to fit
	Loss   string // what is missing without them
	// Hooks chooses the edits for a version, and the guest files that it must not have.
	Hooks func(Source) (edits []Edit, omitted []string)
}

// Libraries are all of them.
var Libraries = []Library{
	{Module: "google.golang.org/grpc", Known: "v1.56 to v1.85", Loss: "gRPC calls", Hooks: grpcHooks},
	{Module: "golang.org/x/net", Known: "v0.17 to v0.64", Loss: "requests that its http2 package carries", Hooks: xnetHooks},
	{Module: "github.com/nats-io/nats.go", Known: "v1.56", Loss: "its messages", Hooks: natsHooks},
}

// LibrarySource is the code that chooses their edits.
//
//go:embed edits.go library.go grpc.go http.go nats.go
var LibrarySource embed.FS

// A Source returns a library's file, named as in an Edit; or nil if it has none.
type Source func(file string) []byte

func (src Source) has(file, text string) bool { return bytes.Contains(src(file), []byte(text)) }

// either returns the first of some anchors that a file has. If it has none, the edit fails with the first.
func (src Source) either(file string, anchors ...string) string {
	for _, anchor := range anchors {
		if src.has(file, anchor) {
			return anchor
		}
	}
	return anchors[0]
}
