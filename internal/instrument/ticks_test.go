package instrument

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"reprise.dev/reprise/internal/record"
)

// Each tick here takes longer than a slice. With a full tank the hog would make 64 in a turn,
// on any machine; a slow or busy one only makes its turns shorter.
func TestSlowTicksGetASmallTank(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{"go.mod": goMod, "main.go": `package main

import (
	"crypto/sha1"
	"runtime"
)

func main() {
	hashes, longest := 0, 0
	go func() {
		for block := make([]byte, 8<<20); ; hashes++ {
			sha1.Sum(block)
		}
	}()
	for turn := 0; turn < 10; {
		before := hashes
		if runtime.Gosched(); hashes > before {
			if turn++; turn > 1 {
				longest = max(longest, hashes-before)
			}
		}
	}
	print(longest)
}
`})
	if out, err := goWithShim(t, dir, nil, "build", "-o=program", "."); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "program"))
	cmd.Stderr = &out
	if _, err := record.Run(cmd, record.Options{Window: filepath.Join(dir, "window"), CheckpointEvery: time.Hour}); err != nil {
		t.Fatal(err)
	}
	if longest, err := strconv.Atoi(out.String()); err != nil || longest > 2 {
		t.Errorf("after its first turn, the hog's longest was %q hashes; want at most 2", &out)
	}
}
