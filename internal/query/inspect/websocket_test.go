package inspect

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/shim/abi"
)

func frame(first byte, masked bool, payload string) string {
	b := []byte{first, byte(len(payload))}
	if len(payload) > 125 {
		b = binary.BigEndian.AppendUint16([]byte{first, 126}, uint16(len(payload)))
	}
	if !masked {
		return string(b) + payload
	}
	const key = "\x37\xfa\x21\x3d"
	b[1] |= 0x80
	b = append(b, key...)
	for i := range len(payload) {
		b = append(b, payload[i]^key[i%4])
	}
	return string(b)
}

// deflated returns messages that share a compression context.
func deflated(messages ...string) (payloads []string) {
	var b bytes.Buffer
	z, _ := flate.NewWriter(&b, flate.BestCompression)
	for _, m := range messages {
		_, _ = z.Write([]byte(m))
		_ = z.Flush()
		payloads = append(payloads, strings.TrimSuffix(string(b.Next(b.Len())), "\x00\x00\xff\xff"))
	}
	return payloads
}

func TestTextOnAPlainConnectionIsFoundOrNamed(t *testing.T) {
	const text, checkpoint = "ORDER-17", ""
	long := strings.Repeat("some paperwork ", 30) + text
	masked, zipped := frame(0x81, true, long), deflated(long, long)
	armored := base64.StdEncoding.EncodeToString([]byte("id: " + text))
	for name, c := range map[string]struct {
		reads []string
		found []int
		named string
	}{
		"masked":                     {reads: []string{masked, frame(0x82, true, "other"), checkpoint, masked}, found: []int{0, 3}},
		"after a handshake":          {reads: []string{"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n", masked}, found: []int{1}},
		"cut anywhere":               {reads: []string{masked[:1], masked[1:5], masked[5 : len(masked)-3], masked[len(masked)-3:]}, found: []int{3}},
		"in fragments":               {reads: []string{frame(0x01, false, "ORD"), frame(0x89, false, ""), frame(0x80, false, "ER-17")}, found: []int{2}},
		"in two messages":            {reads: []string{frame(0x81, true, "ORD"), frame(0x81, true, "ER-17")}},
		"compressed":                 {reads: []string{frame(0xc1, true, zipped[0]), frame(0xc1, true, zipped[1])}, found: []int{0, 1}},
		"an earlier context":         {reads: []string{frame(0xc1, false, zipped[1])}, named: "WebSocket"},
		"across a checkpoint":        {reads: []string{masked, masked[:20], checkpoint, masked[20:]}, found: []int{0}, named: "WebSocket"},
		"the only message":           {reads: []string{"GET / HTTP/1.1\r\nUpgrade: WebSocket\r\n\r\n", masked[:20], checkpoint, masked[20:]}, named: "WebSocket"},
		"another protocol":           {reads: []string{"\x82\x83 " + text, "*1\r\n$4\r\nPING\r\n", "\x00\x00\x01\x01abcdefg"}, found: []int{0}, named: "binary"},
		"a protocol of text":         {reads: []string{"*1\r\n$4\r\nPING\r\n", "+caf\xc3", "\xa9 \r\n"}},
		"a lone message":             {reads: []string{masked[:20], checkpoint, masked[20:]}, named: "binary"},
		"closed":                     {reads: []string{masked, frame(0x88, true, "\x03\xe8")}, found: []int{0}},
		"a binary message":           {reads: []string{frame(0x82, true, "\x00\xff\x80 of no known format")}, named: "WebSocket"},
		"base64 in a frame":          {reads: []string{frame(0x81, true, armored)}, found: []int{0}},
		"base64 in two reads":        {reads: []string{armored[:9], armored[9:], "\n"}, found: []int{1}},
		"base64 across a checkpoint": {reads: []string{armored[:9], checkpoint, armored[9:]}, found: []int{2}},
		"in chunks":                  {reads: []string{"HTTP/1.1 200 OK\r\n\r\n3\r\nORD\r\n", "5\r\nER-17\r\n0\r\n\r\n"}, found: []int{1}},
		"TLS":                        {reads: []string{"\x17\x03\x03\x00\x08", "\x9c\x00\xf1\x07\x9c\x00\xf1\x07"}, named: "(2) that look like TLS"},
		"HTTP/2":                     {reads: []string{"\x00\x00\x02\x01\x04\x00\x00\x00\x01\x82\x84"}, named: "HTTP/2"},
		"gzip":                       {reads: []string{"HTTP/1.1 200 OK\r\n\r\n" + string(compress(abi.Gzip, long+long))}, found: []int{0}},
	} {
		s := newScript(t)
		var want []uint64
		for i, read := range c.reads {
			if read == checkpoint {
				s.Checkpoint(2)
			} else if seq := s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 3, Conn: 1}, read); slices.Contains(c.found, i) {
				want = append(want, seq)
			}
		}
		q := Search{Text: text, tally: new(tally)}
		got := s.search(t, s.b.Window(), q)
		if named := strings.Join(q.tally.coverage().List(), "\n"); !slices.Equal(got, want) || !strings.Contains(named, c.named) || c.named == "" && named != "" {
			t.Errorf("%s: found %v, want %v; not searched: %q", name, got, want, named)
		}
	}
}

func TestCompressedFramesExpandWithinBounds(t *testing.T) {
	bomb := frame(0xc1, false, deflated(strings.Repeat("a", 1e6))[0])
	for _, perRead := range []int{1, 100} {
		var w decode.WebSocket
		total := 0
		for range 100 / perRead {
			n := len(w.Unframe([]byte(strings.Repeat(bomb, perRead))))
			if total += n; n > 5*maxBody {
				t.Errorf("one read became %d bytes", n)
			}
		}
		if total > decode.FreeBytes+decode.MaxRatio*100*len(bomb) || w.Whole() {
			t.Errorf("%d bytes became %d; whole: %v", 100*len(bomb), total, w.Whole())
		}
	}
}

func TestALongCompressedStreamIsReadWhole(t *testing.T) {
	var messages []string
	for i := range 500 {
		messages = append(messages, strings.Repeat(fmt.Sprint("item ", i*i%97, " "), i%150))
	}
	var w decode.WebSocket
	for i, payload := range deflated(messages...) {
		if got := w.Unframe([]byte(frame(0xc1, true, payload))); string(got) != messages[i]+"\n" || !w.Whole() {
			t.Fatalf("message %d is %q; whole: %v", i, got, w.Whole())
		}
	}
}

func TestASearchForStreamsUnmasksFrames(t *testing.T) {
	zipped := deflated("the first message, at some length", "the first message, at some length")
	for read, want := range map[string]string{frame(0x81, true, "DOUBLE BOOKING"): "DOUBLE BOOKING", frame(0xc1, true, zipped[1]): ""} {
		s := newScript(t)
		s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 3, Conn: 1}, read)
		q := Search{WholeBodies: true, Streams: true, tally: new(tally)}
		s.search(t, s.b.Window(), q)
		got, undecoded := strings.TrimSpace(s.listed[0].Unframed), q.tally.coverage().UndecodedBodies()
		if got != want || (len(undecoded) > 0) != (want == "") {
			t.Errorf("%q is unframed as %q, and %v could not be decoded", read, got, undecoded)
		}
	}
}
