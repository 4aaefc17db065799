package devcluster

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// EnvOwner may hold a process id. A stand-in that is started with it stops when that process ends, so that
// a test or a script that is killed leaves nothing running.
const EnvOwner = "REPRISE_OWNER"

// untilOwnerEnds returns a context that also ends with the process in EnvOwner, if there is one.
func untilOwnerEnds(ctx context.Context) (context.Context, error) {
	value := os.Getenv(EnvOwner)
	if value == "" {
		return ctx, nil
	}
	pid, err := strconv.Atoi(value)
	if err != nil || pid <= 0 {
		return nil, fmt.Errorf("%s is %q, which is not a process id", EnvOwner, value)
	}
	owner, err := os.FindProcess(pid) // it holds a pidfd, so a reused id is not taken for the owner
	if err != nil {
		return nil, err
	}
	alive := func() bool { return owner.Signal(syscall.Signal(0)) != os.ErrProcessDone }
	if !alive() {
		return nil, fmt.Errorf("%s is %d, and there is no such process", EnvOwner, pid)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil && alive() {
			time.Sleep(poll)
		}
	}()
	return ctx, nil
}
