package simkernel

import (
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

func TestACallToAnInexactPeerIsTheSameIfOnlyItsTimeoutIsMicrosecondsOff(t *testing.T) {
	call := func(path, timeout string) []byte {
		f := httpwire.Frame{Type: http2.FrameHeaders, Fields: []hpack.HeaderField{{Name: ":path", Value: path}, {Name: "grpc-timeout", Value: timeout}}}
		return f.Bytes(1)
	}
	recorded := call("/a", "4977008u")
	for c, guess := range map[[2]string]bool{{"/a", "4977080u"}: false, {"/a", "4877008u"}: true, {"/b", "4977080u"}: true} {
		o := outsideConnection("10.0.0.1:80", &baseline.Exchange{Asks: []abi.Record{{Seq: 5, Time: 10 * ms, Result: int64(len(recorded)), Digest: abi.Checksum(recorded)}}})
		o.Traits, o.FreeFrom, o.Exchanges[0].Opening = o.Traits|abi.IsTagged, 1, o
		life := lifeOf("a", "h", o)
		life.Said = map[uint64][]byte{5: recorded}
		w, ps := changed(life)
		w.Absent, w.Tolerance = []format.ProcessID{7}, 2*ms
		ps[0].leave(0, "")
		s := w.network.sockets[o]
		s.peerClosed, s.talk = false, &talk{socket: s, script: o, with: new(outsider)}
		if s.talk.say(call(c[0], c[1]), &abi.Record{Time: 10 * ms}); ps[0].hasGuess("something else") != guess {
			t.Errorf("for %v, the guess is not %v", c, guess)
		}
	}
}

func TestAMessageGetsNoHeaderOnAConnectionThatHadTagsOfItsOwn(t *testing.T) {
	for _, tagged := range []bool{false, true} {
		o := outsideConnection("10.0.0.1:80")
		_, ps := changed(lifeOf("a", "h", o))
		p, latest := ps[0], make([]byte, tag.MaxHeaderSize)
		header := tag.Header{Process: 1, Number: 1}
		p.Headers.Latest = map[bool][]byte{false: latest[:header.Put(latest, rerunSecret, false)]}
		p.leave(0, "")
		if tagged {
			o.Traits |= abi.IsTagged
		}
		if r := p.model(ms, question(abi.OpTag, 3, "")); (r.Result > 0) == tagged {
			t.Errorf("if tagged is %v, its header has %d bytes", tagged, r.Result)
		}
	}
}
