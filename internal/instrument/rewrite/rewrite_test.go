package rewrite

import (
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

// In these cases a § marks each place that must get a tick. A tight loop lies between « and », and its tick is a ¶.
// A function whose stack must stay in place begins with †, and its ticks are ‡.
func TestTicks(t *testing.T) {
	for _, c := range []struct {
		name, standard, src string
	}{
		{name: "spin", src: `func f() { «for {¶}»; for !flag.Load() {§} }`},
		{name: "every loop of a service", src: `func f() { for i := range n {§ «for j := 0; j < i; j++ {¶ s += j }» } }`},
		{name: "loop in an initializer", src: `var x = func() { «for {¶}» }`},
		{name: "tight loop that begins a body", src: `func f() { for {§«for range n {¶}»} }`},
		{name: "leaf whose turns may be slow", src: `func f() { for range n {§ copy(a, b) }; for {§ c <- 1 } }`},
		{name: "loop that never runs", src: `func init() { for false {§} }`},
		{name: "labelled loop", src: "func f() { out: for {§ continue out } }"},
		{name: "backward goto", src: "func f() { goto on; on: if x { §goto on } }"},
		{name: "label of another function", src: "func f() { a: goto b; b: }\nfunc g() { goto a; a: }"},
		{name: "clearing", src: `func f() { for i := range a.s { a.s[i] = T{} }; for k := range m { delete(m, k) } }`},
		{name: "filling", src: `func f() { for i := range s {§ s[i] = g() }; «for k := range m {¶ delete(n, k) }» }`},
		{name: "fibonacci", src: `func fib(n int) int {§ return fib(n-1) + fib(n-2) }`},
		{name: "generic", src: `func f[T any]() {§ f[T](); f[T]() }`},
		{name: "mutual", src: "func a() { b() }\nfunc b() { c() }\nfunc c() {§ a(); a() }\nfunc d() { a(); a() }"},
		{name: "closure", src: `func f() { var g func(); g = func() {§ g(); g() }; g() }`},
		{name: "through an interface", src: `func (s sum) Eval() int {§ return s.l.Eval() + s.r.Eval() }`},
		{name: "forwarding", src: "func (w w) Len() int { return w.x.Len() }"},
		{name: "forwarding in the library", standard: "bytes", src: "func (w w) Len() int { return w.x.Len() }\nfunc Max() { a.Max(); b.Max() }"},
		{name: "through an argument", src: "func each(try func()) {§ try(); try() }\nfunc search() { each(search) }"},
		{name: "through an argument in the library", standard: "bytes", src: "func each(try func()) {§ try(); try() }"},
		{name: "through an argument that hides a function", src: "func try() {}\nfunc each(try func()) {§ try(); try() }"},
		{name: "through a helper", src: "func call(f func()) { f() }\nfunc search() {§ call(search); call(search) }"},
		{name: "through another package", src: "func search() {§ other.Call(search); other.Call(search) }"},
		{name: "through a table", src: "var table = []func(){func() {§ table[0](); table[0]() }}"},
		{name: "calls that cannot come back", src: "import \"math\"\ntype T int\nfunc g() {}\nfunc f() { g(); g(); h(T(len([]byte(s))), math.Abs(1), math.Abs(2)) }"},
		{name: "nosplit", src: "//go:nosplit\nfunc f() {† for {‡} }\nfunc g() { «for {¶}» }"},
		{name: "detached directive", src: "//go:nosplit\n\n// f spins.\nfunc f() {† a: for range n {‡ ‡goto a }; go func() { for {} }() }"},
		{name: "nosplit with no loop", src: "//go:nosplit\nfunc f() { g(); g() }"},
		{name: "nosplit in the library", standard: "os", src: "//go:nosplit\nfunc f() { for {} }"},
		{name: "norace", src: "//go:norace\nfunc f() {† for !flag.Load() {‡} }"},
		{name: "newer syntax", src: `func (T) M[P any]() { «for {¶}» }`},
		{name: "one pass", standard: "bytes", src: `func f() { for _, b := range s { n += int(b) }; for i := 0; i < len(s); i++ { n++ } }`},
		{name: "more than one pass", standard: "bytes", src: `func f() { for range s {§ for range s {} }; for range s {§ g() }; «for x {¶}» }`},
		{name: "runtime", standard: "runtime", src: `func f() { for {} }`},
		{name: "beneath the runtime", standard: "internal/runtime/maps", src: `func f() { for {} }`},
		{name: "pinned", standard: "sync/atomic", src: `func f() { for {} }`},
	} {
		t.Run(c.name, func(t *testing.T) {
			marked := "package p\n" + c.src
			src := []byte(strings.NewReplacer("§", "", "«", "", "¶", "", "»", "", "†", "", "‡", "").Replace(marked))
			changed, declarations := Ticks(Package{c.standard, c.standard != "", map[string][]byte{"p.go": src}})
			if got, ok := changed["p.go"]; ok {
				src = got
			}
			if want := strings.NewReplacer("§", tick, "«", beforeTightLoop, "¶", tightTick, "»", afterTightLoop, "†", beforeInPlaceTicks, "‡", inPlaceTick).Replace(marked); string(src) != want {
				t.Errorf("got\n%s\nwant\n%s", src, want)
			}
			if want := strings.ContainsAny(marked, "§¶‡"); (declarations != nil) != want {
				t.Errorf("declarations: %q; want any: %v", declarations, want)
			}
		})
	}
}

// FuzzTicks checks that no source, however broken, stops the rewriter, and that it breaks none.
func FuzzTicks(f *testing.F) {
	f.Add("package p\nfunc f() { a: for i := range s { if f(); f() { goto a } } }")
	f.Add("package p\nfunc f() { for {")
	f.Fuzz(func(t *testing.T, src string) {
		parses := func(src string) bool {
			_, err := parser.ParseFile(token.NewFileSet(), "", src, parser.SkipObjectResolution)
			return err == nil
		}
		changed, _ := Ticks(Package{Files: map[string][]byte{"p.go": []byte(src)}})
		for _, out := range changed {
			if strings.Count(string(out), "\n") != strings.Count(src, "\n") || parses(src) && !parses(string(out)) {
				t.Fatalf("%q became %q", src, out)
			}
		}
	})
}

func TestAssembly(t *testing.T) {
	for _, c := range []struct{ name, pkg, src, want string }{
		{name: "plain", src: "\tSYSCALL", want: "\tCALL runtime·repriseSYSCALL(SB)"},
		{name: "longer name", src: "\tRDTSCP", want: "\tCALL runtime·repriseRDTSCP(SB)"},
		{name: "among others", src: "again: LFENCE; RDTSC; RET", want: "again: LFENCE; CALL runtime·repriseRDTSC(SB); RET"},
		{name: "in a macro", src: "#define ASK CPUID \\", want: "#define ASK CALL runtime·repriseCPUID(SB) \\"},
		{name: "as bytes", src: "\tBYTE $0x0F; BYTE $0x01; BYTE $0xd0 // XGETBV", want: "\tCALL runtime·repriseXGETBV(SB) "},
		{name: "bytes of another instruction", src: "\tBYTE $0x66; BYTE $0x0f; BYTE $0x31"},
		{name: "comment", src: "\tRET // then; CPUID"},
		{name: "symbol", src: "\tCALL ·CPUID(SB)\n#define CPUID_AVX 1"},
		{name: "runtime", pkg: "runtime", src: "\tSYSCALL"},
		{name: "shim", pkg: "internal/reprise/kernel", src: "\tSYSCALL"},
		{
			name: "frames stay as they were",
			src:  "TEXT ·a(SB), 7, $0\nCPUID\nTEXT ·b(SB),$0-8\nCPUID\nTEXT ·c(SB),4,$0\nCALL ·d(SB)\nCPUID\nTEXT ·d(SB),4,$0\nRET",
			want: "TEXT ·a(SB), 7|512, $0\nCALL runtime·repriseCPUID(SB)\nTEXT ·b(SB),512,$0-8\nCALL runtime·repriseCPUID(SB)\n" +
				"TEXT ·c(SB),4,$0\nCALL ·d(SB)\nCALL runtime·repriseCPUID(SB)\nTEXT ·d(SB),4,$0\nRET",
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			got, changed := Assembly(c.pkg, []byte(c.src))
			if changed != (c.want != "") || changed && string(got) != c.want {
				t.Errorf("got %q (changed: %v), want %q", got, changed, c.want)
			}
		})
	}
}
