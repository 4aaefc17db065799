package abi

import (
	"math/rand/v2"
	"testing"
)

func TestNotesSurviveEncoding(t *testing.T) {
	field := func() uint64 { return rand.Uint64() >> rand.IntN(65) }
	var encoder, decoder NoteCoder
	for range 10_000 {
		want := Note{NoteEvent + rand.N(noteKinds-1), field(), field(), field(), Site(field())}
		b := make([]byte, MaxNote)
		b = b[:encoder.Put(b, &want)]
		if _, _, ok := new(decoder).Next(b[:len(b)-1]); ok {
			t.Fatalf("%+v is decoded without its last byte", want)
		}
		if got, rest, ok := decoder.Next(b); got != want || len(rest) > 0 || !ok {
			t.Fatalf("%+v comes back as %+v, with %d bytes left", want, got, len(rest))
		}
	}
}
