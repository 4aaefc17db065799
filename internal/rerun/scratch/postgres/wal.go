package postgres

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const walDir = imageDir + "/pg_wal"

// A wal is the log that follows a base backup, as pg_waldump shows it.
type wal struct {
	installation
	start, firstSegment string
	forks               bool      // the archive goes on in a later timeline, which is not followed
	begun               int64     // a clock from which it has every commit
	commits             []*commit // in the log's order, which is nearly that of their clocks
}

type commit struct {
	lsn   string
	clock int64
	xids  []string
	files []string // of the tables that it wrote, each as DATABASE/FILENODE
	drops bool     // it removed a table's file, as DROP and TRUNCATE do

	records []walRange // that changed its rows, but for those that hold a whole page
	rows    []byte     // their bytes
}

var (
	commitRecord = regexp.MustCompile(`tx: +(\d+), lsn: (\w+/\w+),.* desc: COMMIT(?:_PREPARED (\d+):)? (\S+ \S+) UTC(?:.*subxacts:([ \d]+))?`)
	heapRecord   = regexp.MustCompile(`^rmgr: Heap2? .*/ *(\d+), tx: +(\d+), lsn: (\w+/\w+),.* desc: (?:INSERT|UPDATE|HOT_UPDATE|DELETE|MULTI_INSERT|LOCK).*? rel \d+/(\d+/\d+)`)
)

// lastSegment is the end of the unbroken series of files.
func (w *wal) lastSegment() (string, error) {
	info, err := w.jail.Root.Stat(walDir + "/" + w.firstSegment)
	if err != nil || info.Size() == 0 {
		return "", fmt.Errorf("neither the base backup nor wal_archive has the WAL file %s, with which the backup begins; unpack the archive if it is compressed", w.firstSegment)
	}
	perLog := uint64(1 << 32 / info.Size())
	for last := w.firstSegment; ; {
		n, _ := strconv.ParseUint(last[8:], 16, 64) // the name is hexadecimal
		n = n>>32*perLog + n&(1<<32-1) + 1
		next := fmt.Sprintf("%s%08X%08X", last[:8], n/perLog, n%perLog)
		if _, err := w.jail.Root.Stat(walDir + "/" + next); err != nil {
			return last, nil
		}
		last = next
	}
}

// dump runs pg_waldump, and visits its lines.
func (w *wal) dump(ctx context.Context, visit func(line string), args ...string) error {
	_ = w.run(ctx, "", "pg_waldump", append([]string{"-p", "/" + walDir}, args...)...) // it fails at the end of every log
	output, err := w.jail.Root.Open(outputOf("pg_waldump"))
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	defer output.Close()
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 64<<20); lines.Scan(); {
		visit(lines.Text())
	}
	return cmp.Or(ctx.Err(), lines.Err())
}

func (w *wal) readCommits(ctx context.Context) error {
	last, err := w.lastSegment()
	if err != nil {
		return err
	}
	return w.dump(ctx, w.takeCommit, "-r", "Transaction", "-s", w.start, w.firstSegment, last)
}

func (w *wal) takeCommit(line string) {
	match := commitRecord.FindStringSubmatch(line)
	if match == nil {
		return
	}
	if at, err := time.Parse(time.DateTime, match[4]); err == nil {
		xids := append(strings.Fields(match[5]), cmp.Or(match[3], match[1]))
		w.commits = append(w.commits, &commit{lsn: match[2], clock: at.UnixMicro(), xids: xids, drops: strings.Contains(line, "; rels: ")})
	}
}

// readTables fills in the files of the commits between two clocks, as far as they were written in that time.
func (w *wal) readTables(ctx context.Context, from, until int64) error {
	byXID := map[string]*commit{}
	start, end := w.start, ""
	for _, c := range w.commits {
		if c.clock < from && end == "" {
			start = c.lsn
		} else if c.clock <= until {
			end = c.lsn
			for _, xid := range c.xids {
				byXID[xid] = c
			}
		}
	}
	if end == "" {
		return nil
	}
	timeline, _ := strconv.ParseUint(w.firstSegment[:8], 16, 32) // the name is hexadecimal
	return w.dump(ctx, func(line string) {
		match := heapRecord.FindStringSubmatch(line)
		if match == nil || byXID[match[2]] == nil {
			return
		}
		c := byXID[match[2]]
		if !slices.Contains(c.files, match[4]) {
			c.files = append(c.files, match[4])
		}
		const mostRecords = 64 // of a large transaction, any one may name it
		if !strings.Contains(line, " FPW") && len(c.records) < mostRecords {
			size, _ := strconv.ParseUint(match[1], 10, 32) // it is digits
			c.records = append(c.records, walRange{parseLSN(match[3]), size})
		}
	}, "-t", fmt.Sprint(timeline), "-s", start, "-e", end)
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
