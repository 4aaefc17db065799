// Package replaytest makes a real recording for tests of replay and of what is built on it.
package replaytest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A Recording is a ring of three processes, a, b and c, that pass parcels over TCP for some
// epochs. For each parcel, a process prints "KIND COUNT came with MARK and left with MARK", and
// counts it in its variable main.seen. The program is in testdata.
type Recording struct {
	*window.Window
	folder string
}

var folder string

// Main runs a package's tests, and removes the recording after them.
func Main(m *testing.M) {
	var err error
	if folder, err = os.MkdirTemp("", "replaytest"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(folder)
	m.Run()
}

const build = `set -e
export CGO_ENABLED=0
go build -trimpath -o "$1/reprise" reprise.dev/reprise/cmd/reprise
"$1/reprise" build -level=exact -o "$1/relay" reprise.dev/reprise/internal/replay/replaytest/testdata/relay
`

// ring takes the folder, the epoch and the seconds to run for.
const ring = `set -e
cd "$1"
rm -rf window a b c
./reprise record -o window --checkpoint-every "$2" -- sh -c '
	run() { REPRISE_PROCESS=$1 timeout 120 ./relay . "$@" >$1.out 2>$1.err; }
	run a b "$0" & run b c & run c a; wait' "$3"
`

func shell(script string, args ...string) error {
	if out, err := exec.Command("sh", append([]string{"-c", script, "sh", folder}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("recording: %w\n%s", err, out)
	}
	return nil
}

// record makes a recording in which every process is busy. A payload is kept while either end is writing a
// checkpoint, and a process may start at the very end of an epoch, so that can take another try, or longer epochs.
var record = sync.OnceValue(func() error {
	if err := shell(build); err != nil {
		return err
	}
	const tries, triesOfALength = 12, 2
	for try := range tries {
		epoch := 400 * time.Millisecond << (try / triesOfALength)
		if err := shell(ring, epoch.String(), fmt.Sprint(5*epoch.Seconds())); err != nil {
			return err
		}
		w, err := window.Open(filepath.Join(folder, "window"))
		if err != nil || !slices.ContainsFunc(w.Processes, func(p *window.Process) bool { return !isBusy(w, p) }) {
			return err
		}
	}
	return errors.New("recording: however long the epochs, too few lines are printed, or too few reads are left to regenerate")
})

// isBusy reports whether a process prints in each of its first segments, and has reads to regenerate after the first.
func isBusy(w *window.Window, p *window.Process) bool {
	const firstSegments, leastLines, leastReads = 3, 3, 40
	reads := 0
	for i, s := range p.Segments {
		lines := 0
		for c := w.Records(s); c.Next(); {
			switch r := &c.Record; {
			case r.Kind == abi.Output:
				lines++
			case i > 0 && r.Kind == abi.Read && r.Flags&abi.Kept == 0 && r.Result > 0:
				reads++
			}
		}
		if i < firstSegments && lines < leastLines {
			return false
		}
	}
	return len(p.Segments) > firstSegments && reads >= leastReads
}

// Relay returns the recording, which is made once. The package's TestMain must call Main.
func Relay(t testing.TB) Recording {
	t.Helper()
	if err := record(); err != nil {
		t.Fatal(err)
	}
	return Recording{windowtest.Open(t, filepath.Join(folder, "window")), folder}
}

// Live returns what a process wrote as it was recorded, given a name such as a.out or b.err.
func (r Recording) Live(t testing.TB, file string) string {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(r.folder, file))
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

// Command returns a command line of the reprise that made the recording.
func (r Recording) Command(args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(r.folder, "reprise"), args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	return cmd
}
