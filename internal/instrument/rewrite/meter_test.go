package rewrite

import (
	"fmt"
	"strings"
	"testing"
)

// In these cases a slice that must be metered lies between « and », and § marks a call that must report its array.
func TestMeter(t *testing.T) {
	for name, src := range map[string]string{
		"the last slice":        "func sum(dst, src []byte, n uint)\nfunc f() { sum(a, «b[:n]», 1) }",
		"in an expression":      "func sum(crc uint32, p []byte) uint32\nfunc f() { x = sum(sum(0, «a»), «g(b)») }",
		"an array":              "func sum(a *block)\nfunc f() { for range n { §sum(&a) }; switch { default: §sum(b) } }",
		"a header's call":       "func sum(a *block)\nfunc f() { if sum(a); ok {}; go sum(a) }",
		"a search":              "func sum(a, b []byte) int\nfunc f() { sum(a, b) }",
		"a hidden name":         "func sum(p []byte)\nfunc f(sum func(int)) { sum(1) }",
		"another package's":     "//go:linkname sum other.sum\nfunc sum(p []byte)\nfunc f() { sum(a) }",
		"another's array":       "func sum(a *other.Block)\nfunc f() { sum(a) }",
		"a function in Go":      "func sum(p []byte) {}\nfunc f() { sum(a) }",
		"a caller with no room": "func sum(p []byte)\n//go:nosplit\nfunc f() { sum(a) }",
		"several results":       "func sum(d *state, p []byte)\nfunc f() { sum(g()) }",
	} {
		marked := "package p\n" + src
		got := []byte(strings.NewReplacer("«", "", "»", "", "§", "").Replace(marked))
		changed, declarations := Meter(Package{Files: map[string][]byte{"p.go": got}})
		if declarations != nil {
			got = changed["p.go"]
		}
		if want := strings.NewReplacer("«", "_repriseMetered(", "»", ")", "§", fmt.Sprintf(arrayMeter, "sum")).Replace(marked); string(got) != want {
			t.Errorf("%s: got\n%s\nwant\n%s", name, got, want)
		}
	}
}
