package edits

// Random gives each goroutine its own stream of math/rand's numbers, so that in a rerun they go to the same callers.
var Random = []Edit{
	after("runtime/runtime2.go", "\tgcAssistBytes int64", "; repriseStream repriseStream", "keep the stream"),
	after(proc, "newg.parentGoid = callergp.goid", "; repriseSpawn(callergp, newg)", "a new goroutine's follows from its parent's"),
	{File: "math/rand/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
	{File: "math/rand/v2/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
}
