package task

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

type keeping struct {
	Key  string
	Fail bool
}

type keptFile struct{ path string }

var closedFiles atomic.Int64

func (*keptFile) Close() { closedFiles.Add(1) }

// keepFile returns the path of a kept file of 100 bytes, which is new with each build.
var keepFile = Define("test.keep", func(ctx context.Context, env *Env, a keeping) (string, error) {
	f, err := Keep(ctx, env, a.Key, func(dir string) (*keptFile, int64, error) {
		f := &keptFile{filepath.Join(dir, "file")}
		return f, 10, os.WriteFile(f.path, make([]byte, 100), 0o600)
	})
	if err != nil {
		return "", err
	}
	if a.Fail {
		return "", syscall.EIO
	}
	return f.path, nil
})

type ownedJob struct {
	Job
	owner string
}

func (j ownedJob) Owner() string { return j.owner }

func TestWhatIsKeptIsSharedByItsOwnerUntilItIsEvicted(t *testing.T) {
	site, closed := NewSite(t.TempDir()), closedFiles.Load()
	run := func(owner string, a keeping) string {
		l := Listener{func(float64) {}, func() {}, io.Discard, io.Discard}
		outcome, err := site.Run(t.Context(), Call{Kind: keepFile.name, Args: must.Get(Encode(a))}, l, ownedJob{owner: owner}, NewGate(1))
		if err != nil {
			return ""
		}
		return must.Get(Decode[string](outcome.Result))
	}
	exists := func(path string) bool { _, err := os.Stat(path); return err == nil }

	first := run("alice", keeping{Key: "a"})
	if run("alice", keeping{Key: "a"}) != first || run("mallory", keeping{Key: "a"}) == first {
		t.Error("it is not shared by just the tasks of one owner")
	}
	run("alice", keeping{Key: "a", Fail: true})
	second := run("alice", keeping{Key: "a"})
	if second == first || exists(first) {
		t.Error("it outlived a task that may have failed by its damage")
	}
	for _, limits := range []Limits{{Idle: time.Hour, Memory: 10, Disk: 1000}, {Idle: time.Hour, Memory: 1000, Disk: 100}} {
		older := run("alice", keeping{Key: "b"})
		run("alice", keeping{Key: "a"})
		if site.Evict(limits); exists(older) || !exists(second) {
			t.Errorf("%+v did not evict just the least recently used", limits)
		}
	}
	if site.Close(); exists(second) || closedFiles.Load()-closed != 5 {
		t.Errorf("%d of 5 were closed", closedFiles.Load()-closed)
	}
}
