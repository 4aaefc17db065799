// Package windowtest makes windows for tests: synthetic ones, and real ones with a planted lie.
package windowtest

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Builder makes a window out of records that a test invents. It numbers and stamps them, in the
// order that they are added.
type Builder struct {
	// Now is the time of the last event. A test may raise it.
	Now int64

	t         testing.TB
	dir       string
	writer    *window.Writer
	log       format.LogWriter
	logs      map[format.Hash][]byte
	promised  int64
	processes []*Process
}

// newYear is when a Builder's time begins: 2027, in µs.
const newYear = 1_798_761_600_000_000

// New returns a Builder whose window is in a temporary folder.
func New(t testing.TB) *Builder {
	t.Helper()
	b := &Builder{t: t, dir: t.TempDir(), Now: newYear, promised: newYear, logs: map[format.Hash][]byte{}}
	w, err := window.Create(b.dir)
	must(t, err)
	b.writer = w
	return b
}

// A Process is one process of a Builder.
type Process struct {
	format.Process
	Skew int64 // how far its wall clock is ahead, in µs

	// These are for Measurements. Uptime is its monotonic clock less the true time, and CutOff
	// is the first and the last true time at which its host reaches no recorder.
	Uptime int64
	Clone  bool
	CutOff [2]int64

	kernel   uint64
	readings []clockbounds.Range

	b        *Builder
	position format.Position
	runs     []format.Run
	images   []format.Image
	vanished bool
}

// Start adds a process, with its Start and its first checkpoint.
func (b *Builder) Start(name string, epoch int64) *Process {
	b.t.Helper()
	p := b.Born(name)
	p.Checkpoint(epoch)
	return p
}

// Born is Start, without the checkpoint.
func (b *Builder) Born(name string) *Process {
	b.t.Helper()
	id := format.ProcessID(len(b.processes)+1) << 40 // within the digits that an event's id shows
	p := &Process{b: b, Process: format.Process{ID: id, Name: name, Service: name, Host: "host", Cluster: "cluster", Binary: name}}
	b.processes = append(b.processes, p)
	p.Add(abi.Record{Kind: abi.Start, Data: []byte(name)})
	return p
}

// Add numbers r, stamps it unless it has a Time, and appends it to p's log. It returns r as logged.
func (p *Process) Add(r abi.Record) abi.Record {
	p.b.t.Helper()
	r.Seq = max(r.Seq, p.position.Next)
	if r.Time == 0 {
		r.Time = p.b.Now + 10
	}
	if r.Mono == 0 {
		r.Mono, r.Wall = r.Time, p.Skew
	}
	p.b.Now = max(p.b.Now, r.Time)
	var err error
	p.runs, err = p.position.Add(p.runs, &r)
	must(p.b.t, err)
	p.b.log.Append(p.ID, &r)
	p.noteReading(&r)
	return r
}

// Checkpoint begins a segment, whose image is one page that holds the process's name.
func (p *Process) Checkpoint(epoch int64) abi.Record {
	p.b.t.Helper()
	return p.CheckpointWith(epoch, abi.Record{})
}

// CheckpointWith is Checkpoint, with the other fields of a record.
func (p *Process) CheckpointWith(epoch int64, r abi.Record) abi.Record {
	p.b.t.Helper()
	r.Kind, r.Result = abi.Checkpoint, epoch
	r = p.Add(r)
	stream := Image(abi.Image{Process: uint64(p.ID), Seq: r.Seq}, map[uint64][]byte{abi.HeapBase: []byte(p.Name)})
	p.images = append(p.images, format.Image{
		Seq:    r.Seq,
		Pieces: store(p.b.t, p.b.writer, format.CutImage, stream),
		Binary: store(p.b.t, p.b.writer, format.CutBinary, []byte("#!/bin/sh\necho "+p.Name+"\n")),
	})
	return r
}

// LostCheckpoint adds a checkpoint that has no image.
func (p *Process) LostCheckpoint(epoch int64, cause string) abi.Record {
	p.b.t.Helper()
	r := p.Add(abi.Record{Kind: abi.Checkpoint, Result: epoch})
	p.images = append(p.images, format.Image{Seq: r.Seq, Lost: cause})
	return r
}

// Hole loses some events.
func (p *Process) Hole(events uint64, cause string) abi.Record {
	p.b.t.Helper()
	next := p.position.Next
	return p.Add(abi.Record{Kind: abi.Hole, Sent: next, Seq: next + events - 1, Result: p.b.Now + 1, Data: []byte(cause)})
}

// Vanish flushes, and leaves p out of all later summaries, as if its host had been lost.
func (p *Process) Vanish() {
	p.b.t.Helper()
	p.b.Flush()
	p.vanished = true
}

// A Message is a write that is yet to be read.
type Message struct {
	Write    abi.Record
	from, to *Process
	epoch    int64
	payload  []byte
}

// Write adds a tagged write to another process.
func (p *Process) Write(to *Process, payload string) Message {
	p.b.t.Helper()
	return p.WriteFlagged(to, payload, 0)
}

// WriteFlagged is Write, with more flags.
func (p *Process) WriteFlagged(to *Process, payload string, flags abi.Flags) Message {
	p.b.t.Helper()
	r := p.Add(abi.Record{
		Kind: abi.Write, Flags: abi.Tagged | flags, Op: 1, FD: to.fd(), Result: int64(len(payload)),
		Peer: uint64(to.ID), Conn: uint64(p.ID + to.ID),
	})
	return Message{Write: r, from: p, to: to, epoch: p.position.Epoch, payload: []byte(payload)}
}

// Read adds the read of the whole of m, which keeps the payload unless both are in one epoch.
func (m Message) Read() abi.Record {
	m.to.b.t.Helper()
	r := abi.Record{
		Kind: abi.Read, Flags: abi.Tagged, FD: m.from.fd(), Result: m.Write.Result,
		Peer: uint64(m.from.ID), Conn: m.Write.Conn, Sent: m.Write.Seq,
	}
	if m.epoch != m.to.position.Epoch {
		r.Flags |= abi.Kept
		r.Data = make([]byte, abi.PieceOverhead+len(m.payload))
		abi.PutPiece(r.Data, m.payload)
	}
	return m.to.Add(r)
}

// fd is the descriptor on which the others talk to p.
func (p *Process) fd() int32 { return 3 + int32(p.ID>>40) }

// Flush ends a chunk and its summary, as an agent does every two seconds.
func (b *Builder) Flush() {
	b.t.Helper()
	s := &format.Summary{Host: "host", Cluster: "cluster", Since: b.promised, Time: b.Now}
	if chunk := b.log.Finish(); chunk != nil {
		var err error
		s.Log, err = b.writer.Put(b.t.Context(), chunk)
		must(b.t, err)
		b.logs[s.Log] = bytes.Clone(chunk)
	}
	for _, p := range b.processes {
		if p.vanished {
			continue
		}
		s.Reports = append(s.Reports, format.Report{
			Process: p.Process, Runs: p.runs, Next: p.position.Next, Exited: p.position.Exited, Images: p.images,
		})
		p.runs, p.images = nil, nil
	}
	must(b.t, b.writer.Commit(b.t.Context(), s))
	b.promised = b.Now
}

// Summaries flushes, and returns every summary so far.
func (b *Builder) Summaries() []*format.Summary {
	b.t.Helper()
	b.Flush()
	return b.writer.Summaries()
}

// Window writes and opens a window of everything that was added. The Builder is then spent.
func (b *Builder) Window() *window.Window {
	b.t.Helper()
	return b.Finish(window.Plan(b.Summaries(), window.Span{From: newYear, To: b.Now}))
}

// Finish is Window for a test that has planned its own manifest from Summaries.
func (b *Builder) Finish(m *window.Manifest) *window.Window {
	b.t.Helper()
	_ = WantSameApart(b.t, m, b.storedLog) // so every test of pairing tests that too; some plans are such that no pull would write them
	_, err := b.writer.Finish(m)
	must(b.t, err)
	return Open(b.t, b.dir)
}

// Writer returns the one that Finish would use, for a test that measures it.
func (b *Builder) Writer() *window.Writer { return b.writer }

// Open opens a window, or fails the test.
func Open(t testing.TB, dir string) *window.Window {
	t.Helper()
	w, err := window.Open(dir)
	must(t, err)
	return w
}

// Image returns an abi.Image stream. Each page is padded with zeros.
func Image(header abi.Image, pages map[uint64][]byte) []byte {
	header.Magic = abi.ImageMagic
	var stream bytes.Buffer
	put := func(v any) { _ = binary.Write(&stream, binary.LittleEndian, v) } // a Buffer takes every write
	put(header)
	for _, address := range slices.Sorted(maps.Keys(pages)) {
		var page [abi.PageSize]byte
		copy(page[:], pages[address])
		put(abi.Span{Start: address, End: address + abi.PageSize})
		put(page[:])
	}
	put(abi.Span{})
	return stream.Bytes()
}

// store has an image or a binary cut, and returns the hashes of its chunks.
func store(t testing.TB, w *window.Writer, cut func(io.Reader, format.Put) ([]format.Hash, error), whole []byte) []format.Hash {
	hashes, err := cut(bytes.NewReader(whole), func(chunk []byte) (format.Hash, error) { return w.Put(t.Context(), chunk) })
	must(t, err)
	return hashes
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
