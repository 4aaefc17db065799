package replay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A verdict observes one window a dozen times, and running its processes is most of what that costs.
// So what they show is kept. Invariant: playing a transcript tells an observer just what a replay would.

// A transcript is all that running a process adds to some of its log.
type transcript struct {
	said  []transcribed
	notes []transcribed // in batches, which end at no particular event
	next  uint64        // the event after the last that was observed
	raced bool          // it diverged after an offload, and the rest is from its log
}

// A transcribed is the bytes of an event, or a part of a message.
type transcribed struct {
	before uint64      // the event after the last one that had been observed
	partOf *abi.Record // nil for the bytes of that last event
	bytes  []byte
}

// addEvent keeps the bytes of the next event, which may have none.
func (t *transcript) addEvent(seq uint64, said []byte) {
	if t.next = seq + 1; said != nil {
		t.said = append(t.said, transcribed{t.next, nil, bytes.Clone(said)})
	}
}

func (t *transcript) addPart(of *abi.Record, part []byte) {
	if t.next = max(t.next, of.Sent+1); of.Flags&abi.Kept != 0 { // it is an event of the log
		t.next = max(t.next, of.Sent+2)
	}
	copied := *of
	copied.Data, copied.Body = bytes.Clone(of.Data), bytes.Clone(of.Body)
	t.add(transcribed{t.next, &copied, bytes.Clone(part)})
}

func (t *transcript) add(e transcribed) {
	if e.partOf != nil && e.partOf.Seq == abi.NotesOf {
		t.notes = append(t.notes, e)
	} else {
		t.said = append(t.said, e)
	}
}

// between returns the entries that follow the events from one through another.
func between(all []transcribed, first, last uint64) []transcribed {
	after := func(seq uint64) int { return sort.Search(len(all), func(i int) bool { return all[i].before > seq }) }
	return all[after(first):max(after(first), after(last+1))]
}

// play calls the observers as a replay of the segment would. The notes come last.
func (t *transcript) play(w *window.Window, s *window.Segment, o Options) error {
	part := func(e transcribed) error {
		of := e.partOf
		if o.Parts == nil || of == nil || of.Seq == abi.NotesOf && !o.Notes || of.Seq == abi.KeysOf && !o.Keys {
			return nil
		}
		return o.Parts(s, new(*of), slices.Clip(e.bytes))
	}
	rest, c := t.said, w.Records(s)
	for c.Next() {
		r := &c.Record
		var said []byte
		if len(rest) > 0 && rest[0].partOf == nil && rest[0].before == r.Seq+1 {
			said, rest = slices.Clip(rest[0].bytes), rest[1:]
		}
		if o.Observe != nil && r.Kind != abi.Part {
			if err := o.Observe(s, r, said); err != nil {
				return err
			}
		}
		for ; len(rest) > 0 && rest[0].before <= r.Seq+1; rest = rest[1:] {
			if err := part(rest[0]); err != nil {
				return err
			}
		}
	}
	for _, batch := range t.notes {
		if err := part(batch); err != nil {
			return err
		}
	}
	return c.Err()
}

// A transcript's file is an s2 stream, which has checksums, of its entries and then a 0:
//
//	| before | size of the part's record, or 0 | that record | size of the bytes | the bytes |
//
// Only that of a segment which has passed its replay is stored.

// store writes the transcript to a file. It only saves time, so a failure leaves nothing.
func (t *transcript) store(path string) {
	draft, err := os.CreateTemp(filepath.Dir(path), "draft-")
	if err != nil {
		return
	}
	out := s2.NewWriter(draft, s2.WriterConcurrency(1))
	var head, record []byte
	for _, e := range slices.Concat(t.said, t.notes) {
		record = record[:0]
		if of := e.partOf; of != nil {
			record = slices.Grow(record, abi.MaxOverhead+len(of.Data)+len(of.Body))
			record = record[:of.Put(record[:cap(record)])]
		}
		head = binary.AppendUvarint(binary.AppendUvarint(head[:0], e.before), uint64(len(record)))
		head = binary.AppendUvarint(append(head, record...), uint64(len(e.bytes)))
		_, _ = out.Write(head) // Close returns the first error
		_, _ = out.Write(e.bytes)
	}
	_, _ = out.Write([]byte{0})
	if errors.Join(out.Close(), draft.Close()) != nil || os.Rename(draft.Name(), path) != nil {
		_ = os.Remove(draft.Name())
	}
}

// loadTranscript returns the transcript in a file and its size, or nil if that is missing, damaged or over a size.
func loadTranscript(path string, most int64) (t *transcript, size int64) {
	stored, err := packs.ReadFile(filepath.Split(path))
	if err != nil {
		return nil, 0
	}
	var plain bytes.Buffer
	plain.Grow(3 * len(stored))
	if _, err := plain.ReadFrom(io.LimitReader(s2.NewReader(bytes.NewReader(stored)), most)); err != nil {
		return nil, 0
	}
	rest, whole := plain.Bytes(), true
	number := func() uint64 {
		n, length := binary.Uvarint(rest)
		rest, whole = rest[max(length, 0):], whole && length > 0
		return n
	}
	piece := func() (b []byte) {
		n := number()
		if whole = whole && n <= uint64(len(rest)); whole {
			b, rest = rest[:n:n], rest[n:]
		}
		return b
	}
	t = new(transcript)
	for before := number(); whole && before != 0; before = number() {
		record, e := piece(), transcribed{before: before}
		if e.bytes = piece(); len(record) > 0 {
			of, length := abi.Parse(record)
			e.partOf, whole = &of, whole && length > 0
		}
		t.add(e)
	}
	if !whole {
		return nil, 0
	}
	return t, int64(plain.Len())
}

// A Listener makes the transcript of a process that another package drives, so that its new log need not be replayed to be observed.
type Listener struct {
	transcript
	first   uint64
	pending []expected
}

// An expected is a queued event whose bytes the process does not show.
type expected struct {
	seq    uint64
	bytes  []byte
	partOf *abi.Record
}

// ListenerFlags are those that every event must have for a Listener.
const ListenerFlags = abi.ShowParts | abi.ShowNotes

// Notes are what a replay has heard of the handovers between one process's goroutines.
type Notes struct{ batches []transcribed }

// NewListener begins at an event of a process, given the notes of the segments that it has replayed on the way there.
func NewListener(first uint64, earlier []Notes) *Listener {
	l := &Listener{first: first, transcript: transcript{next: first}}
	for _, n := range earlier {
		l.notes = append(l.notes, n.batches...)
	}
	return l
}

// Expect takes an answer that is about to be queued, with any payload that its record lacks, and returns the flags that it needs.
func (l *Listener) Expect(r *abi.Record, payload []byte) abi.Flags {
	switch {
	case r.Kind == abi.Part:
		of, part := format.ShownPart(r, r.Seq-1)
		of.Data = bytes.Clone(of.Data)
		l.pending = append(l.pending, expected{r.Seq, bytes.Clone(part), &of})
	case r.HasBody():
		l.pending = append(l.pending, expected{seq: r.Seq, bytes: bytes.Clone(r.Body)})
	case r.Kind == abi.Read:
		if payload == nil {
			payload, _, _ = abi.NextPiece(r.Data)
		}
		l.pending = append(l.pending, expected{seq: r.Seq, bytes: bytes.Clone(payload)})
	case r.ShowsBytes():
		return ListenerFlags | abi.Show
	}
	return ListenerFlags
}

// Followed is for a driver.Observer.
func (l *Listener) Followed(seq uint64, shown []byte) {
	if len(l.pending) == 0 || l.pending[0].seq != seq {
		l.addEvent(seq, shown)
		return
	}
	e := l.pending[0]
	if l.pending, l.next = l.pending[1:], seq+1; e.bytes != nil || e.partOf != nil {
		l.add(transcribed{l.next, e.partOf, e.bytes})
	}
}

// Part is for a driver.Observer.
func (l *Listener) Part(of *abi.Record, part []byte) { l.addPart(of, part) }

// LastPrint takes an event for which format.IsLastPrint holds, once the process has followed all those before.
func (l *Listener) LastPrint(r *abi.Record) { l.addEvent(r.Seq, r.Data) }
