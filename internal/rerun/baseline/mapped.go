package baseline

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/shim/abi"
)

// A mappedHistory is what a life's log shows of one file's pages, from the change on.
type mappedHistory struct {
	loads    map[int64][]pageLoad // by offset
	changes  []partChange
	changing int // how many announced calls are under way
}

// A pageLoad is a page as the process found it in a mapping, less any final zeros.
type pageLoad struct {
	seq   uint64
	bytes []byte
}

type partChange struct {
	seq        uint64
	start, end uint64
}

func (st *lifeScan) historyOf(id abi.FileID) *mappedHistory {
	if st.mapped == nil {
		st.mapped = map[abi.FileID]*mappedHistory{}
	}
	if st.mapped[id] == nil {
		st.mapped[id] = &mappedHistory{loads: map[int64][]pageLoad{}}
	}
	return st.mapped[id]
}

// noteMapping takes the answer to a question about mapped files.
func (st *lifeScan) noteMapping(r *abi.Record) {
	h := st.historyOf(abi.FileID(r.Sent))
	switch r.Op {
	case abi.OpBeginChange:
		h.changing++
	case abi.OpEndChange:
		h.changing = max(h.changing-1, 0)
	}
	switch {
	case r.Time < st.change:
	case r.Op == abi.OpBeginChange || r.Op == abi.OpEndChange:
		h.changes = append(h.changes, partChange{r.Seq, r.Offset, r.Offset + r.Stream})
	case r.Op == abi.OpPages && r.Flags&abi.PrivatePages == 0:
		bytes := inputOf(r).Payload
		for at := range r.Result / abi.PageSize {
			offset, size := int64(r.Offset)+at*abi.PageSize, min(len(bytes), abi.PageSize)
			h.loads[offset] = append(h.loads[offset], pageLoad{r.Seq, bytes[:size]})
			bytes = bytes[size:]
		}
		if r.Flags&abi.StoredPages != 0 {
			st.noteStores(r)
		}
	}
}

// noteStores takes pages that the process may go on to change without any event.
func (st *lifeScan) noteStores(r *abi.Record) {
	id := abi.FileID(r.Sent)
	st.fileChanges[id] = append(st.fileChanges[id], Change{Seq: r.Seq, Time: r.Time, Op: r.Op})
	if st.LastStores == nil {
		st.LastStores = map[abi.FileID]uint64{}
	}
	st.LastStores[id] = r.Seq
}

// noteUnannounced takes a change to a file. If the file was not mapped, the log does not say which part of it changed.
func (st *lifeScan) noteUnannounced(id abi.FileID, c Change) {
	if h := st.historyOf(id); h.changing == 0 {
		h.changes = append(h.changes, partChange{c.Seq, 0, abi.RestOfFile})
	}
}

// PageAt returns a page of a file as it was at an event, less any final zeros, if a later use of a mapping shows that.
// The process must not have had the page then. If the page is not found, changed says whether the life went on to change it.
func (l *Life) PageAt(id abi.FileID, offset int64, event uint64) (bytes []byte, found, changed bool) {
	h := l.mapped[id]
	if h == nil {
		return nil, false, false
	}
	changes := h.changes[sort.Search(len(h.changes), func(i int) bool { return h.changes[i].seq >= event }):]
	first := slices.IndexFunc(changes, func(c partChange) bool {
		return max(c.start, uint64(offset)) < min(c.end, uint64(offset)+abi.PageSize)
	})
	for _, load := range h.loads[offset] {
		if load.seq >= event && (first < 0 || load.seq < changes[first].seq) {
			return load.bytes, true, false
		}
	}
	return nil, false, first >= 0
}
