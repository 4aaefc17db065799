package tape

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/notes"
	"reprise.dev/reprise/internal/shim/port"
)

// noteAnswer opens or closes the queue of notes as an answer asks, and notes whose event it is.
func (d *driver) noteAnswer(c *port.Call, r *abi.Record) {
	const batch = 256
	queue := notes.TheQueue()
	if r.Flags&abi.ShowNotes == 0 {
		queue.Close()
		return
	}
	if queue.Len() >= batch {
		d.showNotes()
	}
	queue.Open(notes.MaxCapacity)
	if r.IsNoted() {
		notes.Add(abi.NoteEvent, c.Goroutine, r.Seq, 0, 0)
	}
}

// showNotes sends back the notes that are waiting.
func (d *driver) showNotes() {
	if queue := notes.TheQueue(); queue.Len() > 0 {
		d.send(&abi.Record{Op: abi.OpBody, Seq: abi.NotesOf, Sent: d.last, Data: queue.Drain(d.scratch[:])})
		queue.Rewind()
	}
}
