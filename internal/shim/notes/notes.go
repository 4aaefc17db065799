// Package notes is the queue that carries abi.Notes from the runtime to a driver. It is in the drivers' memory, and
// Add leaves no trace in Go's, so the process's state is the same whether the queue is open or closed.
package notes

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// MaxCapacity is the most notes that the queue can hold.
const MaxCapacity = 1 << 14

// A Queue has any number of writers, and a driver for its one reader. A writer claims a slot by advancing head,
// and publishes it by setting its Kind last.
type Queue struct {
	open uint64 // if 0, notes are ignored
	mask uint64
	_    [6]uint64 // a closed queue's cache line is only read
	head uint64
	tail uint64
	lost uint64 // 1 if a note has found no room

	slots [MaxCapacity]slot
}

type slot abi.Note // this gives the assembly its offsets

const queueAt = port.SignalStack + 256<<10

// These fail to compile if the queue outgrows its memory, or a batch its record.
const (
	_ = port.State - queueAt - unsafe.Sizeof(Queue{})
	_ = uint(port.MaxPayload - (MaxCapacity+1)*abi.MaxNote)
)

// TheQueue is the process's Queue.
func TheQueue() *Queue { return kernel.At[Queue](queueAt) }

// Open has the queue take notes. The capacity is a power of two, and is the same each time.
func (q *Queue) Open(capacity uint64) { q.mask, q.open = capacity-1, 1 }

// Close has it ignore them. It keeps those that it has.
func (q *Queue) Close() { q.open = 0 }

// Len is how many notes are waiting.
func (q *Queue) Len() int { return int(kernel.Load(&q.head) - q.tail) }

// Lose has the next batch end with abi.NoteLost.
func (q *Queue) Lose() { q.lost = 1 }

// Drain takes the published notes, and returns them as the Data of a part. That is in room, which has abi.MaxData bytes.
func (q *Queue) Drain(room []byte) []byte {
	var coder abi.NoteCoder
	size, at := abi.PieceOverhead, q.tail
	for head := kernel.Load(&q.head); at < head; at++ {
		note := (*abi.Note)(&q.slots[at&q.mask])
		if kernel.Load((*uint64)(&note.Kind)) == 0 {
			break
		}
		size += coder.Put(room[size:], note)
		note.Kind = 0
	}
	// No note can follow a loss until the tail moves.
	if q.lost != 0 {
		size += coder.Put(room[size:], &abi.Note{Kind: abi.NoteLost})
	}
	if at == kernel.Load(&q.head) {
		q.lost = 0
	}
	q.tail = at
	return room[:abi.PutPiece(room, room[abi.PieceOverhead:size])]
}

// Rewind has an empty queue with no concurrent writer begin again at its first slot, so that it touches few pages.
func (q *Queue) Rewind() { q.head, q.tail = 0, 0 }
