package format

import (
	"bytes"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A log chunk holds records of many processes, since one process says too little in a flush for
// a compressor to learn from. Each field of a record goes to a column of its like, and only if it
// differs from what was predicted (see model.go).
//
//	| version | 'L' | directory | each column |      each part is a counted zstd frame
//
//	directory: | the shapes | for each process: its id, its count of records, its share of each column |
//
// Every process starts each chunk from an empty model, so its records can be read without the
// other processes', and without any other chunk.

// A share is one process's part of a chunk.
type share struct {
	process ProcessID
	records uint64
	lengths [columns]uint64
}

type directory struct {
	shapes []shape
	shares []share
}

func (c *coder) directory(d *directory) {
	list(c, &d.shapes, func(s *shape) { c.uints((*uint64)(s)) })
	list(c, &d.shares, func(s *share) {
		c.uints((*uint64)(&s.process), &s.records)
		for i := range s.lengths {
			c.uints(&s.lengths[i])
		}
	})
}

// MaxLogInput bounds LogWriter.Size. A reader refuses a chunk much larger.
const MaxLogInput = maxDecoded / 2

// A LogWriter makes one log chunk. The zero LogWriter is empty and ready.
type LogWriter struct {
	shapes []shape
	index  map[shape]uint64
	models map[ProcessID]*model
	size   int
}

// Append adds the next record of a process. It keeps nothing that r points to.
func (w *LogWriter) Append(process ProcessID, r *abi.Record) {
	if w.models == nil {
		w.models, w.index = map[ProcessID]*model{}, map[shape]uint64{}
	}
	m := w.models[process]
	if m == nil {
		m = new(model)
		w.models[process] = m
	}
	s := m.write(r)
	i, known := w.index[s]
	if !known {
		i = uint64(len(w.shapes))
		w.index[s], w.shapes = i, append(w.shapes, s)
	}
	m.columns[shapeColumn].uint(i)
	w.size += recordCost + len(r.Data)
}

// recordCost is what a record, less its Data, adds to Size: generous for all but random ones.
const recordCost = 16

// Size estimates how much memory the records take.
func (w *LogWriter) Size() int { return w.size }

// Finish returns the chunk, or nil if there are no records, and leaves w empty.
func (w *LogWriter) Finish() []byte {
	if w.size == 0 {
		return nil
	}
	d := directory{shapes: w.shapes}
	var joined [columns][]byte
	for _, id := range slices.Sorted(maps.Keys(w.models)) {
		m := w.models[id]
		s := share{process: id, records: m.records}
		for i, c := range m.columns {
			s.lengths[i] = uint64(len(c.b))
			joined[i] = append(joined[i], c.b...)
		}
		d.shares = append(d.shares, s)
	}
	var dir coder
	dir.directory(&d)
	chunk := coder{b: []byte{Version, logLetter}}
	for _, part := range slices.Concat([][]byte{dir.b}, joined[:]) {
		if len(part) > 0 {
			part = compress(nil, part)
		}
		chunk.bytes(part)
	}
	*w = LogWriter{}
	return chunk.b
}

// A Log is a log chunk, decompressed. It never changes, so goroutines may share it.
type Log struct {
	shapes    []shape
	processes map[ProcessID]*logPart
	size      int
}

type logPart struct {
	records uint64
	columns [columns][]byte
}

// frames splits a log chunk into its directory and its columns, still compressed.
func frames(chunk []byte) (parts [1 + columns][]byte, err error) {
	body, err := open(chunk, logLetter, "log")
	if err != nil {
		return parts, err
	}
	c := coder{b: body, reading: true}
	for i := range parts {
		parts[i] = c.bytes(nil)
	}
	if c.failed || len(c.b) != 0 {
		return parts, malformed("log: its parts do not add up to its length")
	}
	return parts, nil
}

// PayloadBytes returns how many of a log chunk's bytes hold kept payloads. The rest are order.
func PayloadBytes(chunk []byte) (int, error) {
	parts, err := frames(chunk)
	return len(parts[1+payloadColumn]), err
}

// IsLog reports whether a chunk says that it is a log, and not a piece.
func IsLog(chunk []byte) bool { return len(chunk) >= 2 && chunk[1] == logLetter }

// ParseLog decodes what LogWriter.Finish returned.
func ParseLog(chunk []byte) (*Log, error) {
	parts, err := frames(chunk)
	if err != nil {
		return nil, err
	}
	l := &Log{processes: map[ProcessID]*logPart{}}
	for i, part := range parts {
		if parts[i], err = decompress(part); err != nil {
			return nil, malformed("log: %v", err)
		}
		if l.size += len(parts[i]); l.size > 2*maxDecoded {
			return nil, malformed("log: it is too large")
		}
	}
	var d directory
	c := coder{b: parts[0], reading: true}
	if c.directory(&d); c.failed {
		return nil, malformed("log: its directory is cut short")
	}
	l.shapes = d.shapes
	for _, s := range d.shares {
		p := &logPart{records: s.records}
		for i, n := range s.lengths {
			column := parts[1+i]
			if n > uint64(len(column)) {
				return nil, malformed("log: a column is shorter than its directory says")
			}
			p.columns[i], parts[1+i] = column[:n:n], column[n:]
		}
		l.processes[s.process] = p
	}
	if len(bytes.Join(parts[1:], nil)) != 0 {
		return nil, malformed("log: a column is longer than its directory says")
	}
	return l, nil
}

// Size is about how much memory l takes.
func (l *Log) Size() int { return l.size + len(l.processes)*(columns*24+64) }

// Processes lists the processes that l has records of, in order.
func (l *Log) Processes() []ProcessID { return slices.Sorted(maps.Keys(l.processes)) }

// Records returns a reader of one process's records. There are none if l does not know it.
func (l *Log) Records(process ProcessID) *LogReader {
	r := &LogReader{shapes: l.shapes}
	if p := l.processes[process]; p != nil {
		r.left = p.records
		for i, b := range p.columns {
			r.model.columns[i] = coder{b: b, reading: true}
		}
	}
	return r
}

// A LogReader reads one process's records from a Log.
type LogReader struct {
	shapes []shape
	model  model
	left   uint64
	err    error
}

// Next decodes the next record into r, whose Data then points into the Log and must not be
// changed. It returns false at the end, or after an error.
func (l *LogReader) Next(r *abi.Record) bool {
	if l.left == 0 || l.err != nil {
		return false
	}
	l.left--
	shapes := &l.model.columns[shapeColumn]
	i := shapes.uint(0)
	if shapes.failed || i >= uint64(len(l.shapes)) || !l.model.read(l.shapes[i], r) {
		l.err = malformed("log: its record %d cannot be read", l.model.records)
	}
	return l.err == nil
}

// Err returns the error that stopped Next, if any.
func (l *LogReader) Err() error { return l.err }
