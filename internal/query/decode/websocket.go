package decode

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"sync"
)

// A WebSocket reads one direction of a connection as WebSocket frames (RFC 6455 and 7692), whose masks, compression and
// headers hide text from a search. The handshake may be older than the window, so every stream that has no RPC messages is
// tried, from each read or write that could begin a frame. Its raw bytes are searched too, so a wrong guess hides nothing.
type WebSocket struct {
	header []byte // of the current frame, as far as it has come
	left   uint64 // of its payload
	key    [4]byte
	at     int // in the payload

	inMessage, compressed, masked bool
	deflated                      []byte // the current message
	history                       []byte // what a compressed message may refer back to
	spent                         int    // bytes inflated, less MaxRatio for each that was compressed

	run        int  // masked or compressed frames since the last bytes that were no frame
	recognized bool // the frames are too regular for chance
	missed     bool // some bytes could not be read
}

// The bits of a frame's first two bytes.
const (
	finalBit, compressedBit, reservedBits, controlBit, opcodeBits = 0x80, 0x40, 0x30, 0x08, 0x0f
	maskedBit, lengthBits                                         = 0x80, 0x7f
)

// maxMessage bounds a compressed message.
const maxMessage = 4 << 20

// Unframe returns the plain data in the next read or write. A compressed message comes with its last byte.
func (w *WebSocket) Unframe(b []byte) (plain []byte) {
	if len(w.header) == 0 && (bytes.HasPrefix(b, []byte("GET ")) || bytes.HasPrefix(b, []byte("HTTP/1."))) {
		var head []byte
		head, b, _ = bytes.Cut(b, []byte("\r\n\r\n"))
		isHandshake := bytes.Contains(bytes.ToLower(head), []byte("\nupgrade: websocket"))
		w.recognized = w.recognized || isHandshake
		w.missed = w.missed || !isHandshake
	}
	for len(b) > 0 {
		if len(w.header) < w.headerLength() {
			w.header, b = append(w.header, b[0]), b[1:]
			if len(w.header) < w.headerLength() {
				continue
			}
			if !w.beginFrame() {
				*w = WebSocket{recognized: w.recognized, missed: true}
				return plain
			}
		}
		n := min(w.left, uint64(len(b)))
		plain = w.payload(plain, b[:n])
		b, w.left = b[n:], w.left-n
		if w.left == 0 {
			plain = w.endFrame(plain)
		}
	}
	const regular = 4
	w.recognized = w.recognized || w.run >= regular || w.run > 0 && len(w.header) == 0
	return plain
}

// headerLength is the length of the current frame's header, as far as its first bytes tell.
func (w *WebSocket) headerLength() int {
	n := 2
	if len(w.header) < n {
		return n
	}
	switch w.header[1] & lengthBits {
	case 126:
		n += 2
	case 127:
		n += 8
	}
	if w.header[1]&maskedBit != 0 {
		n += len(w.key)
	}
	return n
}

// beginFrame reports whether the header is valid.
func (w *WebSocket) beginFrame() bool {
	h := w.header
	opcode, masked := h[0]&opcodeBits, h[1]&maskedBit != 0
	w.left = uint64(h[1] & lengthBits)
	switch w.left {
	case 126:
		w.left = uint64(binary.BigEndian.Uint16(h[2:]))
	case 127:
		w.left = binary.BigEndian.Uint64(h[2:])
	}
	w.key, w.at = [4]byte{}, 0
	if masked {
		w.key = [4]byte(h[len(h)-len(w.key):])
	}
	switch {
	case h[0]&reservedBits != 0, opcode&^controlBit > 2, w.left >= 1<<40, w.run > 0 && masked != w.masked:
		return false
	case opcode&controlBit != 0:
		if h[0]&(finalBit|compressedBit) != finalBit || w.left > 125 {
			return false
		}
	case opcode == 0:
		if !w.inMessage || h[0]&compressedBit != 0 {
			return false
		}
	case w.inMessage:
		return false
	default:
		w.inMessage, w.compressed = true, h[0]&compressedBit != 0
	}
	w.masked = masked
	if masked || w.compressed {
		w.run++
	}
	return true
}

func (w *WebSocket) payload(plain, b []byte) []byte {
	to := &plain
	if w.compressed && w.header[0]&controlBit == 0 {
		to, b = &w.deflated, b[:min(len(b), maxMessage-len(w.deflated))] // a longer one then fails to inflate
	}
	const closeOpcode, closeCodeLength = 8, 2
	isClose := w.header[0]&opcodeBits == closeOpcode
	for _, c := range b {
		if !isClose || w.at >= closeCodeLength {
			*to = append(*to, c^w.key[w.at%len(w.key)])
		}
		w.at++
	}
	return plain
}

func (w *WebSocket) endFrame(plain []byte) []byte {
	first := w.header[0]
	w.header = w.header[:0]
	if first&finalBit == 0 || first&controlBit != 0 {
		return plain
	}
	if w.compressed {
		plain = w.inflate(plain)
	}
	w.inMessage, w.compressed, w.deflated = false, false, nil
	return append(plain, '\n')
}

// An inflater decompresses one message at a time. Making one costs more than most messages do.
type inflater interface {
	io.Reader
	flate.Resetter
}

var inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// inflate appends the current message. Anyone may have sent it, so the bounds are on the whole stream and the whole read.
func (w *WebSocket) inflate(plain []byte) []byte {
	const ending, windowSize = "\x00\x00\xff\xff\x01\x00\x00\xff\xff", 32 << 10
	w.spent -= MaxRatio * len(w.deflated)
	most := min(FreeBytes-w.spent, 4*maxMessage-len(plain))
	z, ok := inflaters.Get().(inflater)
	if !ok || most <= 0 {
		w.history, w.missed = nil, true
		return plain
	}
	defer inflaters.Put(z)
	_ = z.Reset(bytes.NewReader(append(w.deflated, ending...)), w.history) // it never fails
	all := bytes.NewBuffer(plain)
	n, err := all.ReadFrom(io.LimitReader(z, int64(most)))
	w.spent += int(n)
	plain = all.Bytes()
	w.history = append(w.history, plain[len(plain)-min(int(n), windowSize):]...)
	if len(w.history) > 2*windowSize {
		w.history = bytes.Clone(w.history[len(w.history)-windowSize:])
	}
	if err != nil || int(n) == most || len(w.deflated) == maxMessage {
		w.history, w.missed = nil, true
	}
	return plain
}

// Recognized reports whether the stream has had a handshake, or frames that are too regular for chance.
func (w *WebSocket) Recognized() bool { return w.recognized }

// Whole reports whether all the bytes so far were whole messages, and could be read.
func (w *WebSocket) Whole() bool { return !w.missed && !w.inMessage && len(w.header) == 0 }

// Close frees the context of decompression.
func (w *WebSocket) Close() { w.history = nil }
