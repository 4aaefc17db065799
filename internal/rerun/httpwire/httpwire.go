// Package httpwire reads and writes whole HTTP/1 messages, for a rerun that carries them in place of an outside client or a proxy.
package httpwire

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// A Message is a whole request or reply.
type Message struct {
	Method, Target string // of a request
	Status         string // of a reply, as in "200 OK"
	Version        string
	Header         http.Header
	Body           []byte
}

// Method returns a request's method.
func Method(request []byte) string {
	method, _, _ := bytes.Cut(request, []byte(" "))
	return string(method)
}

// ParseRequest reports false unless b is exactly one request.
func ParseRequest(b []byte) (*Message, bool) {
	reader := bufio.NewReader(bytes.NewReader(b))
	r, err := http.ReadRequest(reader)
	if err != nil {
		return nil, false
	}
	body, err := io.ReadAll(r.Body)
	if _, end := reader.ReadByte(); err != nil || end != io.EOF {
		return nil, false
	}
	if r.Host != "" {
		r.Header.Set("Host", r.Host)
	}
	return &Message{Method: r.Method, Target: r.RequestURI, Version: r.Proto, Header: r.Header, Body: body}, true
}

// ParseReply reports false unless b holds the whole reply to a request. Closed says that no more will come, which ends a body of no stated length.
func ParseReply(b []byte, method string, closed bool) (*Message, bool) {
	reader := bufio.NewReader(bytes.NewReader(b))
	r, err := http.ReadResponse(reader, &http.Request{Method: method})
	for err == nil && r.StatusCode < http.StatusOK {
		r, err = http.ReadResponse(reader, &http.Request{Method: method})
	}
	if err != nil {
		return nil, false
	}
	body, err := io.ReadAll(r.Body)
	if err != nil || !closed && r.Body != http.NoBody && r.ContentLength < 0 && r.TransferEncoding == nil {
		return nil, false
	}
	return &Message{Status: r.Status, Version: r.Proto, Header: r.Header, Body: body}, true
}

// Bytes writes m out, with the length of its body.
func (m *Message) Bytes() []byte {
	var b bytes.Buffer
	if m.Status == "" {
		fmt.Fprintf(&b, "%s %s %s\r\n", m.Method, m.Target, m.Version)
	} else {
		fmt.Fprintf(&b, "%s %s\r\n", m.Version, m.Status)
	}
	header := m.Header.Clone()
	if len(m.Body) > 0 || header.Get("Content-Length") == "" && m.Status != "" {
		header.Set("Content-Length", strconv.Itoa(len(m.Body)))
	}
	_ = header.Write(&b) // a Buffer does not fail
	b.WriteString("\r\n")
	b.Write(m.Body)
	return b.Bytes()
}

// head returns the status line and the headers that a reply begins with, and their size. That is 0 if they are not whole.
func head(b []byte, method string) (*http.Response, int) {
	size := bytes.Index(b, []byte("\r\n\r\n")) + len("\r\n\r\n")
	r, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(b[:min(size, len(b))])), &http.Request{Method: method})
	if err != nil {
		return nil, 0
	}
	return r, size
}

// IsWholeReply is the second result of ParseReply on an open connection. It reads a long body only once that may have ended.
func IsWholeReply(b []byte, method string) bool {
	switch r, size := head(b, method); {
	case size == 0:
		return false
	case r.Body == http.NoBody:
	case r.TransferEncoding == nil && (r.ContentLength < 0 || int64(len(b)-size) < r.ContentLength), r.TransferEncoding != nil && !bytes.HasSuffix(b, []byte("\r\n\r\n")):
		return false
	}
	_, whole := ParseReply(b, method, false)
	return whole
}

// endsByClosing reports whether a reply's body has no stated length.
func endsByClosing(r *http.Response) bool { return r.ContentLength < 0 && r.TransferEncoding == nil }

// RelayedPart returns what a proxy gives its client for the bytes of a reply from an offset on, as AsRelayed does for a whole one.
// It returns nil until the head is whole, and for an interim reply. The head passes through rewrite.
func RelayedPart(reply []byte, from int, rewrite func(head *Message) *Message) []byte {
	r, size := head(reply, http.MethodGet)
	if size == 0 || r.StatusCode < http.StatusOK {
		return nil
	}
	var b bytes.Buffer
	if from == 0 {
		passed := rewrite(&Message{Status: r.Status, Version: r.Proto, Header: r.Header}).AsRelayed()
		if r.ContentLength < 0 {
			passed.Header.Set("Transfer-Encoding", "chunked")
		}
		fmt.Fprintf(&b, "HTTP/1.1 %s\r\n", passed.Status)
		_ = passed.Header.Write(&b) // a Buffer does not fail
		b.WriteString("\r\n")
	}
	if part := reply[max(from, size):]; endsByClosing(r) && len(part) > 0 {
		fmt.Fprintf(&b, "%x\r\n%s\r\n", len(part), part)
	} else {
		b.Write(part)
	}
	return b.Bytes()
}

// RelayedEnd returns what follows the last of those parts.
func RelayedEnd(reply []byte) []byte {
	if r, size := head(reply, http.MethodGet); size > 0 && endsByClosing(r) {
		return []byte("0\r\n\r\n")
	}
	return nil
}
