package port

import "reprise.dev/reprise/internal/shim/abi"

// Features is the part of the baseline that this processor has. They are all amd64's.
func Features() abi.Features { return 0 }

// Unfit returns why a driver cannot run on this processor, or "". Only the runtime can tell that here.
func Unfit() string { return "" }
