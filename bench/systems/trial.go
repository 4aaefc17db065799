package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/test/harness"
)

// A trial is one system's build, recording and replay.
type trial struct {
	system
	dir string
	ip  string
}

type result struct {
	events, checkpoints int
	outcome             string
}

func (t *trial) in(name string) string { return filepath.Join(t.dir, name) }

// emptied returns the path of a folder of the trial, which it makes afresh.
func (t *trial) emptied(name string) (string, error) {
	return t.in(name), errors.Join(os.RemoveAll(t.in(name)), os.MkdirAll(t.in(name), 0o777))
}

func (t *trial) run(ctx context.Context) (result, error) {
	for i := 0; i < len(t.packages) && strings.Contains(*steps, "build"); i++ {
		if err := t.build(ctx, t.packages[i]); err != nil {
			return result{}, err
		}
	}
	if !strings.Contains(*steps, "record") {
		return result{outcome: "built"}, nil
	}
	if err := t.record(ctx); err != nil {
		return result{}, err
	}
	return t.replay(ctx)
}

// build builds a package in a module that requires nothing else, so each dependency has the version that the system pins.
func (t *trial) build(ctx context.Context, packageAtVersion string) error {
	module, err := t.emptied("module")
	if err != nil {
		return err
	}
	const script = `go mod init trial; go mod edit -fmt ${2:+-replace "$2"}; go get "$1"; "$0" build -o ../bin/ "${1%@*}"`
	cmd := harness.Command(ctx, "bash", "-ec", script, *reprise, packageAtVersion, t.replace)
	cmd.Dir, cmd.Env = module, append(os.Environ(), "CGO_ENABLED=0", "GOWORK=off")
	if t.cgo {
		cmd.Env = append(cmd.Env, "CGO_ENABLED=1")
	}
	built, err := harness.Execute(cmd)
	for line := range strings.Lines(string(built.Stderr)) {
		if strings.HasPrefix(line, "reprise:") {
			fmt.Fprint(os.Stderr, line)
		}
	}
	return err
}

func (t *trial) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := harness.Command(ctx, program, args...)
	cmd.Dir = t.in("work")
	cmd.Env = []string{"IP=" + t.ip, "HOME=" + cmd.Dir, "PATH=" + t.in("bin") + ":" + os.Getenv("PATH")}
	return cmd
}

func (t *trial) script(ctx context.Context, text string, round int64) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := t.command(ctx, "bash", "-eo", "pipefail", "-c", text)
	cmd.Env = append(cmd.Env, fmt.Sprint("N=", round))
	_, err := harness.Execute(cmd)
	return err
}

// record records the server's whole life: its start, the load, and its shutdown on SIGTERM. The clients are outside peers.
func (t *trial) record(ctx context.Context) error {
	t.ip = fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	if _, err := t.emptied("work"); err != nil {
		return err
	}
	log, err := os.Create(t.in("server.log"))
	if err := errors.Join(err, os.RemoveAll(t.in("window"))); err != nil {
		return err
	}
	defer log.Close()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	server := t.command(serving, *reprise, "record", "-o", t.in("window"), "--checkpoint-every", "3s", "--", "bash", "-c", "exec "+t.serve)
	server.Stdout, server.Stderr = log, log
	if err := server.Start(); err != nil {
		return err
	}
	err = t.applyLoad(ctx)
	stop()
	_ = server.Wait() // many servers exit with an error on SIGTERM; the replay shows whether there is a window
	return err
}

func (t *trial) applyLoad(ctx context.Context) error {
	const clients, patience = 3, time.Minute
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := t.script(ctx, t.ready, 0)
		if err == nil {
			break
		}
		if time.Since(began) > patience || ctx.Err() != nil {
			return fmt.Errorf("it never became ready: %w", err)
		}
	}
	var rounds atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	end := time.Now().Add(*length)
	for range clients {
		all.Go(func() (err error) {
			for err == nil && time.Now().Before(end) {
				err = t.script(ctx, t.round, rounds.Add(1))
			}
			return err
		})
	}
	return all.Wait()
}

// replay fails if the recording has a hole, or diverges.
func (t *trial) replay(ctx context.Context) (result, error) {
	replayed, err := harness.Execute(harness.Command(ctx, *reprise, "replay", "--json", t.in("window")))
	if err != nil {
		return result{}, err
	}
	var report struct {
		Processes []struct {
			Events      int
			Checkpoints int `json:"checkpoints_verified"`
		}
		Missing []struct{ Level, Cause string }
	}
	if err := json.Unmarshal(replayed.Stdout, &report); err != nil {
		return result{}, err
	}
	r := result{outcome: "exact"}
	for _, p := range report.Processes {
		r.events, r.checkpoints = r.events+p.Events, r.checkpoints+p.Checkpoints
	}
	if len(report.Missing) > 0 {
		r.outcome = report.Missing[0].Level + ": " + report.Missing[0].Cause
	}
	return r, nil
}
