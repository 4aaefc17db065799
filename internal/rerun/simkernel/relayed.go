package simkernel

import (
	"slices"
	"strings"

	"golang.org/x/net/http2"

	"reprise.dev/reprise/internal/rerun/httpwire"
)

// This file rewrites a reply as its proxy rewrote a recorded one.

const (
	mayRetry      = "it was taken to pass on a server's error, and not to try again; the recording does not show which it does"
	rewrittenAnew = "a reply was rewritten as a recorded one had been, though the recording does not show that this proxy treats the two alike"
)

// learnReply finds the reply as the server wrote it, and as the client read it.
func (h *hop) learnReply() {
	if h.reply == nil {
		return
	}
	var written []byte
	for _, write := range h.reply.Asks {
		written = append(written, h.server.Opening.Life.Said[write.Seq]...)
	}
	sent, passed := httpwire.ReplyOrHead(written, h.Sent.Method), httpwire.ReplyOrHead(h.client.Heard(), h.Sent.Method)
	if sent != nil && passed != nil {
		h.back = &httpwire.Rewrite{Sent: sent, Passed: passed}
	}
}

// showsReply reports whether the client's reply is known to have been the server's.
func (h *hop) showsReply() bool { return h.back != nil && !h.retried }

// rewriteReply returns a reply, or its head, as the proxy gives it to the client. It runs between waves.
func (t *talk) rewriteReply(reply *httpwire.Message, like *hop, now int64) *httpwire.Message {
	route := []*hop{like}
	if t.with != nil {
		route = t.with.proxy.byRoute[like.Sent.Route()]
	}
	hasStatus := func(h *hop) bool { return h.showsReply() && h.back.Sent.Code() == reply.Code() }
	example := like
	if !hasStatus(like) {
		example = nearestHop(route, now, hasStatus)
	}
	if example == nil {
		if strings.HasPrefix(reply.Code(), "5") {
			t.guessAtProxy(mayRetry, now)
		}
		example = nearestHop(route, now, (*hop).showsReply)
	}
	if example == nil {
		return reply
	}
	passed, shown := example.back.ApplyToReply(reply)
	differs := func(h *hop) bool { return hasStatus(h) && !example.back.RepliesAlike(*h.back) }
	if !shown || (example != like || !t.repeats) && slices.ContainsFunc(route, differs) {
		t.guessAtProxy(rewrittenAnew, now)
	}
	return passed
}

// failureIn returns the status in a reply's first block of headers, if a proxy may try again after it. Otherwise it returns "".
func failureIn(f *httpwire.Frame) string {
	const unavailable = "14"
	if status := f.Field(":status"); strings.HasPrefix(status, "5") || f.Field("grpc-status") == unavailable {
		return status
	}
	return ""
}

// replyHeads returns the reply's first block of headers as the server wrote it and as the client read it, or else two nils.
func (c *relayedCall) replyHeads() (sent, passed *httpwire.Frame) {
	written, read := c.server.writtenOf[c.server.id], c.client.readOf[c.client.id]
	if c.retried || len(written) == 0 || len(read) == 0 || written[0].Type != http2.FrameHeaders || read[0].Type != http2.FrameHeaders {
		return nil, nil
	}
	return &written[0].Frame, &read[0].Frame
}

// rewriteReply is that of a talk, for a block of headers on its way to the client's end of a stream.
func (e *streamEnd) rewriteReply(f *httpwire.Frame, now int64) *httpwire.Frame {
	if f.Field(":status") == "" { // trailers
		return f
	}
	passedOn := func(c *relayedCall) bool {
		sent, _ := c.replyHeads()
		return sent != nil && failureIn(sent) == failureIn(f)
	}
	if status := failureIn(f); status != "" {
		if _, known := e.proxy.failures[status]; !known {
			e.proxy.failures[status] = slices.ContainsFunc(e.proxy.calls, passedOn)
		}
		if !e.proxy.failures[status] {
			e.talk.guessAtProxy(mayRetry, now)
		}
	}
	sent, passed := e.like.replyHeads()
	if sent == nil {
		return f
	}
	rewritten, shown := httpwire.RewriteFields(sent, passed, f)
	differs := func(other *relayedCall) bool {
		sent, passed := other.replyHeads()
		if sent == nil {
			return false
		}
		otherwise, _ := httpwire.RewriteFields(sent, passed, f)
		return !slices.Equal(rewritten.Fields, otherwise.Fields)
	}
	if calls := e.proxy.calls; !shown || e.isNew && (differs(calls[0]) || differs(calls[len(calls)-1])) {
		e.talk.guessAtProxy(rewrittenAnew, now)
	}
	return rewritten
}
