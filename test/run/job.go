package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"reprise.dev/reprise/test/steal"
)

// A job is one command: a step, or one test of a suite.
type job struct {
	name    string // a test's is SUITE/TEST, and a step may have parts in the same way
	cores   int    // how many the queue reserves for it
	dir     string
	command []string
	env     []string
	offline bool // as root, it has a network namespace with only a loopback device
}

// step is a job that runs a shell script. $CORES in it is the number of cores that it may use.
func step(name, script string) job { return job{name: name, command: []string{"sh", "-ec", script}} }

// on returns the job with a number of cores reserved.
func (j job) on(cores int) job {
	j.cores = cores
	return j
}

type result struct {
	name              string
	cores             int
	took, cpu, stolen time.Duration // stolen is what a hypervisor withheld from its cores
	output            []byte
	err               error
}

func (r result) String() string {
	outcome, reason := "ok", ""
	if r.err != nil {
		outcome, reason = "FAIL", fmt.Sprint(": ", r.err)
	}
	return fmt.Sprintf("%-4s %4.0f s %2d cores %5.0f s CPU %4.0f s stolen  %s%s",
		outcome, r.took.Seconds(), r.cores, r.cpu.Seconds(), r.stolen.Seconds(), r.name, reason)
}

// run runs the job on some cores, under a supervisor. It returns once all the job's processes have ended.
func (j job) run(ctx context.Context, cores []int) result {
	r := result{name: j.name, cores: len(cores)}
	log, err := os.CreateTemp("", "reprise-job-")
	if err != nil {
		r.err = err
		return r
	}
	defer os.Remove(log.Name())
	defer log.Close()

	cmd := supervised(ctx, cores, j.offline, j.command)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(os.Environ(), j.env, []string{fmt.Sprint("CORES=", len(cores))})
	began, stolenBefore := time.Now(), steal.Total(cores)
	runErr := cmd.Run()
	r.took, r.stolen = time.Since(began), steal.Total(cores)-stolenBefore
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	r.output, err = os.ReadFile(log.Name())
	r.err = cmp.Or(runErr, err)
	return r
}

// supervised prepares this program to run as the supervisor of a command.
func supervised(ctx context.Context, cores []int, offline bool, command []string) *exec.Cmd {
	namespaces := 0
	if mayMakeNamespaces() {
		namespaces = syscall.CLONE_NEWNS
		if offline {
			namespaces |= syscall.CLONE_NEWNET
		}
	}
	args := append([]string{superviseArgument, fmt.Sprint(namespaces), formatCores(cores)}, command...)
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: uintptr(namespaces), Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}
