package edits

// Random gives each goroutine its own streams of random numbers, so that in a rerun they go to the same callers.
var Random = []Edit{
	after("runtime/runtime2.go", "\tgcAssistBytes int64", "; repriseStream repriseStream", "keep the streams"),
	after(proc, "newg.parentGoid = callergp.goid", "; repriseSpawn(callergp, newg)", "a new goroutine's follow from its parent's"),
	{File: "math/rand/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
	{File: "math/rand/v2/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
	after("runtime/rand.go", "\nfunc rand() uint64 {", "if getg().repriseStream.id != 0 { return repriseSeed() }", "the order of a map, and the seed of a hash"),
	{File: "runtime/select.go", Old: "cheaprandn(uint32(norder + 1))", New: "repriseChoose(uint32(norder + 1))", Why: "the choice of a select"},
}
