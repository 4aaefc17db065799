package port

// LoadArg is the argument of OpWait and OpPreempt that holds a Load. It is not recorded.
const LoadArg = 4

// A Load is three counts that the runtime gives package overload, in one word.
type Load uintptr

const maxInALoad = 1<<16 - 1

// LoadOf packs the counts that Load's methods return.
func LoadOf(late, runnable, alive uintptr) Load {
	return Load(min(late, maxInALoad) | min(runnable, maxInALoad)<<16 | alive<<32)
}

// Late is how many requests since the last poll have waited for over 2 ms behind goroutines that compute.
func (l Load) Late() int64 { return int64(l & maxInALoad) }

// Runnable is how many goroutines wait for a thread. On one thread, background work is left out.
func (l Load) Runnable() int64 { return int64(l >> 16 & maxInALoad) }

// Alive is how many goroutines there are.
func (l Load) Alive() int64 { return int64(l >> 32) }
