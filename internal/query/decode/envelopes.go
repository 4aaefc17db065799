package decode

import (
	"bufio"
	"compress/gzip"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file reads gRPC, gRPC-Web and Connect where net/http carries them, so that their messages are only HTTP bodies.

// envelopes reads a body of messages, each with a prefix of flags and a length. It passes on each prefix as it is, and then the plain message.
type envelopes struct {
	source   io.Reader
	text     *base64Text
	encoding abi.PartTraits

	prefix    []byte // as much of the next as has come
	payload   io.LimitedReader
	message   io.Reader // nil between messages
	zstd      *zstd.Decoder
	inflating bool
}

const prefixLength = 5

func newEnvelopes(source *bufio.Reader, traits abi.PartTraits) *envelopes {
	e := &envelopes{source: source, encoding: traits &^ (abi.Enveloped | abi.Base64)}
	if traits&abi.Base64 != 0 {
		e.text = &base64Text{source: source}
		e.source = e.text
	}
	return e
}

// between reports whether all the input so far has been whole messages.
func (e *envelopes) between() bool {
	return e.message == nil && len(e.prefix) == 0 && (e.text == nil || e.text.have == 0)
}

// Read needs room for a prefix.
func (e *envelopes) Read(p []byte) (n int, err error) {
	if e.message == nil && len(e.prefix) < prefixLength {
		n, err = e.source.Read(p[:prefixLength-len(e.prefix)])
		e.prefix = append(e.prefix, p[:n]...)
		return n, err
	}
	if e.message == nil {
		if err := e.beginMessage(); err != nil {
			return 0, notEOF(err)
		}
	}
	if n, err = e.message.Read(p); errors.Is(err, io.EOF) {
		e.endMessage()
		if e.payload.N == 0 {
			return n, nil
		}
	}
	return n, notEOF(err)
}

// notEOF keeps the end of a message from passing for the end of its body.
func notEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (e *envelopes) beginMessage() (err error) {
	e.payload = io.LimitedReader{R: e.source, N: int64(binary.BigEndian.Uint32(e.prefix[1:]))}
	e.inflating = e.prefix[0]&1 != 0 && e.payload.N > 0
	switch {
	case !e.inflating:
		e.message = &e.payload
	case e.encoding == abi.Gzip:
		e.message, err = gzip.NewReader(&e.payload)
	case e.encoding == abi.Deflate:
		e.message, err = zlib.NewReader(&e.payload)
	case e.encoding == abi.Zstd:
		e.zstd, err = newZstd(&e.payload)
		e.message = e.zstd
	default:
		err = errors.ErrUnsupported
	}
	return err
}

func (e *envelopes) endMessage() {
	if e.zstd != nil {
		e.zstd.Close()
	}
	e.prefix, e.message, e.zstd, e.inflating = nil, nil, nil, false
}

// base64Text decodes gRPC-Web's text, which may be padded after any message.
type base64Text struct {
	source  *bufio.Reader
	quantum [4]byte
	have    int
	unread  []byte
}

func (t *base64Text) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		switch {
		case len(t.unread) > 0:
			copied := copy(p[n:], t.unread)
			n, t.unread = n+copied, t.unread[copied:]
		case t.have == len(t.quantum):
			t.unread, err = base64.StdEncoding.AppendDecode(nil, t.quantum[:])
			t.have = 0
		case n > 0 && t.source.Buffered() == 0:
			return n, nil
		default:
			if t.quantum[t.have], err = t.source.ReadByte(); err == nil {
				t.have++
			}
		}
	}
	return n, err
}
