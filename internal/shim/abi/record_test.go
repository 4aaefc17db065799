package abi

import (
	"reflect"
	"testing"
)

func encode(r Record) []byte {
	b := make([]byte, MaxOverhead+len(r.Data))
	return b[:r.Put(b)]
}

func TestEveryFieldSurvives(t *testing.T) {
	r := Record{
		Kind: Read, Flags: Tagged | Kept, Op: 47, Seq: 1, Time: 2, Mono: 3, Wall: -4, FD: -1, Digest: 1 << 31,
		Result: -11, Peer: 5, Conn: 6, Sent: 7, Offset: 8, Stream: 9, Checks: 10, Data: []byte("odd"),
	}
	b := encode(r)
	if got, size := Parse(b); size != len(b) || !reflect.DeepEqual(got, r) {
		t.Fatalf("put %+v, got %+v from %d of %d bytes", r, got, size, len(b))
	}
	for short := range b {
		if _, size := Parse(b[:short]); size != 0 {
			t.Fatalf("%d of %d bytes gave size %d, not a request for more", short, len(b), size)
		}
	}
}

// A ring is written by a service and a tape's replies by a window's binary. Neither is trusted.
func FuzzParse(f *testing.F) {
	f.Add(encode(Record{Kind: Clock, Op: OpClock, Data: []byte{}}))
	f.Add(encode(Record{Kind: Read, FD: 7, Result: 2, Data: []byte("\x02\x00\x00\x00hi")}))
	f.Fuzz(func(t *testing.T, b []byte) {
		r, size := Parse(b)
		if size <= 0 {
			return
		}
		if again, _ := Parse(encode(r)); size > len(b) || !reflect.DeepEqual(again, r) {
			t.Fatalf("%+v came back as %+v", r, again)
		}
		for rest, ok := r.Data, true; ok && len(rest) > 0; {
			_, rest, ok = NextPiece(rest)
		}
		for rest, ok := r.Data, true; ok; {
			_, _, _, rest, ok = NextDescriptor(rest)
		}
	})
}

func TestABodyIsPartedFromItsMethod(t *testing.T) {
	b := make([]byte, 256)
	sent := Record{Kind: Send, Flags: Kept | AtMessages, Data: []byte("GET /"), Body: []byte("hello")}
	if r, size := Parse(b[:sent.Put(b)]); size <= 0 || string(r.Data) != "GET /" || string(r.Body) != "hello" || r.Checks != 0 {
		t.Errorf("got %+v, of size %d", r, size)
	}
}
