package port

// LoadArg is the argument of OpWait and OpPreempt that holds a Load. It is not recorded.
const LoadArg = 4

// A Load is what the runtime gives package overload, in one word.
type Load uintptr

const maxInALoad, offloadIsPending = 1<<16 - 1, 1 << 16

// LoadOf packs what Load's methods return.
func LoadOf(late, alive uintptr, pending bool) Load {
	l := Load(min(late, maxInALoad) | alive<<32)
	if pending {
		l |= offloadIsPending
	}
	return l
}

// Late is how many requests since the last poll have waited for over 2 ms behind goroutines that compute.
func (l Load) Late() int64 { return int64(l & maxInALoad) }

// Alive is how many goroutines there are.
func (l Load) Alive() int64 { return int64(l >> 32) }

// OffloadIsPending reports whether the process will offload if its handlers go on computing, and has yet to try that.
func (l Load) OffloadIsPending() bool { return l&offloadIsPending != 0 }
