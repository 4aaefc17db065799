package rerun

import (
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// learnTranscripts replays the lives that speak HTTP/2 through a proxy, for the bytes and the plain headers of those connections.
// It also learns the plain requests of outside clients that use TLS, and the calls that a scoped rerun may answer as they were recorded.
func learnTranscripts(ctx context.Context, w *window.Window, lives []*baseline.Life) error {
	wanted := slices.Concat(baseline.MayBeRelayed(lives), baseline.TLSClients(lives), baseline.ScopedCalls(lives))
	if len(wanted) == 0 {
		return nil
	}
	type end struct {
		process *window.Process
		conn    uint64
	}
	type descriptor struct {
		process *window.Process
		fd      int32
	}
	byFD := map[descriptor][]*baseline.Opening{}
	openings, segments := map[end]*baseline.Opening{}, map[*window.Segment]bool{}
	for _, o := range wanted {
		o.Transcript, openings[end{o.Life.Process, o.Conn}] = new(baseline.Transcript), o
		byFD[descriptor{o.Life.Process, o.FD}] = append(byFD[descriptor{o.Life.Process, o.FD}], o)
		for _, s := range o.Life.Segments {
			segments[s] = true
		}
	}
	// Segments replay in any order, so each has its own transcripts until the end.
	var mu sync.Mutex
	type piece struct {
		segment *window.Segment
		conn    uint64
	}
	pieces := map[piece]*baseline.Transcript{}
	add := func(s *window.Segment, conn uint64, to func(*baseline.Transcript)) error {
		if openings[end{s.Process, conn}] != nil {
			mu.Lock()
			defer mu.Unlock()
			if pieces[piece{s, conn}] == nil {
				pieces[piece{s, conn}] = new(baseline.Transcript)
			}
			to(pieces[piece{s, conn}])
		}
		return nil
	}
	err := replay.Observe(ctx, w, replay.Options{
		Only: func(s *window.Segment) bool { return segments[s] },
		Observe: func(s *window.Segment, r *abi.Record, said []byte) error {
			if r.Kind != abi.Read && r.Kind != abi.Write || r.Flags&abi.Peeked != 0 {
				return nil
			}
			return add(s, r.Conn, func(t *baseline.Transcript) {
				chunk := baseline.Chunk{Seq: r.Seq, Time: r.Time, Bytes: slices.Clone(said)}
				if r.Kind == abi.Read {
					t.Read = append(t.Read, chunk)
				} else {
					t.Written = append(t.Written, chunk)
				}
			})
		},
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			outgoing := abi.PartTraits(of.Result)&abi.Outgoing != 0
			isField, isRequest := of.Seq&abi.HeaderField != 0, of.Seq == abi.Decrypted && !outgoing
			if !isField && !isRequest {
				return nil
			}
			held := byFD[descriptor{s.Process, of.FD}]
			at := slices.IndexFunc(held, func(o *baseline.Opening) bool { return o.Opened <= of.Sent && of.Sent < o.Closed })
			if at < 0 || isRequest && !held[at].HTTP1 {
				return nil
			}
			return add(s, held[at].Conn, func(t *baseline.Transcript) {
				switch {
				case !isField:
					t.Decrypted = append(t.Decrypted, baseline.Chunk{Seq: of.Sent, Bytes: slices.Clone(part)})
				case outgoing:
					t.Fields = append(t.Fields, fieldsOf(of, part)...)
				default:
					t.FieldsRead = append(t.FieldsRead, fieldsOf(of, part)...)
				}
			})
		},
	})
	for _, o := range wanted {
		for _, s := range o.Life.Segments {
			if more := pieces[piece{s, o.Conn}]; more != nil {
				t := o.Transcript
				t.Read, t.Written = append(t.Read, more.Read...), append(t.Written, more.Written...)
				t.Fields, t.FieldsRead = append(t.Fields, more.Fields...), append(t.FieldsRead, more.FieldsRead...)
				t.Decrypted = append(t.Decrypted, more.Decrypted...)
			}
		}
	}
	return err
}

// shownFields is simkernel.Question.Fields. It has an entry for each descriptor whose header table is older than the log.
type shownFields map[int32][]string

func newShownFields(l *baseline.Life) shownFields {
	fields := shownFields{}
	for _, o := range l.Openings {
		if o.Transcript != nil && !o.HTTP1 && o.Opened == 0 {
			fields[o.FD] = nil
		}
	}
	return fields
}

func (f shownFields) flags() abi.Flags {
	if len(f) == 0 {
		return 0
	}
	return abi.ShowParts
}

func (f shownFields) hear(of *abi.Record, part []byte) {
	if _, wanted := f[of.FD]; wanted && of.Seq&abi.HeaderField != 0 && abi.PartTraits(of.Result)&abi.Outgoing != 0 {
		f[of.FD] = append(f[of.FD], fieldsOf(of, part)...)
	}
}

func fieldsOf(of *abi.Record, part []byte) (fields []string) {
	for _, field := range format.HeaderFields(of, part) {
		fields = append(fields, string(field))
	}
	return fields
}
