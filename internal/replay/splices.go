package replay

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/pool"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A spliced read takes its inserts from its senders' outflows, as a tagged read takes its payload from a write.

// ofOutflow is added to an event's number, in an outbox, for the format.Outflow that the event ends.
const ofOutflow = 1 << 63

// source returns the segment that regenerates an insert of a read.
func source(w *window.Window, reader *window.Segment, read *abi.Record, in *format.Insert) (*window.Segment, error) {
	named := abi.Record{Seq: read.Seq, Peer: uint64(in.Sender), Sent: in.Seq}
	from := writer(w, &named)
	if from == nil || !from.IsExact() {
		return nil, missingSend(reader, &named, "which is not exact in the window")
	}
	return from, nil
}

func badSplice(s *window.Segment, read *abi.Record, why string) error {
	return &window.Damaged{What: s.Process.Event(read.Seq).String(), Why: "its payload cannot be put together: " + why}
}

// needInserts notes what a spliced read needs of its senders, unless its payload is cached.
func (s *scan) needInserts(w *window.Window, r *abi.Record, needOf func(*window.Segment) *need) error {
	splice, ok := format.SpliceOf(r)
	if !ok {
		return badSplice(s.segment, r, "its record is malformed")
	}
	if _, cached := s.records.CachedPayload(); cached {
		return nil
	}
	for _, in := range splice.Inserts {
		from, err := source(w, s.segment, r, &in)
		if err != nil {
			return err
		}
		n := needOf(from)
		n.outflows = append(n.outflows, in.Seq)
	}
	return nil
}

// fillInserts is fill for a spliced read.
func (l *task) fillInserts(s *step, w *pool.Worker) (*task, error) {
	if s.bytes == nil {
		splice, _ := format.SpliceOf(&s.Record) // the plan has checked it
		s.bytes, s.splice = splice.Draft(), &splice
	}
	if s.splice == nil {
		return nil, nil
	}
	for ; len(s.splice.Inserts) > 0; s.splice.Inserts = s.splice.Inserts[1:] {
		in := &s.splice.Inserts[0]
		from, err := source(l.attempt.window, l.segment, &s.Record, in)
		if err != nil {
			return nil, err
		}
		sender := l.attempt.bySegment[from]
		if sender == nil {
			return nil, badSplice(l.segment, &s.Record, "its cached copy can no longer be read")
		}
		it, made := sender.outbox.take(in.Seq+ofOutflow, w)
		if !made {
			return sender, nil
		}
		if !in.Fill(s.bytes, it.bytes) {
			return nil, badSplice(l.segment, &s.Record, from.Process.Name+" sent fewer bytes")
		}
	}
	if abi.Checksum(s.bytes) != s.splice.Checksum {
		return nil, badSplice(l.segment, &s.Record, "its senders' bytes are not those that it read")
	}
	s.splice = nil
	return nil, nil
}

// awaits returns what the first step that is not ready needs from an outbox.
func (l *task) awaits() uint64 {
	s := &l.steps[l.ready]
	if s.splice != nil {
		return s.splice.Inserts[0].Seq + ofOutflow
	}
	return s.Sent
}

// addToOutflow must be given every part, whether the process shows it or the log holds it, as a splice.Signer counts both.
func (l *task) addToOutflow(of *abi.Record, part []byte) {
	if isBody, outgoing := format.IsBodyPart(of); isBody && outgoing && l.hasOutflows {
		l.outflow = append(l.outflow, part...)
	}
}

// takePart is given each part that the process shows.
func (l *task) takePart(of *abi.Record, part []byte) error {
	l.addToOutflow(of, part)
	if l.parts == nil {
		return nil
	}
	return l.parts(l.segment, of, part)
}

// endOutflow is called for each event that lands.
func (l *task) endOutflow(s *step, shown []byte) {
	if !format.EndsOutflow(&s.Record) {
		return
	}
	if s.Kind != abi.Send {
		shown = nil
	}
	if s.inserts > 0 {
		l.outbox.put(s.Seq+ofOutflow, write{bytes: slices.Concat(l.outflow, shown), readers: int(s.inserts)}, l.worker)
	}
	l.outflow = l.outflow[:0]
}
