// Stalls holds programs in which one goroutine blocks or computes until another has run. If the first
// holds up the second, the program never ends; so none of them depends on how long anything takes.
// Others use much of something: memory, files or goroutines.
package main

import (
	"flag"
	"os"
	"time"
)

var programs = map[string]func(){
	"accept":    blockingAccept,
	"read":      blockingRead,
	"lease":     slowOpen,
	"print":     slowPrint,
	"prints":    slowPrints,
	"println":   slowPrintln,
	"longline":  longLine,
	"heldprint": printWhileHeld,
	"slowchild": slowChild,
	"streams":   linesToBothStreams,
	"overfill":  overfillStdout,
	"redial":    redialNobody,
	"overtake":  duringSlowPrints(func() { println("after") }),
	"rawprint":  duringSlowPrints(func() { rawPrint(2) }),
	"rawdup":    duringSlowPrints(rawPrintByADuplicate),
	"leave":     duringSlowPrints(func() { os.Exit(3) }),
	"crash":     duringSlowPrints(func() { panic("after") }),
	"leases":    slowOpensAndAnotherUser,
	"linger":    lingeringClose,
	"semaphore": unmodelledWait,
	"locks":     manyWaits,
	"users":     waitAfterManyIdentities,
	"recursion": indirectRecursion,
	"pull":      deadlockInPull,
	"children":  childrenWithPdeathsig,
	"tgkill":    signalParentsFirstThread,
	"pipe":      blockingPipe,
	"first":     firstThreadDuringASlowOpen,
	"orphan":    orphanAChild,
	"pdeathsig": pdeathsigDuringASlowOpen,
	"handover":  queueAcrossASlowOpen,
	"meanwhile": childrenDuringSlowOpens,

	"mlockall":     lockMemory,
	"reopen":       reopen,
	"files":        manyFiles,
	"goroutines":   manyGoroutines,
	"limit":        withinLimit,
	"overlimit":    overLimit,
	"grow":         grow,
	"flood":        flood,
	"input":        readALot,
	"quietrace":    quietRace,
	"pingpong":     pingPong,
	"callers":      twoCallers,
	"background":   backgroundWork,
	"pool":         fixedPool,
	"runqueue":     longRunQueue,
	"parent":       largeParent,
	"spreadparent": largeParentOnAllCores,
	"busyparent":   manyParentsOnAllCores,
	"clone3":       largeParentWithClone3,
}

func main() {
	flag.Duration("for", time.Hour, "not used: each program ends by itself")
	flag.Parse()
	programs[flag.Arg(0)]()
}
