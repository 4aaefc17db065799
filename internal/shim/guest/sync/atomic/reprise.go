//go:build reprise

package atomic

import _ "unsafe" // for linkname

// An atomic operation is a gate; see the runtime's reprise_offload.go. The compiler knows this package's
// functions by their names, so `reprise build` has their callers call wrappers instead, which rewrite.Gates adds.

//go:linkname repriseGated runtime.repriseGated
var repriseGated uintptr

//go:linkname repriseGate runtime.repriseGate
func repriseGate()

// RepriseGate is a gate for package sync, where that begins with a plain read.
//
//go:nosplit
func RepriseGate() {
	if repriseGated != 0 {
		repriseGate()
	}
}
