package inspect

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Unsearched counts what a replay came upon and could not read. A nil one counts nothing.
type Unsearched struct {
	compressed, encrypted, http2, archives, protobuf atomic.Int64
	strays                                           strays

	mu         sync.Mutex
	websockets map[processChannel]websocketVerdict
	upgraded   map[processChannel]bool // by connection alone
}

type processChannel struct {
	process format.ProcessID
	channel
}

// List names it.
func (u *Unsearched) List() (list []string) {
	if u == nil {
		return nil
	}
	add := func(n int64, what string, args ...any) {
		if n > 0 {
			list = append(list, fmt.Sprintf(what, append([]any{n}, args...)...))
		}
	}
	add(u.compressed.Load(), "compressed HTTP bodies (%d) that are not valid gzip, deflate or zstd, or are cut short, or began before their epoch, or expand over %d times or beyond 1 GiB", maxRatio)
	add(u.encrypted.Load(), "reads and writes (%d) that look like TLS, on connections that are neither net/http's nor gRPC's")
	add(u.http2.Load(), "the compressed headers in reads and writes (%d) that look like HTTP/2, on connections that are neither net/http's nor gRPC's")
	add(u.partlyReadWebSockets(), "parts of streams (%d) that look like WebSocket, where a masked or compressed message is cut short, needs bytes from before its epoch, or is too large")
	add(u.archives.Load(), "what looks like gzip, zstd, LZ4 or Snappy data within messages or outputs (%d)")
	add(u.protobuf.Load(), "the numbers and field names of protobuf messages (%d) that net/http carried; their strings were searched")
	if events := u.strays.list(); events != "" {
		list = append(list, "what is in no message, such as a refused request, an unread body or a blocking read; the text is in the bytes of "+events)
	}
	return list
}

func (u *Unsearched) noteCompressed() {
	if u != nil {
		u.compressed.Add(1)
	}
}

// noteProtocol counts a read or a write that begins with a record of TLS application data, or has a header of HTTP/2.
func (u *Unsearched) noteProtocol(r *abi.Record, said []byte) {
	switch {
	case u == nil || r.Kind == abi.Output:
	case bytes.HasPrefix(said, []byte("\x17\x03\x03")):
		u.encrypted.Add(1)
	case hasHTTP2Header(said):
		u.http2.Add(1)
	}
}

// hasHTTP2Header reports whether b is whole frames of HTTP/2 (RFC 9113), of which one is HEADERS. The payload
// of the last may be missing, since a server reads that by itself.
func hasHTTP2Header(b []byte) (has bool) {
	const headerLength, headers, lastType, headersFlags = 9, 1, 9, 0x2d
	b = bytes.TrimPrefix(b, []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
	for len(b) >= headerLength && b[3] <= lastType {
		length := int(b[0])<<16 | int(b[1])<<8 | int(b[2])
		has = has || b[3] == headers && length > 0 && b[4]&^headersFlags == 0 && b[8]%2 == 1
		if b = b[headerLength:]; len(b) == 0 || len(b) == length {
			return has
		}
		b = b[min(length, len(b)):]
	}
	return false
}

// archiveMarks begin gzip, zstd, LZ4 and Snappy data.
var archiveMarks = [][]byte{[]byte("\x1f\x8b\x08\x00"), []byte("\x1f\x8b\x08\x08"), []byte("\x28\xb5\x2f\xfd"), []byte("\x04\x22\x4d\x18"), []byte("\x00sNaPpY")}

// noteArchive counts bytes that hold compressed data which no header has announced.
func (u *Unsearched) noteArchive(b []byte) {
	if u == nil {
		return
	}
	for _, mark := range archiveMarks {
		if bytes.Contains(b, mark) {
			u.archives.Add(1)
			return
		}
	}
}

// A websocketVerdict is what the segments have shown of one direction of a connection.
type websocketVerdict struct{ recognized, missed bool }

// noteWebSocket is told of each stream at its segment's end. Its other segments may be what shows it to be WebSocket.
func (u *Unsearched) noteWebSocket(s *window.Segment, c channel, w *websocket) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.websockets == nil {
		u.websockets = map[processChannel]websocketVerdict{}
	}
	key := processChannel{s.Process.ID, c}
	old := u.websockets[key]
	u.websockets[key] = websocketVerdict{old.recognized || w.recognized, old.missed || w.missed || w.cutShort()}
}

// noteUpgrade is told of a handshake, after which both directions are WebSocket however few frames they have.
func (u *Unsearched) noteUpgrade(s *window.Segment, conn uint64) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.upgraded == nil {
		u.upgraded = map[processChannel]bool{}
	}
	u.upgraded[processChannel{s.Process.ID, channel{id: conn}}] = true
}

func (u *Unsearched) partlyReadWebSockets() (n int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for key, v := range u.websockets {
		upgraded := key.kind != 0 && u.upgraded[processChannel{key.process, channel{id: key.id}}]
		if (v.recognized || upgraded) && v.missed {
			n++
		}
	}
	return n
}
