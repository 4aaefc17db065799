package abi

// Cores tells services how the machine's cores were lately used, so that one takes more of them only if they are free.
type Cores struct {
	MeasuredAt int64 // by CLOCK_MONOTONIC, in µs; 0 if never. It is written last.
	All        [MaxCores]Core
}

// MaxCores is the size of an affinity mask in the C library.
const MaxCores = 1024

// A Core's figures are percentages of about a second.
type Core struct {
	Idle   uint8
	Nice   uint8 // it ran programs of a low priority, such as agents
	Stolen uint8 // by a hypervisor
}
