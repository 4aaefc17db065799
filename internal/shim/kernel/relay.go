package kernel

// A Relay lets another thread continue in the place of one that is blocked in a system call.
// The two never run on the driver's stack at once: whichever changes Phase first has it.
type Relay struct {
	// Phase is a multiple of 4 between calls, 1 more once a call is announced, and 2 more while
	// it is being made.
	Phase  uint64
	SP, BP uintptr // of the thread that has left the stack
	// Return is what the process's first thread is to do once its call has ended, or 0 to wait.
	Return uint64
	job    uintptr
}

// The values of Return.
const (
	relayResume = 1 + iota // continue from SP and BP
	relayCall              // make the job's call, and wait again
)

// An Afterwards says what a thread does once it no longer has the driver's stack.
type Afterwards uintptr

// The choices.
const (
	AwaitReturn Afterwards = iota // wait for HandBack
	EndThread
)

// Run makes j's call, which must have been announced, and reports true if this thread finished it.
// If TakeOver comes first, Run returns false on the other thread. This one then completes j as a
// worker would, and does as then says.
func (r *Relay) Run(j *Job, then Afterwards) bool { return runRelayed(r, j, then) }

// TakeOver continues in the place of the thread that is in Run. The caller must have moved Phase
// from that call to the next multiple of 4. It sets the thread's TLS, and does not return.
func (r *Relay) TakeOver(tls uintptr) { takeOver(r, tls) }

// HandBack returns on the thread that is waiting with AwaitReturn. This one does as then says.
func (r *Relay) HandBack(then Afterwards) { handBack(r, then) }

// CallOnFirst has the thread that is waiting with AwaitReturn make j's call, and waits for that.
func (r *Relay) CallOnFirst(j *Job) {
	r.job = Addr(j)
	Swap(&r.Return, 0, relayCall)
	Wake(&r.Return)
	for Load(&r.Return) != 0 {
		Sleep(10)
	}
}

//go:noescape
func runRelayed(r *Relay, j *Job, then Afterwards) bool

//go:noescape
func takeOver(r *Relay, tls uintptr)

//go:noescape
func handBack(r *Relay, then Afterwards)
