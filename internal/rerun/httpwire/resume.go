package httpwire

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A checkpoint can fall anywhere in a busy connection: within a frame, or between the compression of some headers and their write.

// FirstFrame returns the offset of the first whole frame in all that a log has of one direction. It is 0 if none is found.
func FirstFrame(b []byte) int64 {
	const furthest = 1 << 16
	for at := range min(len(b), furthest) {
		// Bytes from the middle of a frame may look like one header by chance.
		if frames, valid := countFrames(bytes.TrimPrefix(b[at:], []byte(Preface))); valid && frames > min(at, 1) {
			return int64(at)
		}
	}
	return 0
}

// countFrames counts the whole frames of b, and reports whether every header is one that RFC 9113 allows.
func countFrames(b []byte) (whole int, valid bool) {
	const headerSize, usedFlags = 9, 0x2d
	for ; len(b) >= headerSize; whole++ {
		size, kind, stream := headerSize+int(binary.BigEndian.Uint32(b)>>8), http2.FrameType(b[3]), binary.BigEndian.Uint32(b[5:])
		ofConnection := kind == http2.FrameSettings || kind == http2.FramePing || kind == http2.FrameGoAway
		if kind > http2.FrameContinuation || b[4]&^usedFlags != 0 || stream>>31 != 0 || kind != http2.FrameWindowUpdate && ofConnection != (stream == 0) {
			return whole, false
		}
		if size > len(b) {
			break
		}
		b = b[size:]
	}
	return whole, true
}

// ResumeWritten returns a decoder for all that a log has of a process's writes, given the plain fields that a replay has shown.
func ResumeWritten(b []byte, shown []string) *Decoder {
	const maxUnshown = 16
	partial := FirstFrame(b)
	fresh := func(unshown int) *Decoder {
		return &Decoder{Partial: partial, Headers: Headers{Old: map[int]hpack.HeaderField{}, Shown: append([]string{}, shown...), Unshown: unshown}}
	}
	for unshown := range maxUnshown {
		trial := fresh(unshown)
		trial.Feed(b)
		if !trial.Broken {
			return fresh(unshown)
		}
	}
	return fresh(0)
}
