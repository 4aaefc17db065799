package links

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// One end of a gRPC call may be an HTTP library, as with grpc.Server.ServeHTTP or Connect. That end has one message each
// way, which stands for the first gRPC message in its body, and for the status. An HTTP message is delivered with
// its head, which may be before that gRPC message is sent; the two are then not linked.

// These are as package rpc numbers a Record's Stream.
const (
	httpStream  = 1 << 63
	http2Stream = 1 << 32
	statusPlace = math.MaxUint32

	firstHTTP1Stream = 2
)

// findCrossed is find for the other names of the message m of r, from the time of r.
func (t *Table) findCrossed(p *window.Process, d direction, m message, r *abi.Record, to int64) (occurrence, bool) {
	for _, name := range crossedNames(m, r) {
		if o, found := t.find(p, d, name.name(), r.Time, to); found {
			return o, true
		}
	}
	return occurrence{}, false
}

// crossedNames returns the names that the message m of r may have at an end of the other kind.
func crossedNames(m message, r *abi.Record) []message {
	const post = "POST "
	if m.plain || m.stream&http2Stream == 0 {
		return nil
	}
	if m.stream&httpStream == 0 {
		if place := uint32(m.stream); place != 0 && place != statusPlace {
			return nil
		}
		m.stream, m.method = m.stream&^statusPlace|httpStream, xxh3.HashString(post+string(r.Data))
		return []message{m}
	}
	path, isPost := bytes.CutPrefix(r.Data, []byte(post))
	if !isPost {
		return nil
	}
	m.stream, m.method = m.stream&^httpStream, xxh3.Hash(path)
	if !m.reply {
		return []message{m}
	}
	status := m
	status.stream |= statusPlace
	return []message{m, status}
}
