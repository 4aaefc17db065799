package stores

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTheQuickWaysToReadTextAgreeWithThePatterns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pieces := []string{" ", "\n", "a", "e", "inf", "true", "-", "_", "\"", "\\", "é", "1", "12", ":", "2027-01-10", "T", "11:20:35", "1799580035", "shp", strings.Repeat("x", 57)}
	for range 100_000 {
		var text string
		for range random.IntN(9) {
			text += pieces[random.IntN(len(pieces))]
		}
		runes := []rune(strings.Join(strings.Fields(text), " "))
		if len(runes) > 120 {
			runes = append(runes[:120], []rune("...")...)
		}
		if got, want := abridge(text), fmt.Sprintf("%q", string(runes)); got != want {
			t.Fatalf("%q is abridged to %s, and not %s", text, got, want)
		}
		if writtenTime.MatchString(text) && !mayHoldTime([]byte(text)) {
			t.Fatalf("the time in %q is missed", text)
		}
		if isIdentifier(text) && (manySpellings.MatchString(text) || truthValue.MatchString(text) || literal(text).text != punctuation.ReplaceAllString(text, "")) {
			t.Fatalf("%q is taken for an identifier", text)
		}
	}
}
