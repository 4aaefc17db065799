package rpc

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Side is the part that a process plays in an RPC.
type Side bool

// The two sides.
const (
	Client Side = false
	Server Side = true
)

// maxMethod bounds what each message adds to the log, whatever a client asks for.
const maxMethod = 200

// A Stream is one end of one RPC. One goroutine at a time may send, and one deliver.
type Stream struct {
	socket          *Socket
	id              uint32
	side            Side
	method          string
	sent, delivered uint32
	traceparent     string

	once, repeat bool   // a request cannot be handed over twice; a fault wants the last one to be
	refusal      error  // why an HTTP request was not delivered
	opened       bool   // Open has been asked
	repeated     firing // the fault that set repeat

	replyBy  atomic.Pointer[time.Time]
	timeouts timeouts
	queue    queue
}

// GRPC begins the gRPC call that has an HTTP/2 stream id.
func (s *Socket) GRPC(side Side, id uint32, method string) *Stream {
	if s == nil {
		return nil
	}
	return &Stream{socket: s, id: id, side: side, method: method[:min(len(method), maxMethod)]}
}

// Trace gives the call the service's own trace context, which is shown with each of its messages.
func (s *Stream) Trace(traceparent string) {
	if s != nil {
		s.traceparent = traceparent
	}
}

func (s *Stream) traced(event Message) Message {
	if event != 0 && s.traceparent != "" {
		(event | abi.TraceOf).Show(unsafe.Slice(unsafe.StringData(s.traceparent), len(s.traceparent)))
	}
	return event
}

// Send notes the next message that leaves. It comes before the write that carries the message.
func (s *Stream) Send(body []byte) Message {
	if s == nil {
		return 0
	}
	s.sent++
	return s.send(s.sent-1, body)
}

// Deliver notes the next message that arrives. It is called by the goroutine that will hand the
// message to the application, so that when a fault holds the message, nothing else waits.
//
// A client gives up on a late reply when ctx ends, and the reply is then never delivered. A
// server gets a late request regardless, as it would from a slow network.
func (s *Stream) Deliver(ctx context.Context, body []byte) (Message, error) {
	if s == nil {
		return 0, nil
	}
	s.delivered++
	m, err := s.deliver(ctx, s.delivered-1, body)
	return m, s.Suffer(ctx, err)
}

// A gRPC status is a message, unless it is an OK that follows replies: that says nothing more,
// and would double the replies of every unary call. It has a place of its own, because it can
// overtake a reply that was sent and is still waiting for room.
const (
	statusOK    = "OK"
	statusPlace = math.MaxUint32
)

// SendStatus is Send for the status that ends a gRPC call.
func (s *Stream) SendStatus(code, text string) {
	if s != nil && (code != statusOK || s.sent == 0) {
		s.send(statusPlace, []byte(code+": "+text))
	}
}

// DeliverStatus is Deliver for the status that ends a gRPC call.
func (s *Stream) DeliverStatus(ctx context.Context, code, text string) (err error) {
	if s != nil && (code != statusOK || s.delivered == 0) {
		_, err = s.deliver(ctx, statusPlace, []byte(code+": "+text))
	}
	return s.Suffer(ctx, err)
}

func (s *Stream) message(op abi.Op, place uint32, body []byte) message {
	m := message{op: op, stream: uint64(s.id)<<32 | uint64(place), method: s.method, body: body}
	if (op == abi.OpSend) == (s.side == Server) {
		m.flags = abi.Reply
	}
	return m
}

func (s *Stream) send(place uint32, body []byte) Message {
	event, _ := s.socket.tell(s.message(abi.OpSend, place, body))
	return s.traced(event)
}

func (s *Stream) deliver(ctx context.Context, place uint32, body []byte) (Message, error) {
	m := s.message(abi.OpDeliver, place, body)
	if s.once {
		m.flags |= abi.Once
	}
	if s.opened && place == 0 {
		m.flags |= abi.Opening
	}
	for ; ; m.flags |= abi.Collect {
		event, f := s.socket.tell(m)
		switch code, left := abi.SplitVerdict(f.verdict); {
		case event != 0:
			return s.traced(event), nil
		case f.verdict >= 0:
			if err := s.hold(ctx, f, m.flags&abi.Collect != 0); err != nil {
				return 0, err
			}
		case code == abi.Refused:
			return 0, ErrRefused
		case code == abi.Repeated:
			s.repeat, s.repeated = true, f
		default:
			return 0, loss{f.event, time.Duration(left)}
		}
	}
}

// Tee returns a reader that shows what is read from body.
func (m Message) Tee(body io.Reader) io.Reader {
	if m == 0 || body == nil {
		return body
	}
	return &tee{body, m}
}

// TeeBody is Tee for a body that must be closed.
func (m Message) TeeBody(body io.ReadCloser) io.ReadCloser {
	if m == 0 || body == nil {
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
	io.Closer
}

func (t *tee) Read(p []byte) (int, error) {
	n, err := t.body.Read(p)
	if 0 < n && n <= len(p) {
		t.message.Show(p[:n])
	}
	return n, err
}
