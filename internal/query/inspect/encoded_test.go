package inspect

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func compress(encoding abi.PartTraits, text string) []byte {
	if encoding == abi.Zstd {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		return z.EncodeAll([]byte(text), nil)
	}
	var b bytes.Buffer
	z := gzip.NewWriter(&b)
	_, _ = z.Write([]byte(text))
	_ = z.Close()
	return b.Bytes()
}

// A bodyFeeder gives an assembler bodies of fixed length, whose ends are not announced.
type bodyFeeder struct {
	*assembler
	t    *testing.T
	said bytes.Buffer
}

func newBodyFeeder(t *testing.T) *bodyFeeder {
	f := &bodyFeeder{t: t}
	f.assembler = new(Inspector).newAssembler(&window.Segment{Process: new(window.Process), Last: 1 << 40}, new(tally), func(u *eventContent) error {
		f.said.Write(u.said)
		return nil
	})
	return f
}

func (f *bodyFeeder) deliver(encoding abi.PartTraits, parts ...[]byte) {
	head := abi.Record{Kind: abi.Deliver, Seq: f.last.Seq + 1}
	if err := f.observe(&head, nil, true); err != nil {
		f.t.Fatal(err)
	}
	for _, part := range parts {
		if err := f.part(&abi.Record{Seq: head.Seq, Result: int64(encoding | abi.Sized)}, part); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *bodyFeeder) named() int64 {
	if err := f.finish(); err != nil {
		f.t.Fatal(err)
	}
	return int64(f.tally.counts[undecodedBody].total)
}

func TestAWholeBodyKeepsNoDecoder(t *testing.T) {
	var long strings.Builder
	for i := range 50_000 {
		fmt.Fprint(&long, i*i)
	}
	skippable := []byte("\x50\x2a\x4d\x18\x02\x00\x00\x00xx")
	for _, encoding := range []abi.PartTraits{abi.Gzip, abi.Zstd} {
		for _, text := range []string{"x", strings.Repeat("x", 300_000), long.String()} {
			wire := compress(encoding, text)
			for _, size := range []int{1 + len(wire)/100, 1 << 20} {
				twice := slices.Concat(wire, wire)
				if encoding == abi.Zstd {
					twice = slices.Concat(wire, skippable, wire)
				}
				f := newBodyFeeder(t)
				f.deliver(encoding, slices.Collect(slices.Chunk(twice, size))...)
				if kept := len(f.decoders); f.named() != 0 || kept != 0 || f.said.String() != text+text {
					t.Errorf("encoding %d, in parts of %d: %d decoders kept, and %d of %d bytes decoded", encoding, size, kept, f.said.Len(), 2*len(text))
				}
			}
		}
	}
}

func TestABodyThatIsCutShortIsNamed(t *testing.T) {
	for _, encoding := range []abi.PartTraits{abi.Gzip, abi.Zstd} {
		f, wire := newBodyFeeder(t), compress(encoding, strings.Repeat("order 17, and the rest of it. ", 20)+"The quick brown fox jumps over it.")
		const bodies = maxDecoders + 10
		for range bodies {
			f.deliver(encoding, wire[:len(wire)-16])
		}
		if kept, named := len(f.decoders), f.named(); kept > maxDecoders || named != bodies {
			t.Errorf("encoding %d: %d decoders kept, and %d bodies named", encoding, kept, named)
		}
	}
}

func TestADecompressionBombIsCutShortAndNamed(t *testing.T) {
	f := newBodyFeeder(t)
	f.deliver(abi.Zstd, compress(abi.Zstd, strings.Repeat("x", 32<<20)))
	if named := f.named(); named != 1 || f.said.Len() > 4<<20 {
		t.Errorf("%d bytes decoded, and %d bodies named", f.said.Len(), named)
	}
}

func TestTextInABlockingReadIsNamed(t *testing.T) {
	s := newScript(t)
	read := s.add(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_RECVFROM, Flags: abi.Collect, FD: 5, Result: 4, Data: []byte("\x04\x00\x00\x00item")}, "")
	q := Search{Text: "item", tally: new(tally)}
	s.search(t, s.b.Window(), q)
	if got := q.tally.strays.events(); len(got) != 1 || got[0] != s.Event(read) {
		t.Errorf("named %q", got)
	}
}

func TestMetadataWithNoRequestIsFoundWhereItPassed(t *testing.T) {
	for _, wait := range []int64{assemblyTimeout / 2, 2 * assemblyTimeout} {
		s := newScript(t)
		s.inMetadata = true
		want := s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, "")
		s.part(abi.MetadataOf, 0, "id: item\n")
		s.add(abi.Record{Kind: abi.Poll, Op: abi.OpWait, Time: s.b.Now + wait}, "")
		request := s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("GET /feed")}, "")
		s.part(request|abi.MetadataOf, 0, "id: item\n")
		s.add(abi.Record{Kind: abi.Timer}, "")
		wanted := []uint64{want, request}
		if wait < assemblyTimeout {
			wanted = wanted[1:]
		}
		if got := s.search(t, s.b.Window(), Search{Text: "item"}); !slices.Equal(got, wanted) {
			t.Errorf("after %d µs: found %v, want %v", wait, got, wanted)
		}
	}
}

func TestABodyThatNobodyReadsIsNamed(t *testing.T) {
	const text = "ORDER-17"
	for _, c := range []struct{ header, wire, want string }{
		{"Content-Encoding: br", "\x1b\x00\xf8", "not read"},
		{"Content-Type: application/x-thrift", "\x1b\x00\xf8", "not read"},
		{"Content-Type: application/json", `{"id":"T1JERVItMTc="}`, "in no message"},
		{"Content-Type: application/json", `{"id":"ORDER-18"}`, ""},
	} {
		s := newScript(t)
		s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: 5}, c.wire)
		s.add(abi.Record{Kind: abi.Deliver, FD: 5, Data: []byte("POST /")}, fmt.Sprintf("POST /\nContent-Length: %d\n%s\n\n", len(c.wire), c.header))
		q := Search{Text: text, tally: new(tally)}
		s.search(t, s.b.Window(), q)
		if named := strings.Join(q.tally.coverage().List(), ""); !strings.Contains(named, c.want) || c.want == "" && named != "" {
			t.Errorf("%+v: named %q", c, named)
		}
	}
}

func TestABodyCanBeHadAsItWasSent(t *testing.T) {
	f, wire := newBodyFeeder(t), compress(abi.Gzip, "a signed body")
	f.asSent = true
	if f.deliver(abi.Gzip, wire[:5], wire[5:]); f.named() != 0 || !bytes.Equal(f.said.Bytes(), wire) {
		t.Errorf("it is %q", f.said.Bytes())
	}
}
