package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An edit replaces the one place in a file that has some text.
type edit struct{ file, old, new string }

// steady takes chance out of Go's runtime, which otherwise decides the order of a map, of a select,
// of timers that are due together, and of goroutines that have run for a while.
var steady = []edit{
	{"runtime/rand.go", "\nvar readRandomFailed bool\n", `
var readRandomFailed bool

var steadyDraws uint64

// steadyRand has no state, so that one draw more or fewer changes no other.
func steadyRand(salt int) uint64 {
	bubble := getg().bubble
	if bubble == nil {
		return rand()
	}
	z := (uint64(salt)<<56 + uint64(bubble.now)) * 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	return z ^ z>>27
}
`},
	{"runtime/rand.go", "func maps_rand() uint64 {\n\treturn rand()", "func maps_rand() uint64 {\n\treturn steadyRand(0)"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "steadyRand(norder) % uint64(norder+1)"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(steadyRand(0))"},
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\tglobalRand.state.Init([32]byte{})\n"},
	{"runtime/proc.go", "pp.schedtick%61 == 0 &&", "gomaxprocs > 1 && pp.schedtick%61 == 0 &&"},
	{"runtime/proc.go", "\nfunc retake(now int64) uint32 {\n", "\nfunc retake(now int64) uint32 {\nif gomaxprocs == 1 { return 0 }\n"},

	// Each thread has its own random numbers, and a collection may leave the goroutines on another thread.
	{"runtime/rand.go", "\nfunc rand() uint64 {\n", `
func rand() uint64 {
	if getg().bubble != nil {
		steadyDraws += 0x9e3779b97f4a7c15
		z := (steadyDraws ^ steadyDraws>>30) * 0xbf58476d1ce4e5b9
		z = (z ^ z>>27) * 0x94d049bb133111eb
		return z ^ z>>31
	}
`},
	// The scavenger wakes by real time, and its place in the run queue decides when that overflows.
	{"runtime/mgcscavenge.go", "func (s *scavengerState) wake() {\n", "func (s *scavengerState) wake() {\nif gomaxprocs == 1 { return }\n"},
	// A mutex is handed straight to a goroutine that has waited for 1 ms of real time.
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 62"},

	// A context cancels its children in the order of their addresses. This makes it that of their births.
	{"context/context.go", "\t\"sync\"\n", "\t\"maps\"\n\t\"slices\"\n\t\"sync\"\n"},
	{"context/context.go", "\tchildren map[canceler]struct{}", "\tbirths int\n\tchildren map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.births++; p.children[child] = p.births"},
	{"context/context.go", "for child := range c.children {",
		"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
}

// build returns the path of this package's tests, built with a steady runtime, and with any edits
// to the product. No file is changed: the compiler is given an overlay.
func build(t *testing.T, product ...edit) string {
	t.Helper()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	must(t, err)
	internal, err := filepath.Abs("../../internal")
	must(t, err)

	dir, replaced := t.TempDir(), map[string]string{}
	for folder, edits := range map[string][]edit{strings.TrimSpace(string(root)) + "/src": steady, internal: product} {
		for _, e := range edits {
			path := filepath.Join(folder, e.file)
			source := replaced[path]
			if source == "" {
				source, replaced[path] = path, filepath.Join(dir, fmt.Sprint(len(replaced), ".go"))
			}
			text, err := os.ReadFile(source)
			must(t, err)
			if n := strings.Count(string(text), e.old); n != 1 {
				t.Fatalf("%s has %q %d times; bring the edit up to date", path, e.old, n)
			}
			must(t, os.WriteFile(replaced[path], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600))
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))

	program := filepath.Join(dir, "simulation")
	c := exec.Command("go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, ".")
	c.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := c.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return program
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
