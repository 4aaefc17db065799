package inspect

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"

	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// This file looks for a search's text beneath encodings, and accounts for the bytes in which it is not found.

// A rawStream is one direction of a connection that carries no RPC messages, within one segment. It is judged as
// a whole, at the segment's end: only then is it known whether its binary bytes were all WebSocket's framing.
type rawStream struct {
	frames         decode.WebSocket
	tail           tail // of the frames' payloads
	opaquePayloads bool
	opaqueMessage  bool // some bytes of a store's unfinished message may not be plain

	uncovered [len(reasons)]eventRange // its own bytes, by why they are not covered
	// revocable has some more of those events, which a session from an earlier segment may yet decode.
	revocable map[uint64]Reason
	early     *Wire // its connection, if any of those was early
}

// An eventRange counts some events of a process.
type eventRange struct {
	first, last uint64
	count       int
}

func (r *eventRange) add(more eventRange) {
	if r.count == 0 {
		*r = more
	} else if more.count > 0 {
		*r = eventRange{min(r.first, more.first), max(r.last, more.last), r.count + more.count}
	}
}

// rawStream returns nil for output, datagrams and RPC messages.
func (s *segmentSearch) rawStream(u *eventContent) *rawStream {
	c, ok := u.channel()
	isTunnel := bytes.HasPrefix(u.record.Data, []byte("CONNECT ")) // that is how HTTP/2 carries WebSocket
	if !ok || u.head == 0 && u.record.Conn == 0 || u.head != 0 && !isTunnel {
		return nil
	}
	stream := s.streams[c]
	if stream != nil {
		return stream
	}
	stream = &rawStream{revocable: map[uint64]Reason{}}
	s.streams[c] = stream
	if u.head == 0 {
		descriptor := channel{kind: c.kind, fd: c.fd}
		if closed := s.lastStream[descriptor]; closed != nil {
			closed.frames.Close()
		}
		s.lastStream[descriptor] = stream
	}
	return stream
}

// payloads reads the stream's next eventContent as WebSocket frames.
func (stream *rawStream) payloads(u *eventContent) []byte {
	said := u.said
	if u.head != 0 && !u.part {
		_, said, _ = bytes.Cut(said, []byte("\n\n"))
	}
	return stream.frames.Unframe(said)
}

// unframe reads an eventContent as WebSocket frames. If the text then ends in their payloads, it returns an eventContent of those.
func (f *finder) unframe(stream *rawStream, u *eventContent) *eventContent {
	plain, before := stream.payloads(u), stream.tail.bytes
	stream.tail = stream.tail.then(plain, f.text)
	at := bytes.Index(plain, f.text)
	if at < 0 && !completes(before, plain, f.text) {
		result := f.scanner.Scan(plain)
		stream.opaquePayloads = stream.opaquePayloads || reasonOf(result, f.decoded) != covered
		if result.Excerpt == nil {
			return nil
		}
		found := u.clone()
		found.decoded = result
		return found
	}
	const context = 8 << 10 // a result is kept until the search ends, and may have been inflated
	found := u.clone()
	found.said = bytes.Clone(plain[max(0, at-context):min(len(plain), max(0, at)+len(f.text)+context)])
	if at < 0 {
		found.before = before
	}
	return found
}

// verdict returns the stream's events that are not covered, and why. All are if they were whole frames with plain payloads.
func (stream *rawStream) verdict() (reason Reason, events eventRange) {
	uncovered := stream.uncovered
	for seq, why := range stream.revocable {
		uncovered[why].add(eventRange{seq, seq, 1})
	}
	for why, some := range uncovered {
		if events.add(some); some.count > 0 {
			reason = cmp.Or(reason, Reason(why)) // the more specific reasons come first
		}
	}
	switch {
	case stream.frames.Whole() && !stream.opaquePayloads:
		return covered, eventRange{}
	case stream.frames.Recognized() && reason == binaryData:
		return partlyReadWebSocket, events
	}
	return reason, events
}

func (stream *rawStream) finish(t *tally, p *window.Process) {
	reason, events := stream.verdict()
	t.add(reason, p.Event(events.first), events.count)
}

// reveal looks beneath the encodings of an eventContent that lacks the text as it is, and of its operations' words. If the text
// is not there either, it returns why the eventContent is not shown to be plain. Before is the last bytes on its channel. The stream may be nil.
func (f *finder) reveal(u *eventContent, stream *rawStream, words protocols.Decoded, before []byte, typed bool) (found bool, reason Reason) {
	found, reason = f.revealInBytes(u, typed)
	switch {
	case found || !IsRaw(&u.record) || len(u.said) == 0:
	case completes(words.Before, words.Text, f.text):
		u.operations = words
		return true, covered
	case f.value != nil && f.value.In(&words, before, u.said):
		u.operations, u.untyped, u.decoded = words, true, decode.Result{Excerpt: f.text, Encodings: []string{"binary"}}
		return true, covered
	case words.Whole:
		// Binary framing hides nothing, so the words decide. They come with the message's last bytes.
		wasOpaque := stream == nil || stream.opaqueMessage
		if stream != nil {
			stream.opaqueMessage = reason != covered || wasOpaque && len(words.Text) == 0
		}
		if reason == covered && !wasOpaque {
			break
		}
		result := f.scanner.Scan(words.Text)
		if result.Excerpt == nil {
			// A short binary value passes for an id in base64, and may be protobuf.
			result.Protobuf = result.Protobuf || words.Protocol == protocols.MongoDB && bytes.Contains(words.Text, []byte(`"subType":"00"`))
			return false, reasonOf(result, f.decoded)
		}
		u.operations, u.decoded = words, result
		return true, covered
	case words.Protocol != "" && reason == binaryData:
		return false, undecodedStore
	}
	return found, reason
}

func (f *finder) revealInBytes(u *eventContent, typed bool) (found bool, reason Reason) {
	var head []byte
	body := u.said
	if isHTTP(&u.record) && !u.part {
		head, body, _ = bytes.Cut(u.said, []byte("\n\n"))
	}
	for _, section := range [][]byte{head, body, u.metadata} {
		result := f.scanner.Scan(section)
		if result.Excerpt != nil {
			u.decoded = result
			return true, covered
		}
		if result.Protobuf && u.head == 0 {
			reason = binaryData // a few bytes from the middle of a stream may parse as protobuf by chance
		}
		reason = cmp.Or(reason, reasonOf(result, f.decoded && !typed))
	}
	switch {
	case len(body) == 0 && u.record.Kind == abi.Deliver && !bytes.HasPrefix(u.record.Data, []byte("HEAD ")) && announcesBinaryBody(head):
		reason = unreadBody
	case reason != binaryData || u.head != 0 || u.record.Kind == abi.Output:
	case decode.IsTLS(body):
		reason = encrypted
	case decode.HasHTTP2Header(body):
		reason = compressedHeaders
	}
	return false, reason
}

// account notes an eventContent in which the text was not found. The stream is nil if it has none.
func (f *finder) account(search *segmentSearch, u *eventContent, stream *rawStream, reason Reason) {
	const mostRevocable = heldOfSegment / heldOverhead
	seq := u.record.Seq
	beganEarlier := u.head != 0 && u.head < u.segment.First && (reason != covered || search.unreadable[u.head])
	mayBeValue := u.early != nil && reason != covered && f.value != nil
	if f.seams == nil && (beganEarlier || mayBeValue || u.operations.NeedsEarlier || reason == undecodedStore) {
		search.unsure = append(search.unsure, seq)
	}
	switch {
	case reason == covered:
	case stream == nil:
		f.q.tally.add(reason, u.segment.Process.Event(seq), 1)
	case (u.early != nil || reason == undecodedStore) && len(stream.revocable) < mostRevocable:
		stream.revocable[seq], stream.early = reason, cmp.Or(u.early, stream.early)
	default:
		stream.uncovered[reason].add(eventRange{seq, seq, 1})
	}
}

func reasonOf(result decode.Result, needsNumbers bool) Reason {
	switch {
	case result.Opacity == decode.Binary:
		return binaryData
	case result.Opacity == decode.Armored:
		return armoredData
	case result.Opacity == decode.Listed:
		return listedNumbers
	case result.Protobuf && needsNumbers:
		return protobufNumbers
	}
	return covered
}

var (
	hasBody      = regexp.MustCompile(`\nContent-(Length: [1-9]|Encoding: |Type: )`) // a chunked one has no length
	isEmpty      = regexp.MustCompile(`\nContent-Length: 0`)
	isCompressed = regexp.MustCompile(`\nContent-Encoding: [^i]`) // other than identity
	isTextual    = regexp.MustCompile(`\nContent-Type: (text/|[^\n;]*(json|xml|urlencoded))`)
)

// announcesBinaryBody reports whether an HTTP head has a body that may not be text. If the process does not read a body, it is
// searched only in the connection's bytes; see strays.go.
func announcesBinaryBody(head []byte) bool {
	return hasBody.Match(head) && !isEmpty.Match(head) && (isCompressed.Match(head) || !isTextual.Match(head))
}

// edges holds the last bytes of each channel of a segment, in which an encoded form of the text may have begun.
type edges struct {
	last map[channel][]byte
	// heads are the latest messages. Few have later parts, so the edges of older ones are dropped.
	heads []channel
	// sources has the events that brought each channel's last bytes. It is nil but in a host's search.
	sources map[channel][]source
}

// A source is an event that added so many bytes to a channel.
type source struct {
	time int64
	size int
}

// noteSource adds an eventContent to its channel's sources, and keeps those of the last so many bytes before it.
func (e *edges) noteSource(c channel, u *eventContent, reach int) {
	if e.sources == nil || len(u.said) == 0 {
		return
	}
	all := e.sources[c]
	first := len(all)
	for ; first > 0 && reach > 0; first-- {
		reach -= all[first-1].size
	}
	e.sources[c] = append(slices.Delete(all, 0, first), source{u.record.Time, len(u.said)})
}

// since returns the earliest time at which a text that ends in the latest eventContent can have begun, or 0 if that is not kept.
func (e *edges) since(u *eventContent) int64 {
	c, _ := u.channel()
	if len(e.sources[c]) == 0 {
		return 0
	}
	return e.sources[c][0].time
}

// extend adds an eventContent to its channel, and returns the channel's last bytes before that.
func (e *edges) extend(u *eventContent, reach int) (before []byte, seen bool) {
	const maxHeads = 64
	c, ok := u.channel()
	if !ok || isGRPC(&u.record) && !u.part {
		return nil, true
	}
	before, seen = e.last[c]
	e.noteSource(c, u, reach)
	all := slices.Concat(before, u.said[max(0, len(u.said)-reach):])
	e.last[c] = all[max(0, len(all)-reach):]
	switch {
	case u.part:
		e.heads = slices.DeleteFunc(e.heads, func(head channel) bool { return head == c })
	case u.head != 0:
		e.heads = append(e.heads, c)
	}
	if len(e.heads) > maxHeads {
		delete(e.last, e.heads[0])
		delete(e.sources, e.heads[0])
		e.heads = e.heads[1:]
	}
	return before, seen
}

// revealAcross reports whether an encoded form of the text begins in before and ends in an eventContent.
func (f *finder) revealAcross(before []byte, u *eventContent) bool {
	if len(before) == 0 {
		return false
	}
	both := slices.Concat(before, u.said[:min(len(u.said), f.scanner.Reach())])
	result := f.scanner.Scan(both)
	if result.Excerpt == nil || bytes.Contains(both, f.text) || f.scanner.Scan(before).Excerpt != nil {
		return false
	}
	u.decoded = result
	return true
}
