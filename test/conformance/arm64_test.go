package conformance

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var onARM64 = flag.Bool("arm64", false, "also build reprise for arm64, which takes minutes, and run it under qemu-user")

// An arm64 host drains rings and searches payloads as any other. It must read the logs' numbers of system calls as amd64's.
func TestRepriseRecordsAndSearchesOnARM64(t *testing.T) {
	t.Parallel()
	if !*onARM64 {
		t.Skip("it needs -arm64")
	}
	tool, service := built(goTool, "reprise.arm64", "../../cmd/reprise", "GOARCH=arm64").path(t), portableOnARM64.path(t)
	dir := t.TempDir()
	there := func(args ...string) outcome {
		c := command(t, "qemu-aarch64", append([]string{tool}, args...)...)
		c.Dir = dir
		return run(t, c)
	}
	const script = `REPRISE_PROCESS=last qemu-aarch64 "$0" last & REPRISE_PROCESS=first qemu-aarch64 "$0" first last; wait`
	w := filepath.Join(dir, "window")
	there("record", "-o", w, "--", "sh", "-c", script, service).expect(t, 0)
	for _, question := range [][]string{{"check", w}, {"events", w}, {"find", w, "order-03"}} {
		question = append(question, "--json")
		got, want := there(question...).expect(t, 0).stdout, reprise(t, question...).expect(t, 0).stdout
		if got != want || !strings.Contains(got, "deliver") {
			t.Errorf("%s says this on arm64:\n%.2000s\nand this on amd64:\n%.2000s", question[0], got, want)
		}
	}

	_, exact := named("mathrand").record(t, pace{length: time.Millisecond, epoch: endless}, "")
	there("replay", exact.Dir()).expect(t, 1, "only on amd64")
}
