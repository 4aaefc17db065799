package inspect

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"go.mongodb.org/mongo-driver/v2/bson"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A storeScript is a script whose process has one connection to a store, from before its first event.
type storeScript struct {
	*script
	epoch int64
	logs  map[*window.Segment][]abi.Record
}

func newStoreScript(t *testing.T) *storeScript {
	s := &storeScript{newScript(t), 1, map[*window.Segment][]abi.Record{}}
	s.checkpoint()
	return s
}

func (s *storeScript) checkpoint() {
	data := make([]byte, abi.MaxDescriptor)
	data = data[:abi.PutDescriptor(data, &abi.Descriptor{FD: 5, Type: abi.Stream, Traits: abi.IsDialled, Conn: 1}, nil, nil)]
	s.epoch++
	s.last = s.CheckpointWith(s.epoch, abi.Record{Data: data}).Seq
}

func (s *storeScript) write(bytes string) uint64 {
	return s.add(abi.Record{Kind: abi.Write, Op: syscall.SYS_WRITE, FD: 5, Conn: 1}, bytes)
}

func (s *storeScript) read(bytes string) uint64 {
	return s.add(abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 5, Conn: 1}, bytes)
}

// records reads a segment's log once, for many searches.
func (s *storeScript) records(w *window.Window, segment *window.Segment) []abi.Record {
	if s.logs[segment] == nil {
		for c := w.Records(segment); c.Next(); {
			r := c.Record
			r.Data = slices.Clone(r.Data)
			s.logs[segment] = append(s.logs[segment], r)
		}
	}
	return s.logs[segment]
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// find plays some segments to one finder, the latest first. It returns the method of each event that is found.
func (s *storeScript) find(t *testing.T, w *window.Window, segments []*window.Segment, text string) (map[uint64]string, Coverage) {
	t.Helper()
	in, q, chosen := New(w), Search{Text: text, tally: new(tally)}, map[*window.Segment]bool{}
	for _, segment := range segments {
		chosen[segment] = true
	}
	f := in.newFinder(q, chosen, new(seams))
	for _, segment := range slices.Backward(segments) {
		for _, r := range s.records(w, segment) {
			noError(t, f.observe(segment, &r, []byte(s.said[r.Seq])))
			for _, p := range s.parts[r.Seq] {
				noError(t, f.part(segment, &p.of, []byte(p.text)))
			}
		}
	}
	eventContents, err := f.finish(nil)
	noError(t, err)
	methods := map[uint64]string{}
	for _, u := range eventContents {
		methods[u.record.Seq] = u.names().Method
	}
	return methods, q.tally.coverage()
}

// scan searches the events from one on, as their host does.
func (s *storeScript) scan(t *testing.T, w *window.Window, first uint64, text string) ([]caches.Hit, caches.LeftOpen) {
	t.Helper()
	piece := func(b string) []byte { return append(binary.LittleEndian.AppendUint32(nil, uint32(len(b))), b...) }
	frame := format.Frame{Process: s.ID, First: first, Last: s.last}
	for _, segment := range w.Processes[0].Segments {
		for _, r := range s.records(w, segment) {
			if r.Seq < first {
				continue
			}
			if IsRaw(&r) {
				r.Flags, r.Data = r.Flags|abi.AtMessages, []byte(s.said[r.Seq])
				if r.Result = int64(len(r.Data)); r.Kind == abi.Read {
					r.Data = piece(s.said[r.Seq])
				}
				frame.Add(&r)
			}
			for _, p := range s.parts[r.Seq] {
				frame.Add(&abi.Record{Kind: abi.Part, Op: abi.OpBody, Flags: abi.AtMessages, Seq: r.Seq, Offset: p.of.Seq, FD: 5, Data: append(piece(p.text), piece("")...)})
			}
		}
	}
	search := NewCachedSearch(text, s.ID, first, false)
	hits, err := search.Add(&frame)
	noError(t, err)
	more, left, err := search.Finish()
	noError(t, err)
	return append(hits, more...), left
}

func postgres(messages ...pgproto3.Message) string {
	var b []byte
	for _, m := range messages {
		b, _ = m.Encode(b)
	}
	return string(b)
}

// selectDay executes a statement that was prepared long ago. It returns the start of the answer, through its one row, and the rest.
func (s *storeScript) selectDay(id uint64, day uint32, shown bool) (write uint64, row, rest string) {
	s.add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}, "")
	if shown {
		s.part(abi.StatementOf, 0, postgres(&pgproto3.Parse{Name: "s", Query: "select id, day from holds where id = $1"},
			&pgproto3.ParameterDescription{ParameterOIDs: []uint32{pgtype.Int8OID}},
			&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{DataTypeOID: pgtype.Int8OID}, {DataTypeOID: pgtype.DateOID}}}))
	}
	values := [][]byte{binary.BigEndian.AppendUint64(nil, id), binary.BigEndian.AppendUint32(nil, day)}
	bind := &pgproto3.Bind{PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: values[:1], ResultFormatCodes: []int16{1}}
	return s.write(postgres(bind, &pgproto3.Execute{}, &pgproto3.Sync{})), postgres(&pgproto3.BindComplete{}, &pgproto3.DataRow{Values: values}),
		postgres(&pgproto3.CommandComplete{CommandTag: []byte("SELECT 1")}, &pgproto3.ReadyForQuery{TxStatus: 'I'})
}

// A whole window gives the true answer, with no caveat. Part of one, as a lazy window is, and a host's
// scan may begin anywhere. They find nothing false, and say so wherever they miss something.
func TestEverySearchFindsTheTruthOrSaysWhatItLacks(t *testing.T) {
	for seed := range uint64(6) {
		rng, s := rand.New(rand.NewPCG(seed, 0)), newStoreScript(t)
		truth, carried := map[string][]uint64{}, map[uint64]string{} // the second has, for each read, the id in its row
		for day := range uint32(6) {
			id := 1000 + rng.Uint64N(1<<(10+8*day))
			write, row, rest := s.selectDay(id, day, true)
			for row != "" {
				for rng.IntN(3) == 0 {
					s.checkpoint()
				}
				n := 1 + rng.IntN(len(row))
				carried[s.read(row[:n])] = fmt.Sprint(id)
				row = row[n:]
			}
			truth[fmt.Sprint(id)], truth[fmt.Sprint("2000-01-0", day+1)] = []uint64{write, s.last}, []uint64{s.last}
			truth["from holds"] = append(truth["from holds"], write)
			s.read(rest)
		}
		w := s.b.Window()
		segments := w.Processes[0].Segments
		for text, want := range truth {
			for first := range segments {
				found, coverage := s.find(t, w, segments[first:], text)
				for _, seq := range want {
					method, isFound := found[seq]
					delete(found, seq)
					if first == 0 && method != "SELECT holds" || seq > segments[first].First && !isFound && len(coverage) == 0 {
						t.Errorf("seed %d, from segment %d: %q at %d is missed, or has the method %q", seed, first, text, seq, method)
					}
				}
				if len(coverage) > 0 { // with no request, a number is found where its own bytes end
					maps.DeleteFunc(found, func(seq uint64, _ string) bool { return carried[seq] == text })
				}
				if len(found) > 0 || first == 0 && len(coverage) > 0 {
					t.Errorf("seed %d, from segment %d: %q is also found at %v; not searched: %q", seed, first, text, found, coverage.List())
				}
			}
			for first := range s.last {
				hits, left := s.scan(t, w, first, text)
				for _, seq := range want {
					isHit := slices.ContainsFunc(hits, func(h caches.Hit) bool { return h.Seq == seq })
					isLeft := slices.ContainsFunc(left.Unsure, func(r caches.Range) bool { return r.First <= seq && seq <= r.Last })
					if seq >= first && !isHit && (!isLeft || first == 0) {
						t.Errorf("seed %d: a scan from %d misses %q at %d", seed, first, text, seq)
					}
				}
			}
		}
	}
}

func TestAHostLeavesAStatementThatItWasNotShownToAReplay(t *testing.T) {
	s := newStoreScript(t)
	write, _, _ := s.selectDay(7, 0, false)
	if _, left := s.scan(t, s.b.Window(), 0, "from holds"); !slices.Contains(left.Unsure, caches.Range{First: write, Last: write}) {
		t.Errorf("it is unsure of %v, and not of %d", left.Unsure, write)
	}
}

func TestRedisCommandsInFlightAtACheckpointKeepTheirAnswers(t *testing.T) {
	s := newStoreScript(t)
	s.write("*2\r\n$3\r\nget\r\n$1\r\na\r\n")
	s.checkpoint()
	s.write("*2\r\n$4\r\nlpop\r\n$1\r\nb\r\n")
	got, popped := s.read("+seat 1\r\n"), s.read("+seat 2\r\n")
	w := s.b.Window()
	for first, ofGet := range map[int]string{0: "GET", 2: ""} {
		if found, _ := s.find(t, w, w.Processes[0].Segments[first:], "seat"); len(found) != 2 || found[got] != ofGet || found[popped] != "LPOP" {
			t.Errorf("from segment %d, the methods are %v", first, found)
		}
	}
}

func TestATLSBacklogIsSearchedAfterACheckpoint(t *testing.T) {
	for _, carriesRPCs := range []bool{false, true} {
		s := newStoreScript(t)
		at := s.add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}, "")
		s.part(abi.Decrypted, 0, "has ORDER-9")
		if carriesRPCs { // their own messages are listed
			s.add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: 5, Conn: 1, Data: []byte("GET /")}, "")
		}
		w := s.b.Window()
		found, _ := s.find(t, w, w.Processes[0].Segments, "ORDER-9")
		if _, isFound := found[at]; isFound == carriesRPCs {
			t.Errorf("with RPCs: %v, it finds %v", carriesRPCs, found)
		}
	}
}

func TestAHostLeavesTheMiddleOfACompressedStreamToAReplay(t *testing.T) {
	s := newStoreScript(t)
	head := s.add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: 5, Conn: 1, Data: []byte("GET /feed")}, "")
	later := s.add(abi.Record{Kind: abi.Clock, Op: abi.OpClock}, "")
	s.part(head, 0, "\x02\x00\x00\xff\xff")
	if _, left := s.scan(t, s.b.Window(), later, "ORDER-9"); !slices.Contains(left.Unsure, caches.Range{First: later, Last: later}) {
		t.Errorf("it is unsure of %v, and not of %d", left.Unsure, later)
	}
}

func TestATranscriptGivesCommandsInFlightAtACheckpointTheirAnswers(t *testing.T) {
	s := newStoreScript(t)
	s.write("*2\r\n$3\r\nget\r\n$1\r\na\r\n")
	s.checkpoint()
	s.write("*2\r\n$4\r\nlpop\r\n$1\r\nb\r\n")
	got, popped := s.read("+seat 1\r\n"), s.read("+seat 2\r\n")
	in, seams, methods := New(s.b.Window()), new(wireSeams), map[uint64]string{}
	for _, segment := range in.Processes[0].Segments {
		wires := seams.newWires(in, segment)
		for _, r := range s.records(in.Window, segment) {
			wires.Event(&r, []byte(s.said[r.Seq]))
		}
	}
	lines := &transcriber{in: in, to: math.MaxInt64, revised: seams.revisions(), each: func(l *Line) error {
		methods[l.Record.Seq] = l.Verbs
		return nil
	}}
	for _, segment := range in.Processes[0].Segments {
		for _, r := range s.records(in.Window, segment) {
			noError(t, lines.observe(segment, &r, []byte(s.said[r.Seq])))
		}
		noError(t, lines.assembler(segment).finish())
	}
	if methods[got] != "GET" || methods[popped] != "LPOP" {
		t.Errorf("the methods are %v", methods)
	}
}

func TestASearchForANumberNamesAStoresShortBinaryValue(t *testing.T) {
	const protobuf = "\x08\x87\xad\x4b" // 1234567
	document, err := bson.Marshal(bson.D{{Key: "insert", Value: "holds"}, {Key: "hold", Value: []byte(protobuf)}})
	noError(t, err)
	header, _ := binary.Append(nil, binary.LittleEndian, []int32{int32(21 + len(document)), 1, 0, 2013, 0}) // the size is fixed
	for store, request := range map[string]string{
		"MongoDB": string(header) + "\x00" + string(document),
		"PostgreSQL": postgres(&pgproto3.Parse{Query: "insert into holds values ($1)", ParameterOIDs: []uint32{pgtype.ByteaOID}},
			&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{[]byte(protobuf)}}, &pgproto3.Execute{}, &pgproto3.Sync{}),
	} {
		s := newStoreScript(t)
		s.write(request)
		w := s.b.Window()
		if found, coverage := s.find(t, w, w.Processes[0].Segments, "1234567"); len(found)+len(coverage) == 0 {
			t.Errorf("%s: the number is neither found nor named", store)
		}
		if _, coverage := s.find(t, w, w.Processes[0].Segments, "ORDER-9"); len(coverage) > 0 && store == "MongoDB" {
			t.Errorf("a search for text names %q", coverage.List())
		}
	}
}
