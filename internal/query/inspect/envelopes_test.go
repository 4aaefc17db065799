package inspect

import (
	"encoding/base64"
	"encoding/binary"
	"net/url"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func envelope(flags byte, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

func TestEnvelopedMessagesAreDecoded(t *testing.T) {
	text := strings.Repeat("some paperwork ", 30)
	for _, traits := range []abi.PartTraits{abi.Gzip, abi.Zstd, abi.Gzip | abi.Base64} {
		var wire, want []byte
		for _, flags := range []byte{1, 0, 0x81, 2} {
			message := envelope(flags, []byte(text))
			if flags&1 != 0 {
				message = envelope(flags, compress(traits&^abi.Base64, text))
			}
			want = slices.Concat(want, message[:5], []byte(text))
			if traits&abi.Base64 != 0 {
				message = base64.StdEncoding.AppendEncode(nil, message)
			}
			wire = append(wire, message...)
		}
		for _, size := range []int{1, 7, len(wire)} {
			f := newBodyFeeder(t)
			f.deliver(traits|abi.Enveloped, slices.Collect(slices.Chunk(wire, size))...)
			if kept := len(f.decoders); f.named() != 0 || kept != 0 || f.said.String() != string(want) {
				t.Errorf("traits %b, in parts of %d: %d decoders kept, and %d of %d bytes decoded", traits, size, kept, f.said.Len(), len(want))
			}
		}
	}
}

func TestAnEnvelopeThatCannotBeReadIsNamed(t *testing.T) {
	f, message := newBodyFeeder(t), envelope(1, compress(abi.Gzip, "order 17, and the rest of it"))
	f.deliver(abi.Enveloped|abi.OtherEncoding, envelope(0, []byte("not compressed")))
	f.deliver(abi.Enveloped|abi.OtherEncoding, message)
	f.deliver(abi.Enveloped|abi.Gzip, message[:len(message)-16])
	f.deliver(abi.Enveloped|abi.Gzip, message[:8])
	if named := f.named(); named != 3 {
		t.Errorf("%d bodies are named", named)
	}
}

func TestEncodedTextInAHeadIsFound(t *testing.T) {
	const text = "ORDER 17"
	for _, head := range []string{
		"/s.S/Get?encoding=json&message=" + url.QueryEscape(text) + "\n\n",
		"/s.S/Get?base64=1&compression=gzip&encoding=proto&message=" + base64.RawURLEncoding.EncodeToString(compress(abi.Gzip, text)) + "\n\n",
		"/s.S/Get\nOrder-Bin: " + base64.StdEncoding.EncodeToString([]byte(text)) + "\n\n",
	} {
		s := newScript(t)
		s.add(abi.Record{Kind: abi.Deliver, Data: []byte("GET /s.S/Get")}, head)
		if len(s.search(t, s.b.Window(), Search{Text: text})) != 1 {
			t.Errorf("not found in %q", head)
		}
	}
}
