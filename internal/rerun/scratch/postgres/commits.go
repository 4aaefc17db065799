package postgres

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// A recorded commit's time is known only to within the hosts' clock error, so in a busy store some commit is always in flight, and
// no time says which of them an image holds. This file finds each transaction's own commit in the WAL, by a value that it stored.

// A walRange is where one record is.
type walRange struct{ lsn, size uint64 }

func parseLSN(text string) uint64 {
	var high, low uint64
	_, _ = fmt.Sscanf(text, "%X/%X", &high, &low) // pg_waldump printed it
	return high<<32 | low
}

// The WAL's pages, and their headers. The first page of a file has the long one.
const walPage, pageHeader, longPageHeader = 8192, 24, 40

// readRecord returns the bytes of a record, without the headers of the pages that it crosses. File returns the contents of the n-th file.
func readRecord(r walRange, fileSize uint64, file func(n uint64) []byte) (b []byte) {
	for at := r.lsn; uint64(len(b)) < r.size; {
		if at%fileSize == 0 {
			at += longPageHeader
		} else if at%walPage == 0 {
			at += pageHeader
		}
		contents, size := file(at/fileSize), min(r.size-uint64(len(b)), walPage-at%walPage)
		if uint64(len(contents)) < at%fileSize+size {
			break
		}
		b = append(b, contents[at%fileSize:][:size]...)
		at += size
	}
	return b
}

// readRows fills in the rows of the commits that readTables has seen.
func (w *wal) readRows() {
	info, err := w.jail.Root.Stat(walDir + "/" + w.firstSegment)
	if err != nil {
		return
	}
	size := uint64(info.Size())
	files := map[uint64][]byte{}
	file := func(n uint64) []byte {
		if files[n] == nil {
			delete(files, n-2) // records come nearly in order
			name := fmt.Sprintf("%s/%s%08X%08X", walDir, w.firstSegment[:8], n*size>>32, n%(1<<32/size))
			files[n], _ = w.jail.Root.ReadFile(name) // its commits then match no transaction
		}
		return files[n]
	}
	for _, c := range w.commits {
		for _, r := range c.records {
			c.rows = append(c.rows, readRecord(r, size, file)...)
		}
	}
}

// shortestMark is the length of a value that a row is unlikely to hold by chance.
const shortestMark = 8

// findCommits sets committedAt in each transaction that wrote a value which no other recorded one did, if just one commit of its time has that.
// It takes and returns the server's clock less the fleet's time. In a busy log, any offset puts some commit inside each transaction, so align may have erred.
func (w *wal) findCommits(all []*transaction, offset int64) int64 {
	writers := map[string]int{}
	for _, t := range all {
		for _, v := range t.writtenValues() {
			writers[v]++
		}
	}
	// Recovery stops at the first commit that is later than its target, so each counts from the latest clock so far.
	clocks := make([]int64, len(w.commits))
	for i, c := range w.commits {
		clocks[i] = max(c.clock, clocks[max(i-1, 0)])
	}
	claims := map[int][]*transaction{}
	for _, t := range all {
		var found []int
		first := sort.Search(len(clocks), func(i int) bool { return clocks[i] >= t.last().Sent+offset-maxSkew })
		for _, v := range t.writtenValues() {
			if len(v) >= shortestMark && writers[v] == 1 {
				found = append(found, w.holding([]byte(v), first, t.last().Finished+offset+maxSkew)...)
			}
		}
		if len(slices.Compact(found)) == 1 && t.wrote() {
			claims[found[0]] = append(claims[found[0]], t)
		}
	}
	maps.DeleteFunc(claims, func(_ int, claimants []*transaction) bool { return len(claimants) > 1 })
	least, most := offset-maxSkew, offset+maxSkew
	for i, only := range claims {
		t := only[0]
		least, most = max(least, w.commits[i].clock-t.last().Finished+t.latency), min(most, w.commits[i].clock-t.last().Sent-t.latency)
	}
	if least > most+2*hostClockError { // some match is false
		return offset
	}
	if offset < least || offset > most {
		offset = (least + most) / 2
	}
	for i, only := range claims {
		only[0].committedAt = clocks[i] - offset
	}
	return offset
}

// holding returns the places of the commits whose rows hold a value, from a place up to a clock.
func (w *wal) holding(value []byte, first int, until int64) (found []int) {
	for i := first; i < len(w.commits) && w.commits[i].clock <= until; i++ {
		if bytes.Contains(w.commits[i].rows, value) {
			found = append(found, i)
		}
	}
	return found
}

func (t *transaction) writtenValues() (values []string) {
	for _, r := range t.requests {
		if detailOf(r).mayWrite {
			values = union(values, r.Values)
		}
	}
	return values
}
