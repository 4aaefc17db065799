//go:build knownissues

package etcd

import (
	"io/fs"
	"syscall"
	"testing"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

func TestKnownIssueALimitOnFileSizeCrashesARecorder(t *testing.T) {
	panicked := make(chan any)
	go func() {
		defer func() { panicked <- recover() }()
		entry := &zapcore.CheckedEntry{Entry: zapcore.Entry{Message: "failed to save Raft hard state and entries"}}
		newFatalHook().OnWrite(entry, []zapcore.Field{zap.Error(&fs.PathError{Op: "write", Path: "wal", Err: syscall.EFBIG})})
	}()
	if p := <-panicked; p != nil {
		t.Errorf("the recorder would panic: %v", p)
	}
}
