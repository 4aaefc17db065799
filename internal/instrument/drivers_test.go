package instrument

import (
	"regexp"
	"strings"
	"testing"
)

// A driver runs on a stack that the runtime does not know of. If it allocated, or stored a
// pointer while the collector was marking, it would crash the service or change its state; and
// only now and then. So the compiled drivers may call nothing of the runtime but these.
var harmless = regexp.MustCompile(`^runtime\.(memmove|memequal|memclrNoHeapPointers|duff|morestack|panic|goPanic)`)

func TestDriversLeaveTheRuntimeAlone(t *testing.T) {
	t.Parallel()
	for _, toolchain := range toolchains {
		dir := tree(t, map[string]string{"go.mod": "module empty\ngo 1.26\n", "main.go": "package main\nfunc main() {}\n"})
		env := "GOTOOLCHAIN=" + toolchain
		if out, err := goWithShim(t, dir, []string{env}, "build", "-o=empty", "."); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		code := run(t, dir, "go", "tool", "objdump", "-s", `^internal/reprise/(abi|kernel|tag|faultmatch|overload|port|notes|gate|live|tape)\.`, "empty")

		function, calls := "", 0
		for line := range strings.Lines(code) {
			if rest, ok := strings.CutPrefix(line, "TEXT "); ok {
				function = strings.Fields(rest)[0]
			} else if _, callee, ok := strings.Cut(line, "CALL runtime."); ok {
				if calls++; !harmless.MatchString("runtime." + callee) {
					t.Errorf("%s: %s calls runtime.%s", toolchain, function, strings.TrimSpace(callee))
				}
			}
		}
		if calls == 0 {
			t.Errorf("%s: found no calls at all, so the drivers were not seen", toolchain)
		}
	}
}
