package abi

import "testing"

// The sums are those of the reference implementation, but for the first.
func TestDigestIsXXH64HoweverTheInputIsDivided(t *testing.T) {
	for text, want := range map[string]uint64{
		"":     0,
		"a":    0xd24ec4f1a98c6e5b,
		"asdf": 0x415872f599cea71e,
		"Call me Ishmael. Some years ago--never mind how long precisely-": 0x02a2e85470d6fd96,
	} {
		for size := 1; size <= len(text)+1; size++ {
			var d Digest
			for at := 0; at < len(text); at += size {
				d.Add([]byte(text[at:min(at+size, len(text))]))
			}
			if got := d.Sum(); got != uint32(want) {
				t.Errorf("%q in parts of %d has the digest %08x, want %08x", text, size, got, uint32(want))
			}
		}
	}
}
