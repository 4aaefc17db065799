package record_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/record"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// The conformance suite records real services. Here the command is a shell that only waits, and
// played processes join its host folder.
func recordPlay(t *testing.T, o record.Options, script string, play func(dir string)) (record.Result, *window.Window, error) {
	dir := t.TempDir()
	o.Window, o.HostDir, o.PidFile = filepath.Join(dir, "window"), filepath.Join(dir, "host"), filepath.Join(dir, "pid")
	cmd := exec.Command("sh", "-c", "read line; "+script)
	stdin, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	var result record.Result
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = record.Run(cmd, o)
		ended <- err
	}()
	for _, err := os.Stat(o.PidFile); err != nil && len(ended) == 0; _, err = os.Stat(o.PidFile) {
		time.Sleep(time.Millisecond)
	}
	play(o.HostDir)
	_, _ = io.WriteString(stdin, "\n") // if the shell is gone, Run says why
	if err := <-ended; err != nil {
		return result, nil, err
	}
	return result, windowtest.Open(t, o.Window), nil
}

const epoch = 5 * time.Millisecond

// threeEpochs plays a process that checkpoints three times, and one that exits before the second.
func threeEpochs(t *testing.T) func(string) {
	return func(dir string) {
		a := hostdirtest.Start(t, dir, "a")
		a.Checkpoint()
		brief := hostdirtest.Start(t, dir, "brief")
		brief.Checkpoint()
		brief.Exit(0)
		for range 2 {
			time.Sleep(epoch)
			a.Checkpoint()
			a.Add(abi.Record{Kind: abi.Clock})
		}
	}
}

func TestFromCheckpoint(t *testing.T) {
	for from, want := range map[int]string{0: "[a0 a2 a4 brief0]", 1: "[a2 a4]", -1: "[a4]", 3: "there is no checkpoint 3, since the command took 3"} {
		_, w, err := recordPlay(t, record.Options{CheckpointEvery: epoch, FromCheckpoint: from}, "", threeEpochs(t))
		got := fmt.Sprint(err)
		if err == nil {
			var segments []string
			for _, p := range w.Processes {
				for _, s := range p.Segments {
					segments = append(segments, fmt.Sprint(p.Name, s.First))
				}
			}
			_, err := check.Window(t.Context(), w, nil)
			if got = fmt.Sprint(segments); err != nil {
				t.Errorf("from checkpoint %d: %v", from, err)
			}
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("from checkpoint %d: got %s, want %s", from, got, want)
		}
	}
}

func TestExitCodes(t *testing.T) {
	for script, want := range map[string]int{"exit 7": 7, "kill -KILL $$": 137, "kill -USR1 $PPID; read line": 138} {
		if result, _, err := recordPlay(t, record.Options{}, script, threeEpochs(t)); err != nil || result.ExitCode != want {
			t.Errorf("%s: got %d and %v, want %d", script, result.ExitCode, err, want)
		}
	}
}

func TestHoleMakesTheWindowBroken(t *testing.T) {
	_, w, err := recordPlay(t, record.Options{}, "", func(dir string) {
		a := hostdirtest.Start(t, dir, "a")
		a.Checkpoint()
		a.Lose(1, "it did the impossible")
	})
	if err != nil || !strings.Contains(fmt.Sprint(w.Whole()), "it did the impossible") {
		t.Errorf("got %v, and no hole with its cause", err)
	}
}

func TestUntilHole(t *testing.T) {
	result, w, err := recordPlay(t, record.Options{UntilHole: true}, "", func(dir string) {
		a := hostdirtest.Start(t, dir, "a")
		a.Checkpoint()
		a.Add(abi.Record{Kind: abi.Clock})
		time.Sleep(epoch)
		a.Lose(1, "it did the impossible")
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := check.Window(t.Context(), w, nil); err != nil || w.Whole() != nil || w.Processes[0].Segments[0].Last != 2 {
		t.Errorf("got %v, %v and %+v, want all that came before the hole", err, w.Whole(), w.Processes[0].Segments[0])
	}
	if result.EndedBy == nil || result.EndedBy.Cause != "it did the impossible" {
		t.Errorf("it was ended by %v", result.EndedBy)
	}
}

func TestAnEarlierRecordingIsKept(t *testing.T) {
	_, w, err := recordPlay(t, record.Options{}, "", threeEpochs(t))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := record.Run(exec.Command("true"), record.Options{Window: w.Dir()}); !strings.Contains(fmt.Sprint(err), "holds a window already") {
		t.Errorf("got %v, want a refusal", err)
	}
	if _, err := check.Window(t.Context(), windowtest.Open(t, w.Dir()), nil); err != nil {
		t.Error(err)
	}
}

func TestAFailureLeavesNoFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "window")
	_, err := record.Run(exec.Command("./no-such-program"), record.Options{Window: dir})
	if _, gone := os.Stat(dir); err == nil || gone == nil {
		t.Errorf("got %v, and of the folder %v", err, gone)
	}
}

func TestStockBinary(t *testing.T) {
	if _, _, err := recordPlay(t, record.Options{}, "", func(string) {}); !strings.Contains(fmt.Sprint(err), "reprise build") {
		t.Errorf("got %v, want advice on how to build it", err)
	}
}
