package rpc

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/port"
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
	path            string                 // method, which this does not cut short
	metadata        atomic.Pointer[[]byte] // of the call, until it has a message to be shown with

	lastSent, lastDelivered Message
	tags                    tags

	once, repeat bool   // a request cannot be handed over twice; a fault wants the last one to be
	refusal      error  // why an HTTP request was not delivered
	opened       bool   // Open has been asked
	repeated     firing // the fault that set repeat

	replyBy  atomic.Pointer[time.Time]
	timeouts timeouts
	host     Host
	head     head
	caller   caller
	behind   behind
	queue    queue
	body     incoming
}

// GRPC begins the gRPC call that has an HTTP/2 stream id.
func (s *Socket) GRPC(side Side, id uint32, method string) *Stream {
	if s == nil || !s.mayNumber() {
		return nil
	}
	return &Stream{socket: s, id: id, side: side, path: method, method: method[:min(len(method), maxMethod)]}
}

// Number gives a gRPC client's call its stream id, which it lacks when its head is made.
func (s *Stream) Number(id uint32) {
	if s != nil {
		s.id = id
	}
}

// Trace gives the call the service's own trace context, which is shown with each of its messages.
func (s *Stream) Trace(traceparent string) {
	if s != nil {
		s.traceparent = traceparent
	}
}

// Metadata gives the call its client's metadata, as AppendField writes it. That is shown at once, and again with its first request.
func (s *Stream) Metadata(lines []byte) {
	if s != nil {
		s.metadata.Store(&lines)
		s.ShowOpening(Client, lines)
	}
}

// ShowOpening shows the metadata that one side sends ahead of its messages, of which there may be none.
func (s *Stream) ShowOpening(from Side, lines []byte) {
	m := Message{stream: s}
	if s != nil && from == s.side {
		m.traits = abi.Outgoing
	}
	m.show(abi.MetadataOf, lines[:min(len(lines), port.MaxPayload)])
}

// Sent returns the latest message that left, if any.
func (s *Stream) Sent() Message {
	if s == nil {
		return Message{}
	}
	return s.lastSent
}

// Delivered returns the latest message that arrived, if any.
func (s *Stream) Delivered() Message {
	if s == nil {
		return Message{}
	}
	return s.lastDelivered
}

// begin returns the Message of an event, and shows what the event itself could not.
func (s *Stream) begin(event uint64, traits abi.PartTraits, body []byte) Message {
	m := Message{event, s, traits | abi.Sized}
	if len(body) > port.MaxPayload {
		m.Show(body[port.MaxPayload:])
	}
	if s.traceparent != "" {
		m.showTrace(s.traceparent)
	}
	if isReply := (traits&abi.Outgoing != 0) == (s.side == Server); isReply || s.metadata.Load() == nil {
		return m
	}
	if lines := s.metadata.Swap(nil); lines != nil {
		m.ShowMetadata(*lines)
	}
	return m
}

// Send notes the next message that leaves. It comes before the write that carries the message.
func (s *Stream) Send(body []byte) Message {
	if s == nil {
		return Message{}
	}
	s.sent++
	return s.send(s.sent-1, body)
}

// Deliver notes the next message that arrives. It is called by the goroutine that will hand the
// message to the application, so that when a fault holds the message, nothing else waits.
//
// A client gives up on a late reply when ctx ends, and the reply is then never delivered. A
// server gets a late request regardless, as it would from a slow network, unless it has closed to it.
func (s *Stream) Deliver(ctx context.Context, body []byte) (Message, error) {
	if s == nil {
		return Message{}, nil
	}
	s.delivered++
	m, err := s.deliver(ctx, s.delivered-1, body)
	if _, lost := err.(loss); lost && s.side == Server && !s.opened { // the call was lost whole, so a draining server does not wait for it
		return m, s.sufferWhile(ctx, s.socket.serving.goAway.Context(), err)
	}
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
	if s != nil && s.sendsStatus(code) {
		s.send(statusPlace, []byte(code+": "+text))
	}
}

func (s *Stream) sendsStatus(code string) bool { return code != statusOK || s.sent == 0 }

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
	switch {
	case place == statusPlace:
		m.tag = s.tags.status
	case op == abi.OpSend:
		m.tag = s.tags.own
		if s.tags.withheld {
			m.flags |= abi.Withheld
		}
	default:
		m.tag, m.signed = s.tags.peer, s.tags.signed
	}
	if op == abi.OpSend {
		m.requester = s.requester(m.tag)
	}
	return m
}

func (s *Stream) send(place uint32, body []byte) Message {
	event, _ := s.socket.tell(s.message(abi.OpSend, place, body))
	s.lastSent = s.begin(event, abi.Outgoing, body)
	return s.lastSent
}

func (s *Stream) deliver(ctx context.Context, place uint32, body []byte) (Message, error) {
	m := s.message(abi.OpDeliver, place, body)
	if s.once {
		m.flags |= abi.Once
	}
	if s.opened && place == 0 {
		m.flags |= abi.Opening
	}
	if place == 0 && s.followsHead() {
		m.flags |= abi.AfterHead
		if err := s.holdBehindHead(ctx); err != nil {
			return Message{}, err
		}
	}
	for ; ; m.flags |= abi.Collect {
		event, f := s.socket.tell(m)
		switch code, left := abi.SplitVerdict(f.verdict); {
		case event != 0:
			s.lastDelivered = s.begin(event, 0, body)
			return s.lastDelivered, nil
		case f.verdict >= 0:
			if err := s.hold(ctx, f, m.flags&abi.Collect != 0); err != nil {
				return Message{}, err
			}
		case code == abi.Refused:
			return Message{}, ErrRefused
		case code == abi.Repeated:
			s.repeat, s.repeated = true, f
		default:
			return Message{}, loss{f.event, time.Duration(left)}
		}
	}
}
