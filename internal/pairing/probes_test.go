package pairing

import (
	"maps"
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAStreamMatchesJustItsOwnProbesHoweverItsReadsDivideIt(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		stream := make([]byte, 300)
		for i := range stream {
			stream[i] = byte(dice.Uint32())
		}
		var probes []probe
		want := map[sample]bool{}
		for range dice.IntN(3000) { // many share a place, and some end beyond the stream
			s := sample{offset: 20 * dice.Uint64N(15), size: 1 + 13*dice.Uint32N(8), digest: dice.Uint32()}
			if end := s.offset + uint64(s.size); end <= uint64(len(stream)) && dice.IntN(20) == 0 {
				s.digest = abi.Checksum(stream[s.offset:end])
				want[s] = true
			}
			probes = append(probes, probe{sample: s})
		}
		s, got := &summer{probes: indexProbes(probes)}, map[sample]bool{}
		for at, n := 0, 0; at < len(stream); at += n {
			n = min(1+dice.IntN(150), len(stream)-at)
			s.take(stream[at:at+n], uint64(at))
		}
		for _, matched := range s.matched {
			got[matched] = true
		}
		if !maps.Equal(got, want) || len(s.matched) != len(want) {
			t.Fatalf("seed %d: it matched %d probes, and holds %d", seed, len(s.matched), len(want))
		}
	}
}
