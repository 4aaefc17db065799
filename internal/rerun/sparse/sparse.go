// Package sparse holds the bytes of a file of which only parts are known.
package sparse

import (
	"bytes"
	"slices"
)

// Bytes is a set of known stretches. The zero Bytes knows nothing.
type Bytes struct {
	runs []run // in order, and neither touching nor overlapping
}

type run struct {
	at    int64
	bytes []byte
}

func (r run) end() int64 { return r.at + int64(len(r.bytes)) }

// first is the first run that ends at or after an offset.
func (b *Bytes) first(offset int64) int {
	i, _ := slices.BinarySearchFunc(b.runs, offset, func(r run, offset int64) int {
		if r.end() < offset {
			return -1
		}
		return 1
	})
	return i
}

// Write copies p to an offset.
func (b *Bytes) Write(offset int64, p []byte) {
	if len(p) == 0 {
		return
	}
	i, end := b.first(offset), offset+int64(len(p))
	j := i
	for j < len(b.runs) && b.runs[j].at <= end {
		j++
	}
	joined := run{at: offset}
	if i < j && b.runs[i].at <= offset {
		joined = b.runs[i] // grown in place, so that appending to a log stays cheap
	}
	if i < j {
		end = max(end, b.runs[j-1].end())
	}
	joined.bytes = append(joined.bytes, make([]byte, end-joined.end())...)
	if i < j && b.runs[j-1].at > offset {
		copy(joined.bytes[b.runs[j-1].at-joined.at:], b.runs[j-1].bytes)
	}
	copy(joined.bytes[offset-joined.at:], p)
	b.runs = slices.Replace(b.runs, i, j, joined)
}

// Read returns the known bytes from an offset on, up to a limit. If there are none, gap is how
// far it is to the next known byte, or the limit.
func (b *Bytes) Read(offset, limit int64) (known []byte, gap int64) {
	i := b.first(offset + 1)
	if i == len(b.runs) {
		return nil, limit
	}
	r := b.runs[i]
	if r.at > offset {
		return nil, min(r.at-offset, limit)
	}
	return r.bytes[offset-r.at : min(r.end(), offset+limit)-r.at], 0
}

// Truncate forgets everything from an offset on.
func (b *Bytes) Truncate(size int64) {
	i := b.first(size + 1)
	if i < len(b.runs) && b.runs[i].at < size {
		b.runs[i].bytes = b.runs[i].bytes[:size-b.runs[i].at]
		i++
	}
	b.runs = b.runs[:i]
}

// Agrees reports whether two are equal wherever both are known.
func (b *Bytes) Agrees(other *Bytes) bool {
	const end = 1 << 62
	for at := int64(0); at < end; {
		own, gap := b.Read(at, end-at)
		if own == nil {
			at += gap
			continue
		}
		theirs, gap := other.Read(at, int64(len(own)))
		if !bytes.HasPrefix(own, theirs) {
			return false
		}
		at += max(int64(len(theirs)), gap)
	}
	return true
}

// Forget forgets some bytes.
func (b *Bytes) Forget(offset, size int64) {
	i, j := b.first(offset+1), b.first(offset+size+1)
	var kept []run
	if i < len(b.runs) && b.runs[i].at < offset {
		kept = append(kept, run{b.runs[i].at, slices.Clip(b.runs[i].bytes[:offset-b.runs[i].at])})
	}
	if j < len(b.runs) && b.runs[j].at < offset+size {
		kept = append(kept, run{offset + size, b.runs[j].bytes[offset+size-b.runs[j].at:]})
		j++
	}
	b.runs = slices.Replace(b.runs, i, j, kept...)
}
