// Package harness drives Reprise from outside, through its command line. The fleet tests, the
// production profile and the benchmarks share it. It imports nothing of Reprise, so it can drive any release.
package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Command is a program that is asked to stop when ctx ends, so that it can clean up.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute
	return cmd
}

// A Result is what a command printed, and what it and its children cost.
type Result struct {
	Code           int // -1 if it never started, or a signal ended it
	Stdout, Stderr []byte
	Wall, CPU      time.Duration
	Memory         float64 // the most bytes that any one of them held
}

// Execute runs a command. If it fails, the error quotes its output, and the result is still filled in.
func Execute(cmd *exec.Cmd) (Result, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, io.MultiWriter(&stderr, cmp.Or(cmd.Stderr, io.Discard))
	start := time.Now()
	err := cmd.Run()
	r := Result{Code: cmd.ProcessState.ExitCode(), Stdout: stdout.Bytes(), Stderr: stderr.Bytes(), Wall: time.Since(start)}
	if state := cmd.ProcessState; state != nil {
		r.CPU = state.UserTime() + state.SystemTime()
		r.Memory = 1024 * float64(state.SysUsage().(*syscall.Rusage).Maxrss)
	}
	if err == nil {
		return r, nil
	}
	said := strings.TrimSpace(stdout.String() + "\n" + stderr.String())
	const most = 2000
	if len(said) > most {
		said = said[:most/2] + " ... " + said[len(said)-most/2:]
	}
	return r, fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Path), strings.Join(cmd.Args[1:], " "), err, said)
}

// List decodes an answer of one JSON object a line.
func List[T any](answer []byte) (all []T, err error) {
	for line := range bytes.Lines(answer) {
		var v T
		if err := json.Unmarshal(line, &v); err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

// Build takes steps in turn, without cgo. Each is a folder, and then a command to run there.
func Build(ctx context.Context, steps ...[]string) error {
	for _, step := range steps {
		cmd := Command(ctx, step[1], step[2:]...)
		cmd.Dir, cmd.Env = step[0], append(os.Environ(), "CGO_ENABLED=0")
		if _, err := Execute(cmd); err != nil {
			return err
		}
	}
	return nil
}

// SleepUntil returns early, with an error, if ctx ends.
func SleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
