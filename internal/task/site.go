package task

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A Site is a process's place for running tasks, and holds what they keep for later ones.
//
// Invariant: whatever is kept can be built again, so any of it may be evicted once no task is using it.
type Site struct {
	root      func() (string, error)
	temporary string // the root, if the site made it
	chunks    chunkCache
	spent     func() time.Duration // the process's CPU time

	mu   sync.Mutex
	kept map[keptKey]*kept
}

type keptKey struct{ owner, key string }

type kept struct {
	key   keptKey
	built chan struct{} // closed once the next four are set
	value any
	dir   string
	bytes int64
	err   error

	users    int // under the site's mu, like lastUsed
	lastUsed time.Time
}

// NewSite returns a site whose files are in a folder. If that is empty, it makes a temporary one when it first needs to.
func NewSite(dir string) *Site {
	s := &Site{kept: map[keptKey]*kept{}, spent: spentHere}
	s.chunks = chunkCache{entries: map[chunkKey]*list.Element{}, dir: func() (string, error) {
		root, err := s.root()
		return filepath.Join(root, "chunks"), err
	}}
	s.root = sync.OnceValues(func() (_ string, err error) {
		if dir != "" {
			return dir, nil
		}
		s.temporary, err = os.MkdirTemp("", "reprise-tasks-")
		return s.temporary, err
	})
	return s
}

func (s *Site) newDir() (string, error) {
	root, err := s.root()
	if err == nil {
		err = os.MkdirAll(root, 0o700) // it may have been wiped
	}
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(root, "")
}

// Run runs a task for a job, once the gate lets it.
func (s *Site) Run(ctx context.Context, call Call, l Listener, job Job, gate *Gate) (Outcome, error) {
	return s.run(ctx, call, l, job, gate, new(sync.Map))
}

func (s *Site) run(ctx context.Context, call Call, l Listener, job Job, gate *Gate, shared *sync.Map) (_ Outcome, err error) {
	run := kinds[call.Kind]
	if run == nil {
		return Outcome{}, fmt.Errorf("%w: it has no task named %q", ErrUnfit, call.Kind)
	}
	pass, err := gate.enter(ctx, call, l.Queued)
	if err != nil {
		return Outcome{}, err
	}
	defer pass.leave()
	env := &Env{Output: l.Output, Notes: l.Notes, Priority: call.Priority, Cores: int(pass.weight), site: s, job: job, dealer: withoutWorkers(s, job, shared), pass: pass, seen: call.Seen}
	env.progress = func(fraction float64) {
		env.moves.Add(1)
		pass.moves.Add(1)
		l.Progress(fraction)
	}
	running, stop := context.WithCancel(ctx)
	var vouching sync.WaitGroup
	defer vouching.Wait()
	defer stop()
	vouching.Go(func() {
		env.vouch(running, func() {
			pass.moves.Add(1)
			l.Queued()
		})
	})
	env.fleet = sync.OnceValues(env.ownFleet)
	defer func() {
		for _, end := range slices.Backward(env.ending) {
			end(err)
		}
	}()
	began := time.Now()
	result, err := run(ctx, env, call.Args)
	return Outcome{Result: result, Fetching: env.fetching, Computing: time.Since(began) - env.fetching - env.waiting}, err
}

// Keep returns what an earlier task built under a key, or builds it. Tasks that ask at once share one value, so it must
// have a lock of its own if it changes. Build is given a folder, and returns how much memory the value holds.
//
// The value stays until the task ends, and then for as long as there is room and it is used now and then. After that it is closed,
// if it has a Close method, and its folder is removed. It must not hold on to the Env or its Fleet, which end with the task.
func Keep[T any](ctx context.Context, env *Env, key string, build func(dir string) (_ T, bytes int64, _ error)) (none T, _ error) {
	s := env.site
	for {
		k, isNew := s.use(keptKey{env.job.Owner(), key})
		if isNew {
			k.build(s, func(dir string) (any, int64, error) { return build(dir) })
		}
		select {
		case <-k.built:
		case <-ctx.Done():
			s.release(k, false)
			return none, context.Cause(ctx)
		}
		if k.err == nil {
			// An error that may be the machine's may come of damage to what was kept.
			env.atEnd(func(failed error) { s.release(k, failed != nil && isUnfit(failed)) })
			return k.value.(T), nil
		}
		s.release(k, true)
		if isNew { // another task's failure may be only that it was cancelled
			return none, k.err
		}
	}
}

// An Ending is a Job that ends before its Site does.
type Ending interface {
	// Ended returns a context that ends with the job.
	Ended() context.Context
}

// KeepForJob is Keep for a value that only the tasks of one dealer will want. It is freed when the job that built it ends.
func KeepForJob[T any](ctx context.Context, env *Env, key string, build func(dir string) (_ T, bytes int64, _ error)) (T, error) {
	return Keep(ctx, env, key, func(dir string) (T, int64, error) {
		if job, ends := env.job.(Ending); ends {
			site, key := env.site, keptKey{env.job.Owner(), key}
			context.AfterFunc(job.Ended(), func() { site.discard(key) })
		}
		return build(dir)
	})
}

// discard frees what is kept under a key, if anything is, once no task is using it.
func (s *Site) discard(key keptKey) {
	s.mu.Lock()
	k := s.kept[key]
	if k != nil {
		k.users++
	}
	s.mu.Unlock()
	if k != nil {
		s.release(k, true)
	}
}

func (k *kept) build(s *Site, build func(dir string) (any, int64, error)) {
	defer close(k.built)
	k.err = errors.New("the task that was building it panicked")
	dir, err := s.newDir()
	if err == nil {
		k.dir = dir
		k.value, k.bytes, err = build(dir)
	}
	k.err = err
}

func (s *Site) use(key keptKey) (k *kept, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k = s.kept[key]
	if k == nil {
		k, isNew = &kept{key: key, built: make(chan struct{})}, true
		s.kept[key] = k
	}
	k.users++
	return k, isNew
}

// release ends one use. A value that is discarded is given to no more tasks, and is freed after its last.
func (s *Site) release(k *kept, discard bool) {
	s.mu.Lock()
	k.users, k.lastUsed = k.users-1, time.Now()
	if discard && s.kept[k.key] == k {
		delete(s.kept, k.key)
	}
	unused := k.users == 0 && s.kept[k.key] != k
	s.mu.Unlock()
	if unused {
		k.free()
	}
}

func (k *kept) free() {
	if k.err == nil {
		switch v := k.value.(type) {
		case io.Closer:
			_ = v.Close() // nothing is lost with it
		case interface{ Close() }:
			v.Close()
		}
	}
	_ = os.RemoveAll(k.dir) // what stays goes with the site's folder
}

// Limits bound what a Site keeps, beyond what tasks are using.
type Limits struct {
	Idle         time.Duration
	Memory, Disk int64
	Chunks       int64 // the disk that fetched chunks take besides
}

// Evict frees what has been idle for too long, and then the least recently used until the rest is within the limits.
func (s *Site) Evict(limits Limits) {
	s.chunks.evict(limits.Chunks, limits.Idle)
	type candidate struct {
		*kept
		lastUsed time.Time
	}
	var all []candidate
	s.mu.Lock()
	for _, k := range s.kept {
		if k.users == 0 {
			all = append(all, candidate{k, k.lastUsed})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(all, func(a, b candidate) int { return b.lastUsed.Compare(a.lastUsed) })
	var memory, disk int64
	for _, c := range all {
		size := sizeOf(c.dir)
		if time.Since(c.lastUsed) < limits.Idle && memory+c.bytes <= limits.Memory && disk+size <= limits.Disk {
			memory, disk = memory+c.bytes, disk+size
			continue
		}
		s.mu.Lock()
		unused := c.users == 0 && s.kept[c.key] == c.kept
		if unused {
			delete(s.kept, c.key)
		}
		s.mu.Unlock()
		if unused {
			c.free()
		}
	}
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // what cannot be read counts as nothing
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// Close frees all that is kept. No task may be running.
func (s *Site) Close() {
	s.Evict(Limits{})
	if s.temporary != "" {
		_ = os.RemoveAll(s.temporary) // it is in the system's temporary folder
	}
}
