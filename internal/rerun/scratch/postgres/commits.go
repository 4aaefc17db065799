package postgres

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/parallel"
)

// A recorded commit's time is known only to within the hosts' clock error, so in a busy store some commit is always in flight, and
// no time says which of them an image holds. This file finds each transaction's own commit in the WAL, by a value that it stored.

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
	maps.DeleteFunc(writers, func(v string, n int) bool { return n > 1 || len(v) < shortestMark })
	holders, claims := w.holders(slices.Sorted(maps.Keys(writers))), map[int][]*transaction{}
	for _, t := range all {
		var found []int
		for _, v := range t.writtenValues() {
			for _, i := range holders[v] {
				if clocks[i] >= t.last().Sent+offset-maxSkew && w.commits[i].clock <= t.last().Finished+offset+maxSkew {
					found = append(found, i)
				}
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
		only[0].committedAt, w.commits[i].madeBy = clocks[i]-offset, only[0].last()
	}
	return offset
}

// holders returns, for each of some values, the places of the commits whose rows hold it. It reads the rows once, and looks up
// every mark in them. Each value is filed under that one of its marks which the fewest others are.
func (w *wal) holders(values []string) map[string][]int {
	type filed struct {
		value string
		at    int // where its mark is
	}
	byMark := map[[shortestMark]byte][]filed{}
	for _, v := range values {
		markAt := func(at int) [shortestMark]byte { return [shortestMark]byte([]byte(v[at : at+shortestMark])) }
		best := len(v) - shortestMark
		for at := best - 1; at >= 0 && len(byMark[markAt(best)]) > 0; at-- {
			if len(byMark[markAt(at)]) < len(byMark[markAt(best)]) {
				best = at
			}
		}
		byMark[markAt(best)] = append(byMark[markAt(best)], filed{v, best})
	}
	held := make([][]string, len(w.commits))
	parallel.For(len(held), func(i int) {
		rows := w.commits[i].rows
		for at := 0; at+shortestMark <= len(rows); at++ {
			for _, f := range byMark[[shortestMark]byte(rows[at:])] {
				if from := at - f.at; from >= 0 && string(rows[from:min(from+len(f.value), len(rows))]) == f.value && !slices.Contains(held[i], f.value) {
					held[i] = append(held[i], f.value)
				}
			}
		}
	})
	holders := map[string][]int{}
	for i, values := range held {
		for _, v := range values {
			holders[v] = append(holders[v], i)
		}
	}
	return holders
}

func (t *transaction) writtenValues() (values []string) {
	for _, r := range t.requests {
		if detailOf(r).mayWrite {
			values = union(values, r.Values)
		}
	}
	return values
}
