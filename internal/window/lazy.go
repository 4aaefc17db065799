package window

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// A lazy window is a partial window that also holds the plan of the whole one: every segment, with its chunks as the
// store names them. It never changes. More of the plan is fetched into an EXTENSION, which is another window, in its
// cache folder. So each is ordered, closed and labelled like any window, and no reader waits for a network.
//
//	the plan   | version | 'N' | the manifest's JSON | the list of segments | the clocks' scales |
//	           | for each process, its log ahead, and for each segment its table and limit, and each part's inputs |
//	           | from 0.8 on, for each part, how long before its end it began |
const (
	planLetter = 'N'
	planPiece  = 16 << 20 // it is stored in chunks of this size
)

// IsLazy reports whether the window has a plan of more than it holds.
func (m *Manifest) IsLazy() bool { return len(m.Plan) > 0 }

// Awaits reports whether some gap is of time that was not yet sealed when the window was planned, and may be by now.
// Only its cause says so.
func (m *Manifest) Awaits() bool {
	return slices.ContainsFunc(m.Missing, func(g Gap) bool { return strings.Contains(g.Cause, format.Awaited) })
}

func (w *Window) readPlan() (*Manifest, error) {
	var stored []byte
	for _, h := range w.Plan {
		piece, err := w.Chunk(h)
		if err != nil {
			return nil, err
		}
		stored = append(stored, piece...)
	}
	m, err := ParsePlan(stored)
	if err != nil {
		return nil, damaged("the plan of the whole window", "%v", err)
	}
	return m, nil
}

// Extension opens the extension of a lazy window that has some name. If there is none yet, it writes the
// WholePlan as that, once prepare has made its Choice and returned a source.
func (w *Window) Extension(ctx context.Context, name string, prepare func(*Manifest) (Source, error)) (*Window, error) {
	return w.ExtendWith(ctx, name, func(dir string) error {
		m, err := w.WholePlan()
		if err != nil {
			return err
		}
		source, err := prepare(m)
		if err != nil {
			return err
		}
		_, err = write(ctx, dir, w.dir, m, source)
		return err
	})
}

// MakeCache makes the folder in which Cache names places. It fails if that is a link, through which
// a window from anyone could have a file written anywhere.
func (w *Window) MakeCache() error {
	dir := filepath.Join(w.dir, cacheFolder)
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if info, err := os.Lstat(dir); err != nil || !info.IsDir() {
		return errors.Join(fmt.Errorf("%s is not a folder; remove it", dir), err)
	}
	return nil
}

// awaitCache reserves a folder in the cache, as soon as nobody else has.
func (w *Window) awaitCache(ctx context.Context, dir string) (*locked, error) {
	if err := w.MakeCache(); err != nil {
		return nil, err
	}
	for {
		reserved, err := reserve(dir)
		if !errors.Is(err, errBusy) {
			return reserved, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// EncodePlan returns the stored form of a manifest as it was planned.
func (m *Manifest) EncodePlan() ([]byte, error) {
	listed := *m
	listed.dropPairedPeers(nil) // the JSON lacks what that goes by
	text, err := json.Marshal(&listed)
	if err != nil {
		return nil, err
	}
	e := encoder{format.Version1, planLetter}
	e.bytes(text)
	e.bytes(m.encodeList())
	e.bytes(m.scales.Encode())
	plans, beginnings := make([]encoder, len(m.Processes)), make([]encoder, len(m.Processes))
	parallel.For(len(plans), func(i int) {
		plans[i].plan(m.Processes[i])
		beginnings[i].beginnings(m.Processes[i])
	})
	return slices.Concat(slices.Concat([]encoder{e}, plans, beginnings)...), nil
}

// storePlan stores a manifest as it was planned, and returns the chunks.
func (w *Writer) storePlan(m *Manifest) (pieces []format.Hash, err error) {
	e, err := m.EncodePlan()
	if err != nil {
		return nil, err
	}
	for piece := range slices.Chunk(e, planPiece) {
		h, err := w.packs.Put(piece)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, h)
	}
	return pieces, nil
}

// ParsePlan decodes what EncodePlan returned.
func ParsePlan(stored []byte) (m *Manifest, err error) {
	d, m := newDecoder(stored, planLetter), new(Manifest)
	if err := json.Unmarshal(d.bytes(), m); err != nil {
		return nil, err
	}
	m.blankControls()
	if err := m.parseList(d.bytes()); err != nil {
		return nil, err
	}
	if m.scales, err = clockbounds.ParseScales(d.bytes()); err != nil {
		return nil, err
	}
	for _, p := range m.Processes {
		if err := d.plan(p); err != nil {
			return nil, err
		}
	}
	if len(d.b) > 0 {
		for _, p := range m.Processes {
			d.beginnings(p)
		}
	}
	m.link()
	return m, d.end()
}

func (e *encoder) beginnings(p *Process) {
	for _, s := range p.Segments {
		for _, part := range s.Logs {
			e.ints(part.To - part.From)
		}
	}
}

func (d *decoder) beginnings(p *Process) {
	for _, s := range p.Segments {
		for i := range s.Logs {
			s.Logs[i].From = s.Logs[i].To - d.int()
		}
	}
}

func (e *encoder) plan(p *Process) {
	e.uints(uint64(len(p.ahead)))
	for _, part := range p.ahead {
		e.hash(part.Chunk)
		e.uints(part.Last)
	}
	for _, s := range p.Segments {
		e.bytes(encodeTable(s))
		e.ints(s.limit)
		for _, part := range s.Logs {
			e.bool(part.rough)
			e.bool(part.inputs.uploaded)
			e.hash(part.inputs.frame)
			e.uints(part.inputs.first, uint64(len(part.inputs.writes)))
			for _, w := range part.inputs.writes {
				place := slices.IndexFunc(part.Heard, func(h Heard) bool { return h.Sender == w.sender })
				e.uints(uint64(place), part.Heard[place].Highest-w.last, w.last-w.first)
			}
		}
	}
}

func (d *decoder) plan(p *Process) (err error) {
	for range d.count(len(format.Hash{})) {
		p.ahead = append(p.ahead, Part{Chunk: d.hash(), Last: d.uint()})
	}
	if len(p.Segments) == 0 {
		d.fail()
	}
	for _, s := range p.Segments {
		if s.Contents, err = parseTable(s, d.bytes()); err != nil {
			return err
		}
		if len(s.Logs) == 0 {
			d.fail()
		}
		s.limit = d.int()
		for i := range s.Logs {
			d.plannedPart(&s.Logs[i])
		}
	}
	return nil
}

func (d *decoder) plannedPart(part *Part) {
	part.Frame = format.Hash{} // it is for each Choice to fetch
	part.rough = d.bool()
	part.inputs.uploaded = d.bool()
	part.inputs.frame, part.inputs.first = d.hash(), d.uint()
	for range d.count(3) {
		place := d.uint()
		if place >= uint64(len(part.Heard)) {
			d.fail()
			return
		}
		last := part.Heard[place].Highest - d.uint()
		part.inputs.writes = append(part.inputs.writes, writes{part.Heard[place].Sender, last - d.uint(), last})
	}
}
