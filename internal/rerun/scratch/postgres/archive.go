package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
)

// An Archive is the files of a wal_archive, which may be on another machine. It is safe for concurrent use.
type Archive interface {
	Names() ([]string, error)
	Read(ctx context.Context, name string) ([]byte, error)
	// Digest differs for other contents of some files, for as long as the Engine's Kept folder lasts.
	Digest(names []string) string
	// GoesOn reports whether the real archive has later files than these.
	GoesOn() bool
}

// A folder is an Archive on this machine.
type folder string

func (f folder) Names() (names []string, _ error) {
	entries, err := os.ReadDir(string(f))
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

func (f folder) Read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(f), name))
}

func (folder) Digest([]string) string { return "here" }
func (folder) GoesOn() bool           { return false }

var (
	labelStart  = regexp.MustCompile(`START WAL LOCATION: (\w+)/(\w+) \(file ([0-9A-F]{24})\)`)
	segmentName = regexp.MustCompile(`^[0-9A-F]{24}$`)
)

// A series is the unbroken run of WAL files with which a base backup begins.
type series struct {
	archive, ofBackup Archive
	files             []walFile
	start, size       uint64 // the backup's first LSN, and the bytes of a file
	fork              string // a file of a later timeline, which is not followed; or ""

	firstClocks map[int]int64 // see firstClock
}

type walFile struct {
	name     string // as the server wants it
	archived string // or "" if only the backup has it
}

func (e *Engine) openSeries(ctx context.Context) (*series, error) {
	label, _ := os.ReadFile(e.BaseBackup + "/backup_label") // the match fails without it
	start := labelStart.FindStringSubmatch(string(label))
	if start == nil {
		return nil, fmt.Errorf("%s has no backup_label that can be read, so it is not a base backup; make one with pg_basebackup", e.BaseBackup)
	}
	s := &series{archive: e.Archive, ofBackup: folder(e.BaseBackup + "/pg_wal"), start: hexadecimal(start[1])<<32 | hexadecimal(start[2]), firstClocks: map[int]int64{}}
	if s.archive == nil {
		s.archive = folder(e.WALArchive)
	}
	archived, err := s.archive.Names()
	if err != nil {
		return nil, err
	}
	first, all := start[3], map[string]walFile{}
	streamed, _ := s.ofBackup.Names() // it may have no WAL
	for _, name := range streamed {
		all[name] = walFile{name: name}
	}
	for _, file := range archived {
		if name := strings.TrimSuffix(file, ".partial"); name == file || all[name].archived == "" {
			all[name] = walFile{name, file}
		}
		if segmentName.MatchString(file) && file[:8] > first[:8] && (s.fork == "" || file < s.fork) {
			s.fork = file
		}
	}
	var contents []byte
	if file, ok := all[first]; ok {
		s.files = []walFile{file}
		if contents, err = s.read(ctx, 0); err != nil {
			return nil, err
		}
	}
	if s.size = uint64(len(contents)); s.size < walPage || s.size&(s.size-1) != 0 || s.size > 1<<30 {
		return nil, fmt.Errorf("neither the base backup nor wal_archive has the WAL file %s, with which the backup begins; unpack the archive if it is compressed", first)
	}
	for {
		lsn := s.lsnOf(len(s.files))
		next, ok := all[fmt.Sprintf("%s%08X%08X", first[:8], lsn>>32, lsn&math.MaxUint32/s.size)]
		if !ok {
			return s, nil
		}
		s.files = append(s.files, next)
	}
}

func hexadecimal(digits string) uint64 {
	n, _ := strconv.ParseUint(digits, 16, 32) // the server refuses a label with others
	return n
}

// lsnOf returns that of a file's first byte.
func (s *series) lsnOf(i int) uint64 { return (s.start/s.size + uint64(i)) * s.size }

// placeOf returns that of the file with an LSN.
func (s *series) placeOf(lsn uint64) int { return int(lsn/s.size - s.start/s.size) }

func (s *series) read(ctx context.Context, i int) ([]byte, error) {
	if name := s.files[i].archived; name != "" {
		return s.archive.Read(ctx, name)
	}
	return s.ofBackup.Read(ctx, s.files[i].name)
}

// archivedNames returns those of the first n files.
func (s *series) archivedNames(n int) (names []string) {
	for _, f := range s.files[:n] {
		if f.archived != "" {
			names = append(names, f.archived)
		}
	}
	return names
}

// each visits the files from one up to another, in order. It reads some ahead, since they may come from afar.
func (s *series) each(ctx context.Context, from, to int, visit func(i int, contents []byte) error) error {
	const bytesAhead = 32 << 20
	type result struct {
		contents []byte
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel()
	var ahead []chan result
	for i := from; i < to; i++ {
		for next := i + len(ahead); next < to && len(ahead) < max(2, int(bytesAhead/s.size)); next++ {
			done := make(chan result, 1)
			ahead = append(ahead, done)
			reading.Go(func() {
				contents, err := s.read(ctx, next)
				done <- result{contents, err}
			})
		}
		r := <-ahead[0]
		if ahead = ahead[1:]; r.err == nil {
			r.err = visit(i, r.contents)
		}
		if err := errors.Join(r.err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

const noClock = math.MaxInt64

// firstClock returns the server's clock at the first commit that lies within a file or a later one, or noClock.
func (s *series) firstClock(ctx context.Context, from int) (int64, error) {
	clock, i := int64(noClock), from
	for ; i < len(s.files) && clock == noClock; i++ {
		if known, ok := s.firstClocks[i]; ok {
			clock = known
			break
		}
		contents, err := s.read(ctx, i)
		if err != nil {
			return 0, err
		}
		new(recordReader).read(contents, s.lsnOf(i), func(r record) bool {
			if c, _ := r.commit(); c != nil {
				clock = c.clock
			}
			return clock == noClock
		})
	}
	for ; from < i; from++ {
		s.firstClocks[from] = clock
	}
	return clock, nil
}

// after returns the place of the first file whose commits all follow a clock, or the number of files.
func (s *series) after(ctx context.Context, clock int64) (_ int, failed error) {
	return sort.Search(len(s.files), func(i int) bool {
		first, err := s.firstClock(ctx, i)
		failed = errors.Join(failed, err)
		return first > clock || failed != nil
	}), failed
}

// before returns the place of a file from which on the series has every commit since a clock, and some earlier ones.
func (s *series) before(ctx context.Context, clock int64) (int, error) {
	const earlier = 4 << 20 // bytes, by whose commits the store's clock can be found if the log ends too soon
	i, err := s.after(ctx, clock)
	return max(0, i-2-int(earlier/s.size)), err
}

// through returns how many files it takes to have a commit that follows a clock. If none does, it returns them all, and reports false.
func (s *series) through(ctx context.Context, clock int64) (n int, reaches bool, _ error) {
	i, err := s.after(ctx, clock)
	if err != nil || i == len(s.files) {
		return len(s.files), false, err
	}
	first, err := s.firstClock(ctx, i)
	if err != nil || first == noClock {
		return len(s.files), false, err
	}
	n, err = s.after(ctx, first)
	return n, true, err
}

// NeededWAL returns the files of wal_archive that any copy up to a clock can need, and reports whether there are later ones.
// Once the archive has passed that clock, they stay the same as it grows.
func (e *Engine) NeededWAL(ctx context.Context, clock int64) (names []string, goesOn bool, _ error) {
	s, err := e.openSeries(ctx)
	if err != nil {
		return nil, false, err
	}
	n, goesOn, err := s.through(ctx, clock)
	if names = s.archivedNames(n); s.fork != "" && !goesOn {
		names = append(names, s.fork)
	}
	return slices.Clip(names), goesOn, err
}
