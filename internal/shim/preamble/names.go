package preamble

import (
	"sync"
	"unsafe"
)

// NamesFD stands for a descriptor in the Note that has the hosts which the process has looked up. That keeps a line for each
// name, with its addresses after it, so a rerun can open another connection to a server that was looked up long ago.
const NamesFD = -1

// mostNames bounds the bytes of that Note. The names that were looked up longest ago are dropped.
const mostNames = 8 << 10

var names struct {
	sync.Mutex
	note *Note
}

// SeeName takes the addresses that a name was found to have, each after a space.
func SeeName(name, addresses string) {
	names.Lock()
	defer names.Unlock()
	if names.note == nil {
		names.note = &Note{fd: NamesFD}
		names.note.magic = Magic ^ uint64(uintptr(unsafe.Pointer(names.note)))
	}
	all := names.note.kept
	kept := all[:0]
	for rest := all; len(rest) > 0; {
		line := rest[:len(upTo(rest, "\n"))+1]
		if len(rest) <= mostNames && string(upTo(line, " ")) != name {
			kept = append(kept, line...)
		}
		rest = rest[len(line):]
	}
	names.note.kept = append(append(append(kept, name...), addresses...), '\n')
}
