package format

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"reprise.dev/reprise/internal/shim/abi"
)

// A frame is a chunk of a host's payload cache. It holds the bytes that one run of one process exchanged.
//
//	| version | 'F' | process:64 | first event:64 | last event:64 | an s2 block of records |
//
// Most of that serves only a search. So a run that has reads to regenerate also has a SMALL FRAME, of what a replay needs.
// Its summary then names the small one, which names the whole one.
//
//	| version | 'R' | process:64 | first event:64 | last event:64 | the whole frame's name:256 | an s2 block of records |
//
// The records are in the form of a ring, and hold their bytes as at the messages level (abi.AtMessages). A Part is no event
// of an exact process, so its Seq is that of the event before it. Each record but a Part has its event's number and time.
const (
	frameLetter = 'F'
	smallLetter = 'R'
	frameHeader = 3 * 8
	// MaxFrame bounds a frame's records, before compression.
	MaxFrame = 64 << 20
)

// A Frame is the cached bytes of the events First through Last of a process. None of theirs is left out, unless it has a Whole.
type Frame struct {
	Process     ProcessID
	First, Last uint64
	Records     []byte // encoded; see Add and Each
	Whole       Hash   // of a small frame: the name of the whole one
}

// Small returns the small frame of a whole one, in a buffer that it overwrites. It has no Whole yet. It reports whether a replay
// may need it.
func (f *Frame) Small(buffer []byte) (small Frame, needed bool) {
	small = Frame{Process: f.Process, First: f.First, Last: f.Last, Records: buffer[:0]}
	for rest := f.Records; len(rest) > 0; {
		r, size := abi.Parse(rest)
		if size <= 0 {
			return small, false
		}
		isInput := r.Kind == abi.Read && r.Flags&abi.Kept == 0
		// A rerun rehearses a store's other clients from their writes.
		if isInput || r.Kind == abi.Write && r.Flags&(abi.Carrier|abi.Tagged) == 0 {
			small.Records = append(small.Records, rest[:size]...)
		}
		needed, rest = needed || isInput, rest[size:]
	}
	return small, needed
}

// Add appends a record.
func (f *Frame) Add(r *abi.Record) {
	at := len(f.Records)
	f.Records = slices.Grow(f.Records, abi.MaxOverhead+len(r.Data)+len(r.Body))
	f.Records = f.Records[:at+r.Put(f.Records[at:cap(f.Records)])]
}

// AddRead appends a Read from a log, with its payload.
func (f *Frame) AddRead(r abi.Record, payload []byte) {
	r.Flags |= abi.AtMessages
	r.Data = make([]byte, abi.PieceOverhead+len(payload))
	abi.PutPiece(r.Data, payload)
	f.Add(&r)
}

// Each visits the records in order, until visit returns an error. A record's Data and Body point into the frame.
func (f *Frame) Each(visit func(*abi.Record) error) error {
	var r abi.Record
	for rest := f.Records; len(rest) > 0; {
		var size int
		r, size = abi.Parse(rest)
		if size <= 0 {
			return malformed("frame: a record of process %v", f.Process)
		}
		if err := visit(&r); err != nil {
			return err
		}
		rest = rest[size:]
	}
	return nil
}

// Encode returns the frame as a chunk.
func (f *Frame) Encode() []byte { return f.EncodeInto(nil) }

// EncodeInto is Encode, and overwrites a buffer if that is large enough.
func (f *Frame) EncodeInto(buffer []byte) []byte {
	chunk := slices.Grow(buffer[:0], 2+frameHeader+len(f.Whole)+s2.MaxEncodedLen(len(f.Records)))
	chunk = append(chunk, Version2, frameLetter)
	for _, n := range []uint64{uint64(f.Process), f.First, f.Last} {
		chunk = binary.LittleEndian.AppendUint64(chunk, n)
	}
	if !f.Whole.IsZero() {
		chunk[1], chunk = smallLetter, append(chunk, f.Whole[:]...)
	}
	return chunk[:len(chunk)+len(s2.Encode(chunk[len(chunk):cap(chunk)], f.Records))]
}

// ParseFrame decodes what Encode wrote.
func ParseFrame(chunk []byte) (*Frame, error) {
	f := new(Frame)
	if err := f.parse(chunk); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *Frame) parse(chunk []byte) error {
	letter, header := byte(frameLetter), frameHeader
	if len(chunk) > 1 && chunk[1] == smallLetter {
		letter, header = smallLetter, frameHeader+len(Hash{})
	}
	b, err := open(chunk, letter, "frame")
	if err != nil {
		return err
	}
	if len(b) < header {
		return malformed("frame: it is cut short")
	}
	word := binary.LittleEndian.Uint64
	*f = Frame{Process: ProcessID(word(b)), First: word(b[8:]), Last: word(b[16:]), Records: f.Records}
	copy(f.Whole[:], b[frameHeader:header])
	if size, err := s2.DecodedLen(b[header:]); err != nil || size > MaxFrame {
		return malformed("frame: its size")
	}
	if f.Records, err = s2.Decode(f.Records[:cap(f.Records)], b[header:]); err != nil {
		return malformed("frame: %v", err)
	}
	return nil
}

// ParseOf is ParseFrame for a frame that must be that of the given events. It overwrites f's Records if they have room.
func (f *Frame) ParseOf(chunk []byte, id ProcessID, first, last uint64) error {
	err := f.parse(chunk)
	if err == nil && (f.Process != id || f.First != first || f.Last != last) {
		return malformed("frame: it is not that of events %d to %d of process %v", first, last, id)
	}
	return err
}

// NeedsPayloads reports whether the run has a read whose payload is not in its log.
func (run *Run) NeedsPayloads() bool {
	return slices.ContainsFunc(run.Heard, func(h Heard) bool { return h.LastNeeded != 0 })
}

// frames codes the name of each run's frame.
func (c *coder) frames(s *Summary) {
	for _, report := range s.Reports {
		for i := range report.Runs {
			c.hash(&report.Runs[i].Frame)
		}
	}
}
