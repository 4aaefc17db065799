package edits

const (
	channels = "runtime/chan.go"
	contexts = "context/context.go"
	selects  = "runtime/select.go"
	timers   = "runtime/time.go"
)

// ifRecorded is a statement that makes a call only while the process is recorded.
func ifRecorded(call string) string { return "if repriseOn { " + call + " }; " }

func receivesAt(block string) string {
	return ifRecorded("repriseReceivesAt(sys.GetCallerPC(), sys.GetCallerSP(), " + block + ")")
}

// Notes has the runtime say how work passes between goroutines; see abi.Note.
var Notes = []Edit{
	before(proc, "pp.goidcache++", ifRecorded("repriseNoteStart(callergp, newg)"), "a goroutine starts another, which now has its id"),
	before(proc, "gcController.addScannableStack(pp, -int64(gp.stack.hi-gp.stack.lo))", ifRecorded("repriseNoteExit(gp)"), "or ends"),

	goroutineField("repriseSite uint64", "where a goroutine is receiving"),
	before(channels, "chanrecv(c, elem, true)\n}", receivesAt("true"), "remember that"),
	before(channels, "_, received = chanrecv(c, elem, true)", receivesAt("true"), "remember that"),
	before(channels, "return chanrecv(c, elem, false)", receivesAt("false"), "remember that"),
	before(channels, "return chanrecv(c, elem, !nb)", receivesAt("!nb"), "remember that"),
	before(selects, "ncases := nsends + nrecvs", receivesAt("block"), "remember that"),
	before(selects, "cas.c.timer.maybeRunChan(cas.c)", ifRecorded("repriseImpatient()"), "and whether a timer could end the wait"),

	before(channels, "lockInit(&c.lock, lockRankHchan)", ifRecorded("repriseNoteMake(c)"), "a channel is made"),
	before(channels, "c.closed = 1", ifRecorded("repriseNoteClose(c)"), "or closed"),
	before(channels, "qp := chanbuf(c, c.sendx)", ifRecorded("repriseNotePut(c)"), "a value enters its buffer"),
	before(selects, "typedmemmove(c.elemtype, chanbuf(c, c.sendx), cas.elem)", ifRecorded("repriseNotePut(c)"), "a value enters its buffer"),
	before(channels, "typedmemclr(c.elemtype, qp)", ifRecorded("repriseNoteTake(c, ep)"), "or leaves it"),
	before(selects, "typedmemclr(c.elemtype, qp)", ifRecorded("repriseNoteTake(c, cas.elem)"), "or leaves it"),
	after(channels, "func send(c *hchan, sg *sudog, ep unsafe.Pointer, unlockf func(), skip int) {", ifRecorded("repriseNoteSend(c, sg)"),
		"or goes to a waiting receiver"),
	after(channels, "func recv(c *hchan, sg *sudog, ep unsafe.Pointer, unlockf func(), skip int) {", ifRecorded("repriseNoteRecv(c, sg, ep)"),
		"or comes from a waiting sender"),

	before("runtime/sema.go", "readyWithTime(s, 4)\n\t\ts = next", ifRecorded("repriseNoteWake(s.g)"), "a sync.Cond wakes its waiters"),
	before("runtime/sema.go", "readyWithTime(s, 4)\n\t\t\treturn", ifRecorded("repriseNoteWake(s.g)"), "or one of them"),
	before("runtime/sema.go", "readyWithTime(s, 5+skipframes)", ifRecorded("repriseNoteSemaphore(addr, s.g)"), "a sync.WaitGroup or a mutex releases a waiter"),
	before(channels, "goready(gp, 3)", ifRecorded("repriseNoteRelease(c, gp)"), "or the closing of a channel does"),
	before(proc, "mp.waitlock = lock", ifRecorded("repriseNoteWait(gp, reason)"), "a goroutine waits for input"),
	before(timers, "goready(arg.(*g), 0)", ifRecorded("repriseNoteWake(arg.(*g))"), "a sleep ends"),
	after("runtime/netpoll.go", "func netpollgoready(gp *g, traceskip int) {", "if repriseOn && getg().goid == 0 { repriseNoteWake(gp) };", "a deadline passes"),
	before(timers, "t.modify(when, period, f, arg, 0)", ifRecorded("repriseNoteArm(&t.timer, arg)"), "a timer is set"),
	before(timers, "return t.reset(when, period)", ifRecorded("repriseNoteArm(&t.timer, t.timer.arg)"), "or set again"),
	before(timers, "return t.stop()", ifRecorded("repriseNoteStop(&t.timer)"), "or stopped"),
	before(timers, "delay := now - t.when", ifRecorded("repriseNoteFire(t)"), "or fires"),

	before(contexts, "a.cancelCtx.propagateCancel(ctx, a)", "repriseNoteAfterFunc(a.repriseAddress(), f);", "a function is to run when a context ends"),
	before(contexts, "stopped = true", "repriseNoteAfterFuncEnd(a.repriseAddress(), false);", "that is called off"),
	before(contexts, "go a.f()", "repriseNoteAfterFuncEnd(a.repriseAddress(), true);", "or it runs"),
}
