package notes

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// Add appends a note, if the queue is open. Nothing is replayed on arm64, so it need not hide its traces in assembly.
func Add(kind abi.NoteKind, goroutine, object, other uint64, site abi.Site) {
	for q := TheQueue(); kernel.Load(&q.open) != 0; {
		last, head := kernel.Load(&q.tail)+q.mask, kernel.Load(&q.head)
		if head > last {
			q.Lose()
			return
		}
		if kernel.Swap(&q.head, head, head+1) {
			s := &q.slots[head&q.mask]
			*s = slot{Goroutine: goroutine, Object: object, Other: other, Site: site}
			kernel.Swap((*uint64)(&s.Kind), 0, uint64(kind))
			return
		}
	}
}
