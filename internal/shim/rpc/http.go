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
	if stream != nil && side == Server {
		stream.host = (*http2Host)(stream)
	}
	return stream
}

func (s *Socket) http(side Side, id uint32, method string, u *url.URL) *Stream {
	return s.GRPC(side, httpStream|id, cmp.Or(method, "GET")+" "+cmp.Or(escapedPath(u), "/"))
}

// escapedPath is u.EscapedPath, which has a preemption check for each byte. Most paths need no escaping.
func escapedPath(u *url.URL) string {
	for i := range len(u.Path) {
		if c := u.Path[i]; (c|0x20)-'a' >= 26 && c-'-' > '9'-'-' && c != '_' { // '-', '.' and '/' come just before the digits
			return u.EscapedPath()
		}
	}
	if u.RawPath != "" {
		return u.EscapedPath()
	}
	return u.Path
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
	m := head.withBody(s.Send(head.text))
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
	m, s.refusal = s.deliver(context.Background(), 0, head.text) // only a client gives up
	s.expectBody(ctx)
	return head.withBody(m)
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
	head := replyHead(status, header)
	defer heads.Put(head)
	m := head.withBody(s.Send(head.text))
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
	head := replyHead(status, header)
	defer heads.Put(head)
	m, err := s.Deliver(ctx, head.text)
	s.replyBy.Store(&never) // that timeout is only for the head
	s.expectBody(ctx)
	return head.withBody(m), err
}

// withBody adds what the head says of the body that follows it.
func (h *spelledHead) withBody(m Message) Message {
	if !h.sized {
		m.traits &^= abi.Sized
	}
	switch {
	case h.each == 0:
		m.traits |= h.whole
	case h.whole == 0:
		m.traits |= abi.Enveloped | h.each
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

// A spelledHead is a message's head, much as HTTP/1 would write it. It comes from heads.
type spelledHead struct {
	text        []byte
	traceparent string

	sized       bool
	whole, each abi.PartTraits // the encodings of the body, and of each message in it
}

var heads = sync.Pool{New: func() any { return new(spelledHead) }}

func newHead() *spelledHead {
	h := heads.Get().(*spelledHead)
	h.text, h.traceparent, h.sized, h.whole, h.each = h.text[:0], "", false, 0, 0
	return h
}

func (s *Stream) requestHead(u *url.URL, host string, header map[string][]string) *spelledHead {
	h := newHead()
	h.text = append(h.text, s.path...)
	if u.RawQuery != "" {
		h.text = append(append(h.text, '?'), u.RawQuery...)
	}
	h.text = append(h.text, '\n')
	if host = cmp.Or(host, u.Host); host != "" {
		h.text = AppendField(h.text, "Host", host)
	}
	h.addFields(header)
	s.Trace(h.traceparent)
	return h
}

func replyHead(status int, header map[string][]string) *spelledHead {
	h := newHead()
	h.text = append(strconv.AppendInt(h.text, int64(status), 10), '\n')
	h.addFields(header)
	return h
}

// addFields ends the head. It notes the fields that matter as they pass, which costs less than looking each up.
func (h *spelledHead) addFields(header map[string][]string) {
	text := h.text
	for name, values := range header {
		if len(values) == 0 {
			continue
		}
		for _, value := range values {
			text = AppendField(text, name, value)
		}
		switch name {
		case "Traceparent":
			h.traceparent = values[0]
		case "Content-Length":
			h.sized = true
		case "Content-Encoding":
			h.whole = encoding(values)
		case "Grpc-Encoding", "Connect-Content-Encoding":
			h.each |= encoding(values)
		case "Content-Type":
			if strings.HasPrefix(values[0], "application/grpc-web-text") {
				h.each |= abi.Base64
			}
		}
	}
	h.text = append(text, '\n')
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
