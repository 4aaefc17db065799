package kernel

// A Seat is a thread with no stack, which exists for what Linux keeps for each thread: its identity,
// its namespaces, its filters. It starts as a copy of the thread that starts it, with all signals blocked.
// It has a thread-local slot of its own from then on, so that entering it needs no call that a filter could forbid.
type Seat struct {
	state uint64
	job   uintptr

	SP, BP uintptr // of the stack that is being handed over
	g      uintptr // the thread-local slot, just below the thread's FS
	left   uint64  // 1 once the thread that entered may go on
	id     uint64  // not 0 until the thread has ended; the kernel writes the low half
}

// The states of a Seat. Its thread sets the first, and the driver the others.
const (
	seatIdle = iota
	seatEntered
	seatWorking
	seatEnded
)

const setFS = 0x1002 // ARCH_SET_FS

// Start starts the thread, and reports whether it could. It shares its files, folder and umask.
func (s *Seat) Start() bool {
	*s = Seat{}
	mask := SetSignalMask(^uint64(0))
	started := mayClone(cloneSeat) && startSeat(s) > 0
	SetSignalMask(mask)
	return started
}

// Vacate makes the process's first thread the seat's, and returns on a new thread that is its copy; or
// reports false. The caller must be on that thread, with all signals blocked. The seat must never End.
func (s *Seat) Vacate() bool {
	*s = Seat{id: uint64(Call3(SysGetpid, 0, 0, 0))}
	if !mayClone(cloneSuccessor) || refuses(SysArchPrctl, &[6]uintptr{setFS, Addr(&s.g) + 8}) || vacateSeat(s) < 0 {
		s.id = 0
	}
	return s.id != 0
}

// Running reports whether the thread has started and not yet ended.
func (s *Seat) Running() bool { return Load(&s.id) != 0 }

// Is reports whether the thread has an id.
func (s *Seat) Is(id int32) bool { return id > 0 && int32(Load(&s.id)) == id }

// Busy reports whether the thread is still in the call of a job.
func (s *Seat) Busy() bool { return Load(&s.state) == seatWorking }

// Enter returns on the seat's thread, which must not be Busy. The caller's thread sleeps until Leave.
func (s *Seat) Enter() {
	s.left = 0
	enterSeat(s)
}

// Leave returns on the thread that entered.
func (s *Seat) Leave() { leaveSeat(s) }

// Work has the thread complete j as a worker would, after Leave. It must be called between Enter and Leave.
func (s *Seat) Work(j *Job) { s.job, s.state = Addr(j), seatWorking }

// End ends the thread, which must not be Busy.
func (s *Seat) End() {
	Swap(&s.state, seatIdle, seatEnded)
	Wake(&s.state)
}

//go:noescape
func startSeat(s *Seat) int64

//go:noescape
func enterSeat(s *Seat)

//go:noescape
func leaveSeat(s *Seat)

//go:noescape
func vacateSeat(s *Seat) int64
