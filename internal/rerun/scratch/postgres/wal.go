package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A wal is the commits of some files of a series.
type wal struct {
	from, to int       // those files
	forks    bool      // the archive goes on in a later timeline, which is not followed
	begun    int64     // a clock from which it has every commit
	commits  []*commit // in the log's order, which is nearly that of their clocks
}

type commit struct {
	lsn   uint64
	clock int64
	files []string // of the tables that it wrote, each as DATABASE/FILENODE
	drops bool     // it removed a table's file, as DROP and TRUNCATE do
	rows  []byte   // the records that changed its rows, but for those that hold a whole page

	madeBy *engine.Request // the last of its recorded transaction, if findCommits has found that
}

// readWAL returns the commits between two clocks, and some more on both sides, with what they wrote in that time.
func readWAL(ctx context.Context, s *series, from, until int64) (w *wal, err error) {
	w = &wal{forks: s.fork != ""}
	if w.from, err = s.before(ctx, from); err != nil {
		return nil, err
	}
	var reaches bool
	if w.to, reaches, err = s.through(ctx, until); err != nil {
		return nil, err
	} else if !reaches && s.archive.GoesOn() {
		return nil, errors.New("the clients' clocks are far ahead of the fleet's time, so more of wal_archive is needed than was sent")
	}
	open, names := map[uint32]*commit{}, map[tableFile]string{}
	take := func(r record) bool {
		const mostRows = 16 << 10 // bytes; of a large transaction, any row may name it
		if table, hasPage, ok := r.changedRows(); ok {
			if open[r.xid()] == nil {
				open[r.xid()] = new(commit)
			}
			if names[table] == "" {
				names[table] = fmt.Sprint(table.database, "/", table.node)
			}
			t := open[r.xid()]
			if t.addFiles(names[table]); !hasPage && len(t.rows) < mostRows {
				t.rows = append(t.rows, r.bytes...)
			}
		} else if c, xids := r.commit(); c != nil && r.lsn >= s.start {
			for _, xid := range xids {
				if t := open[xid]; t != nil {
					c.addFiles(t.files...)
					c.rows = append(t.rows, c.rows...)
					delete(open, xid)
				}
			}
			w.commits = append(w.commits, c)
		}
		return true
	}
	var reader recordReader
	err = s.each(ctx, w.from, w.to, func(i int, contents []byte) error {
		reader.read(contents, s.lsnOf(i), take)
		return nil
	})
	if w.from > 0 {
		w.begun = from
	}
	return w, err
}

func (c *commit) addFiles(files ...string) {
	for _, file := range files {
		if !slices.Contains(c.files, file) {
			c.files = append(c.files, file)
		}
	}
}

func (w *wal) firstAfter(clock int64) *commit {
	if i := slices.IndexFunc(w.commits, func(c *commit) bool { return c.clock > clock }); i >= 0 {
		return w.commits[i]
	}
	return nil
}

// firstLacking returns the first recorded transaction that wrote after the log's last commit, or nil.
func (w *wal) firstLacking(all []*transaction, offset int64) *transaction {
	end := int64(0)
	for _, c := range w.commits {
		end = max(end, c.clock)
	}
	if i := slices.IndexFunc(all, func(t *transaction) bool { return t.wrote() && t.last().Sent+offset-clockError > end }); i >= 0 {
		return all[i]
	}
	return nil
}

// clocks returns the server's clock at each commit, sorted.
func (w *wal) clocks() (all []int64) {
	for _, c := range w.commits {
		all = append(all, c.clock)
	}
	slices.Sort(all)
	return all
}

// align returns the server's clock less the fleet's time. That is the offset which puts a commit of the log inside the most
// recorded commits, of those around a time. Of several such offsets it is the nearest to the expected one.
func (w *wal) align(all []*transaction, expected, around int64) int64 {
	const sample = 200
	clocks := w.clocks()
	if len(clocks) == 0 {
		return expected
	}
	end := clocks[len(clocks)-1] - expected
	around = min(around, end)
	written := slices.DeleteFunc(slices.Clone(all), func(t *transaction) bool { return !t.wrote() })
	slices.SortFunc(written, func(a, b *transaction) int {
		return cmp.Compare(distance(a.last().Sent, around), distance(b.last().Sent, around))
	})
	written = written[:min(len(written), sample)]

	type edge struct{ offset, step int64 }
	var edges []edge
	for _, t := range written {
		r := t.last()
		low, _ := slices.BinarySearch(clocks, r.Sent+expected-maxSkew)
		high, _ := slices.BinarySearch(clocks, r.Finished+expected+maxSkew)
		for i := low; i < high; i++ {
			if from, to := clocks[i]-r.Finished, clocks[i]-r.Sent; i > low && from <= edges[len(edges)-1].offset {
				edges[len(edges)-1].offset = to
			} else {
				edges = append(edges, edge{from, 1}, edge{to, -1})
			}
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(b.step, a.step)) })
	best, bestFits, fits := expected, int64(0), int64(0)
	for i, e := range edges {
		fits += e.step
		if e.step < 0 {
			continue
		}
		offset := min(max(expected, e.offset), edges[i+1].offset)
		if fits > bestFits || fits == bestFits && distance(offset, expected) < distance(best, expected) {
			best, bestFits = offset, fits
		}
	}
	// A few commits fit at some offset by chance.
	covered := slices.DeleteFunc(slices.Clone(written), func(t *transaction) bool { return t.last().Sent+best > clocks[len(clocks)-1] })
	if bestFits == 1 && len(written) > 1 || 4*int(bestFits) < len(covered) {
		return expected
	}
	return best
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
