package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap/zapcore"
)

// stopTimeout is how long a server that has met a full or failing disk is given to stop. It may never, since
// the goroutine that was ended may have held a lock.
const stopTimeout = 3 * time.Second

// diskErrors are those of a disk that is full or failing, and of a process that lacks the right or the
// resources to use it.
var diskErrors = []syscall.Errno{
	syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG,
	syscall.EIO, syscall.EROFS, syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE,
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EACCES, syscall.EPERM,
}

// probeDisk fails if no file as long as one of etcd's logs can be written beside its folder. A member that
// started then would stop again at once, and each attempt changes the cluster's membership.
func (m *Member) probeDisk() error {
	path := filepath.Clean(m.Dir) + ".probe"
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, wal.SegmentSizeBytes-1)
	return errors.Join(err, f.Close(), os.Remove(path))
}

// A fatalHook is called for etcd's fatal messages and panics. If the cause is the disk, it ends
// only the goroutine that wrote, which acknowledges nothing more. The member is then stopped, and
// the recorder goes on serving what it holds.
type fatalHook struct {
	once  sync.Once
	full  chan struct{} // closed once that has happened
	cause string        // set before that
}

func newFatalHook() *fatalHook { return &fatalHook{full: make(chan struct{})} }

func (h *fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	text := entry.Message
	for _, f := range fields {
		if f.Type == zapcore.ErrorType {
			text += fmt.Sprint(": ", f.Interface)
		}
	}
	// etcd does not always wrap the error, so its text is all there is to go by.
	if !slices.ContainsFunc(diskErrors, func(e syscall.Errno) bool { return strings.Contains(text, e.Error()) }) {
		panic(text)
	}
	h.once.Do(func() {
		h.cause = text
		close(h.full)
	})
	runtime.Goexit()
}

func (h *fatalHook) fired() bool {
	select {
	case <-h.full:
		return true
	default:
		return false
	}
}

// run calls f in a goroutine of its own, and reports whether it returned. Once the hook has fired,
// it waits only for stopTimeout.
func (h *fatalHook) run(f func()) (returned bool) {
	done := make(chan struct{})
	go func() {
		f()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-h.full:
	}
	select {
	case <-done:
		return true
	case <-time.After(stopTimeout):
		return false
	}
}

// await makes a call to etcd in a goroutine of its own, and waits for it until ctx ends. A call to an
// embedded server ignores its context while it waits for a lock, which the fatalHook may have left held.
func await[T any](ctx context.Context, call func() (*T, error)) (*T, error) {
	var response *T
	done := make(chan error, 1)
	go func() {
		var err error
		response, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
