package simkernel

import (
	"encoding/binary"
	"iter"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/sparse"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// unnamed is what a file is called until it is known by a name.
const unnamed = "a file that was open before the window"

// The layout of a struct stat.
const statSize, inodeAt, modeAt, sizeAt, modifiedAt = 144, 8, 24, 48, 88

func newDisk() *disk {
	return &disk{
		files: map[string]*file{}, held: map[abi.FileID]*file{}, made: map[uint32]bool{}, missing: map[string][]lookup{}, listings: map[string][]lookup{},
		madeInRerun: map[uint32]bool{}, firstUses: map[string]uint64{}, liveOpenings: map[string][]*baseline.Opening{},
		firstLookups: map[string]firstLookup{}, misses: map[string][]lookup{}, boundAt: map[string]uint64{},
		firstMade: map[uint32]int64{}, firstBound: map[string]int64{}, symlinks: map[string]bool{}, viewed: map[abi.FileID]*file{},
	}
}

// all yields every file, in no order, and some twice.
func (d *disk) all() iter.Seq[*file] {
	return slices.Values(slices.AppendSeq(slices.Collect(maps.Values(d.files)), maps.Values(d.held)))
}

// identity returns the id of the regular file that a struct stat describes.
func identity(stat []byte) abi.FileID {
	if len(stat) < statSize || binary.LittleEndian.Uint32(stat[modeAt:])&unix.S_IFMT != unix.S_IFREG {
		return 0
	}
	return abi.FileIDOf(binary.LittleEndian.Uint64(stat), binary.LittleEndian.Uint64(stat[inodeAt:]))
}

// identify returns the file that has a name. Its recorded id may show that it is one which was open at the checkpoint.
func (p *process) identify(name string, id abi.FileID) *file {
	f := p.fileAt(name)
	if id == 0 || f.known() {
		return f
	}
	if held := p.disk.held[id]; held != nil && held != f && (held.touched || held.inherited || held.viewed) && !ofTheKernel(name) {
		if f.touched { // through another descriptor, at offsets that are not known
			held.forget()
			held.touched, held.overwritten = true, true
		}
		f, held.name, p.disk.files[name] = held, name, held
	}
	f.id = id
	return f
}

// observe notes the size that a recorded stat gives.
func (f *file) observe(stat []byte) {
	if identity(stat) != 0 && !ofTheKernel(f.name) {
		f.observeSize(int64(binary.LittleEndian.Uint64(stat[sizeAt:])))
	}
}

func (f *file) observeSize(size int64) {
	if f.size >= 0 && f.size != size { // somebody else writes to it
		f.forget()
	}
	if f.seen = &size; f.size < 0 && f.touched && f.least == 0 { // all that it has appended is below this
		f.size, f.under, f.overwritten = size, size, false
	}
}

// forget leaves only the recording to say what f holds.
func (f *file) forget() {
	f.written, f.size, f.least, f.under, f.seen = sparse.Bytes{}, -1, 0, never, nil
	f.lost, f.mappedFile = f.lost || f.origin != nil, mappedFile{viewed: f.viewed}
}

// A use is an event that reads a file, or locks it.
type use struct {
	seq  uint64
	time int64
	lock bool
	id   abi.FileID // of the file that had the name then
}

func (f *file) use(p *process, lock bool) {
	const coarse = 10_000 // µs; uses that are closer than this count as one
	if n := len(f.uses); p.world.changed && (n == 0 || p.last.Time-f.uses[n-1].time >= coarse || lock && !f.uses[n-1].lock || f.id != f.uses[n-1].id) {
		f.uses = append(f.uses, use{p.seq, p.last.Time, lock, f.id})
	}
}

// doubtSharedFiles lists the files that p used as in the recording, though another process of its host which uses them had left its log.
func (p *process) doubtSharedFiles() {
	var used []*file
	for f := range p.disk.all() {
		if len(f.uses) > 0 && !ofTheKernel(f.name) && !slices.Contains(used, f) {
			used = append(used, f)
		}
	}
	slices.SortFunc(used, func(a, b *file) int { return int(a.uses[0].seq) - int(b.uses[0].seq) })
	for _, other := range p.world.processes {
		if len(used) == 0 || !other.leftLog || other.Process.Host != p.Process.Host || other.Process.Name == p.Process.Name {
			continue
		}
		for _, f := range used {
			theirs := other.disk.withID(f.id)
			if theirs == nil && path.IsAbs(f.name) {
				theirs = other.disk.files[f.name]
			}
			for _, u := range f.uses {
				switch {
				case !u.lock && (theirs == nil || !theirs.touched) && other.changedLiveBy(u.id, u.time):
					p.doubt(u.seq, f.name, "it was read with what another process wrote to it live, and not in the rerun")
				case theirs == nil || u.time < other.departure.Time.UnixMicro():
				case u.lock:
					p.doubt(u.seq, f.name, lockedAsRecorded)
				case theirs.touched:
					p.doubt(u.seq, f.name, "it was read without what another process wrote to it in the rerun")
				}
			}
		}
	}
}

func (d *disk) withID(id abi.FileID) *file {
	if id == 0 || d.held[id] != nil {
		return d.held[id]
	}
	var found *file
	for _, f := range d.files {
		if f.id == id && (found == nil || f.name < found.name) {
			found = f
		}
	}
	return found
}

func isLock(q *Question) bool {
	locks := []uint64{unix.F_GETLK, unix.F_SETLK, unix.F_SETLKW, unix.F_OFD_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW}
	return q.Op == kernel.SysFlock || q.Op == kernel.SysFcntl && slices.Contains(locks, q.Args[1])
}

const lockedAsRecorded = "a lock on it was granted or refused as in the recording, whoever held it in the rerun"

// lock answers as the kernel answered the same question about the same opening, nearest in time. Who holds a lock is not
// known: it may have been taken before the window, or by a process that is not recorded.
func (h *handle) lock(q *Question, r *abi.Record) {
	flock, asked := q.Op == kernel.SysFlock, q.Input(0)
	if !flock && q.Args[1] != unix.F_SETLKW && q.Args[1] != unix.F_OFD_SETLKW {
		r.Data = pieces(asked)
	}
	if flock && q.Args[1]&unix.LOCK_UN != 0 || !flock && len(asked) > 0 && asked[0] == unix.F_UNLCK {
		return
	}
	var best *abi.Record
	if h.recorded != nil {
		distance := func(a *abi.Record) int64 { return max(a.Time-r.Time, r.Time-a.Time) }
		for i := range h.recorded.Locks {
			a := &h.recorded.Locks[i]
			if a.Op == q.Op && a.Digest == digestOn(a.FD, q, 2) && (best == nil || distance(a) < distance(best)) {
				best = a
			}
		}
	}
	if best != nil {
		h.owner.assume(h.name, lockedAsRecorded)
		r.Result, r.Data = best.Result, best.Data
		return
	}
	h.owner.assume(h.name, "a lock on it was taken to be free, since the recording has no answer to that question")
	if !flock && len(asked) > 0 && (q.Args[1] == unix.F_GETLK || q.Args[1] == unix.F_OFD_GETLK) {
		r.Data = pieces(append([]byte{unix.F_UNLCK}, asked[1:]...))
	}
}

// numberFile gives a description with no inode the one that f last had, or else a new one. Otherwise os.SameFile would be true of any two.
func (p *process) numberFile(f *file, stat []byte) {
	if binary.LittleEndian.Uint64(stat[inodeAt:]) == 0 {
		binary.LittleEndian.PutUint64(stat[inodeAt:], uint64(p.Process.ID)-p.seq)
		copy(stat, f.number)
	}
	f.number = slices.Clone(stat[:inodeAt+8])
}
