package httpwire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Preface begins a client's side of an HTTP/2 connection.
const Preface = http2.ClientPreface

// A Frame is an HTTP/2 frame, with a block of headers put together and decompressed.
type Frame struct {
	Type   http2.FrameType
	Stream uint32
	Ends   bool // its stream, in this direction
	Ack    bool // of a PING or SETTINGS
	Fields []hpack.HeaderField
	Data   []byte // without padding
	// Unknown counts the fields that are left out, since they refer to entries that were made before the log began.
	Unknown int

	Size       int   // what it counts for flow control
	Start, End int64 // where it is among the connection's bytes
}

// Field returns the value of a frame's first field with a name.
func (f *Frame) Field(name string) string {
	for _, field := range f.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// A Decoder cuts one direction of a connection into frames. It may begin at any frame, and not only at the first.
type Decoder struct {
	Headers
	// Broken is set once the bytes are found not to be frames.
	Broken bool
	// Partial is how many of the first bytes end a frame that began before the log.
	Partial int64

	unread []byte
	at     int64  // where those begin
	block  *Frame // that awaits a CONTINUATION; its Data is the block so far
}

// Feed takes more bytes, and returns the frames that they complete.
func (d *Decoder) Feed(b []byte) (frames []Frame) {
	// A frame of an unknown type is ignored. But text in another protocol reads as a huge one.
	const headerSize, largestUnknown = 9, 1 << 14
	d.unread = append(d.unread, b...)
	skipped := min(max(d.Partial-d.at, 0), int64(len(d.unread)))
	d.unread, d.at = d.unread[skipped:], d.at+skipped
	if rest, ok := bytes.CutPrefix(d.unread, []byte(Preface)); ok {
		d.unread, d.at = rest, d.at+int64(len(Preface))
	}
	for len(d.unread) >= headerSize && !d.Broken && !bytes.HasPrefix([]byte(Preface), d.unread) {
		h, _ := http2.ReadFrameHeader(bytes.NewReader(d.unread)) // it has enough bytes
		size := headerSize + int(h.Length)
		if d.Broken = h.Type > http2.FrameContinuation && h.Length > largestUnknown; d.Broken || size > len(d.unread) {
			break
		}
		f := d.frame(h, slices.Clone(d.unread[headerSize:size]))
		d.unread, d.at = d.unread[size:], d.at+int64(size)
		if f != nil && h.Type <= http2.FrameContinuation {
			f.End = d.at
			frames = append(frames, *f)
		}
	}
	return frames
}

// frame returns nil for a part of a block of headers.
func (d *Decoder) frame(h http2.FrameHeader, payload []byte) *Frame {
	f := &Frame{Type: h.Type, Stream: h.StreamID, Data: payload, Size: len(payload), Start: d.at}
	switch h.Type {
	case http2.FramePing, http2.FrameSettings:
		f.Ack = h.Flags.Has(http2.FlagPingAck)
	case http2.FrameData, http2.FrameHeaders:
		f.Ends = h.Flags.Has(http2.FlagDataEndStream)
		if h.Flags.Has(http2.FlagDataPadded) && len(payload) > 0 {
			f.Data = payload[1:max(1, len(payload)-int(payload[0]))]
		}
		if h.Type == http2.FrameData {
			return f
		}
		if h.Flags.Has(http2.FlagHeadersPriority) {
			f.Data = f.Data[min(5, len(f.Data)):]
		}
		d.block = f
	case http2.FrameContinuation:
		if d.Broken = d.block == nil; d.Broken {
			return nil
		}
		d.block.Data = append(d.block.Data, payload...)
	}
	if d.block == nil {
		return f
	}
	if !h.Flags.Has(http2.FlagHeadersEndHeaders) {
		return nil
	}
	f, d.block = d.block, nil
	var ok bool
	f.Fields, f.Unknown, ok = d.decodeWithHints(f.Data)
	f.Data, d.Broken = nil, !ok
	return f
}

// Bytes writes a frame for a stream. Headers are not compressed, so they do not depend on what the reader has been sent before.
func (f *Frame) Bytes(stream uint32) []byte {
	const most = 16 << 10 // any reader takes frames of this size
	var out, block bytes.Buffer
	w := http2.NewFramer(&out, nil) // which fails only for a frame that is not valid, and these were read as valid ones
	switch f.Type {
	case http2.FrameHeaders:
		encoder := hpack.NewEncoder(&block)
		for _, field := range f.Fields {
			field.Sensitive = true
			_ = encoder.WriteField(field)
		}
		_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, EndStream: f.Ends, EndHeaders: block.Len() <= most, BlockFragment: block.Next(most)})
		for block.Len() > 0 {
			_ = w.WriteContinuation(stream, block.Len() <= most, block.Next(most))
		}
	case http2.FrameData:
		for data := bytes.NewBuffer(f.Data); out.Len() == 0 || data.Len() > 0; {
			_ = w.WriteData(stream, f.Ends && data.Len() <= most, data.Next(most))
		}
	default:
		var flags http2.Flags
		if f.Ack {
			flags = http2.FlagPingAck
		}
		_ = w.WriteRawFrame(f.Type, flags, stream, f.Data)
	}
	return out.Bytes()
}

// Reset is a frame that ends a stream with an error.
func Reset(code http2.ErrCode) *Frame {
	return &Frame{Type: http2.FrameRSTStream, Data: binary.BigEndian.AppendUint32(nil, uint32(code))}
}

// Credit is a frame that lets its reader send n more bytes.
func Credit(n int) *Frame {
	return &Frame{Type: http2.FrameWindowUpdate, Data: binary.BigEndian.AppendUint32(nil, uint32(n))}
}

// Settings is the first frame of either side, with every setting at its default.
func Settings() *Frame { return &Frame{Type: http2.FrameSettings} }
