package task

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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

type endingJob struct {
	ownedJob
	ctx context.Context
}

func (j endingJob) Ended() context.Context { return j.ctx }

var keepForJob = Define("test.keepForJob", func(ctx context.Context, env *Env, lasts time.Duration) (string, error) {
	dir, err := KeepForJob(ctx, env, "held", func(dir string) (string, int64, error) { return dir, 0, nil })
	if time.Sleep(lasts); err == nil {
		_, err = os.Stat(dir)
	}
	return dir, err
})

func TestWhatIsKeptForAJobIsFreedOnceThatAndItsUsersHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := NewSite(t.TempDir())
		defer site.Close()
		run := func(job context.Context, lasts time.Duration) string {
			call, l := Call{Kind: keepForJob.name, Args: must.Get(Encode(lasts))}, Listener{func(float64) {}, func() {}, io.Discard, io.Discard}
			return must.Get(Decode[string](must.Get(site.Run(t.Context(), call, l, endingJob{ctx: job}, NewGate(1))).Result))
		}
		job, end := context.WithTimeout(t.Context(), time.Second)
		defer end()
		first := run(job, 0)
		if run(job, 0) != first || run(t.Context(), 2*time.Second) != first {
			t.Error("it was not shared while its job lasted")
		}
		if _, err := os.Stat(first); err == nil || run(t.Context(), 0) == first {
			t.Error("it outlived its job")
		}
	})
}
