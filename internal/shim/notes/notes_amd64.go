package notes

import "reprise.dev/reprise/internal/shim/abi"

// Add appends a note, if the queue is open. It uses no stack and never waits, so it may be called from anywhere.
func Add(kind abi.NoteKind, goroutine, object, other uint64, site abi.Site)
