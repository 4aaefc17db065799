package sparse

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestForgetAgreesWithAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var b Bytes
	var want [60]byte // 0 where unknown
	for i := range 2000 {
		at, size := random.Int64N(50), 1+random.Int64N(10)
		if i%2 == 0 {
			data := bytes.Repeat([]byte{byte(i) | 1}, int(size))
			b.Write(at, data)
			copy(want[at:], data)
		} else {
			b.Forget(at, size)
			clear(want[at : at+size])
		}
		var got [60]byte
		for at := range int64(len(got)) {
			known, _ := b.Read(at, 1)
			copy(got[at:], known)
		}
		if got != want {
			t.Fatalf("step %d: got %v, want %v", i, got, want)
		}
	}
}
