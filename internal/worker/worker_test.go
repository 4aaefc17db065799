package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// fetchChunk returns a chunk in plain, followed by some shared bytes.
var fetchChunk = task.Define("test.fetch", func(ctx context.Context, env *task.Env, names [2]format.Hash) ([]byte, error) {
	plain, err := plainChunk(ctx, env, names[0])
	shared, unshared := env.Shared(ctx, names[1])
	return append(plain, shared...), errors.Join(err, unshared)
})

func plainChunk(ctx context.Context, env *task.Env, name format.Hash) (plain []byte, _ error) {
	fleet, err := env.Fleet()
	if err != nil {
		return nil, err
	}
	p := &window.Process{Process: format.Process{Cluster: "us"}, Executable: []format.Hash{name}, Segments: []*window.Segment{{}}}
	source, err := fleet.SourceOf(ctx, &window.Manifest{Processes: []*window.Process{p}}, func(int, int, int64) {})
	if err != nil {
		return nil, err
	}
	err = source(ctx, p.Executable, func(_ []format.Hash, chunks [][]byte) error {
		plain = chunks[0]
		return nil
	})
	return plain, err
}

var computed atomic.Int64

// compute returns so many bytes, which it stores.
var compute = task.Define("test.compute", func(ctx context.Context, env *task.Env, size int) ([]byte, error) {
	id := format.Sum(fmt.Append(nil, size))
	if result, ok := env.Recall(ctx, id); ok {
		return result, nil
	}
	computed.Add(1)
	result := bytes.Repeat([]byte("verified"), size/8)
	env.Store(ctx, id, result)
	return result, nil
})

// A held is an attempt that has begun, and waits for its result.
type held struct {
	result    chan string
	cancelled <-chan struct{}
}

var begun = make(chan held)

var hold = task.Define("test.hold", func(ctx context.Context, env *task.Env, _ int) (string, error) {
	fmt.Fprint(env.Output, "begun ")
	h := held{make(chan string), ctx.Done()}
	for {
		select {
		case begun <- h:
		case r := <-h.result:
			fmt.Fprint(env.Output, "ended")
			return r, nil
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
})

func startFleet(t *testing.T) *recordertest.Fleet {
	f := recordertest.NewSmall(t, "us")
	f.StartAll()
	return f
}

// startWorker gives the worker only the files of its own role.
func startWorker(t *testing.T, f *recordertest.Fleet, name, release string) (stop func()) {
	cfg, keys := *f.Config, t.TempDir()
	for _, file := range []string{"ca.crt", "worker.crt", "worker.key", "fleet.key"} {
		must.Do(t, os.WriteFile(filepath.Join(keys, file), must.Get(os.ReadFile(filepath.Join(string(cfg.Keys), file))), 0o600))
	}
	cfg.Keys = config.Keys(keys)
	ctx, cancel := context.WithCancel(context.Background())
	ready, done := make(chan struct{}), make(chan struct{})
	o := Options{Config: &cfg, Name: name, Cluster: "us", Dir: t.TempDir(), Cores: 2, Release: release, Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Ready: func() { close(ready) }}
	go func() {
		defer close(done)
		if err := Run(ctx, o); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	select {
	case <-ready:
	case <-done:
		t.FailNow()
	}
	return stop
}

// connect returns a dealer once it has reached a worker.
func connect(t *testing.T, f *recordertest.Fleet, release string) *task.Dealer {
	d := NewDealer(Asker{Config: f.Config, Release: release, Purpose: "replay, of the incident"})
	t.Cleanup(d.Close)
	for !d.HasWorkers(t.Context()) {
		time.Sleep(20 * time.Millisecond)
	}
	return d
}

func ranOnlyOnWorkers(d *task.Dealer) bool {
	return d.Accounts() != nil && !slices.ContainsFunc(d.Accounts().Workers, func(a task.Account) bool { return a.Worker == task.Here })
}

func TestAWorkerReadsOnlyWithKeysThatAnAuditedJobLends(t *testing.T) {
	f := startFleet(t)
	agent := f.Dial(config.RoleAgent).Cluster("us")
	chunk := must.Get(agent.WrapChunk([32]byte{1}, []byte("a secret")))
	must.Do(t, agent.PutWrapped(t.Context(), chunk))
	name := format.Hash(chunk.Label.Id)

	if _, err := f.Dial(config.RoleWorker).Cluster("us").Get(t.Context(), name); err == nil || !strings.Contains(err.Error(), "data.identity") {
		t.Errorf("with no job, even beside the whole folder of keys: %v", err)
	}
	startWorker(t, f, "w1", "0.8")
	d, large := connect(t, f, "0.8"), bytes.Repeat([]byte("."), 9<<20)
	got := must.Get(fetchChunk.One(t.Context(), d, task.Task[[2]format.Hash]{Args: [2]format.Hash{name, d.Share(large)}}))
	if string(got) != "a secret"+string(large) || !ranOnlyOnWorkers(d) {
		t.Errorf("got %.20q, from %+v", got, d.Accounts())
	}
	entries, _, err := audit.Read(t.Context(), f.Dial(config.RoleClient).Cluster("us"), 0)
	isJob := func(e audit.Entry) bool {
		return e.Who == "client" && e.Action == audit.Job && e.Detail == "replay, of the incident"
	}
	if err != nil || !slices.ContainsFunc(entries, isJob) {
		t.Errorf("the audit log has %+v: %v", entries, err)
	}
}

func TestOnlyAClientOrAWorkerOpensATunnelAndOnlyAWorkerOffersOne(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	for _, role := range []config.Role{config.RoleAgent, config.RoleInjector, config.RoleRecorder, config.RoleWorker, config.RoleClient} {
		c := f.Dial(role).Cluster("us")
		conn, err := c.DialWorker(t.Context(), c.Recorders[0], "w1")
		if (err == nil) != (role == config.RoleClient || role == config.RoleWorker) {
			t.Errorf("a tunnel of the %s: %v", role, err)
		} else if err == nil {
			must.Do(t, conn.Close())
		}
		ctx, cancel := context.WithCancel(t.Context())
		if _, err := c.AwaitJob(ctx, c.Recorders[0], "w2", cancel); (ctx.Err() != nil) != (role == config.RoleWorker) {
			t.Errorf("an offer of the %s: %v", role, err)
		}
		cancel()
		if err := c.PutResult(t.Context(), client.ID{}, []byte("x")); (err == nil) != (role == config.RoleWorker) {
			t.Errorf("a result of the %s: %v", role, err)
		}
	}
}

func TestKeysFromBeforeWorkersCanBeGivenTheirCertificate(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	if f.Config.Keys.AddWorker() == nil {
		t.Error("a certificate was overwritten")
	}
	_, certificate, key := f.Config.Keys.TLSFiles(config.RoleWorker)
	must.Do(t, errors.Join(os.Remove(certificate), os.Remove(key)))
	if _, err := client.Dial(f.Config, config.RoleWorker, "us"); !strings.Contains(fmt.Sprint(err), "--add-worker") {
		t.Errorf("with no certificate: %v", err)
	}
	must.Do(t, f.Config.Keys.AddWorker())
	f.StartAll()
	startWorker(t, f, "w1", "0.8")
	connect(t, f, "0.8")
}

func TestAStoredResultServesTheNextCommandUnlessItIsLostOrDamaged(t *testing.T) {
	f := startFleet(t)
	stop := startWorker(t, f, "w1", "0.8")
	wantComputed := func(release, when string, times int64) {
		t.Helper()
		d, before := connect(t, f, release), computed.Load()
		for _, size := range []int{16, 9 << 20} {
			if got := must.Get(compute.One(t.Context(), d, task.Task[int]{Args: size})); !bytes.Equal(got, bytes.Repeat([]byte("verified"), size/8)) {
				t.Fatalf("%s, the result is %.20q", when, got)
			}
		}
		if got := computed.Load() - before; got != times {
			t.Errorf("%s, %d results were computed, not %d", when, got, times)
		}
	}
	eachStored := func(change func(path string, content []byte) error) {
		must.Do(t, filepath.WalkDir(filepath.Join(f.Dir("us-1"), "results"), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return change(path, must.Get(os.ReadFile(path)))
		}))
	}
	wantComputed("0.8", "at first", 2)
	stop()
	startWorker(t, f, "w2", "0.8")
	wantComputed("0.8", "on another worker", 0)

	var previous []byte
	eachStored(func(path string, content []byte) error {
		if bytes.Contains(content, []byte("verified")) {
			t.Error("a recorder can read a result")
		}
		defer func() { previous = content }()
		return os.WriteFile(path, previous, 0o600)
	})
	wantComputed("0.8", "with each under another's name", 2)
	eachStored(func(path string, content []byte) error {
		content[len(content)/2]++
		return os.WriteFile(path, content, 0o600)
	})
	wantComputed("0.8", "after damage", 2)
	must.Do(t, os.RemoveAll(filepath.Join(f.Dir("us-1"), "results")))
	wantComputed("0.8", "after their loss", 2)
	startWorker(t, f, "w3", "0.9")
	wantComputed("0.9", "for another release", 2)
}

func TestATaskOutlivesItsWorkerAndItsRecorder(t *testing.T) {
	f := startFleet(t)
	stop := startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	var output bytes.Buffer
	answered := make(chan string)
	go func() { answered <- must.Get(hold.One(t.Context(), d, task.Task[int]{Output: &output})) }()
	<-begun
	stop()
	startWorker(t, f, "w1", "0.8")
	<-begun
	f.Stop("us-1")
	f.Start("us-1")
	for {
		select {
		case h := <-begun:
			select {
			case h.result <- "the answer":
			case <-h.cancelled:
			}
		case result := <-answered:
			if result != "the answer" || output.String() != "begun ended" {
				t.Errorf("the result is %q, and the output %q", result, &output)
			}
			return
		}
	}
}

func TestCancellingACommandCancelsItsTasks(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- hold.Run(ctx, d, make([]task.Task[int], 1), task.Hooks[string]{}) }()
	running := <-begun
	cancel()
	<-running.cancelled
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestAWorkerOfAnotherReleaseIsNotUsed(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.9")
	said := make(chan string, 10)
	d := NewDealer(Asker{Config: f.Config, Release: "0.8", Say: func(text string) { said <- text }})
	defer d.Close()
	if text := <-said; !strings.Contains(text, "w1 is of release 0.9, and this command of 0.8") {
		t.Error(text)
	}
	if got := must.Get(compute.One(t.Context(), d, task.Task[int]{Args: 8})); string(got) != "verified" || d.Accounts() != nil {
		t.Errorf("got %q, from %+v", got, d.Accounts())
	}
}

var diskIsFull atomic.Bool

// fill keeps a file, and returns its folder. While the disk is full, one attempt meets that.
var fill = task.Define("test.fill", func(ctx context.Context, env *task.Env, key string) (string, error) {
	return task.Keep(ctx, env, key, func(dir string) (string, int64, error) {
		path := filepath.Join(dir, "file")
		if diskIsFull.Swap(false) {
			path = "/dev/full"
		}
		return dir, 0, os.WriteFile(path, []byte(key), 0o600)
	})
})

func TestAWorkerWithAFullDiskMakesRoomAndItsTaskGoesElsewhere(t *testing.T) {
	f := startFleet(t)
	startWorker(t, f, "w1", "0.8")
	var d *task.Dealer
	var earlier string
	for d == nil || !ranOnlyOnWorkers(d) { // in a stall, a command may give up on its worker
		d = connect(t, f, "0.8")
		earlier = must.Get(fill.One(t.Context(), d, task.Task[string]{Args: "earlier"}))
	}
	diskIsFull.Store(true)
	later, err := fill.One(t.Context(), d, task.Task[string]{Args: "later"})
	if _, kept := os.Stat(earlier); err != nil || kept == nil || filepath.Dir(later) == filepath.Dir(earlier) {
		t.Errorf("the task gave %q and %v, and the worker had kept %q (%v)", later, err, earlier, kept)
	}
}

func TestAFolderInMemoryGivesWayToTheTasksThatAreRunning(t *testing.T) {
	const gb = 1 << 30
	for _, free := range []int64{30 * gb, 6 * gb, 0} {
		inMemory, onDisk := room{30 * gb, 60 * gb, true}.limits(free), room{30 * gb, 60 * gb, false}.limits(free)
		if kept := inMemory.Memory + inMemory.Disk + inMemory.Chunks; kept > min(24*gb, free*5/4) || (inMemory.Chunks == 0) != (free == 0) {
			t.Errorf("with %d GB free, it may keep %+v", free/gb, inMemory)
		}
		if onDisk.Chunks != 20*gb || onDisk.Disk != 20*gb || onDisk.Memory != inMemory.Memory {
			t.Errorf("with %d GB free and a disk, it may keep %+v", free/gb, onDisk)
		}
	}
}
