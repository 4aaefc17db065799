// Package framed carries unary Connect calls on connections that have left HTTP.
//
// Nodes make many small calls, and net/http passes each through five goroutines. Here the caller's goroutine writes
// the request and reads the answer, and one goroutine serves each connection. A connection carries one call at a time.
// So a log never queues behind a checkpoint, and a call that is given up takes its connection with it.
//
//	request  | len(procedure):8 | len(message):32 | procedure | message |
//	answer   | 0:8              | len(message):32 | message |
//	error    | Connect's code:8 | len(text):32    | text |
//
// Numbers are big-endian, and messages are protocol buffers.
package framed

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/store/api"
)

const headerSize = 5

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func release(buffer *[]byte) {
	if cap(*buffer) <= 2*api.BatchBytes {
		buffers.Put(buffer)
	}
}

// writeFrame writes a frame with one call. Its message is the text, unless that is a procedure and m follows it.
func writeFrame(w io.Writer, first byte, text string, m proto.Message) (err error) {
	buffer := buffers.Get().(*[]byte)
	defer release(buffer)
	frame, size := append(append((*buffer)[:0], first, 0, 0, 0, 0), text...), len(text)
	if m != nil {
		if frame, err = (proto.MarshalOptions{}).MarshalAppend(frame, m); err != nil {
			return err
		}
		size = len(frame) - headerSize - len(text)
	}
	binary.BigEndian.PutUint32(frame[1:], uint32(size))
	*buffer = frame
	_, err = w.Write(frame)
	return err
}

func readHeader(r io.Reader) (first byte, size int, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, 0, err
	}
	size = int(binary.BigEndian.Uint32(header[1:]))
	if size > api.MaxMessage {
		return 0, 0, fmt.Errorf("the message is of %d bytes, and may be of %d at most", size, api.MaxMessage)
	}
	return header[0], size, nil
}

// readBytes passes the next bytes to use, which must not keep them.
func readBytes(r io.Reader, size int, use func([]byte)) error {
	buffer := buffers.Get().(*[]byte)
	defer release(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	if _, err := io.ReadFull(r, *buffer); err != nil {
		return err
	}
	use(*buffer)
	return nil
}
