package roster

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFencedHostComesBackAsANewMember(t *testing.T) {
	r := Roster{}.Join("a", 10).Join("a", 20).Close(100).Fence("a", 50).Fence("a", 70)
	if !slices.Equal(r.Fenced(), []string{"a"}) {
		t.Errorf("fenced: %v", r.Fenced())
	}
	r = r.Join("a", 60) // by a clock that is behind
	if want := []Member{{Host: "a", Since: 11, Until: 50}, {Host: "a", Since: 101}}; !slices.Equal(r.Members, want) || r.Fenced() != nil {
		t.Errorf("got %+v, want %+v", r, want)
	}
}

func TestEveryChangeKeepsThePromisesBeforeIt(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		history := []Roster{{}}
		for range 30 {
			before, host, time := history[len(history)-1], string(rune('a'+rng.IntN(3))), rng.Int64N(100)
			after := []Roster{before.Join(host, time), before.Close(time), before.Fence(host, time)}[rng.IntN(3)]
			if !bytes.Equal(before.Encode(), after.Encode()) && after.Height() <= before.Height() {
				t.Fatalf("seed %d: %+v is no higher than %+v", seed, after, before)
			}
			for _, m := range after.Members {
				if m.Since <= before.Through && !slices.ContainsFunc(before.Members, func(o Member) bool { return o.Host == m.Host && o.Since == m.Since }) {
					t.Fatalf("seed %d: %+v joined a roster that was closed through %d", seed, m, before.Through)
				}
			}
			if old := history[rng.IntN(len(history))]; !bytes.Equal(old.Merge(after).Encode(), after.Encode()) {
				t.Fatalf("seed %d: merging %+v did not mend %+v", seed, after, old)
			}
			history = append(history, after)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Roster{}.Join("a", 1).Fence("a", 5).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := Decode(b); err == nil {
			if _, err := Decode(r.Join("b", 1).Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
