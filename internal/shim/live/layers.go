package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/overload"
	"reprise.dev/reprise/internal/shim/port"
)

// The driver may store no pointer, so its parts cannot refer to each other. They are layers instead: each
// embeds the one beneath it, and its methods can use nothing above it.

// A logLayer writes the process's files in the host folder: its log, its cache and its images.
type logLayer struct {
	// A turn on the quick path writes only one cache line of the driver: clock.mono, the lock, and the start of the log.
	clock clock
	lock  uint64
	log   log

	begun    bool // until then the runtime is starting, and nothing needs recording
	forked   bool // this is a child on its way to exec
	outgrown bool // the process has been told to take all cores, and is not yet back on one
	setup    port.Setup
	born     int64 // when the log began, by the monotonic clock

	folder     int64 // the host folder
	path       hostPath
	alive      claim
	early      early
	ancestry   bool        // it is stored in a limit, where every descendant finds it
	binary     kernel.Text // the name of the binary's copy
	binarySize int64

	cache       cacheWriter
	fallback    fallback
	statements  loggedStatements
	noteCredit  noteCredit
	checkpoints checkpoints
	budget      budget
	compute     computeThreads

	data [abi.MaxData]byte
}

// A fileLayer follows the process's descriptors and mapped files, and makes its calls on the right threads.
type fileLayer struct {
	// These are loaded as a pair on arm64, which Go's assembler can do only near the start of so large a struct.
	highestOwn int32
	highest    int32    // no higher descriptor has been open
	_          [40]byte // so that clock.mono begins a cache line

	logLayer

	files          [maxFiles]file
	descriptions   [maxFiles]abi.Descriptor // of those that are not sockets; see sweep
	sockets        sockets
	descriptorScan descriptorScan

	writers     writers
	mappedFiles uintptr
	fileChanges fileChanges

	poller       poller
	load         overload.Gauge
	cores        cores
	workers      workers
	threads      privateThreads
	standby      standby
	watchdog     watchdog
	longCalls    longCalls
	directWrites directWrites
	prints       slowPrints

	stage  port.Stage
	pieces [abi.MaxData - port.MaxPayload - abi.PieceOverhead]byte
	saved  [1 << 20]byte // what lendMemory puts back; the child may use the other buffers
}

// A netLayer carries tags beside the bytes of sockets, and applies faults.
type netLayer struct {
	fileLayer

	channel    channel
	resends    resends
	headerTags uint32 // how many it has made
	faults     faults
}

// A driver answers each question with those layers.
type driver struct {
	netLayer

	passive    bool  // a filter of the service has ended the recording; see own_filter.go
	quickUntil int64 // the monotonic time before which the quick path may be taken, or 0
	asides     asides
}
