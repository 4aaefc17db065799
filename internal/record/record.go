// Package record makes a window on one machine, with no agent and no recorders. It runs a command
// in a host folder of its own, and collects straight into the window.
package record

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Options say how to record a command. Only Window is required.
type Options struct {
	Window          string // the folder to write
	Name            string // the process's name
	CheckpointEvery time.Duration
	OutgrowAfter    time.Duration
	Offload         abi.Offload
	RingSize        uint64
	Messages        bool // record at the messages level throughout

	// FromCheckpoint starts the window at the command's checkpoint with this number, counted from
	// 0, or from the end if negative.
	FromCheckpoint int

	// UntilHole ends the window just before its first hole, so that it replays.
	UntilHole bool

	// HostDir is a host folder for other processes to join, which puts them in the window too.
	// It is left in place. By default the folder is temporary.
	HostDir string

	// PidFile is written once the command has started.
	PidFile string

	Cache collect.Cache // if not nil, it is given what a host's payload cache would be
}

// A Result is what came of recording a command.
type Result struct {
	ExitCode int // as a shell gives it: 128 plus the signal, for a command that was killed
	Manifest *window.Manifest
	Bytes    int64
	EndedBy  *window.Hole // under UntilHole, the hole that the window stops short of
}

// The names of the only host and the only cluster.
const local = "local"

// inventoryName names a recording's inventory. That has the command, which must record or start a program that does,
// and each process that announces itself in the host folder.
const inventoryName = "record"

// drainTime bounds the wait for the last images, whose writers may have been stopped, and that for the command's lock.
// It does not bound the work of storing what is there.
const drainTime = time.Minute

// Run starts cmd and records until it ends. Signals go to the command, and only its end ends Run.
func Run(cmd *exec.Cmd, o Options) (result Result, err error) {
	if err := window.Expendable(o.Window); err != nil {
		return result, err
	}
	w, err := window.Create(o.Window)
	if err != nil {
		return result, err
	}
	reserved, err := w.Reserve()
	if err != nil {
		return result, err
	}
	defer reserved.Close()
	defer func() {
		if result.Manifest == nil {
			w.Discard()
		}
	}()
	if o.HostDir == "" {
		if o.HostDir, err = temporaryFolder(); err != nil {
			return result, err
		}
		defer func() { err = errors.Join(err, removeFolder(o.HostDir)) }()
	}
	if o.HostDir, err = filepath.Abs(o.HostDir); err != nil {
		return result, err
	}
	mode := abi.Automatic
	if o.Messages {
		mode = abi.MessagesOnly
	}
	dir, err := hostdir.Open(o.HostDir, hostdir.Config{
		Name: local, Secret: rand.Uint64(), Epoch: o.CheckpointEvery, OutgrowAfter: o.OutgrowAfter, Mode: mode, Offload: o.Offload, RingSize: o.RingSize, Allocates: true,
		Caches: o.Cache != nil,
	})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	began := dir.Now()
	collector, err := collect.New(dir, w, collect.Config{Cache: o.Cache, Host: local, Cluster: local, Joined: began, WriterWait: drainTime, Inventory: inventory.Announced(inventoryName)})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, collector.Close()) }()

	cmd.Env = append(cmd.Environ(), abi.EnvHost+"="+dir.Path())
	if o.Name != "" {
		cmd.Env = append(cmd.Env, abi.EnvProcess+"="+o.Name)
	}
	ctx, stop := context.WithCancel(context.Background())
	collected := make(chan error)
	go func() { collected <- collector.Run(ctx) }()
	result.ExitCode, err = supervise(cmd, o.PidFile)
	stop()
	if err := errors.Join(err, <-collected); err != nil {
		return result, err
	}

	through, err := drain(collector, w, cmd.Process.Pid)
	if err != nil {
		return result, fmt.Errorf("collecting the end of the recording: %w", err)
	}
	unrecorded := unpromised(w.Summaries(), began)
	if holes := append(window.Plan(w.Summaries(), window.Span{To: through}).Holes, unrecorded...); o.UntilHole && len(holes) > 0 {
		first := slices.MinFunc(holes, func(a, b window.Hole) int { return a.From.Compare(b.From) })
		result.EndedBy, through = &first, first.From.UnixMicro()-1
		if len(window.Plan(w.Summaries(), window.Span{To: through}).Processes) == 0 {
			return result, fmt.Errorf("nothing was recorded before the first hole: %v", first)
		}
	}
	if result.Manifest, err = plan(w.Summaries(), through, cmd, o.FromCheckpoint); err != nil {
		if len(unrecorded) > 0 {
			err = errors.New(unrecorded[0].Cause)
		}
		return result, err
	}
	for _, h := range unrecorded {
		if h.From.UnixMicro() <= result.Manifest.To && h.To.UnixMicro() >= result.Manifest.From {
			result.Manifest.Holes = append(result.Manifest.Holes, h)
		}
	}
	divide(result.Manifest, cmp.Or(o.CheckpointEvery, time.Minute))
	if result.Bytes, err = w.Finish(result.Manifest); err != nil {
		return result, err
	}
	return result, w.Sync()
}

// unpromised returns as holes the time in which a process ran that had no ring, or that the collector passed without a promise.
func unpromised(summaries []*format.Summary, promised int64) (holes []window.Hole) {
	add := func(after, through int64, cause string) {
		if cause == "" || through <= after {
			return
		}
		if n := len(holes); n > 0 && holes[n-1].To.UnixMicro() == after {
			holes[n-1].To = window.Time(through)
		} else {
			holes = append(holes, window.Hole{Process: "unknown", From: window.Time(after + 1), To: window.Time(through), Cause: cause})
		}
	}
	for _, s := range summaries {
		add(promised, s.Since, s.Lost)
		add(s.Since, s.Time, s.Unrecorded)
		promised = max(promised, s.Time)
	}
	return holes
}

// temporaryFolder makes a host folder, in memory if it can.
func temporaryFolder() (string, error) {
	const pattern = "reprise-record-"
	if dir, err := os.MkdirTemp("/dev/shm", pattern); err == nil {
		return dir, nil
	}
	return os.MkdirTemp("", pattern)
}

// removeFolder deletes a host folder, to which a process that has outlived the command may be adding a file.
func removeFolder(dir string) (err error) {
	const tries = 10 // one that has the folder open can add to it until its subfolders are gone
	if os.Rename(dir, dir+".ended") == nil {
		dir += ".ended"
	}
	for range tries {
		if err = os.RemoveAll(dir); !errors.Is(err, syscall.ENOTEMPTY) {
			break
		}
	}
	return err
}

// supervise runs cmd to its end, passing on the signals that are meant for it.
func supervise(cmd *exec.Cmd, pidFile string) (exitCode int, err error) {
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	if pidFile != "" {
		if err := os.WriteFile(pidFile, []byte(strconv.Itoa(cmd.Process.Pid)+"\n"), 0o644); err != nil {
			return 0, errors.Join(err, cmd.Process.Kill(), cmd.Wait())
		}
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case s := <-signals:
			if !fromTerminal(s) {
				_ = cmd.Process.Signal(s) // it fails only if the command has just ended
			}
		case err := <-ended:
			if cmd.ProcessState == nil {
				return 0, err
			}
			if status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
				return 128 + int(status.Signal()), nil
			}
			return cmd.ProcessState.ExitCode(), nil
		}
	}
}

// fromTerminal reports whether a signal was probably typed, in which case the command has had
// it too. Many servers take a second interrupt as an order to stop without draining.
func fromTerminal(s os.Signal) bool {
	foreground, err := unix.IoctlGetInt(0, unix.TIOCGPGRP)
	return (s == syscall.SIGINT || s == syscall.SIGQUIT) && err == nil && int32(foreground) == int32(unix.Getpgrp())
}

// drain collects until the process that ended has its Exit, and returns a time that the recording
// is complete up to. A child that it had just forked holds its lock for a moment after it dies.
func drain(collector *collect.Collector, w *window.Writer, pid int) (int64, error) {
	var first time.Time
	for {
		through, err := collector.Drain(context.Background())
		if err != nil {
			return 0, err
		}
		var last *format.Report
		for _, s := range w.Summaries() {
			for i, r := range s.Reports {
				if r.Pid == pid && len(r.Runs) > 0 {
					last = &s.Reports[i]
				}
			}
		}
		if last == nil || last.Exited && last.Runs[len(last.Runs)-1].To <= through {
			return through, nil
		}
		if first.IsZero() {
			first = time.Now()
		} else if time.Since(first) > drainTime {
			return 0, fmt.Errorf("process %d has ended, but another has held its ring for %v", pid, drainTime)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// divide has a long recording ordered by slices, as a pull is, so that its messages are not all held at once.
func divide(m *window.Manifest, epoch time.Duration) {
	round := epoch/10 + 250*time.Millisecond // twice the stagger of its checkpoints, and the time that one takes
	m.Choose(window.Choice{Seams: window.SeamsAfterRounds(time.Minute, epoch, round.Microseconds())})
}

// plan returns the manifest of the recording, from one of the command's checkpoints on.
func plan(summaries []*format.Summary, through int64, cmd *exec.Cmd, from int) (*window.Manifest, error) {
	whole := window.Plan(summaries, window.Span{From: 0, To: through})
	if len(whole.Processes) == 0 && len(whole.Holes) == 0 {
		return nil, fmt.Errorf("%s recorded nothing: build it with `reprise build` in place of `go build`", cmd.Path)
	}
	if from == 0 {
		whole.From = through
		for _, p := range whole.Processes {
			whole.From = min(whole.From, p.Segments[0].From)
		}
		for _, h := range whole.Holes {
			whole.From = min(whole.From, h.From.UnixMicro())
		}
		return whole, nil
	}

	segments := commandSegments(whole, cmd.Process.Pid)
	if from < -len(segments) || from >= len(segments) {
		return nil, fmt.Errorf("there is no checkpoint %d, since the command took %d: run it for longer, or checkpoint more often", from, len(segments))
	}
	first := segments[(from+len(segments))%len(segments)]
	// The window begins once everyone has left the epoch before.
	span, dropped := window.Span{From: first.From, To: through}, map[format.ProcessID]uint64{}
	for _, p := range whole.Processes {
		for _, s := range p.Segments {
			if s.Epoch < first.Epoch {
				span.From, dropped[p.ID] = max(span.From, s.To+1), s.Last
			}
		}
	}
	span.Holds = func(id format.ProcessID, checkpoint uint64) bool { return checkpoint > dropped[id] }
	return window.Plan(summaries, span), nil
}

// commandSegments returns the segments of the process with a pid. If the command only started
// recorded processes, as a script does, the first of those stands for it.
func commandSegments(m *window.Manifest, pid int) []*window.Segment {
	var segments []*window.Segment
	for _, p := range m.Processes {
		if p.Pid == pid {
			return p.Segments
		}
		if segments == nil || p.Segments[0].From < segments[0].From {
			segments = p.Segments
		}
	}
	return segments
}
