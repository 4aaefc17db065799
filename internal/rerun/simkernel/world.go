// Package simkernel is the kernel and the network of a rerun: a discrete-event simulation in the
// fleet's time, with no clock, no goroutines and no I/O of its own. The same past and the same
// change always give the same run, however many processes take their turns at once.
//
// Every byte between recorded processes crosses the simulated network, from those in flight at the
// change on. A process is IN STEP while that network gives it what its log says that it got; the log
// then supplies what a simulation would otherwise guess, such as how long each step took. The
// first time that an input is late, missing or new, the process LEAVES its log for good, and
// from there its questions are answered by the model. So nothing differs until the change has
// reached it.
//
// The model invents nothing silently. What it takes from the recording although the recording
// may no longer apply is assumed, and what it cannot answer at all is unanswered.
package simkernel

import (
	"cmp"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/rerun/tlspipe"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// An Actor is a real process under the world's direction, and the log that it is making.
type Actor interface {
	// Peek returns the recorded event that is n ahead, or nil if the log ends before it.
	Peek(n int) (*abi.Record, error)
	// Follow makes that event happen again. The payload is that of a Read. If the event answers a
	// question, the process runs on, and is preempted after so many checks unless that is 0.
	// The bytes of a Write are put in written, unless that is nil, by the time that Rest returns.
	Follow(payload []byte, checks uint64, written *[]byte) error
	// Rest ends a turn.
	Rest() error
	// Question is what the process is asking. It stays valid until the next event.
	Question() (*Question, error)
	// Happen is Follow for an event that the log does not hold.
	Happen(r *abi.Record, payload []byte, checks uint64) error
	// Offer makes events happen for as long as they answer what the process asks, and counts those.
	Offer(events []abi.Record, checks uint64) (int, error)
	// Checkpoint is Happen for a checkpoint of a process that has left its log.
	Checkpoint(r *abi.Record) error
	// Epoch is that of the segment which the process is in.
	Epoch() int64
	// ReadAt reads the process's memory.
	ReadAt(b []byte, address int64) (int, error)
	// Mirrors lists its copies of mapped files, as they are at its question.
	Mirrors() (abi.Mirrors, error)
	// Mapped is the same for a binary of 0.6 or later.
	Mapped() (tracee.Mapped, error)
}

// A Question is a call that a process makes at the port.
type Question struct {
	abi.Record
	Args   [6]uint64
	Inputs [][]byte // the payload that it gives, if any; then its other inputs
	// Fields has, by descriptor, the plain headers that the process has compressed since it left its log. The world clears those that it has used.
	Fields map[int32][]string
}

// Input is the question's i-th input, or nil.
func (q *Question) Input(i int) []byte {
	if i >= len(q.Inputs) {
		return nil
	}
	return q.Inputs[i]
}

// A Delay makes one delivery or timer late, or else loses or fails one RPC message.
type Delay struct {
	Process    format.ProcessID
	abi.Record // the event, without its Data
	By         time.Duration
	Instead    abi.FaultKind // Drop or Error, in place of a delay; or 0
	Head       uint64        // the event at its call's abi.HeadPlace, where the delay begins; or 0
	HeadAt     int64         // the time of that
}

// Acts reports whether d changes anything.
func (d Delay) Acts() bool { return d.By > 0 || d.Instead != 0 }

// A Hold is a delay that has taken effect.
type Hold struct {
	Delay
	Fault uint64 // the rerun's event at which it began
}

// An Outcome is what a run has to tell besides its logs.
type Outcome struct {
	Departures []Departure `json:"departures"` // in the order that they happened
	Assumed    []*Doubt    `json:"assumed"`
	Unanswered []*Doubt    `json:"unanswered"`
	Writes     int64       `json:"writes"`          // that crossed the network after their writers had left their logs
	Overtaken  int64       `json:"overtaken"`       // of those, how many were seen late, by less than the lead
	Until      int64       `json:"-"`               // when it ended
	Ended      string      `json:"ended,omitempty"` // why, if that was early
	Missed     []Delay     `json:"-"`               // those whose deliveries never came
	Waves      int64       `json:"waves"`

	// Stopped are the processes that would have timed out on an answer which the recording lacks.
	Stopped []string `json:"stopped,omitempty"`

	Holds []Hold `json:"-"`
	// Scratch lists the stores that were offered a copy.
	Scratch []ScratchUse `json:"scratch,omitempty"`
	// Premises are what no recording or backup can show: which files a new build read, that WAL lacks no client, that no data race went unseen, and how a close race goes.
	Premises []string `json:"premises,omitempty"`
	// Conditions are those of them that keep a verdict from being confirmed, if their processes are the story's.
	Conditions []Condition `json:"-"`
	// Inbound are the declared proxies in front of the recorded processes, one for each set of limits.
	Inbound []InboundProxy `json:"-"`
	// Balanced names the processes that are behind a proxy or a translated address.
	Balanced []string `json:"-"`
	// Guesses are those of each life, in no order.
	Guesses []Guess `json:"-"`
	// Neighbours are groups of processes that may affect each other through an outside server.
	Neighbours [][]format.ProcessID `json:"-"`
	// Standstills are the recorded ones of 0.1 s or more, in the middle of some work, that a process would have come to after it left its log.
	Standstills []Standstill `json:"-"`
	// Refusals are the times at which a service refused a connection, since it was being restarted on another build.
	Refusals []int64 `json:"-"`
	// NotAdvanced are the advances whose messages did not come early.
	NotAdvanced []Advance `json:"-"`
	// Omissions is nil unless the rerun is scoped.
	Omissions *Omissions `json:"-"`
	// Varies is set if the run made a choice that Options.Alternative makes otherwise.
	Varies bool `json:"-"`
	// MovedWays is the greatest Unseen.MovedTo that makes a run of its own.
	MovedWays int `json:"-"`
	// Choices are those that controls must make otherwise; see choices.go.
	Choices []Choice `json:"-"`
	// VariesByWork is the same for the time that a copy's processor took. That differs by chance, so nothing else here depends on it.
	VariesByWork bool `json:"-"`
	// GaveUp says that a proxy did as Options.Imposed has it do with an overdue request.
	GaveUp bool `json:"-"`
	// Replies are those to the requests of a Script, or nil where none came.
	// Unrouted are the addresses that were dialled, and that it has nobody at.
	Replies  []*httpwire.Message `json:"-"`
	Unrouted []string            `json:"-"`
	// Unseen are the limits that it may have met.
	Unseen Unseen `json:"-"`
	// Repeatable has the recorded deliveries that Options.Repeats can name.
	Repeatable map[format.EventID]bool `json:"-"`
}

// A Standstill is from when a process woke for some work until it went on.
type Standstill struct {
	baseline.Stall
	Departure
}

// A Departure is a process leaving its log.
type Departure struct {
	Process string         `json:"process"`
	Event   format.EventID `json:"event"` // the first that is not taken from the log
	Time    time.Time      `json:"time"`
	Why     string         `json:"why"`

	Life format.ProcessID `json:"-"`
}

// Options are set before a world runs.
type Options struct {
	// Alternative reverses the model's choices where the recording allows either: whether an outside client waits for
	// its connection or opens another, which replica a proxy picks, and the time zone of a process that never read it.
	Alternative bool
	// Imposed are the limits that a control run meets.
	Imposed Unseen
	// Departures makes processes leave their logs at these times, if they have not by then. A control run uses it to see what the model does by itself.
	Departures map[format.ProcessID]int64
	// Repeats let a control run ask an audit again.
	Repeats []Repeat
	// Stagger has outside clients send some requests later, by so many µs. It names their recorded deliveries.
	Stagger map[format.EventID]int64
	// Absent are the processes that are not rerun, since they are missing or at the messages level. A 0 stands for those whose ids are not known.
	Absent []format.ProcessID
	// AbsentNames has the name of each process of which the window lacks something.
	AbsentNames map[format.ProcessID]string
	Advances    []Advance
	// Scope, if set, has the only requests that are admitted.
	Scope Scope
	// Others may be nil.
	Others *Others
	// Tolerance is how far two requests to an outside server may move, in µs, and still be taken to be in their recorded order.
	Tolerance int64
	// Story is a value whose guesses are of most interest; see stores.Server.
	Story string
	// LocalFile returns a file of this machine, for a process that starts on another build. For a name that ends in a slash, the bytes are
	// the names in that folder. Each ends in a zero, and a folder's has a slash before that.
	LocalFile func(name string) (fs.FileInfo, []byte, error)
	// LocalFolder is the working folder of such a process, unless StartingFolder gives one.
	LocalFolder string
	// StartingFolder returns the one in which a life was started, or "". It may be nil.
	StartingFolder func(*baseline.Life) string
	// Variable returns one of the environment in which a life was started, or "". It may be nil.
	Variable func(life *baseline.Life, name string) string
	// Sinks are the outside addresses of which the operator declares that nothing comes of what they are sent.
	Sinks []string
	// Hosts, if not "", are the names in the /etc/hosts of such a process, besides localhost.
	Hosts string
	// Prepared returns a statement that a life prepared before its checkpoint. It may be nil.
	Prepared func(life *baseline.Life, name string) (stores.Statement, bool)
	// Preamble returns the messages that had set up one of a life's connections by then. It may be nil.
	Preamble func(life *baseline.Life, fd int32) []byte
}

// A World is one rerun.
type World struct {
	processes []*process
	schedule
	Options
	scripting
	delays    []Delay
	parties   map[uint64]*faultmatch.Party // by process; 0 is the outside
	network   network
	outside   map[string]*outsider
	dials     map[string][]*baseline.Opening  // the recorded connects to an outside address, in order of time, if any failed
	latest    map[string]*process             // the last life of each name
	troubles  map[string][]*baseline.Trouble  // by host
	slowCalls map[string][]*baseline.SlowCall // and so are these
	outcome   Outcome

	launched uint64         // how many connections the model has made from the outside
	sessions []*tlspipe.End // of those that use TLS
}

const never = math.MaxInt64

// New returns a world in which each life is played by the actor at the same index.
func New(lives []*baseline.Life, actors []Actor, delays []Delay) *World {
	w := &World{
		delays: delays, outside: map[string]*outsider{}, latest: map[string]*process{}, dials: map[string][]*baseline.Opening{},
		outcome: Outcome{Departures: []Departure{}, Assumed: []*Doubt{}, Unanswered: []*Doubt{}},
	}
	w.agenda, w.troubles = make([]slot, len(lives)), map[string][]*baseline.Trouble{}
	w.slowCalls = map[string][]*baseline.SlowCall{}
	for i, life := range lives {
		w.slowCalls[life.Process.Host] = append(w.slowCalls[life.Process.Host], life.SlowCalls...)
		w.troubles[life.Process.Host] = append(w.troubles[life.Process.Host], life.Troubles...)
		w.processes = append(w.processes, newProcess(w, i, life, actors[i]))
	}
	w.buildNetwork()
	w.meetOutsiders()
	w.findProxies()
	w.findUntagged()
	w.findRelays()
	return w
}

// conclude gathers what each process has to tell.
func (w *World) conclude() *Outcome {
	o := &w.outcome
	var doubts []*Doubt
	o.Replies, o.Unrouted = w.replies, w.unrouted
	o.Omissions, o.NotAdvanced = w.omissions(), w.missedAdvances()
	o.Balanced = w.balanced()
	w.doubtAnswers()
	w.doubtReadersOfFiles()
	w.doubtDatagrams()
	for _, address := range slices.Sorted(maps.Keys(w.outside)) {
		if x := w.outside[address].proxy; x != nil {
			x.doubtRate()
		}
	}
	w.doubtAbsentPeers()
	w.doubtAliases()
	w.doubtMadeNames()
	for _, p := range w.processes {
		p.doubtFullSockets()
		p.doubtCallers()
	}
	for _, p := range w.processes {
		p.doubtMemory()
		p.doubtSharedFiles()
		p.doubtMissingFiles()
		p.doubtSharedFolders()
		p.doubtSpellings()
		if p.reportUnmetExpectations(); p.leftLog {
			o.Departures = append(o.Departures, p.departure)
			for _, s := range p.Tempo.LongBursts(p.departure.Time.UnixMicro(), w.until, longWait) {
				o.Standstills = append(o.Standstills, Standstill{s, p.departure})
			}
		}
		o.Guesses = append(o.Guesses, p.guesses()...)
		o.Choices = append(o.Choices, p.listChoices()...)
		doubts = append(doubts, p.doubts...)
		o.Varies, o.Holds = o.Varies || p.varies, append(o.Holds, p.holds...)
	}
	for _, d := range w.delays {
		done := func(p *process) bool {
			return p.Process.ID == d.Process && !slices.ContainsFunc(p.delays, func(left Delay) bool { return left.Seq == d.Seq })
		}
		if d.Acts() && !slices.ContainsFunc(w.processes, done) {
			o.Missed = append(o.Missed, d)
		}
	}
	slices.SortStableFunc(o.Departures, func(a, b Departure) int { return a.Time.Compare(b.Time) })
	slices.SortStableFunc(doubts, func(a, b *Doubt) int { return cmp.Compare(a.time, b.time) })
	firsts := map[doubtKey]*Doubt{} // the lives of one name share theirs
	for _, d := range doubts {
		key := doubtKey{d.Process, d.Peer, d.Why}
		if first := firsts[key]; first != nil {
			first.Count += d.Count
			if d.Decisive && (!first.Decisive || d.Time.Before(first.Time)) {
				first.Decisive, first.First, first.Time, first.Remedy = true, d.First, d.Time, d.Remedy
			}
		} else if firsts[key] = d; d.unanswered {
			o.Unanswered = append(o.Unanswered, d)
		} else {
			o.Assumed = append(o.Assumed, d)
		}
	}
	return o
}
