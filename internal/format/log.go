package format

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A log chunk holds records of many processes, since one process says too little in a flush to
// learn its odds from. A model turns each record into a few numbers (model.go), and those are
// coded by how likely they are (entropy.go). Bytes that are not numbers go to zstd.
//
//	| version | 'L' | directory | data | payloads | numbers |      each part is counted
//
//	directory   the shapes, the odds, and each process's share of the other parts; a zstd frame
//	data        methods, ids, and what system calls returned; a zstd frame
//	payloads    the kept payloads; one zstd frame or more
//	numbers     each process's in turn
//
// Every process starts each chunk from an empty model, so its records can be read without the
// other processes', and without any other chunk.
const (
	dataPart = iota
	payloadPart
	numbersPart
	parts
)

type directory struct {
	shapes     []shape
	histograms []histogram
	shares     []share
}

// A share is one process's part of a chunk.
type share struct {
	process ProcessID
	tokens  uint64
	lengths [parts]uint64
}

func (c *coder) directory(d *directory) {
	list(c, &d.shapes, func(s *shape) { c.uints((*uint64)(s)) })
	list(c, &d.histograms, func(s *histogram) { c.uints(&s.context) })
	for i := range d.histograms {
		d.histograms[i].steps = c.bytes(d.histograms[i].steps)
	}
	list(c, &d.shares, func(s *share) {
		c.uints((*uint64)(&s.process), &s.tokens, &s.lengths[dataPart], &s.lengths[payloadPart], &s.lengths[numbersPart])
	})
}

// MaxLogSize bounds LogWriter.Size. A reader refuses a chunk that is much larger.
const MaxLogSize = maxDecoded / 2

// tokenSize is the memory that a token takes.
const tokenSize = 16

// A LogWriter makes one log chunk. The zero LogWriter is empty and ready.
type LogWriter struct {
	*workspace // nil while it is empty
	shapes     []shape
	latest     *model // that of the last record's process
	process    ProcessID
	size       int
	tokens     int
	payloads   int // their bytes
}

// Append adds the next record of a process. It keeps nothing that r points to.
func (w *LogWriter) Append(process ProcessID, r *abi.Record) {
	if w.workspace == nil {
		w.workspace = workspaces.Get().(*workspace)
	}
	if w.latest == nil || process != w.process {
		w.latest, w.process = w.modelOf(process), process
	}
	m := w.latest
	// A record's shape comes first, but is known only once the rest has been coded.
	first, context := len(m.tokens), m.shapeContext()
	m.tokens = append(m.tokens, token{})
	payloads := len(m.payloads.b)
	s := m.write(r)
	i, known := w.index[s]
	if !known {
		i = uint64(len(w.shapes))
		w.index[s], w.shapes = i, append(w.shapes, s)
	}
	m.tokens[first] = w.counter.note(context, i)
	w.tokens += len(m.tokens) - first
	w.payloads += len(m.payloads.b) - payloads
	w.size += tokenSize*(len(m.tokens)-first) + len(r.Data) + len(r.Body)
	if len(m.payloads.b) >= packAt {
		w.packEarly(m)
	}
}

// Size is about how much memory the records take.
func (w *LogWriter) Size() int { return w.size }

// tokensPerByte is about how many numbers a stored byte holds.
const tokensPerByte = 4

// StoredSize estimates the size of the chunk. It takes payloads not to compress, as most of them are ciphertext.
func (w *LogWriter) StoredSize() int { return w.tokens/tokensPerByte + w.payloads }

// Finish returns the chunk, or nil if there are no records, and leaves w empty.
func (w *LogWriter) Finish() []byte {
	if w.size == 0 {
		return nil
	}
	histograms, code := w.counter.close()
	d := directory{shapes: w.shapes, histograms: histograms}
	joined := &w.joined
	w.packing.Wait()
	for _, id := range slices.Sorted(maps.Keys(w.models)) {
		m := w.models[id]
		s := share{process: id, tokens: uint64(len(m.tokens))}
		if m.early.size > 0 {
			s.lengths[payloadPart], w.payloadFrames = uint64(m.early.size), append(w.packJoined(), m.early.frames...)
		}
		for i, b := range [...][]byte{dataPart: m.data.b, payloadPart: m.payloads.b} {
			s.lengths[i], joined[i] = s.lengths[i]+uint64(len(b)), append(joined[i], b...)
		}
		before := len(joined[numbersPart])
		joined[numbersPart] = code.appendTokens(joined[numbersPart], m.tokens)
		s.lengths[numbersPart] = uint64(len(joined[numbersPart]) - before)
		d.shares = append(d.shares, s)
	}
	var dir coder
	dir.directory(&d)
	chunk := coder{b: append(w.chunk[:0], Version2, logLetter)}
	for _, part := range [][]byte{dir.b, joined[dataPart]} {
		w.packed = w.packed[:0]
		if len(part) > 0 {
			w.packed = compress(w.packed, part)
		}
		chunk.bytes(w.packed)
	}
	chunk.bytes(w.packJoined())
	chunk.bytes(joined[numbersPart])
	w.chunk = chunk.b
	finished := slices.Clone(chunk.b)
	w.release(w.size)
	*w = LogWriter{}
	return finished
}

// A Log is a log chunk, ready to read. It never changes, so goroutines may share it.
type Log struct {
	shapes    []shape
	odds      *odds
	processes map[ProcessID]logShare
	size      int
}

type logShare struct {
	tokens uint64
	parts  [parts][]byte
}

// frames splits a log chunk into its directory and its parts, as they are stored.
func frames(chunk []byte) (all [1 + parts][]byte, err error) {
	body, err := open(chunk, logLetter, "log")
	if err != nil {
		return all, err
	}
	c := coder{b: body, reading: true}
	for i := range all {
		all[i] = c.bytes(nil)
	}
	if c.failed || len(c.b) != 0 {
		return all, malformed("log: its parts do not add up to its length")
	}
	return all, nil
}

// PayloadBytes returns how many of a log chunk's bytes hold kept payloads. The rest are order.
func PayloadBytes(chunk []byte) (int, error) {
	all, err := frames(chunk)
	return len(all[1+payloadPart]), err
}

// ParseLog decodes what LogWriter.Finish returned. It keeps nothing of chunk.
func ParseLog(chunk []byte) (*Log, error) {
	all, err := frames(chunk)
	if err != nil {
		return nil, err
	}
	l := &Log{processes: map[ProcessID]logShare{}}
	for i, part := range all {
		if i == 1+numbersPart {
			all[i] = slices.Clone(part)
		} else if all[i], err = decompress(part); err != nil {
			return nil, malformed("log: %v", err)
		}
		l.size += len(all[i])
	}
	var d directory
	c := coder{b: all[0], reading: true}
	c.directory(&d)
	var ok bool
	if l.odds, ok = newOdds(d.histograms); !ok || c.failed {
		return nil, malformed("log: its directory cannot be read")
	}
	l.shapes, l.size = d.shapes, l.size+l.odds.size()

	var rest [parts]coder
	for i := range rest {
		rest[i] = coder{b: all[1+i], reading: true}
	}
	budget := uint64(maxDecoded / tokenSize)
	for _, s := range d.shares {
		if s.tokens > budget {
			return nil, malformed("log: it claims to be larger than any is")
		}
		budget -= s.tokens
		p := logShare{tokens: s.tokens}
		for i, n := range s.lengths {
			p.parts[i] = rest[i].take(n)
		}
		l.processes[s.process] = p
	}
	if slices.ContainsFunc(rest[:], func(c coder) bool { return c.failed || len(c.b) != 0 }) {
		return nil, malformed("log: a part is not as long as its directory says")
	}
	return l, nil
}

// Size is about how much memory l takes.
func (l *Log) Size() int { return l.size }

// Processes lists the processes that l has records of, in order.
func (l *Log) Processes() []ProcessID { return slices.Sorted(maps.Keys(l.processes)) }

// Records returns a reader of one process's records. There are none if l does not know it.
func (l *Log) Records(process ProcessID) *LogReader {
	p := l.processes[process]
	return &LogReader{shapes: l.shapes, model: model{
		reading:  true,
		numbers:  newTokenReader(l.odds, p.parts[numbersPart], p.tokens),
		data:     coder{b: p.parts[dataPart], reading: true},
		payloads: coder{b: p.parts[payloadPart], reading: true},
	}}
}

// A LogReader reads one process's records from a Log.
type LogReader struct {
	shapes []shape
	model  model
	err    error
}

// Next decodes the next record into r, whose Data stays valid and must not be changed. It returns
// false at the end, or after an error.
func (l *LogReader) Next(r *abi.Record) bool {
	numbers := &l.model.numbers
	if numbers.left <= 0 || l.err != nil {
		return false
	}
	i := numbers.number(l.model.shapeContext())
	if i >= uint64(len(l.shapes)) || !l.model.read(l.shapes[i], r) || numbers.left == 0 && !numbers.spent() {
		l.err = malformed("log: a record cannot be read")
	}
	return l.err == nil
}

// Err returns the error that stopped Next, if any.
func (l *LogReader) Err() error { return l.err }

// IsLog reports whether a chunk says that it is a log, and not a piece.
func IsLog(chunk []byte) bool { return len(chunk) >= 2 && chunk[1] == logLetter }
