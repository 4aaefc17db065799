//go:build reprise || repriselibrary

package runtime

import (
	_ "unsafe" // for linkname

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/notes"
)

// These are for the hooks in queues' client libraries, and may be called in any process.

//go:linkname repriseNotePublish
func repriseNotePublish(subject string, payload []byte) {
	if repriseOn {
		notes.Add(shim.NotePublish, getg().goid, shim.RecordKey(subject, payload), 0, 0)
	}
}

//go:linkname repriseNoteReceive
func repriseNoteReceive(subject string, payload []byte, address uintptr) {
	if repriseOn {
		notes.Add(shim.NoteReceive, getg().goid, shim.RecordKey(subject, payload), uint64(address), 0)
	}
}

//go:linkname repriseNoteDispatch
func repriseNoteDispatch(address uintptr) {
	if repriseOn {
		notes.Add(shim.NoteDispatch, getg().goid, 0, uint64(address), 0)
	}
}
