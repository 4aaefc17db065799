package port

// LoadArg is the argument of OpWait and OpPreempt that holds a Load. It is not recorded.
const LoadArg = 4

// A Load is two counts that the runtime gives package overload, in one word.
type Load uintptr

const maxInALoad = 1<<16 - 1

// LoadOf packs the counts that Load's methods return.
func LoadOf(late, alive uintptr) Load {
	return Load(min(late, maxInALoad) | alive<<32)
}

// Late is how many requests since the last poll have waited for over 2 ms behind goroutines that compute.
func (l Load) Late() int64 { return int64(l & maxInALoad) }

// Alive is how many goroutines there are.
func (l Load) Alive() int64 { return int64(l >> 32) }
