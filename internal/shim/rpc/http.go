package rpc

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
)

// An HTTP request is one message, and so is its reply. Each is sent and delivered with its
// head, and its body is shown as it passes.
//
// A gRPC message comes later than its stream's head, so matching one with an HTTP message could
// put a delivery before its send. HTTP's stream numbers therefore have this bit set. Beneath it,
// HTTP/2's are odd and HTTP/1's are even, as one connection can carry both in turn.
const httpStream = 1 << 31

// If one end has made an exchange of its own before net/http had the connection, the other end may have counted
// it. That end then counts from one of these, which the other never reaches, so its messages are linked to none.
const unmatchedClient, unmatchedServer = 1 << 29, 1 << 28

// HTTP1 begins the next exchange on the connection.
func (s *Socket) HTTP1(side Side, method string, u *url.URL) *Stream {
	// Clients write a CONNECT by hand, so the two counts would differ. A PRI is no request, but HTTP/2's preface.
	if s == nil || method == "CONNECT" || side == Server && method == "PRI" && u.Path == "*" {
		return nil
	}
	switch {
	case s.requests > 0 || !s.used:
	case side == Client:
		s.requests = unmatchedClient
	case !s.secure: // a TLS server writes its session tickets unasked
		s.requests = unmatchedServer
	}
	s.requests++
	return s.http(side, 2*s.requests, method, u)
}

// HTTP2 begins the exchange that has a stream id.
func (s *Socket) HTTP2(side Side, id uint32, method string, u *url.URL) *Stream {
	if s == nil || id%2 == 0 { // a pushed stream, whose request nobody sent
		return nil
	}
	stream := s.http(side, id, method, u)
	if side == Server {
		stream.host = (*http2Host)(stream)
	}
	return stream
}

func (s *Socket) http(side Side, id uint32, method string, u *url.URL) *Stream {
	return s.GRPC(side, httpStream|id, cmp.Or(method, "GET")+" "+cmp.Or(u.EscapedPath(), "/"))
}

// SendRequest is Send for a request, whose body has a length if that is above 0. It is complete if any body is in memory.
// limit is the peer's on an HTTP/2 header list, or 0.
func (s *Stream) SendRequest(u *url.URL, host string, header map[string][]string, length int64, complete bool, limit uint64) Message {
	if s == nil {
		return Message{}
	}
	s.tags.lasting = !complete || length > shortBody
	s.tags.private = s.socket.untagged.Load() && isPrivate(u.Hostname()) && (host == "" || host == u.Host)
	if s.MayTag() {
		fields := headOf(header)
		fields.Add(":authority", cmp.Or(host, u.Host))
		fields.Add(":path", u.RequestURI())
		s.Begins(fields, limit)
	}
	head := s.requestHead(u, host, header)
	defer heads.Put(head)
	m := withBody(s.Send(*head), header)
	if length > 0 {
		m.traits |= abi.Sized
	}
	return m
}

// DeliverRequest is Deliver for a request. The server must then check Refusal and Repeat.
func (s *Stream) DeliverRequest(ctx context.Context, u *url.URL, host string, header map[string][]string) Message {
	s.Received(takeTag(header, u.RawQuery))
	if s == nil {
		return Message{}
	}
	head := s.requestHead(u, host, header)
	defer heads.Put(head)
	var m Message
	s.caller.waits = ctx
	m, s.refusal = s.deliver(context.Background(), 0, *head) // only a client gives up
	s.expectBody(ctx)
	return withBody(m, header)
}

// SendReply is Send for a reply. It is complete if its handler has returned. limit is as for SendRequest.
func (s *Stream) SendReply(status int, header map[string][]string, complete bool, limit uint64) Message {
	if s == nil {
		return Message{}
	}
	s.tags.lasting = !complete
	if s.MayTag() {
		s.Begins(headOf(header), limit)
	}
	head := newHead(strconv.Itoa(status), "", header)
	defer heads.Put(head)
	m := withBody(s.Send(*head), header)
	if complete {
		m.traits |= abi.Sized
	}
	return m
}

// DeliverReply is Deliver for a reply.
func (s *Stream) DeliverReply(ctx context.Context, status int, header map[string][]string) (Message, error) {
	s.Received(TakeTag(header))
	if s == nil {
		return Message{}, nil
	}
	head := newHead(strconv.Itoa(status), "", header)
	defer heads.Put(head)
	m, err := s.Deliver(ctx, *head)
	s.replyBy.Store(&never) // that timeout is only for the head
	s.expectBody(ctx)
	return withBody(m, header), err
}

// withBody adds what a header says of the body that follows it.
func withBody(m Message, header map[string][]string) Message {
	if len(header["Content-Length"]) == 0 {
		m.traits &^= abi.Sized
	}
	whole := encoding(header["Content-Encoding"])
	each := encoding(header["Grpc-Encoding"]) | encoding(header["Connect-Content-Encoding"])
	if types := header["Content-Type"]; len(types) > 0 && strings.HasPrefix(types[0], "application/grpc-web-text") {
		each |= abi.Base64
	}
	switch {
	case each == 0:
		m.traits |= whole
	case whole == 0:
		m.traits |= abi.Enveloped | each
	default:
		m.traits |= abi.OtherEncoding
	}
	return m
}

func encoding(names []string) abi.PartTraits {
	switch strings.ToLower(strings.Join(names, ",")) {
	case "", "identity":
		return 0
	case "gzip", "x-gzip":
		return abi.Gzip
	case "deflate":
		return abi.Deflate
	case "zstd":
		return abi.Zstd
	}
	return abi.OtherEncoding
}

func (s *Stream) requestHead(u *url.URL, host string, header map[string][]string) *[]byte {
	if values := header["Traceparent"]; len(values) > 0 {
		s.Trace(values[0])
	}
	first := s.path
	if u.RawQuery != "" {
		first += "?" + u.RawQuery
	}
	return newHead(first, cmp.Or(host, u.Host), header)
}

var heads = sync.Pool{New: func() any { return new([]byte) }}

// newHead spells out a message's head, much as HTTP/1 would, in a buffer from heads.
func newHead(first, host string, header map[string][]string) *[]byte {
	head := heads.Get().(*[]byte)
	b := append(append((*head)[:0], first...), '\n')
	if host != "" {
		b = AppendField(b, "Host", host)
	}
	*head = append(appendFields(b, header), '\n')
	return head
}

type upgradeKey struct{}

// WithUpgrade returns the context of an HTTP/1 request that asks to be answered in HTTP/2.
func (s *Stream) WithUpgrade(ctx context.Context) context.Context {
	return context.WithValue(ctx, upgradeKey{}, s)
}

// Upgraded returns the stream of such a request, or nil.
func Upgraded(ctx context.Context) *Stream {
	s, _ := ctx.Value(upgradeKey{}).(*Stream)
	if s != nil {
		s.sent++ // the client has taken "101 Switching Protocols" for the first reply
	}
	return s
}
