package simkernel

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
)

// framesOf returns a message of HTTP/2. What follows a space in the body goes in a header.
func framesOf(stream uint32, name, value, body string) []byte {
	body, depot, _ := strings.Cut(body, " ")
	head := httpwire.Frame{Type: http2.FrameHeaders, Fields: []hpack.HeaderField{{Name: name, Value: value}, {Name: "depot", Value: depot}}}
	data := httpwire.Frame{Type: http2.FrameData, Data: []byte(body), Ends: true}
	return slices.Concat(head.Bytes(stream), data.Bytes(stream))
}

func TestACallToALeftOutProcessIsAnsweredOnlyAsItsTwinWas(t *testing.T) {
	const sentAt, story = 500 * ms, "order-7"
	type call struct {
		body string
		at   int64
	}
	for name, c := range map[string]struct {
		recorded string
		calls    []call
		answers  int
		varies   bool
	}{
		"the same call":           {"ping", []call{{"ping", sentAt + ms}}, 1, false},
		"the same call twice":     {"ping", []call{{"ping", sentAt}, {"ping", sentAt + ms}}, 2, true},
		"one with another body":   {"ping", []call{{"pong", sentAt}}, 1, true},
		"one a little later":      {"ping", []call{{"ping", sentAt + 2*CallTolerance}}, 1, true},
		"one much later":          {"ping", []call{{"ping", sentAt + 2*furthestTwin}}, 1, true},
		"one with another header": {"ping", []call{{"ping south", sentAt}}, 1, true},
		"one that has the story":  {story, []call{{story, sentAt}}, 0, false},
	} {
		for _, http1 := range []bool{false, true} {
			request, reply := func(n uint32, body string) []byte { return framesOf(n, ":path", "/Check", body) }, framesOf(9, ":status", "200", "well")
			if http1 {
				reply = []byte("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nwell")
				request = func(_ uint32, body string) []byte {
					body, depot, _ := strings.Cut(body, " ")
					return (&httpwire.Message{Method: "POST", Target: "/check", Version: "HTTP/1.1", Header: map[string][]string{"Depot": {depot}}, Body: []byte(body)}).Bytes()
				}
			}
			o := opening(4, abi.Stream)
			o.Traits, o.Remote, o.Cut, o.HTTP1, o.Correspondents = abi.IsDialled, address("10.0.0.2:80"), true, http1, []format.ProcessID{2}
			o.Transcript = &baseline.Transcript{
				Written: []baseline.Chunk{{Seq: 100, Time: sentAt, Bytes: request(9, c.recorded)}}, Read: []baseline.Chunk{{Seq: 101, Time: sentAt + 3*ms, Bytes: reply}},
			}
			if !http1 {
				o.Transcript.Fields = []string{":path", "/Check", "depot", ""}
			}
			w, ps := changed(lifeOf("client", "a", o))
			w.Scope, w.Story = Scope{}, story
			p, s := ps[0], w.network.sockets[o]
			p.actor.(*scripted).question = new(Question)
			p.departs()
			for i, made := range c.calls {
				stream := uint32(2*i + 1)
				p.noteScoped(nil, &abi.Record{Kind: abi.Send, FD: 4, Seq: uint64(i + 1), Stream: uint64(stream) << 32})
				s.talk.say(request(stream, made.body), &abi.Record{FD: 4, Time: made.at})
				w.collect(p)
				w.assumes("")
			}
			var heard []byte
			for _, f := range s.inbox {
				heard = append(heard, f.bytes...)
			}
			escapes := w.omissions().Escapes
			answered := slices.DeleteFunc(slices.Clone(escapes), func(e Escape) bool { return !e.Answered })
			if got := bytes.Count(heard, []byte("well")); got != c.answers || len(answered) != c.answers || len(escapes) != len(c.calls) || (escapes[len(escapes)-1].Variation != 0) != c.varies {
				t.Errorf("%s, with HTTP/1 %v: it has %d answers, and the escapes %+v", name, http1, got, escapes)
			}
		}
	}
}
