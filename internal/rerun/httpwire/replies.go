package httpwire

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// A rerun must pass a reply through a proxy that is not there. This file learns what the proxy does from one recorded reply,
// as it was sent and as it was passed on, and makes the same edits to another.
//
// Each function also reports whether the result is shown: whether the recording is evidence for it. It is not if the new reply
// differs in something that the proxy changed, since the edit may depend on that.

// ReplyOrHead returns the reply in b, or only its head if it has not ended. It returns nil if even that is not whole.
func ReplyOrHead(b []byte, method string) *Message {
	if m, whole := ParseReply(b, method, true); whole {
		return m
	}
	if r, size := head(b, method); size > 0 {
		return &Message{Status: r.Status, Version: r.Proto, Header: r.Header}
	}
	return nil
}

// Code is the number in a reply's status.
func (m *Message) Code() string {
	code, _, _ := strings.Cut(m.Status, " ")
	return code
}

// isOfTransfer reports whether a header says how or when one reply was carried. A rerun passes a body on as the server wrote it.
func isOfTransfer(name string) bool {
	return slices.Contains([]string{"connection", "content-encoding", "content-length", "date", "keep-alive", "transfer-encoding"}, strings.ToLower(name))
}

// edits returns the headers that a proxy added or changed, with their new values, and those that it removed, with none.
func edits(sent, passed http.Header) http.Header {
	all := http.Header{}
	for _, header := range []http.Header{sent, passed} {
		for name := range header {
			if !isOfTransfer(name) && !slices.Equal(sent[name], passed[name]) {
				all[name] = passed[name]
			}
		}
	}
	return all
}

// ApplyToReply is Apply for a Rewrite of a reply.
func (r Rewrite) ApplyToReply(m *Message) (passed *Message, shown bool) {
	passed, shown = &Message{Status: m.Status, Version: m.Version, Header: m.Header.Clone(), Body: m.Body}, true
	for name, values := range edits(r.Sent.Header, r.Passed.Header) {
		if passed.Header[name] = values; values == nil {
			delete(passed.Header, name)
		} else if !slices.Equal(m.Header[name], r.Sent.Header[name]) {
			shown = false
		}
	}
	const encoding = "Content-Encoding"
	inOneForm := r.Sent.Body != nil && r.Passed.Body != nil && r.Sent.Header.Get(encoding) == r.Passed.Header.Get(encoding)
	if r.Sent.Code() == r.Passed.Code() && (!inOneForm || bytes.Equal(r.Sent.Body, r.Passed.Body)) {
		return passed, shown
	}
	// The proxy gave a reply of its own, such as a page for an error.
	if m.Code() == r.Sent.Code() && m.Body != nil && r.Passed.Body != nil && bytes.Equal(m.Body, r.Sent.Body) {
		return r.Passed, shown
	}
	return passed, false
}

// RepliesAlike reports whether the proxy made the same edits to the headers of two replies.
func (r Rewrite) RepliesAlike(other Rewrite) bool {
	return maps.EqualFunc(edits(r.Sent.Header, r.Passed.Header), edits(other.Sent.Header, other.Passed.Header), slices.Equal)
}

func (f *Frame) header() http.Header {
	header := http.Header{}
	for _, field := range f.Fields {
		if !field.IsPseudo() {
			header[field.Name] = append(header[field.Name], field.Value)
		}
	}
	return header
}

// RewriteFields is ApplyToReply for a block of HTTP/2 headers, given a recorded one as it was sent and as it was passed on.
func RewriteFields(sent, passed, f *Frame) (rewritten *Frame, shown bool) {
	rewritten, shown = new(*f), true
	rewritten.Fields = slices.Clone(f.Fields)
	was, is := sent.header(), f.header()
	changed := edits(was, passed.header())
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		// A field that one side seems to lack may be among those that could not be decompressed.
		if changed[name] == nil && passed.Unknown > 0 || was[name] == nil && is[name] != nil && sent.Unknown > 0 {
			continue
		}
		shown = shown && (changed[name] == nil || slices.Equal(was[name], is[name]))
		rewritten.Fields = slices.DeleteFunc(rewritten.Fields, func(field hpack.HeaderField) bool { return field.Name == name })
		for _, value := range changed[name] {
			rewritten.Fields = append(rewritten.Fields, hpack.HeaderField{Name: name, Value: value})
		}
	}
	missing := sent.Unknown
	for _, field := range sent.Fields {
		if !slices.ContainsFunc(passed.Fields, func(other hpack.HeaderField) bool { return other.Name == field.Name }) {
			missing++
		}
	}
	return rewritten, shown && passed.Unknown <= missing
}
