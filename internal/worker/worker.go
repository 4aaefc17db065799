package worker

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// Options describe one worker.
type Options struct {
	Config        *config.Config
	Name, Cluster string
	Dir           string
	Cores         int
	Release       string
	Log           *slog.Logger
	Metrics       *metrics.Page
	Ready         func() // is called once commands can reach the worker
}

const (
	// offers is how many idle tunnels a worker keeps at each recorder, so that commands which start together do not queue.
	offers = 3
	// keepIdle is how long decrypted data stays after its last use.
	keepIdle = 15 * time.Minute
	// evictEvery is how often that, and the room that it takes, is checked.
	evictEvery = 2 * time.Second
)

type worker struct {
	Options
	fleet   *client.Fleet
	cluster *client.Cluster
	site    *task.Site
	// The tasks that other tasks deal have a gate of their own at each depth, or else those could fill it and wait for ever.
	gates    [maxDepth + 1]*task.Gate
	commands commands

	jobs, load       atomic.Int64
	finished, failed atomic.Int64
	memory           atomic.Uint64 // as in a task.Status
	running          sync.RWMutex  // is held, for reading, by each task
}

// Run runs a worker until ctx ends.
func Run(ctx context.Context, o Options) error {
	if _, _, err := o.Config.Cluster(o.Cluster); err != nil {
		return err
	}
	fleet, err := client.Dial(o.Config, config.RoleWorker, o.Cluster)
	if err != nil {
		return err
	}
	defer fleet.Close()
	lock, err := claim(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	kept := filepath.Join(o.Dir, "kept")
	if err := os.RemoveAll(kept); err != nil {
		return err
	}
	w := &worker{Options: o, fleet: fleet, cluster: fleet.Cluster(o.Cluster), site: task.NewSite(kept)}
	for depth := range w.gates {
		w.gates[depth] = task.NewGate(o.Cores)
	}
	defer w.site.Close()
	w.memory.Store(sandbox.FreeMemory())
	defer o.Metrics.Show(w.figures)()

	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	tunnels := &listener{ctx, cancel, make(chan net.Conn)}
	w.offerAll(ctx, &loops, tunnels)
	loops.Go(func() { w.evict(ctx) })
	return w.serve(ctx, tunnels)
}

// claim locks a worker's folder, since a second worker would empty it.
func claim(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use; give each node a folder of its own: %w", dir, err), lock.Close())
	}
	return lock, nil
}

// offerAll keeps tunnels on offer at every recorder of the cluster. The worker is ready once a quorum has one.
func (w *worker) offerAll(ctx context.Context, loops *sync.WaitGroup, tunnels *listener) {
	const retryAfter = 500 * time.Millisecond
	var reached atomic.Int64
	for _, r := range w.cluster.Recorders {
		var down atomic.Bool
		first := sync.OnceFunc(func() {
			if reached.Add(1) == int64(w.cluster.Quorum()) {
				w.Log.Info("ready", "cores", w.Cores, "release", w.Release)
				w.Ready()
			}
		})
		offered := func() {
			down.Store(false)
			first()
		}
		for range offers {
			loops.Go(func() {
				for ctx.Err() == nil {
					conn, err := w.cluster.AwaitJob(ctx, r, w.Name, offered)
					if err == nil {
						loops.Go(func() { tunnels.admit(conn) })
						continue
					}
					if ctx.Err() == nil && !down.Swap(true) {
						w.Log.Warn("cannot offer a tunnel", "recorder", r.Name, "error", err)
					}
					client.Sleep(ctx, retryAfter)
				}
			})
		}
	}
}

// A listener yields the tunnels that commands have opened.
type listener struct {
	ctx    context.Context
	cancel context.CancelFunc
	conns  chan net.Conn
}

func (l *listener) admit(conn *tls.Conn) {
	shaking, cancel := context.WithTimeout(l.ctx, client.CallTimeout)
	defer cancel()
	if conn.HandshakeContext(shaking) == nil {
		select {
		case l.conns <- opaque{conn}:
			return
		case <-l.ctx.Done():
		}
	}
	_ = conn.Close() // the command hears why from the handshake
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Addr() net.Addr { return new(net.TCPAddr) }

func (l *listener) Close() error {
	l.cancel()
	return nil
}

// A connection is one tunnel, and its job once that has begun.
type connection struct {
	caller config.Caller
	job    atomic.Pointer[job]
}

type connectionKey struct{}

func connectionOf(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// serve answers commands until ctx ends, and returns once no task is running.
func (w *worker) serve(ctx context.Context, tunnels *listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+jobPath, w.serveJob)
	mux.HandleFunc("POST "+taskPath, w.serveTask)
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: client.CallTimeout, IdleTimeout: client.CallTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			caller := config.CallerOf(new(conn.(opaque).Conn.(*tls.Conn).ConnectionState()))
			return context.WithValue(ctx, connectionKey{}, &connection{caller: caller})
		},
		ErrorLog: slog.NewLogLogger(w.Log.Handler(), slog.LevelDebug),
	}
	server.Protocols, server.HTTP2 = http2Only()
	server.HTTP2.MaxReceiveBufferPerConnection = server.HTTP2.MaxReceiveBufferPerStream // a plan may come over a long link
	err := server.Serve(tunnels)
	_ = server.Close() // the commands deal their tasks again
	w.running.Lock()   // and never unlock
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// serveTask runs one task.
func (w *worker) serveTask(response http.ResponseWriter, request *http.Request) {
	j, call := connectionOf(request).job.Load(), task.Call{}
	if err := gob.NewDecoder(request.Body).Decode(&call); err != nil || j == nil {
		http.Error(response, "a task must be well formed, and follow a job's hello", http.StatusBadRequest)
		return
	}
	if !w.running.TryRLock() {
		http.Error(response, "the worker is stopping", http.StatusServiceUnavailable)
		return
	}
	defer w.running.RUnlock()
	w.load.Add(1)
	defer w.load.Add(-1)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(j.ctx, cancel)()

	events := newEventWriter(response)
	outcome, err := w.run(ctx, j, call, events.listener())
	last := event{Ended: true, Outcome: outcome}
	switch {
	case ctx.Err() != nil: // the task's error, or even its result, may come of that
		events.end(nil)
		return
	case err != nil:
		w.failed.Add(1)
		last.Failure = task.FailureOf(err)
		last.Failure.Unfit = last.Failure.Unfit || errors.Is(err, client.ErrNoQuorum) || errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown)
		w.Log.Warn("a task failed", "kind", call.Kind, "for", j.caller, "unfit", last.Failure.Unfit) // its words may quote recorded data
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			w.site.Evict(task.Limits{})
		}
	default:
		w.finished.Add(1)
	}
	events.end(&last)
}

func (w *worker) run(ctx context.Context, j *job, call task.Call, l task.Listener) (_ task.Outcome, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			w.Log.Error("a task panicked", "kind", call.Kind, "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: task %s panicked: %v", task.ErrUnfit, call.Kind, cause)
		}
	}()
	return w.site.Run(ctx, call, l, j, w.gates[j.depth()])
}

func (w *worker) evict(ctx context.Context) {
	atStart := room{memory: int64(sandbox.FreeMemory())}
	var disk syscall.Statfs_t
	if syscall.Statfs(w.Dir, &disk) == nil {
		atStart.disk, atStart.diskIsMemory = int64(disk.Bavail)*int64(disk.Bsize), disk.Type == unix.TMPFS_MAGIC
	}
	for ; ctx.Err() == nil; client.Sleep(ctx, evictEvery) {
		free := sandbox.FreeMemory()
		if w.load.Load() == 0 || free > w.memory.Load() { // what its tasks hold now will be free for the next
			w.memory.Store(free)
		}
		w.site.Evict(atStart.limits(int64(free)))
	}
}

// room is what was free when the worker started.
type room struct {
	memory, disk int64
	diskIsMemory bool
}

// limits keeps what tasks have left to a third of the memory and of the disk. Fetched chunks get another third of the disk, which
// leaves one for the tasks that are running. As those fill the memory, what is kept in it gives way, and that may be the files too.
func (r room) limits(freeNow int64) task.Limits {
	l := task.Limits{Idle: keepIdle, Memory: min(r.memory/3, freeNow/2), Disk: r.disk / 3, Chunks: r.disk / 3}
	if r.diskIsMemory {
		l.Disk, l.Chunks = min(l.Disk, l.Memory/2), min(l.Chunks, l.Memory*2/3)
	}
	return l
}

func (w *worker) figures(sheet *metrics.Sheet) {
	sheet.Gauge("worker_cores", "How many tasks of a replay it runs at once.", float64(w.Cores))
	sheet.Gauge("worker_jobs", "The commands that are connected to it.", float64(w.jobs.Load()))
	sheet.Gauge("worker_tasks", "The tasks that it is running, or has queued.", float64(w.load.Load()))
	sheet.Counter("worker_finished_tasks", "Tasks that gave a result.", w.finished.Load())
	sheet.Counter("worker_failed_tasks", "Tasks that gave an error.", w.failed.Load())
}
