package window

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// A task that reads a few segments of a window gets the plan in two pieces. The BARE plan is the same for all tasks, and lists
// every segment with no table. An EXTRACT has the tables of the task's own.
//
// Invariant: both are taken from a plan that has been ordered and cut. An extract's window says all that the pulled window
// says of its own segments, and of the window's gaps and peers. It has no other process, so it cannot follow a message.

const bareLetter = 'K'

// Bare encodes the bare plan.
func (m *Manifest) Bare() ([]byte, error) {
	m.setVersion()
	text, err := json.Marshal(m)
	e := encoder{format.Version1, bareLetter}
	e.bytes(text)
	e.bytes(m.encodeList())
	return e, err
}

// ParseBare returns a window of which no segment can be read.
func ParseBare(bare []byte) (*Window, error) {
	d, m := newDecoder(bare, bareLetter), new(Manifest)
	if err := errors.Join(json.Unmarshal(d.bytes(), m), m.parseList(d.bytes()), d.end()); err != nil {
		return nil, damaged("the bare plan", "%v", err)
	}
	return inMemory(m, nil), nil
}

func inMemory(m *Manifest, chunks chunksInMemory) *Window {
	w := &Window{Manifest: m, remote: chunks.get}
	w.logs.chunk = w.Chunk
	w.index()
	return w
}

// TableBytes returns the size of the pulled window's tables.
func (m *Manifest) TableBytes() int64 {
	sizes := make([]int64, len(m.Processes))
	parallel.For(len(sizes), func(i int) {
		for _, s := range m.Processes[i].Segments {
			sizes[i] += int64(len(encodeTable(s)))
		}
	})
	sum := int64(len(m.encodeList()))
	for _, size := range sizes {
		sum += size
	}
	return sum
}

// Extract encodes that of some segments. It names the binaries of only those processes that pass a test.
func (m *Manifest) Extract(segments []*Segment, withBinary func(*Process) bool) ([]byte, error) {
	x := &Manifest{From: m.From, To: m.To, scales: new(clockbounds.Scales)}
	var p *Process
	for _, s := range slices.SortedFunc(slices.Values(segments), compareSegments) {
		if p == nil || p.ID != s.Process.ID {
			p = new(*s.Process)
			if p.Segments, p.Callers = nil, nil; !withBinary(s.Process) {
				p.Executable = nil
			}
			x.Processes = append(x.Processes, p)
		}
		c := *s
		c.Logs = slices.Clone(s.Logs)
		for i := range c.Logs {
			_, upload := c.Logs[i].stored()
			c.Logs[i].inputs = inputs{frame: upload, uploaded: !upload.IsZero()}
		}
		p.Segments = append(p.Segments, &c)
	}
	return x.EncodePlan()
}

// WithExtract fetches all that an extract names into memory, and returns its window. The receiver is from ParseBare.
func (w *Window) WithExtract(ctx context.Context, extract []byte, sourceOf SourceOf) (*Window, error) {
	x, err := ParseExcerpt(extract)
	if err != nil {
		return nil, err
	}
	m := *w.Manifest
	m.Processes = x.Processes
	var others []format.Hash
	for _, p := range m.Processes {
		others = append(others, p.Executable...)
		for _, s := range p.Segments {
			others = append(others, s.Image...)
		}
	}
	chunks, err := fetchLogs(ctx, m.segments(), sourceOf(m.ShallowClone()), others...)
	if err != nil {
		return nil, err
	}
	for _, s := range m.segments() {
		table := encodeTable(s)
		s.table, s.Contents = format.Sum(table), Contents{}
		chunks[s.table] = table
	}
	return inMemory(&m, chunks), nil
}

// A ChunkSize is what one chunk adds to a window's Sizes.
type ChunkSize struct {
	Hash format.Hash // of its plain bytes
	Sizes
}

// MeasureEach is Measure for an extract's window, but for the tables. Its chunks' hashes were checked as they were fetched.
func (w *Window) MeasureEach() (all []ChunkSize, err error) {
	seen := map[format.Hash]bool{}
	add := func(name *format.Hash, u use) {
		if seen[*name] || err != nil {
			return
		}
		var chunk []byte
		var sizes Sizes
		if chunk, err = w.Chunk(*name); err == nil {
			sizes, err = sizesOf(chunk, u)
		}
		seen[*name], all = true, append(all, ChunkSize{format.Sum(chunk), sizes})
	}
	for _, p := range w.Processes {
		for i := range p.Executable {
			add(&p.Executable[i], forBinary)
		}
		for _, s := range p.Segments {
			contents, err := w.Contents(s)
			if err != nil {
				return nil, err
			}
			contents.eachName(add)
		}
	}
	return all, err
}
