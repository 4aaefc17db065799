package decode

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheQuickTestsAgreeWithObviousOnes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		text := make([]byte, dice.IntN(100))
		const letters = "0123456789abcdef, 12345678q=\r\xc3\xa9\x01"
		kinds := 1 + dice.IntN(len(letters))
		for i := range text {
			text[i] = letters[dice.IntN(kinds)]
		}
		shortest := 1 + dice.IntN(16)
		var want [][]byte
		for start, end := 0, 0; end <= len(text); end++ {
			if end < len(text) && hexDigits[text[end]] {
				continue
			}
			if end-start >= shortest {
				want = append(want, text[start:end])
			}
			start = end + 1
		}
		if got := slices.Collect(spans(text, hexDigits, shortest)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("the runs of %d in %q are %q, and not %q", shortest, text, want, got)
		}
		has := classify(text)
		if has&(hasControl|hasHigh) == 0 && !isText(text) || has&hasControl != 0 && isText(text) {
			t.Fatalf("%q has the classes %b", text, has)
		}
		for _, e := range escapings {
			if bytes.Contains(text, []byte(e.mark)) && has&hasEscape == 0 {
				t.Fatalf("%q has the classes %b, and %s", text, has, e.name)
			}
		}
	}
}
