package rpc

import (
	"io"
	"strings"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
)

// A Message is a Send or Deliver event, whose body may follow.
type Message struct {
	event  uint64
	stream *Stream
	traits abi.PartTraits
}

// Exists is false of the zero Message.
func (m Message) Exists() bool { return m.event != 0 }

// Show offers the next part of the message's body to whoever is searching a replay. This is not
// an event and keeps nothing, so a body can be of any length and go at its own pace.
func (m Message) Show(part []byte) { m.show(0, part) }

// End says that the body is over, if err is io.EOF.
func (m Message) End(err error) {
	if err == io.EOF && m.traits&abi.Sized == 0 {
		m.traits |= abi.Ended
		m.show(0, nil)
	}
}

// ShowMetadata is Show for lines that AppendField made.
func (m Message) ShowMetadata(lines []byte) { m.show(abi.MetadataOf, lines) }

// ShowTrailer is Show for the fields that follow a body.
func (m Message) ShowTrailer(trailer map[string][]string) {
	if m.Exists() && len(trailer) > 0 {
		m.traits &^= abi.Sized
		m.ShowMetadata(appendFields(nil, trailer))
	}
}

func (m Message) showTrace(traceparent string) {
	m.show(abi.TraceOf, unsafe.Slice(unsafe.StringData(traceparent), len(traceparent)))
}

func (m Message) show(mark uint64, part []byte) {
	if m.stream == nil || len(part) == 0 && m.traits&abi.Ended == 0 {
		return
	}
	s := m.stream
	var flags abi.Flags
	if (m.traits&abi.Outgoing != 0) == (s.side == Server) {
		flags = abi.Reply
	}
	s.socket.showParts(s.id, m.event|mark, m.traits, flags, s.method, part)
}

// showParts asks OpBody at least once, and as often as the length of b needs.
func (s *Socket) showParts(stream uint32, seq uint64, traits abi.PartTraits, flags abi.Flags, method string, b []byte) {
	for more := true; more; more = len(b) > 0 {
		var q port.Message
		q.Op, q.Flags, q.Result, q.Seq, q.Peer, q.Conn = abi.OpBody, flags, int64(traits), seq, s.peer, s.conn
		q.Args[0], q.Args[1] = s.fd, uintptr(uint64(stream)<<32)
		n := min(len(b), port.MaxPayload)
		show(onStack(&q), method, b[:n])
		b = b[n:]
	}
}

// AppendField adds one line of a header.
func AppendField(b []byte, name, value string) []byte {
	b = append(append(b, name...), ": "...)
	if strings.IndexByte(value, '\n') >= 0 {
		value = strings.ReplaceAll(value, "\n", " ")
	}
	return append(append(b, value...), '\n')
}

func appendFields(b []byte, header map[string][]string) []byte {
	for name, values := range header {
		for _, value := range values {
			b = AppendField(b, name, value)
		}
	}
	return b
}

// Tee returns a reader that shows what is read from body.
func (m Message) Tee(body io.Reader) io.Reader {
	if !m.Exists() || body == nil {
		return body
	}
	return &tee{body, m}
}

// TeeBody is Tee for a body that must be closed.
func (m Message) TeeBody(body io.ReadCloser) io.ReadCloser {
	if !m.Exists() || body == nil {
		return body
	}
	return &teeCloser{tee{body, m}, body}
}

type tee struct {
	body    io.Reader
	message Message
}

type teeCloser struct {
	tee
	closer io.Closer
}

func (t *teeCloser) Close() error {
	if b := &t.message.stream.body; b.ctx != nil {
		b.closed.Trip()
	}
	return t.closer.Close()
}

func (t *tee) Read(p []byte) (int, error) {
	n, err := t.body.Read(p)
	n, err = t.message.Pass(p, n, err)
	t.message.End(err)
	return n, err
}
