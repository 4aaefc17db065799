package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Binaries are often stripped for production. That costs only what needs their symbols.
func TestAStrippedBinaryReplaysAndHasAState(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	source, program, w := filepath.Join(dir, "main.go"), filepath.Join(dir, "stripped"), filepath.Join(dir, "window")
	must(t, os.WriteFile(source, []byte("package main\nimport \"fmt\"\nfunc main() { fmt.Println(1) }\n"), 0o644))
	plain.build(t) // so that the patience of the next build is not spent on the standard library
	reprise(t, "build", "-level=exact", "-ldflags=-s -w", "-o", program, source).expect(t, 0)
	reprise(t, "doctor", program).expect(t, 0, "with the shim", "it is stripped")
	reprise(t, "record", "-o", w, "--", program).expect(t, 0)
	reprise(t, "replay", w).expect(t, 0)

	var output struct{ ID string }
	reprise(t, "events", w, "--kind", "output", "--json").expect(t, 0).decode(t, &output)
	if o := reprise(t, "state", w, output.ID, "--json").expect(t, 0, "state_digest", "-ldflags"); !strings.Contains(o.stdout, `"goroutines":null`) {
		t.Errorf("unknown goroutines must not pass for none: %v", o)
	}
	reprise(t, "state", w, output.ID, "--print", "os.Args").expect(t, 1, "-ldflags")
}
