//go:build repriselibrary

package runtime

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/port"
)

// With no edit of the runtime, a goroutine inherits only one thing from its parent: its pointer to the profiler's labels.
// So a handler that has no labels gets an empty set, beside which its request is named.
type repriseLabels struct {
	_       [][2]string    // package pprof's labelMap is only this
	self    *repriseLabels // which tells this from a labelMap
	request uint64         // the event that delivered it
}

// repriseDelivered is called for a request that the running goroutine is about to handle.
func repriseDelivered(m *port.Message) {
	if gp := getg(); gp.labels == nil || repriseInherited() != 0 {
		labels := &repriseLabels{request: m.Seq}
		labels.self, gp.labels = labels, unsafe.Pointer(labels)
	}
}

// repriseInherited returns the request that the thread's goroutine or its ancestor was given, or 0.
func repriseInherited() uint64 {
	gp := getg().m.curg
	if gp == nil || gp.labels == nil {
		return 0
	}
	labels, s := (*repriseLabels)(gp.labels), spanOfHeap(uintptr(gp.labels))
	if s == nil || s.elemsize < unsafe.Sizeof(*labels) || labels.self != labels {
		return 0 // the service has set labels of its own
	}
	return labels.request
}
