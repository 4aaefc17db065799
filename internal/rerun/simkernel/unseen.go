package simkernel

// A base backup lacks the settings that were changed after it, or given on the server's command line, and the declaration of a proxy
// need not speak of its rate. Such a limit shows only as a failure, which may be the very symptom that a run lacks.
// Invariant: a run reports each limit of that kind which it may have met, so that a control can impose it.

// Unseen are limits that neither the recording nor the operator rules out.
type Unseen struct {
	// Timeouts says that a store was made to wait for a lock, or for the rest of a transaction, for longer than it is known to.
	Timeouts bool
	Refusals []Refusal
}

// A Refusal is that of the first request which a proxy is sent from a time on.
type Refusal struct {
	Proxy string // its address
	From  int64
}
