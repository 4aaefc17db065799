package recorder

import (
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"time"

	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
)

// A recorder introduces commands to its cluster's workers. It stores nothing of either: a worker is known while it offers a
// tunnel, and a command's demand while the command repeats it.

const (
	// listedFor is how long a worker stays listed after its last offer was taken. A live one replaces that at once.
	listedFor = time.Second
	// demandLife is how long a command's demand counts, and scalerLife how long a scaler is expected to act on it.
	demandLife, scalerLife = 5 * time.Second, 30 * time.Second
	// maxDemands bounds the commands that are remembered, and maxName the names that callers choose.
	maxDemands, maxName = 4096, 253
	// jobLife bounds a tunnel to a worker. The command then opens another, and that is audited again.
	jobLife = 12 * time.Hour
)

// demands adds up the tasks that commands have for the cluster's workers.
type demands struct {
	mu     sync.Mutex
	byJob  map[string]demand
	scaler time.Time // when one last called
}

type demand struct {
	tasks int
	at    time.Time
}

// note takes a caller's demand, and returns the sum of all.
func (d *demands) note(from client.Demand) (tasks int, scaled bool) {
	const mostTasks = 1 << 30
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.byJob == nil {
		d.byJob = map[string]demand{}
	}
	maps.DeleteFunc(d.byJob, func(job string, old demand) bool { return job == from.Job || now.Sub(old.at) > demandLife })
	if from.Tasks > 0 && len(d.byJob) < maxDemands && len(from.Job) <= maxName {
		d.byJob[from.Job] = demand{min(from.Tasks, mostTasks), now}
	}
	if from.Scaler {
		d.scaler = now
	}
	for _, each := range d.byJob {
		tasks += each.tasks
	}
	return tasks, now.Sub(d.scaler) < scalerLife
}

func (r *recorder) listWorkers(w http.ResponseWriter, request *http.Request) {
	answer := client.Workers{Names: r.workers.names(listedFor)}
	answer.Tasks, answer.Scaled = r.demands.note(client.DemandOf(request.URL.Query()))
	_ = json.NewEncoder(w).Encode(answer) // it fails only if the caller has gone
}

// offerWorker holds a worker's connection until a command takes it.
func (r *recorder) offerWorker(w http.ResponseWriter, request *http.Request) {
	name := request.URL.Query().Get("worker")
	if name == "" || len(name) > maxName {
		http.Error(w, "a worker needs a name, of at most 253 bytes", http.StatusBadRequest)
		return
	}
	r.workers.hold(request.Context(), w, name)
}

// openWorker joins a command to a worker, once that is in the audit log.
func (r *recorder) openWorker(w http.ResponseWriter, request *http.Request) {
	r.open(w, request, r.workers.of(request.URL.Query().Get("worker")), audit.Job, jobLife, "the worker is not connected")
}
