package sparse

import (
	"math/rand/v2"
	"testing"
)

func TestAgreesWithAMapOfSingleBytes(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var fast Bytes
		slow := map[int64]byte{}
		for range 30 {
			at := rng.Int64N(100)
			if rng.IntN(8) == 0 {
				fast.Truncate(at)
				for i := at; i < 120; i++ {
					delete(slow, i)
				}
			} else {
				p := make([]byte, rng.IntN(15))
				for i := range p {
					p[i] = byte(rng.Uint32())
					slow[at+int64(i)] = p[i]
				}
				fast.Write(at, p)
			}
			for i := int64(0); i < 120; {
				known, gap := fast.Read(i, 1+rng.Int64N(20))
				for _, got := range known {
					if want, ok := slow[i]; !ok || got != want {
						t.Fatalf("seed %d: byte %d is %d, want %d (known: %v)", seed, i, got, want, ok)
					}
					i++
				}
				for ; gap > 0; gap, i = gap-1, i+1 {
					if _, ok := slow[i]; ok {
						t.Fatalf("seed %d: byte %d was forgotten", seed, i)
					}
				}
			}
		}
	}
}
