package instrument

import (
	"bytes"
	"context"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"reprise.dev/reprise/internal/record"
)

// endless is an epoch in which no checkpoint follows the first. One of an hour would end on the hour.
const endless = 365 * 24 * time.Hour

// Each tick here takes longer than a slice. With the most fuel the hog would make 64 in a turn,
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
	if out, err := goWithShim(t, dir, nil, "build", "-level=exact", "-o=program", "."); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "program"))
	cmd.Stderr = &out
	if _, err := record.Run(cmd, record.Options{Window: filepath.Join(dir, "window"), CheckpointEvery: endless}); err != nil {
		t.Fatal(err)
	}
	if longest, err := strconv.Atoi(out.String()); err != nil || longest > 2 {
		t.Errorf("after its first turn, the hog's longest was %q hashes; want at most 2", &out)
	}
}

func TestLanes(t *testing.T) {
	t.Parallel()
	for _, toolchain := range toolchains {
		dir := t.TempDir()
		program := filepath.Join(dir, "lanes")
		if out, err := goWithShim(t, "testdata/programs", []string{"GOTOOLCHAIN=" + toolchain}, "build", "-level=exact", "-o="+program, "./lanes"); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute) // a goroutine that starves hangs it
		defer stop()
		var out bytes.Buffer
		cmd := exec.CommandContext(ctx, program)
		cmd.Stdout, cmd.Stderr = &out, &out
		result, err := record.Run(cmd, record.Options{Window: filepath.Join(dir, "window"), CheckpointEvery: endless})
		if err != nil || result.ExitCode != 0 || out.Len() > 0 {
			t.Errorf("%s: exit code %d, %v:\n%s", toolchain, result.ExitCode, err, &out)
		}
	}
}
