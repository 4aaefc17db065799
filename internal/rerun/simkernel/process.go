package simkernel

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A process is one life of a service instance, as the simulated kernel sees it. It begins in step: its calls are answered
// from its recorded log. Once the change reaches it, it leaves its log, and the model answers them.
type process struct {
	*baseline.Life
	world *World
	actor Actor
	index int

	due   int64 // the simulated time of its next step, in µs
	asked bool  // it is waiting for input, so new input brings due forward

	seq       uint64     // of its next event
	last      abi.Record // its last one
	dead      bool
	stoppedAt int64 // see stopped.go; or 0

	departure      Departure
	doubts         []*Doubt
	choices        []Choice
	fullSockets    []*socket // see buffers.go
	outsideSenders []*socket // see doubtDatagrams
	doubted        map[doubtKey]*Doubt
	guessed        int    // how many times one has been decisive
	source         source // of the answer that is being worked out
	times          []eventTime
	proxies        []*proxy // that it calls, or is called through
	rewired        bool     // one of those is being modelled
	varies         bool     // see Outcome.Varies
	turnEnd

	leftLog    bool  // it no longer follows its recorded log, and the model answers its calls
	pace       int64 // after leaving: the time from its last event to its next, unless it waits
	sliceBegan int64 // its latest poll, recorded or not
	computing
	lookedAt      int64 // after leaving: when it last looked for input
	running       bool  // it has had an answer, and its next question is not yet known
	leftAt        uint64
	firstNewInput int64 // while in step: when the first input that its log lacks arrives
	offset        int64 // after leaving: its monotonic clock, less the fleet's
	pendingFaults []abi.Record
	clocks        [5]abi.Record // room for readClocks
	jobs          []job
	collecting    []int64 // jobs that are done, and whose goroutines have yet to run
	toldAt        int64   // its monotonic clock at the last answer

	burst baseline.Burst // its latest, recorded or not

	stalledToTheEnd bool                 // that has been listed
	missedStall     int64                // the end of the last that has been listed as missed
	slowCallsMade   []*baseline.SlowCall // see slowness

	descriptors map[int32]descriptor
	sockets     []*socket // among the descriptors, in a fixed order
	opened      map[uint64]*baseline.Opening
	disk        *disk
	before      *process // the life of its name before this one, if the rerun has it
	faults
	offloading
	deliveries
	restart
	deploy
	scoping
	scriptedTrips
}

// A descriptor is a *socket, which devices are too, or a *handle.
type descriptor any

// A job is a blocking call under way.
type job struct{ number, done int64 }

// The checkpoints of a process that has left its log are put off to a multiple of this time. A wave
// waits for its slowest turn, so many images had better be written in one wave than one in each of many.
const checkpointTick = 200_000

func newProcess(w *World, index int, life *baseline.Life, actor Actor) *process {
	p := &process{
		Life: life, world: w, actor: actor, index: index, due: never, firstNewInput: never, seq: life.Segments[0].First,
		descriptors: map[int32]descriptor{}, opened: map[uint64]*baseline.Opening{}, doubted: map[doubtKey]*Doubt{},
	}
	p.recordedConns, p.unwithdrawn = map[uint64]uint64{}, map[string]bool{}
	p.disk, p.before = newDisk(), w.latest[life.Process.Name]
	for _, d := range w.delays {
		if d.Process == life.Process.ID && d.Acts() {
			p.delays = append(p.delays, d)
		}
	}
	if life.Replaces != nil && p.before != nil { // a scripted run has no old life
		p.before.killFor(p)
	}
	w.latest[life.Process.Name] = p
	w.agenda[index].due = life.Segments[0].From
	return p
}

// plan works out when the process next does something.
func (p *process) plan() error {
	due, asked := int64(never), false
	switch {
	case p.dead, p.stoppedAt != 0, p.leftLog && p.awaited != nil:
	case p.leftLog && !p.world.changed:
		return fmt.Errorf("the simulation cannot reproduce %v, which is before the change (%s); this is a bug in Reprise", p.departure.Event, p.departure.Why)
	case p.leftLog:
		if err := p.readClocks(); err != nil {
			return err
		}
		q, err := p.actor.Question()
		if err != nil {
			return err
		}
		if err := errors.Join(p.learnMirrors(), p.loadMappedPages()); err != nil {
			return err
		}
		due, asked = p.dueFor(q), q.Op == abi.OpWait
		if until := p.pausedUntil(); until > p.last.Time {
			due, asked = max(until, p.last.Time+p.pace), false
		}
		due = p.afterStalls(q, due)
	default:
		next, err := p.actor.Peek(0)
		if err != nil {
			return err
		}
		if next != nil {
			due = next.Time
		}
		answer, err := p.nextAnswer(0)
		if err != nil {
			return err
		}
		// A process that is yet to start, or about to be killed, hears nothing.
		if asked = p.last.Kind > abi.Start && (answer == nil && !p.Ends || answer != nil && answer.Op == abi.OpWait); asked {
			due = min(due, max(min(p.firstNewInput, p.nextNotice(), p.mustLeaveAt()), p.last.Time))
		}
	}
	p.due, p.asked = due, asked
	return nil
}

// afterStalls is when q is answered, if it would be at a time but for the recorded stalls.
func (p *process) afterStalls(q *Question, due int64) int64 {
	resumes := due
	if !waits(q) {
		resumes = max(due, p.Tempo.HeldUntil(p.burst, p.seq))
	}
	if stall, ok := p.Tempo.NextStall(resumes); ok && stall.From < resumes {
		resumes = stall.To
	}
	if resumes > p.world.until && p.world.until-due >= longWait && !p.stalledToTheEnd {
		p.stalledToTheEnd = true
		p.approximate("its host", "it stood still to the end of the rerun, as it did in the recording, whatever the cause was")
	}
	return resumes
}

// notify tells the process of input that arrives at a time. Recorded input is what its log expects.
func (p *process) notify(at int64, recorded bool) {
	slot := &p.world.agenda[p.index]
	if slot.held = false; !p.leftLog && recorded {
		return
	}
	if p.firstNewInput = min(p.firstNewInput, at); p.asked && at < slot.due {
		slot.due = max(at, p.last.Time)
	}
}

// nextAnswer is the first recorded answer that is at least n ahead, or nil.
func (p *process) nextAnswer(n int) (*abi.Record, error) {
	for ; ; n++ {
		if r, err := p.actor.Peek(n); r == nil || format.IsAnswer(r) {
			return r, err
		}
	}
}

// step makes the process's next event.
func (p *process) step() error {
	now := p.due
	if p.last.Kind == 0 && p.before != nil {
		// It takes its first step between waves, when no other life moves.
		p.resumeCounts()
		if p.succeed(now); p.dead {
			return nil
		}
	}
	if p.leftLog {
		return p.simulateNext(now)
	}
	r, err := p.actor.Peek(0)
	if err != nil {
		return err
	}
	switch looks := p.asked || r.Op == abi.OpPreempt; {
	case p.awaited != nil && format.IsAnswer(r):
		p.leave(now, "its last life had not yet ended")
	case looks && p.noticed(now):
	case p.mustLeaveAt() <= now && (looks || format.IsAnswer(r)):
		p.leave(now, "it is modelled from here on, for a control run, a scope, or a proxy that it uses")
	case looks && p.firstNewInput <= now:
		p.leave(now, "something arrived that had not, or not then")
	case r != nil && r.Time <= now: // or else a fault was due, and did not fire
		return p.follow(r)
	}
	return nil
}

// mustLeaveAt is when a proxy or a control run takes the process off its log, or never. One with a delay to come leaves there.
func (p *process) mustLeaveAt() int64 {
	if p.rewired || p.Replaces != nil {
		return 0
	}
	if p.replacement != nil && p.world.changed {
		return p.replacement.Segments[0].From
	}
	if p.beginsScope() {
		return p.world.changedAt
	}
	if at, ok := p.world.Departures[p.Process.ID]; ok && p.world.changed && len(p.delays) == 0 {
		return at
	}
	return never
}

// leave ends the process's reliance on its log, and sets the model to where the log had come.
func (p *process) leave(now int64, why string) {
	p.leftLog, p.leftAt, p.offset = true, p.seq, p.last.Mono-p.last.Time
	p.departure = Departure{p.Process.Name, p.Process.Event(p.seq), window.Time(now), why, p.Process.ID}

	if p.LastFault >= p.seq {
		p.assume("injected faults", "those that fired later in the recording were taken not to")
	}
	for i, r := range p.Fates {
		if r.Kind == abi.Checkpoint && p.world.Scope != nil { // such a rerun is short, and its images would be most of its cost
			continue
		}
		if r.Kind == abi.Checkpoint {
			if r.Time += checkpointTick - r.Time%checkpointTick; i+1 < len(p.Fates) {
				r.Time = min(r.Time, p.Fates[i+1].Time)
			}
		}
		if r.Seq >= p.seq {
			p.pendingFaults = append(p.pendingFaults, r)
		}
	}
	for _, j := range p.Jobs {
		if j.Began < p.seq && p.seq <= j.End {
			p.jobs = append(p.jobs, job{j.Number, j.EndedAt})
		}
	}
	p.resumeOffloading()
	for _, o := range p.Openings {
		if o.Type == abi.Device && o.Opened < p.seq && p.seq <= o.Closed && p.descriptors[o.FD] == nil {
			p.bind(o.FD, p.world.network.sockets[o])
		}
	}
	for _, s := range p.sockets {
		s.resume(p.seq)
	}
	p.deferredOp(now, func() {
		p.world.network.withdraw(p, now)
		p.world.network.withdrawDials(p)
		p.world.rewire(p, now)
	})
	// The wait that it is in began before now, but nothing may come of it any earlier.
	p.pace = p.Tempo.Pace(now)
	p.last.Time = max(p.last.Time, now-p.pace)
}

// leaveAtOnce is leave for a process that is running in step, and does nothing to any other. It must be called between waves.
func (p *process) leaveAtOnce(now int64, why string) {
	if p.leftLog || p.dead || p.last.Kind <= abi.Start || p.toldAt == 0 {
		return
	}
	w, at := p.world, max(now, p.last.Time)
	p.leave(at, why)
	w.collect(p)
	w.agenda[p.index] = slot{due: at}
	w.wake(p)
}

func (p *process) happen(r *abi.Record, payload []byte, checks uint64) error {
	if r.Kind == abi.Fault && r.Op == abi.OpDeliver && r.Result > 0 {
		p.pushBack(r)
	}
	if r.Kind == abi.Exit && p.world.latest[p.Process.Name] != p {
		if err := errors.Join(p.loadMappedPages(), p.takeStores(nil)); err != nil {
			return err
		}
	}
	p.pass(r)
	return p.actor.Happen(r, payload, checks)
}

// pass moves the process past an event.
func (p *process) pass(r *abi.Record) {
	p.seq, p.last, p.dead, p.running = r.Seq+1, *r, r.Kind == abi.Exit, true
	if p.leftLog {
		p.pace = p.Tempo.Pace(r.Time)
	}
	if r.Op == abi.OpSend || r.Op == abi.OpDeliver {
		if s, ok := p.descriptors[r.FD].(*socket); ok && s.talk != nil {
			s.talk.noteCall(r)
		}
	}
	p.noteTime(r)
	p.burst.Pass(r)
	if polls(r.Op) || p.sliceBegan == 0 {
		p.sliceBegan = r.Time
	}
	if format.IsAnswer(r) && r.Op != abi.OpPages || p.toldAt == 0 {
		p.toldAt = r.Mono
	}
	if p.dead {
		for _, fd := range slices.Sorted(maps.Keys(p.descriptors)) {
			p.close(fd)
		}
		p.releaseSuccessor()
	}
}

// killedAsRecorded reports whether the process is killed in the recording, and so here too.
func (p *process) killedAsRecorded() bool {
	return !p.crashed && len(p.Fates) > 0 && p.Fates[len(p.Fates)-1].Kind == abi.Exit && (!p.dead || p.last.Op != abi.OpExit)
}

// reportUnmetExpectations says what was asked for and never came: a delay, a client's requests, or a life to follow this one.
func (p *process) reportUnmetExpectations() {
	for _, d := range p.delays {
		p.list(p.seq, "the change", fmt.Sprintf("%v was not delayed, since the rerun has no such delivery", p.Process.Event(d.Seq))).unanswered = true
	}
	p.listLocalFiles()
	for _, h := range p.holds {
		if short := time.Duration(p.timeOf(h.Fault)-p.world.until)*time.Microsecond + h.By; short > 0 {
			d := p.doubt(h.Fault, "the change", fmt.Sprintf("the rerun ends %v before the delayed message %v arrives", short.Round(time.Millisecond), p.Process.Event(h.Seq)))
			d.unanswered, d.Time, d.Remedy = true, window.Time(p.world.until), "pull a window that ends later, or use a shorter delay"
		}
	}
	for _, s := range p.sockets {
		if p.leftLog && s.talk != nil {
			s.talk.abandon()
		}
	}
	if p.leftLog && p.Tempo.InAssembly(p.departure.Time.UnixMicro(), p.last.Time) {
		p.doubt(p.leftAt, "its speed", "live it spent long in assembly, which takes no time in a rerun unless the goroutine was there before the change reached it")
	}
	if p.dead && p.leftLog && (!p.Ends || p.outlivedRestart) && !p.omitted && p.replacement == nil && !p.blameMissingFiles() {
		p.cannotAnswer("its supervisor", "the process ended, and the recording holds no restart of it from then on")
	}
}

func (p *process) bind(fd int32, d descriptor) {
	p.descriptors[fd] = d
	if s, ok := d.(*socket); ok {
		if s.fd = fd; s.descriptors == 0 {
			p.sockets = append(p.sockets, s)
		}
		s.descriptors++
	}
}

// add binds a descriptor that the recording does not have. Its number is out of the way of any
// that were open at the checkpoint and never used.
func (p *process) add(d descriptor) int64 {
	fd := (p.HighestFD + 1024) &^ 511
	for p.descriptors[fd] != nil {
		fd++
	}
	p.bind(fd, d)
	return int64(fd)
}

func (p *process) close(fd int32) {
	s, ok := p.descriptors[fd].(*socket)
	if delete(p.descriptors, fd); !ok {
		return
	}
	if s.descriptors--; s.descriptors == 0 {
		p.sockets = slices.DeleteFunc(p.sockets, func(other *socket) bool { return other == s })
		if s.close(); p.closed != nil && s.peer != nil {
			p.closed[s.conn] = uint64(s.peer.owner.Process.ID)
		}
	}
	for other, d := range p.descriptors {
		if d == descriptor(s) && (s.fd == fd || other < s.fd) {
			s.fd = other
		}
	}
}

// descriptorsOf returns those of a socket, in order. A goroutine may be waiting on any of them.
func (p *process) descriptorsOf(s *socket) (all []int32) {
	if s.descriptors == 1 {
		return []int32{s.fd}
	}
	for fd, d := range p.descriptors {
		if d == descriptor(s) {
			all = append(all, fd)
		}
	}
	slices.Sort(all)
	return all
}

// table is the Data of a checkpoint, so that a rerun's window can be rerun in its turn.
func (p *process) table() (data []byte) {
	entry := make([]byte, abi.MaxDescriptor)
	for _, fd := range slices.Sorted(maps.Keys(p.descriptors)) {
		switch d := p.descriptors[fd].(type) {
		case *socket:
			data = append(data, entry[:abi.PutDescriptor(entry, d.describe(fd), d.local, d.remote)]...)
		case *handle:
			data = append(data, entry[:abi.PutDescriptor(entry, d.describe(fd), nil, nil)]...)
		}
	}
	return data
}

func failure(errno unix.Errno) int64 { return -int64(errno) }

func callName(op abi.Op) string { return "system call " + cmp.Or(abi.CallName(op), fmt.Sprint(op)) }
