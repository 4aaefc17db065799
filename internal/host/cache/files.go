package cache

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
)

// The folder holds numbered pairs of files, which are appended to and then deleted whole.
//
//	N.frames   frames, end to end
//	N.index    for each run, an entry in little-endian order, and its CRC-32
//
// Entries are of one size and each frame has its digest, so damage to either file costs only the runs that it touches.
//
// A replay needs about a fifth of the bytes, and without them one machine must replay the whole fleet. A search needs all, and without
// them replays each process alone. So the frames that a replay needs are in LASTING pairs of their own, and the other pairs are evicted first.
const (
	framesSuffix = ".frames"
	indexSuffix  = ".index"

	// A new pair is begun once the last has this share of the limit, or this age.
	pairsInLimit = 32
	pairLife     = 10 * time.Minute
	// The lasting pairs leave one part in searchShare to the others, so that the latest time can always be searched.
	searchShare = 4
)

// An entryKind says what an entry describes. The numbers are stored, and agents before 0.8 take any but 0 for missedFrame.
type entryKind uint8

const (
	wholeFrame  entryKind = iota // it has no Name if the run exchanged no bytes
	missedFrame                  // a run whose frame could not be made
	smallFrame                   // see format.Frame
	listedRun                    // see account.go
	// summaryEnd follows as many listedRuns as its First says. From and To are the summary's promise, Last is the
	// latest time in any earlier summary, and Size counts the agent's summaries.
	summaryEnd
	neededFrame // a whole frame that a replay needs, and that has no small one since that would be over half its size
)

func (k entryKind) isWhole() bool { return k == wholeFrame || k == neededFrame }
func (k entryKind) lasts() bool   { return k == smallFrame || k == neededFrame }

// An entry describes a run, or its frame.
type entry struct {
	Process     format.ProcessID
	First, Last uint64
	From, To    int64
	Name        format.Hash
	Offset      int64
	Size        uint32
	Kind        entryKind
}

var entrySize = binary.Size(entry{}) + crc32.Size

// parseEntry is binary.Decode, which would take most of a short search's time.
func parseEntry(b []byte) entry {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return entry{
		Process: format.ProcessID(word(0)), First: word(1), Last: word(2), From: int64(word(3)), To: int64(word(4)),
		Name: format.Hash(b[40:]), Offset: int64(word(9)), Size: binary.LittleEndian.Uint32(b[80:]), Kind: entryKind(b[84]),
	}
}

// A located is an entry, and the number of its pair.
type located struct {
	entry
	number uint64
}

// A pair is what is kept in memory of two files: enough to pass over them without reading the index.
type pair struct {
	number   uint64
	size     int64
	from, to int64
	events   map[format.ProcessID]caches.Range
	lasting  bool      // all its entries are of a kind that lasts
	begun    time.Time // zero if an earlier agent began it
}

func newPair(number uint64, lasting bool) *pair {
	return &pair{number: number, lasting: lasting, from: math.MaxInt64, events: map[format.ProcessID]caches.Range{}}
}

func (p *pair) note(e *entry) {
	p.from, p.to, p.lasting = min(p.from, e.From), max(p.to, e.To), p.lasting && e.Kind.lasts()
	r, known := p.events[e.Process]
	if !known {
		r.First = e.First
	}
	p.events[e.Process] = caches.Range{First: min(r.First, e.First), Last: max(r.Last, e.Last)}
}

// files is the folder. One goroutine at a time may call makeRoom and append.
type files struct {
	dir            string
	limit, reserve int64
	loaded         bool
	next           uint64 // the next pair's number

	mu     sync.Mutex // never held during I/O
	pairs  []*pair    // oldest first
	pinned seal.Stretches
}

func (f *files) path(number uint64, suffix string) string {
	return filepath.Join(f.dir, fmt.Sprintf("%012d%s", number, suffix))
}

// open makes the folder. The first time, it finds what earlier agents left there.
func (f *files) open() error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil || f.loaded {
		return err
	}
	pinned := f.loadPins()
	listed, err := os.ReadDir(f.dir)
	if err != nil {
		return err
	}
	var pairs []*pair
	for _, file := range listed {
		var number uint64
		info, err := file.Info()
		if _, notOurs := fmt.Sscanf(file.Name(), "%d.", &number); err != nil || notOurs != nil {
			continue
		}
		if len(pairs) == 0 || pairs[len(pairs)-1].number != number {
			pairs = append(pairs, newPair(number, true))
		}
		p := pairs[len(pairs)-1]
		p.size += info.Size()
		if strings.HasSuffix(file.Name(), indexSuffix) {
			f.readIndex(number, p.note)
		}
		f.next = max(f.next, number+1)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pairs, f.pinned, f.loaded = pairs, pinned, true
	return nil
}

// readIndex visits the sound entries of a pair.
func (f *files) readIndex(number uint64, visit func(*entry)) {
	index, _ := os.ReadFile(f.path(number, indexSuffix)) // what cannot be read is not cached
	for ; len(index) >= entrySize; index = index[entrySize:] {
		e, size := parseEntry(index), entrySize-crc32.Size
		if crc32.ChecksumIEEE(index[:size]) == binary.LittleEndian.Uint32(index[size:]) {
			visit(&e)
		}
	}
}

// makeRoom deletes the pairs that ended before a time, and as many more as some new bytes need.
func (f *files) makeRoom(needed, expired int64) error {
	if err := f.open(); err != nil {
		return err
	}
	var disk unix.Statfs_t
	if err := unix.Statfs(f.dir, &disk); err != nil {
		return err
	}
	size := f.extent().Bytes
	spare := int64(disk.Bavail)*disk.Bsize - min(f.reserve, int64(disk.Blocks)*disk.Bsize/4)
	allowed := min(f.limit, size+spare) - needed
	var errs []error
	for _, p := range f.evict(allowed, expired) {
		for _, suffix := range []string{framesSuffix, indexSuffix} {
			if err := os.Remove(f.path(p.number, suffix)); !errors.Is(err, fs.ErrNotExist) {
				errs = append(errs, err)
			}
		}
	}
	if allowed < 0 {
		errs = append(errs, fmt.Errorf("%s has no room: its disk is nearly full, or cache_size is too small", f.dir))
	}
	return errors.Join(errs...)
}

// evict forgets the expired pairs, and then the oldest of each kind until the rest fit, and returns them. The latest pinned
// pairs are spared, up to half of what is allowed.
func (f *files) evict(allowed, expired int64) (evicted []*pair) {
	f.mu.Lock()
	defer f.mu.Unlock()
	kept, forPins := map[*pair]bool{}, allowed/2
	for _, lasting := range []bool{true, false} {
		for _, p := range slices.Backward(f.pairs) {
			if p.lasting == lasting && f.isPinned(p) && p.size <= forPins {
				kept[p], forPins, allowed = true, forPins-p.size, allowed-p.size
			}
		}
	}
	// keep takes the latest pairs of one kind that fit in some more bytes.
	keep := func(lasting bool, room int64) {
		for _, p := range slices.Backward(f.pairs) {
			if p.lasting != lasting || kept[p] || p.to < expired {
				continue
			}
			if room -= p.size; room < 0 {
				return
			}
			kept[p], allowed = true, allowed-p.size
		}
	}
	keep(false, allowed/searchShare)
	keep(true, allowed)
	keep(false, allowed)
	for _, p := range f.pairs {
		if !kept[p] {
			evicted = append(evicted, p)
		}
	}
	f.pairs = slices.DeleteFunc(f.pairs, func(p *pair) bool { return !kept[p] })
	return evicted
}

// latest returns the pair of one kind to append to.
func (f *files) latest(lasting bool) *pair {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range slices.Backward(f.pairs) {
		if p.lasting != lasting {
			continue
		}
		if p.size < f.limit/pairsInLimit && time.Since(p.begun) < pairLife {
			return p
		}
		break
	}
	p := newPair(f.next, lasting)
	p.begun = time.Now()
	f.next++
	f.pairs = append(f.pairs, p)
	return p
}

// append stores some entries, each in a pair of its kind.
func (f *files) append(batch []queued) error {
	byKind := map[bool][]queued{}
	for _, q := range batch {
		byKind[q.Kind.lasts()] = append(byKind[q.Kind.lasts()], q)
	}
	return errors.Join(f.appendAlike(byKind[true]), f.appendAlike(byKind[false]))
}

// appendAlike opens the files afresh and goes by their sizes, in case they have been deleted or cut short.
func (f *files) appendAlike(batch []queued) error {
	if len(batch) == 0 {
		return nil
	}
	p := f.latest(batch[0].Kind.lasts())
	var err error
	if slices.ContainsFunc(batch, func(q queued) bool { return len(q.body) > 0 }) {
		err = appendTo(f.path(p.number, framesSuffix), 1, func(file *os.File, offset int64) error {
			for i := range batch {
				if _, err := file.WriteAt(batch[i].body, offset); err != nil {
					return err
				}
				batch[i].Offset, offset = offset, offset+int64(len(batch[i].body))
			}
			return nil
		})
	}
	var index []byte
	for i := 0; i < len(batch) && err == nil; i++ {
		index, _ = binary.Append(index, binary.LittleEndian, &batch[i].entry) // it is of a fixed size
		index = binary.LittleEndian.AppendUint32(index, crc32.ChecksumIEEE(index[len(index)-entrySize+crc32.Size:]))
	}
	err = cmp.Or(err, appendTo(f.path(p.number, indexSuffix), int64(entrySize), func(file *os.File, offset int64) error {
		_, err := file.WriteAt(index, offset)
		return err
	}))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, q := range batch {
		p.note(&q.entry)
		p.size += int64(entrySize + len(q.body))
	}
	return err
}

// appendTo calls write with a file, and the end of its last whole unit.
func appendTo(path string, unit int64, write func(*os.File, int64) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	end, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		err = write(file, end/unit*unit)
	}
	return errors.Join(err, file.Close())
}

// find returns the chosen entries of the chosen pairs, in the order that they were added to each kind of pair.
func (f *files) find(choosePair func(*pair) bool, choose func(*entry) bool) (found []located) {
	var numbers []uint64
	f.mu.Lock()
	for _, p := range f.pairs {
		if choosePair(p) {
			numbers = append(numbers, p.number)
		}
	}
	f.mu.Unlock()
	for _, number := range numbers {
		f.readIndex(number, func(e *entry) {
			if choose(e) {
				found = append(found, located{*e, number})
			}
		})
	}
	return found
}

func (f *files) read(e *located) ([]byte, error) {
	file, err := os.Open(f.path(e.number, framesSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	body := make([]byte, min(e.Size, maxQueued))
	_, err = file.ReadAt(body, e.Offset)
	return body, err
}

// An Extent is what a cache holds. Its times are those of the oldest frames that are not pinned, or 0.
type Extent struct {
	Bytes                  int64
	Searchable, Replayable int64
}

func (f *files) extent() (x Extent) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.pairs {
		oldest := &x.Searchable
		if x.Bytes += p.size; p.lasting {
			oldest = &x.Replayable
		}
		if p.to != 0 && !f.isPinned(p) && (*oldest == 0 || p.from < *oldest) {
			*oldest = p.from
		}
	}
	return x
}
