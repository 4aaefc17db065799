package incident

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// This file plays the parts of outside clients and servers, from their messages as "reprise find" shows them.

var escapedByte = regexp.MustCompile(`\\x[89a-f][0-9a-f]`)

// parse returns a request or a reply. Its body has been decompressed.
func parse(text string) (*httpwire.Message, bool) {
	head, body, _ := strings.Cut(text, "\n\n")
	lines := strings.Split(strings.TrimRight(head, "\n"), "\n")
	m := &httpwire.Message{Version: "HTTP/1.1", Header: http.Header{}}
	for _, line := range lines[1:] {
		name, value, _ := strings.Cut(line, ":")
		m.Header.Add(name, strings.TrimSpace(value))
	}
	if m.Header.Get("Content-Length") != strconv.Itoa(len(body)) {
		body = escapedByte.ReplaceAllStringFunc(body, func(escape string) string {
			b, _ := strconv.ParseUint(escape[2:], 16, 8) // it is hexadecimal
			return string([]byte{byte(b)})
		})
	}
	for _, name := range []string{"Content-Length", "Content-Encoding", "Transfer-Encoding", "Expect", "Reprise-Tag"} {
		m.Header.Del(name)
	}
	m.Body = []byte(body)
	if code := statusOf(text); code != 0 {
		m.Status = strconv.Itoa(code) + " " + http.StatusText(code)
		return m, true
	}
	if m.Header.Get("Host") == "" {
		m.Header.Set("Host", "localhost")
	}
	m.Method, m.Target, _ = strings.Cut(lines[0], " ")
	_, ok := httpwire.ParseRequest(m.Bytes())
	return m, ok
}

// statusOf returns that of a reply, or 0.
func statusOf(text string) int {
	code, _ := strconv.Atoi(text[:min(len(text), 3)]) // a request begins with letters
	return code
}

var token = regexp.MustCompile(`[\w-]+`)

// isID reports whether a word of a reply may be an id.
func (inc *Incident) isID(word string) bool {
	const shortest = 3
	return strings.ContainsAny(word, "0123456789") && (len(word) >= shortest || slices.Contains(token.FindAllString(inc.About, -1), word))
}

// placesOfIDs returns the parts of a reply that may give a client an id: its cookies' values, its Location and its body.
func placesOfIDs(reply *httpwire.Message) [3]string {
	var cookies []string
	for _, line := range reply.Header.Values("Set-Cookie") {
		cookie, _, _ := strings.Cut(line, ";")
		cookies = append(cookies, cookie)
	}
	slices.Sort(cookies)
	return [3]string{strings.Join(cookies, ";"), reply.Header.Get("Location"), string(reply.Body)}
}

// words returns the bytes of one of the incident's requests. If it names an id that an earlier reply had made up, it names this run's instead.
func (inc *Incident) words(request int, replies []*httpwire.Message) []byte {
	renamed, asked := map[string]string{}, map[string]bool{}
	for i, earlier := range inc.Requests[:request] {
		for _, word := range token.FindAllString(earlier.Text, -1) {
			asked[word] = true
		}
		if replies[i] == nil || earlier.Reply == "" || earlier.Answered > inc.Requests[request].Arrived {
			continue
		}
		recorded, _ := parse(earlier.Reply)
		now := placesOfIDs(replies[i])
		for place, text := range placesOfIDs(recorded) {
			was, is := token.FindAllString(text, -1), token.FindAllString(now[place], -1)
			for j, word := range was {
				if len(was) == len(is) && inc.isID(word) && !asked[word] {
					renamed[word] = is[j]
				}
			}
		}
	}
	r := &inc.Requests[request]
	m, _ := parse(token.ReplaceAllStringFunc(r.Text, func(word string) string {
		if other, ok := renamed[word]; ok {
			return other
		}
		return word
	}))
	r.encode(m)
	return m.Bytes()
}

var encodingLine = regexp.MustCompile(`(?im)^content-encoding: *(.*)$`)

// encodingsOf returns the values of a message's Content-Encoding.
func encodingsOf(text string) (all []string) {
	head, _, _ := strings.Cut(text, "\n\n")
	for _, line := range encodingLine.FindAllStringSubmatch(head, -1) {
		all = append(all, line[1])
	}
	return all
}

// lockedBy returns the cipher of a request's Encoded, whose key follows from its plain body. So whoever replaces a password there by
// hand leaves no copy of the old one that can be read.
func lockedBy(body []byte) (_ cipher.AEAD, nonce []byte) {
	key := sha256.Sum256(body)
	block, _ := aes.NewCipher(key[:]) // the size is right
	lock, _ := cipher.NewGCM(block)   // and so is that of its blocks
	return lock, make([]byte, lock.NonceSize())
}

func (r *Request) keepEncoded(body []byte) {
	m, _ := parse(r.Text)
	lock, nonce := lockedBy(m.Body)
	r.Encoded = lock.Seal(nil, nonce, body, nil)
}

// encode gives the request, as it is about to be sent, the encoding that it had. A body that has been edited, or names a new id, is
// compressed afresh, or else sent plain.
func (r *Request) encode(m *httpwire.Message) {
	if len(r.Encoded) == 0 {
		return
	}
	lock, nonce := lockedBy(m.Body)
	encodings := encodingsOf(r.Text)
	switch recorded, err := lock.Open(nil, nonce, r.Encoded, nil); {
	case err == nil:
		m.Body = recorded
	case slices.Equal(encodings, []string{"gzip"}):
		var b bytes.Buffer
		z := gzip.NewWriter(&b)
		_, _ = z.Write(m.Body) // a Buffer does not fail
		_ = z.Close()
		m.Body = b.Bytes()
	default:
		return
	}
	m.Header["Content-Encoding"] = encodings
}

// A stub gives the recorded replies of one server. It is a simkernel.Copy.
// Invariant: a reply is a guess unless the server has had just those requests that may change it which it had had in the recording.
type stub struct {
	calls   []Call
	hasMade []bool
	remedy  string
	// ignoresValues says that only the names of headers count. Seen has the values of those that were not as recorded.
	ignoresValues bool
	seen          map[string]bool
}

func (inc *Incident) newStub(calls []Call, remedy string) *stub {
	// An older file's baseline does not say which values differ in every run.
	return &stub{calls: calls, hasMade: make([]bool, len(calls)), remedy: remedy, ignoresValues: inc.lacksMachine(), seen: map[string]bool{}}
}

func (*stub) CatchUp()                       {}
func (*stub) Next() int64                    { return math.MaxInt64 }
func (*stub) Advance(int64) bool             { return true }
func (*stub) MovedWrite(int64) (int64, bool) { return 0, false }

func (s *stub) Attach(_ *window.Process, _ *baseline.Opening, deliver func(simkernel.Reply)) simkernel.Line {
	return &stubLine{stub: s, deliver: deliver}
}

// clockReading matches what differs between two runs of one request, whatever the build.
var clockReading = regexp.MustCompile(`\d\d:\d\d:\d\d(\.\d+)?|\b1\d{9,18}(\.\d+)?\b`)

func gistOf(m *httpwire.Message) string {
	return clockReading.ReplaceAllString(m.Method+" "+m.Target+" "+string(m.Body), "")
}

// idleHeader matches the headers that are taken to decide no reply: those of the transport, and of tracing.
var idleHeader = regexp.MustCompile(`(?i)^(host|user-agent|date|connection|keep-alive|te|accept-encoding|content-(length|encoding)|transfer-encoding|expect|reprise-tag|` +
	`traceparent|tracestate|baggage|b3|x-b3-.*|uber-trace-id|sentry-trace|x-datadog-.*|x-amzn-trace-id|x-cloud-trace-context)$`)

// otherHeaders describes the headers in which a request differs from the recorded one, or returns "".
// A random value differs in the baseline too. So the words say whether a value has been sent before, as a key against repeats has.
func (s *stub) otherHeaders(recorded, request *httpwire.Message) string {
	var all []string
	for _, name := range sorted(slices.AppendSeq(slices.Collect(maps.Keys(recorded.Header)), maps.Keys(request.Header))) {
		valueIn := func(m *httpwire.Message) string {
			return clockReading.ReplaceAllString(strings.Join(m.Header[name], ", "), "")
		}
		switch value := name + ": " + valueIn(request); {
		case idleHeader.MatchString(name):
		case recorded.Header[name] == nil:
			all = append(all, "a new "+name)
		case request.Header[name] == nil:
			all = append(all, "no "+name)
		case valueIn(recorded) == valueIn(request) || s.ignoresValues:
		case s.seen[value]:
			all = append(all, "another "+name+" again")
		default:
			all, s.seen[value] = append(all, "another "+name), true
		}
	}
	return strings.Join(all, ", ")
}

func mayChange(request string) bool {
	return !strings.HasPrefix(request, http.MethodGet+" ") && !strings.HasPrefix(request, http.MethodHead+" ")
}

// answer returns the reply to a request that is sent at a time.
func (s *stub) answer(request *httpwire.Message, now int64) simkernel.Reply {
	found := -1
	for i, c := range s.calls {
		recorded, _ := parse(c.Text)
		if gistOf(recorded) == gistOf(request) && (found < 0 || s.hasMade[found]) && (!s.hasMade[i] || !mayChange(c.Text)) {
			found = i
		}
	}
	if found < 0 {
		path, _, _ := strings.Cut(request.Target, "?")
		refusal := &httpwire.Message{Version: "HTTP/1.1", Status: "502 Bad Gateway", Header: http.Header{}}
		return simkernel.Reply{At: now + 1, Bytes: refusal.Bytes(), Guess: "the recording has no reply to this " + request.Method + " " + path, Remedy: s.remedy}
	}
	recorded, _ := parse(s.calls[found].Reply)
	reply := simkernel.Reply{At: now + s.calls[found].Took, Bytes: recorded.Bytes()}
	for i, c := range s.calls {
		if i != found && mayChange(c.Text) && s.hasMade[i] != (i < found) {
			reply.Guess, reply.Remedy = "it gave a recorded reply, though it has not had the same requests before that", s.remedy
		}
	}
	asked, _ := parse(s.calls[found].Text)
	if other := s.otherHeaders(asked, request); other != "" {
		reply.Guess, reply.Remedy = strings.TrimPrefix(reply.Guess+"; it gave a recorded reply to a request with "+other, "; "), s.remedy
	}
	s.hasMade[found] = true
	return reply
}

// A stubLine is a simkernel.Line.
type stubLine struct {
	*stub
	deliver func(simkernel.Reply)
	unsent  []byte
}

func (*stubLine) Follow(uint64)       {}
func (*stubLine) Leave(uint64, int64) {}
func (*stubLine) Close(int64)         {}

var requestLine = regexp.MustCompile(`^[A-Z]+ /`)

func (l *stubLine) Write(b []byte, write *abi.Record) {
	l.unsent = append(l.unsent, b...)
	if request, whole := httpwire.ParseRequest(l.unsent); whole {
		l.unsent = nil
		l.deliver(l.answer(request, write.Time))
	} else if !requestLine.Match(l.unsent) {
		l.deliver(simkernel.Reply{At: write.Time + 1, End: true, Guess: "only plain HTTP/1 can be answered from the recording", Remedy: l.remedy})
	}
}
