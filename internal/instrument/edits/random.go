package edits

// Random gives each goroutine its own streams of random numbers, so that in a rerun they go to the same callers.
var Random = []Edit{
	goroutineField("repriseStream repriseStream", "keep the streams"),
	after(proc, "newg.parentGoid = callergp.goid", "; repriseSpawn(callergp, newg)", "a new goroutine's follow from its parent's"),
	{File: "math/rand/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
	{File: "math/rand/v2/rand.go", Old: "//go:linkname runtime_rand runtime.rand", New: "//go:linkname runtime_rand runtime.repriseRand", Why: "draw from it"},
	after("runtime/rand.go", "\nfunc rand() uint64 {", "if repriseAlone && getg().repriseStream.id != 0 { return repriseSeed() }; "+gate, "the order of a map, and the seed of a hash"),
	field("runtime/time.go", "timer", "repriseStream uint64"),
	before("runtime/time.go", "t.modify(when, period, f, arg, 0)", "repriseSetTimer(&t.timer); ", "a timer's follows from its maker's"),
	after("runtime/time.go", "\tf := t.f\n", "repriseFireTimer(t);", "and that of the goroutine that it starts from the timer's"),

	field("math/rand/rng.go", "rngSource", "repriseDrawer uint64"),
	after("math/rand/rng.go", "func (rng *rngSource) Uint64() uint64 {", "repriseDraw(&rng.repriseDrawer)", "notice a generator that is shared"),
	{File: "math/rand/v2/rand.go", Old: "\tsrc Source\n", New: "\tsrc repriseSource\n", Why: "notice a generator that is shared"},
	{File: "math/rand/v2/rand.go", Old: "&Rand{src: src}", New: "&Rand{src: repriseSource{source: src}}", Why: "notice a generator that is shared"},
	{File: "math/rand/v2/rand.go", Old: "&Rand{src: runtimeSource{}}", New: "&Rand{src: repriseSource{source: runtimeSource{}, drawer: repriseGlobal}}",
		Why: "the package's own functions share nothing"},

	{File: "runtime/select.go", Old: "cheaprandn(uint32(norder + 1))", New: "repriseChoose(uint32(norder + 1))", Why: "the choice of a select"},
}
