package rpc

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"sync"
)

// An HTTP request is one message, and so is its reply. Each is sent and delivered with its
// head, and its body is shown as it passes.
//
// A gRPC message comes later than its stream's head, so matching one with an HTTP message could
// put a delivery before its send. HTTP's stream numbers therefore have this bit set. Beneath it,
// HTTP/2's are odd and HTTP/1's are even, as one connection can carry both in turn.
const httpStream = 1 << 31

// HTTP1 begins the next exchange on the connection.
func (s *Socket) HTTP1(side Side, method string, u *url.URL) *Stream {
	if s == nil || method == "CONNECT" { // clients write these by hand, so the two counts would differ
		return nil
	}
	s.requests++
	return s.http(side, 2*s.requests, method, u)
}

// HTTP2 begins the exchange that has a stream id.
func (s *Socket) HTTP2(side Side, id uint32, method string, u *url.URL) *Stream {
	if s == nil || id%2 == 0 { // a pushed stream, whose request nobody sent
		return nil
	}
	return s.http(side, id, method, u)
}

func (s *Socket) http(side Side, id uint32, method string, u *url.URL) *Stream {
	return s.GRPC(side, httpStream|id, cmp.Or(method, "GET")+" "+cmp.Or(u.EscapedPath(), "/"))
}

// SendRequest is Send for a request.
func (s *Stream) SendRequest(u *url.URL, header map[string][]string) Message {
	if s == nil {
		return 0
	}
	head := s.requestHead(u, header)
	defer heads.Put(head)
	return s.Send(*head)
}

// DeliverRequest is Deliver for a request. The server must then heed Refusal and Repeat.
func (s *Stream) DeliverRequest(u *url.URL, header map[string][]string) Message {
	if s == nil {
		return 0
	}
	head := s.requestHead(u, header)
	defer heads.Put(head)
	var m Message
	m, s.refusal = s.deliver(context.Background(), 0, *head) // only a client gives up
	return m
}

// SendReply is Send for a reply.
func (s *Stream) SendReply(status int, header map[string][]string) Message {
	if s == nil {
		return 0
	}
	head := newHead(strconv.Itoa(status), header)
	defer heads.Put(head)
	return s.Send(*head)
}

// DeliverReply is Deliver for a reply.
func (s *Stream) DeliverReply(ctx context.Context, status int, header map[string][]string) (Message, error) {
	if s == nil {
		return 0, nil
	}
	head := newHead(strconv.Itoa(status), header)
	defer heads.Put(head)
	return s.Deliver(ctx, *head)
}

func (s *Stream) requestHead(u *url.URL, header map[string][]string) *[]byte {
	if values := header["Traceparent"]; len(values) > 0 {
		s.Trace(values[0])
	}
	if u.RawQuery == "" {
		return newHead(s.method, header)
	}
	return newHead(s.method+"?"+u.RawQuery, header)
}

var heads = sync.Pool{New: func() any { return new([]byte) }}

// newHead spells out a message's head, much as HTTP/1 would, in a buffer from heads.
func newHead(first string, header map[string][]string) *[]byte {
	head := heads.Get().(*[]byte)
	b := append(append((*head)[:0], first...), '\n')
	for name, values := range header {
		for _, value := range values {
			b = append(append(b, name...), ": "...)
			b = append(append(b, value...), '\n')
		}
	}
	*head = append(b, '\n')
	return head
}
