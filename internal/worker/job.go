package worker

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"filippo.io/age"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
)

// A job is one command's use of this worker. It is the task.Job of that command's tasks, and the age.Identity with which they decrypt.
type job struct {
	*catalogs
	*results
	ctx    context.Context // ends with the connection
	caller string
	owner  string

	worker   *worker
	hello    hello
	isOnward bool

	asking  chan struct{} // has a value while there may be unsent questions
	mu      sync.Mutex
	lastID  uint64
	unsent  []question
	awaited map[uint64]chan answer
}

// ResultsIn implements task.Clustered.
func (j *job) ResultsIn(cluster string) task.Results {
	there := *j.results
	if c := j.worker.fleet.Cluster(cluster); c != nil {
		there.shelf = c
	}
	return &there
}

// serveJob tells a command how the worker is and what it needs, for as long as the command stays.
func (w *worker) serveJob(response http.ResponseWriter, request *http.Request) {
	response.Header().Set(releaseHeader, w.Release)
	if request.Header.Get(releaseHeader) != w.Release {
		w.Log.Warn("refused a command of another release", "release", request.Header.Get(releaseHeader))
		response.WriteHeader(http.StatusConflict)
		return
	}
	in, h := gob.NewDecoder(request.Body), hello{}
	if err := in.Decode(&h); err != nil {
		http.Error(response, "a job must begin with a hello", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	conn := connectionOf(request)
	j := &job{
		ctx: ctx, caller: conn.caller.Name, worker: w, hello: h, isOnward: conn.caller.Role != config.RoleClient,
		asking: make(chan struct{}, 1), awaited: map[uint64]chan answer{},
	}
	if j.isOnward {
		command, err := w.commands.await(ctx, h.Ticket)
		if err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		defer context.AfterFunc(command.ctx, cancel)()
		j.catalogs, j.results, j.owner, j.caller = command.catalogs, command.results, command.owner, command.caller
	} else {
		j.results, j.owner = newResults(w.cluster, h.Secret, w.Release), format.Sum(h.Secret[:]).String()
		j.catalogs = newCatalogs(&catalog.Shared{Fleet: w.fleet.Borrowing(j), Settings: w.Config.Recording, OnWorker: true})
		w.commands.add(j)
	}
	if !conn.job.CompareAndSwap(nil, j) {
		http.Error(response, "a connection carries one job", http.StatusBadRequest)
		return
	}
	w.Log.Info("a job begins", "for", j.caller, "onward", j.isOnward, "purpose", fmt.Sprintf("%.200s", h.Purpose))
	w.jobs.Add(1)
	defer w.jobs.Add(-1)
	go func() {
		defer cancel()
		j.receive(in)
	}()

	out, control, beat := gob.NewEncoder(response), http.NewResponseController(response), time.NewTicker(heartbeat)
	defer beat.Stop()
	for out.Encode(news{Cores: w.Cores, Load: int(w.load.Load()), Memory: w.memory.Load(), Questions: j.takeUnsent()}) == nil && control.Flush() == nil {
		select {
		case <-j.asking:
		case <-beat.C:
		case <-ctx.Done():
			return
		}
	}
}

func (j *job) takeUnsent() (questions []question) {
	j.mu.Lock()
	defer j.mu.Unlock()
	questions, j.unsent = j.unsent, nil
	return questions
}

// receive passes on the command's answers, until it hangs up.
func (j *job) receive(in *gob.Decoder) {
	for {
		var answers []answer
		if in.Decode(&answers) != nil {
			return
		}
		j.mu.Lock()
		for _, a := range answers {
			if awaited := j.awaited[a.ID]; awaited != nil {
				awaited <- a
				delete(j.awaited, a.ID)
			}
		}
		j.mu.Unlock()
	}
}

// ask puts a question to the command. Those that are asked at about the same time go together.
func (j *job) ask(ctx context.Context, q question) ([]byte, error) {
	answered := make(chan answer, 1)
	j.mu.Lock()
	j.lastID++
	q.ID = j.lastID
	j.unsent, j.awaited[q.ID] = append(j.unsent, q), answered
	j.mu.Unlock()
	select {
	case j.asking <- struct{}{}:
	default:
	}
	select {
	case a := <-answered:
		if a.Error != "" {
			return nil, errors.New(a.Error)
		}
		return a.Bytes, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-j.ctx.Done():
		return nil, fmt.Errorf("%w: the job has ended", task.ErrUnfit)
	}
}

// Unwrap borrows one file key.
func (j *job) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	return j.ask(j.ctx, question{Stanzas: stanzas})
}

func (j *job) Shared(ctx context.Context, h format.Hash) ([]byte, error) {
	return j.ask(ctx, question{Shared: h})
}

// Ended implements task.Ending.
func (j *job) Ended() context.Context { return j.ctx }

func (j *job) Owner() string { return j.owner }
