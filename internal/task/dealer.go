package task

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// A Call is a task as a worker gets it.
type Call struct {
	Kind     string
	Args     []byte
	Cores    int
	Priority Priority
	// Seen is set only if the task Leads. It has each worker's state as its dealer saw that, so that it knows which to wait for.
	Seen map[string]State
}

// A Listener hears from a task while it runs. Its fields may be used from any goroutine, and none is nil.
type Listener struct {
	Progress      func(fraction float64)
	Queued        func() // the task has nothing to report and is not stuck, as when those ahead of it move
	Output, Notes io.Writer
}

// An Outcome is a task's encoded result, and where its time went.
type Outcome struct {
	Result              []byte
	Fetching, Computing time.Duration
}

// A Worker is a connection to a process that runs tasks.
type Worker interface {
	// Run returns a *Failure if the task failed. Any other error says that the connection did.
	Run(context.Context, Call, Listener) (Outcome, error)
}

// A State says whether a Worker may be given tasks.
type State int

// The states.
const (
	Connecting State = iota // it is about to be ready, so tasks that belong there wait
	Ready
	Silent // it has stopped answering, so its tasks are dealt again
)

// A Status is what is known of a Worker.
type Status struct {
	Worker
	Name, Cluster string
	State         State
	Cores         int
	Load          int    // how many tasks it had lately, from all commands
	Memory        uint64 // the bytes that it has free between tasks, or 0 if that is not known
}

// A View is a Pool at one moment.
type View struct {
	Workers []Status
	// Awaited lists the clusters whose tasks should wait, if they have no worker now, since one is likely to come.
	Awaited []string
}

// A Pool is a fleet's workers. It is safe for concurrent use.
type Pool interface {
	// View also returns a channel that is closed when a worker comes or goes.
	View() (View, <-chan struct{})
	// Want adds to the number of tasks that are waiting for a cluster's workers, by which a platform scales them.
	Want(cluster string, more int)
	Close()
}

// Options describe a Dealer. Any may be nil.
type Options struct {
	// Fleet opens the fleet for a task that runs in this process.
	Fleet func(Priority) (Fleet, error)
	// Connect begins to look for workers.
	Connect func(*Dealer) Pool
	// Memory returns the bytes that this machine has free.
	Memory func() uint64
	// Above has what the dealers above this one have shared, if a task has made it.
	Above func(format.Hash) ([]byte, error)
	// Say is told when work has to move, and why.
	Say func(string)
	// Close is called last, when the Dealer is closed.
	Close func()
}

// A Dealer runs the tasks of one command. It is safe for concurrent use, and must be closed.
type Dealer struct {
	options  Options
	pool     Pool // or nil
	here     *Site
	job      Job  // for the tasks that run here
	isOnward bool // a task on a worker has made it

	shared *sync.Map // []byte by format.Hash, and *window.Window by WindowRef
	said   sync.Map
	// failedLeaders has the names of the workers that have failed to lead. They lead no more for this dealer, since each such failure may take minutes.
	failedLeaders sync.Map
	runs          *atomic.Int64  // counts those under way
	moves         *atomic.Uint64 // and the signs of life of their attempts

	mu       sync.Mutex
	inFlight map[Worker][priorities]int // from all runs
	ledger   ledger
}

// NewDealer returns a Dealer.
func NewDealer(o Options) *Dealer {
	d := withoutWorkers(NewSite(""), nil, new(sync.Map))
	d.options, d.job = o, localJob{d}
	if o.Connect != nil {
		d.pool = o.Connect(d)
	}
	return d
}

// InProcess returns a Dealer with no workers. Its tasks get their Fleet from a function, which may be nil.
func InProcess(fleet func() (Fleet, error)) *Dealer {
	if fleet == nil {
		return NewDealer(Options{})
	}
	return NewDealer(Options{Fleet: func(Priority) (Fleet, error) { return fleet() }})
}

func withoutWorkers(s *Site, job Job, shared *sync.Map) *Dealer {
	return &Dealer{here: s, job: job, shared: shared, runs: new(atomic.Int64), moves: new(atomic.Uint64), inFlight: map[Worker][priorities]int{}}
}

// Close disconnects, and frees what tasks have kept in this process. No run may be under way.
func (d *Dealer) Close() {
	if d.pool != nil {
		d.pool.Close()
	}
	d.here.Close()
	if d.options.Close != nil {
		d.options.Close()
	}
}

// HasWorkers reports whether tasks would now go to workers. It waits until that is known.
func (d *Dealer) HasWorkers(ctx context.Context) bool {
	pool := d.pool
	if pool == nil {
		return false
	}
	pool.Want("", 1)
	defer pool.Want("", -1)
	for {
		view, changed := pool.View()
		inState := func(state State) bool {
			return slices.ContainsFunc(view.Workers, func(s Status) bool { return s.State == state })
		}
		if inState(Ready) {
			return true
		}
		if len(view.Awaited) == 0 && !inState(Connecting) {
			return false
		}
		select {
		case <-changed:
		case <-time.After(tick):
		case <-ctx.Done():
			return false
		}
	}
}

// Cores returns how many the tasks would have now. A worker that is still connecting is taken to be like the others.
func (d *Dealer) Cores() int {
	var view View
	if d.pool != nil {
		view, _ = d.pool.View()
	}
	cores, ready, connecting := 0, 0, 0
	for _, s := range view.Workers {
		if s.State == Ready {
			cores, ready = cores+s.Cores, ready+1
		} else if s.State == Connecting {
			connecting++
		}
	}
	if ready == 0 {
		return runtime.GOMAXPROCS(0)
	}
	return cores + connecting*cores/ready
}

// Share makes some bytes available to tasks by their hash. Each worker that asks for them is sent them.
func (d *Dealer) Share(b []byte) format.Hash {
	h := format.Sum(b)
	d.shared.Store(h, b)
	return h
}

// A WindowRef names a window in a task's arguments.
type WindowRef format.Hash

// ShareWindow makes a window available to tasks. A worker is sent all that it holds, so that should be little more than a plan.
func (d *Dealer) ShareWindow(w *window.Window) WindowRef {
	d.shared.Store(WindowRef(w.Hash), w)
	return WindowRef(w.Hash)
}

// Shared returns what was shared under a hash. A window is returned as its archive.
func (d *Dealer) Shared(h format.Hash) ([]byte, error) {
	if w, ok := d.shared.Load(WindowRef(h)); ok {
		return window.Archive(w.(*window.Window).Dir())
	}
	if b, ok := d.shared.Load(h); ok {
		return b.([]byte), nil
	}
	if d.options.Above != nil {
		return d.options.Above(h)
	}
	return nil, fmt.Errorf("the command has shared nothing with the hash %v", h)
}

// SayOnce tells the user something, unless it has said something on that topic already.
func (d *Dealer) SayOnce(topic, format string, args ...any) {
	if _, said := d.said.LoadOrStore(topic, true); !said && d.options.Say != nil {
		d.options.Say(fmt.Sprintf(format, args...))
	}
}

// A localJob serves the tasks that run in the command's own process. It stores no results.
type localJob struct{ dealer *Dealer }

func (localJob) Owner() string { return "" }

func (j localJob) Fleet(p Priority) (Fleet, error) {
	if j.dealer.options.Fleet == nil {
		return nil, errors.New("the task needs a fleet, and the command has none")
	}
	return j.dealer.options.Fleet(p)
}

func (j localJob) Shared(_ context.Context, h format.Hash) ([]byte, error) { return j.dealer.Shared(h) }
func (localJob) Recall(context.Context, format.Hash) ([]byte, bool)        { return nil, false }
func (localJob) Store(context.Context, format.Hash, []byte)                {}
