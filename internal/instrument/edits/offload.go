package edits

const (
	runtimeAsm = "runtime/asm_amd64.s"
	iface      = "runtime/iface.go"
	mgc        = "runtime/mgc.go"
	gate       = "if getg().repriseGate != 0 { repriseGate() }; "
)

// goroutineLocals come first among the added fields, since the drivers' goroutines in name only must have them too.
var goroutineLocals = []Edit{
	goroutineField("repriseFuel int64; repriseGate uintptr", "each goroutine counts its own ticks, and knows whether it is offloaded"),
}

// offloading lets a goroutine compute on another thread. Most gates are put in by rewrite.Gates.
var offloading = []Edit{
	goroutineField("repriseOffloading repriseOffloading", "how its stretches have gone"),
	after(proc, "func park_m(gp *g) {", "gp.repriseOffloading.backoff = 0;", "its next request may be of another kind"),
	after(proc, "func gdestroy(gp *g) {", "gp.repriseOffloading = repriseOffloading{};", "as park_m"),
	after(proc, "func execute(gp *g, inheritTime bool) {", "repriseExecutes(gp);", "it needs fuel, and gives up its slot"),
	before("runtime/coro.go", "gogo(&gnext.sched)", "repriseExecutes(gnext); ", "as execute"),

	after(runtimeAsm, "TEXT runtime·morestack(SB),NOSPLIT|NOFRAME,$0-0",
		"; MOVQ (TLS), DI; CMPQ g_repriseGate(DI), $const_repriseArmed; JLS 4(PC); MOVQ DI, R14; MOVQ DX, (g_sched+gobuf_ctxt)(DI); JMP ·repriseGate<ABIInternal>(SB)",
		"a stack grows on the serial thread, where the prologue runs again"),
	after(runtimeAsm, "TEXT runtime·systemstack(SB), NOSPLIT, $0-8",
		"; MOVQ (TLS), AX; CMPQ g_repriseGate(AX), $const_repriseArmed; JLS 3(PC); MOVQ AX, R14; CALL ·repriseGate<ABIInternal>(SB)",
		"a stretch has no system stack"),
	after(runtimeAsm, "\tMOVQ\tR13, 104(SP)\nretry:", "CMPQ g_repriseGate(R14), $0; JNE flush",
		"the marker must not see a pointer change at a time that is not recorded; that path saves the registers, and has a gate"),
	before("runtime/mbitmap.go", "s := spanOf(dst)\n\tif s == nil {", gate, "as the write barrier"),
	after("internal/sync/mutex.go", "func (m *Mutex) TryLock() bool {", "atomic.RepriseGate();", "it begins with a plain read"),
	after("sync/cond.go", "func (c *copyChecker) check() {", "atomic.RepriseGate();", "as TryLock"),
	before(mark, "userG := getg().m.curg", "if repriseOn && gp.gcscandone { return }; ", "a stack is scanned before a stretch uses it"),

	before("runtime/covermeta.go", "id := rtcov.AddMeta(", "repriseNoteCounters(cmode); ", "the counters of -cover are shared, and most modes have no gate"),

	after(mgc, "\tgcBgMarkStartWorkers()", "; repriseDrain()", "no stretch sees the write barrier change"),
	before(mgc, "work.strongFromWeak.block = true", "repriseDrain(); ", "as at the start of marking"),
	before(proc, "gp := getg()\n\tgp.m.preemptoff = reason.String()", "repriseDrain(); ", "stretches are part of the world that stops"),
	{File: "runtime/mcentral.go", Why: "a stretch may not have used all its spans", Old: "if s.allocCount == 0 {", New: "if s.allocCount == 0 && !repriseOn {"},
	{File: "runtime/traceback.go", Why: "a crash cannot show a stack that is in use",
		Old: "if gp.m != getg().m && readgstatus(gp)&^_Gscan == _Grunning", New: "if gp.repriseOffloading.hasSlot || gp.m != getg().m && readgstatus(gp)&^_Gscan == _Grunning"},

	{File: iface, Why: "stretches read the table of itabs, so it changes only while there is none",
		Old: "\tlock(&itabLock)\n\tif m = itabTable.find(", New: "\t" + gate + "lock(&itabLock)\n\tif m = repriseFindItab("},
	{File: iface, Why: "as the search", Old: "\titabAdd(m)\n\tunlock(&itabLock)", New: "\trepriseAddItab(m)\n\tunlock(&itabLock)"},
	before(iface, "cheaprand()&1023 != 0 {\n\t\t// Only bother updating the cache ~1 in 1000 times.\n\t\treturn tab", "repriseTypeCachesFrozen() || ",
		"and so do the caches of type assertions"),
	{File: iface, Why: "and of type switches", Old: "\tif cheaprand()&1023 != 0 {", New: "\tif repriseTypeCachesFrozen() || cheaprand()&1023 != 0 {"},
}
