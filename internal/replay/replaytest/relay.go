// Package replaytest makes a real recording for tests of replay and of what is built on it.
package replaytest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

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

const script = `set -e
export CGO_ENABLED=0
go build -o "$1/reprise" reprise.dev/reprise/cmd/reprise
"$1/reprise" build -o "$1/relay" reprise.dev/reprise/internal/replay/replaytest/testdata/relay
cd "$1"
./reprise record -o window --checkpoint-every 400ms -- sh -c '
	run() { REPRISE_PROCESS=$1 timeout 120 ./relay . "$@" >$1.out 2>$1.err; }
	run a b 2 & run b c & run c a; wait'
`

var record = sync.OnceValue(func() error {
	if out, err := exec.Command("sh", "-c", script, "sh", folder).CombinedOutput(); err != nil {
		return fmt.Errorf("recording: %w\n%s", err, out)
	}
	return nil
})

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
