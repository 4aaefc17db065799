package task

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// slowestKept is the length of Accounts.Slowest.
const slowestKept = 10

// Accounts say where the time of a command's tasks went. All times are in seconds.
type Accounts struct {
	Workers []Account `json:"workers"`
	Slowest []Timing  `json:"slowest_tasks"`
}

// An Account is what one worker did for a command. Its seconds are summed over its cores.
type Account struct {
	Worker  string `json:"worker"`
	Cluster string `json:"cluster,omitempty"`
	Cores   int    `json:"cores"`
	Tasks   int    `json:"tasks"` // whose results were taken
	// LastEnded counts from the dealing of the command's first task.
	LastEnded float64 `json:"last_ended_seconds"`

	Fetching  float64 `json:"fetching_seconds"` // which holds no core
	Computing float64 `json:"computing_seconds"`
	// Idle is the time until the command's last task ended in which a core computed nothing that was taken.
	Idle float64 `json:"idle_seconds"`

	// Wasted counts the attempts that failed, or that another overtook. Their seconds are from their dealing, and so include queueing.
	Wasted        int     `json:"wasted_attempts"`
	WastedSeconds float64 `json:"wasted_seconds"`
}

// A Timing is that of one task.
type Timing struct {
	Task      string  `json:"task"`
	Worker    string  `json:"worker"`
	Fetching  float64 `json:"fetching_seconds"`
	Computing float64 `json:"computing_seconds"`
}

// A ledger is guarded by its Dealer's mu.
type ledger struct {
	began    time.Time
	accounts map[string]*Account
	slowest  []Timing
}

// count notes that a worker has been dealt one more attempt, or one fewer.
func (d *Dealer) count(on Status, p Priority, change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	counts := d.inFlight[on.Worker]
	counts[p] += change
	if d.inFlight[on.Worker] = counts; counts == [priorities]int{} {
		delete(d.inFlight, on.Worker)
	}
	if d.ledger.accounts == nil {
		d.ledger.began, d.ledger.accounts = time.Now(), map[string]*Account{}
	}
}

func (d *Dealer) inFlightOn(s Status) (all, prerequisites int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	counts := d.inFlight[s.Worker]
	return counts[Interactive] + counts[Background] + counts[Prerequisite], counts[Prerequisite]
}

// account adds an attempt that has ended.
func (d *Dealer) account(a *attempt, taken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &d.ledger
	account := l.accounts[a.on.Name]
	if account == nil {
		account = &Account{Worker: a.on.Name, Cluster: a.on.Cluster, Cores: a.on.Cores}
		l.accounts[a.on.Name] = account
	}
	if !taken {
		account.Wasted++
		account.WastedSeconds += time.Since(a.began).Seconds()
		return
	}
	timing := Timing{Task: cmp.Or(a.name, a.Kind), Worker: a.on.Name, Fetching: a.outcome.Fetching.Seconds(), Computing: a.outcome.Computing.Seconds()}
	account.Tasks++
	account.LastEnded = time.Since(l.began).Seconds()
	account.Fetching += timing.Fetching
	account.Computing += timing.Computing * float64(coresOf(a.Call, a.on.Cores))
	l.slowest = append(l.slowest, timing)
	slices.SortStableFunc(l.slowest, func(a, b Timing) int { return cmp.Compare(b.Fetching+b.Computing, a.Fetching+a.Computing) })
	l.slowest = l.slowest[:min(len(l.slowest), slowestKept)]
}

// Accounts returns those of all the Dealer's runs so far, or nil if no worker was dealt a task.
func (d *Dealer) Accounts() *Accounts {
	d.mu.Lock()
	defer d.mu.Unlock()
	all, end := &Accounts{Slowest: slices.Clone(d.ledger.slowest)}, 0.0
	for _, name := range slices.Sorted(maps.Keys(d.ledger.accounts)) {
		all.Workers = append(all.Workers, *d.ledger.accounts[name])
		end = max(end, d.ledger.accounts[name].LastEnded)
	}
	if !slices.ContainsFunc(all.Workers, func(a Account) bool { return a.Worker != Here }) {
		return nil
	}
	for i, a := range all.Workers {
		all.Workers[i].Idle = max(end*float64(a.Cores)-a.Computing, 0)
	}
	return all
}
