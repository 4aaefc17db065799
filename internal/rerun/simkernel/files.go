package simkernel

import (
	"encoding/binary"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/sparse"
	"reprise.dev/reprise/internal/shim/abi"
)

// A disk is a scratch layer: what one life has written, over what the recording shows of its
// files. Nothing reaches a real disk, and nobody else sees it but the next life; see inheritDisk.
type disk struct {
	files     map[string]*file
	held      map[abi.FileID]*file    // those that were open at the checkpoint, which does not have their names
	made      map[uint32]bool         // the digests of the calls on paths that have succeeded
	missing   map[string][]lookup     // for each name that was ever not found, the calls at which it went and came
	listings  map[string][]lookup     // of each folder, since the change
	live      map[string][]liveChange // see liveNames
	changed   bool                    // since the life left its log
	changedAt []int64                 // the times of those changes, but for output
	mapped    bool                    // learnMirrors has looked
	stale     bool                    // an earlier life may have left other files than it did live

	viewed            map[abi.FileID]*file // by the id that the life's mappings have for each
	mappedPagesLoaded bool

	madeInRerun  map[uint32]bool                // those of made that succeeded after the life left its log
	firstUses    map[string]uint64              // see noteUse
	liveOpenings map[string][]*baseline.Opening // by name, those that the live run made after the life left its log; see liveNames

	firstLookups map[string]firstLookup // see noteAnswer
	misses       map[string][]lookup
	newNames     []newName         // in order of time
	boundAt      map[string]uint64 // the last bind of a Unix socket to each name; the greatest number if the model made it

	firstMade  map[uint32]int64 // when each of madeInRerun first succeeded
	firstBound map[string]int64 // and when the model first bound each name
	symlinks   map[string]bool  // the names that the life has made as such
}

type file struct {
	name    string
	written sparse.Bytes
	size    int64 // or -1 if it is not known
	least   int64 // even then, it is no less than this
	under   int64 // the recording's bytes show only below this offset
	gone    bool
	folder  bool
	socket  bool
	attributes
	mappedFile

	id          abi.FileID
	seen        *int64 // its size when it was last looked at, if it has been
	touched     bool   // the process has changed it
	overwritten bool   // and not only at its end, or not at a known offset
	altered     bool   // and did so after it left its log
	lost        bool   // an earlier life left it in a state that cannot be rebuilt
	replaced    bool   // it is lost since the live run replaced or removed it, so not even a stat of it is known
	unsure      bool   // it is replaced, and may not exist at all
	asLive      bool   // an earlier life changed its name in the rerun by the same calls as it did live
	remembered  bool   // only the live run replaced or removed it, and it holds what that run had last found in it
	inherited   bool   // from an earlier life
	uses        []use
	number      []byte // the device and inode that it was last given; see numberFile
}

func (p *process) fileAt(name string) *file {
	if p.disk.files[name] == nil {
		p.disk.files[name] = &file{name: name, size: -1, under: never}
	}
	return p.disk.files[name]
}

func (p *process) change(f *file) {
	f.touched, f.altered, p.disk.changed = true, f.altered || p.leftLog, p.disk.changed || p.leftLog
	if p.leftLog && !p.isOutput(f) {
		p.disk.changedAt = append(p.disk.changedAt, p.last.Time)
	}
}

// leavesOtherFiles reports whether a life's files may not be as they were live.
func (p *process) leavesOtherFiles() bool {
	wrote := func(o *baseline.Opening) bool { return o.Type == abi.File && o.Written }
	return p.disk.stale || p.disk.changed || len(p.liveNames()) > 0 || p.leftLog && slices.ContainsFunc(p.Openings, wrote)
}

// ofTheKernel reports whether a path names something that the kernel makes up, and not a file that holds what was written to it.
func ofTheKernel(name string) bool {
	return !strings.HasPrefix(name, "/dev/shm/") &&
		slices.ContainsFunc([]string{"/proc/", "/sys/", "/dev/"}, func(folder string) bool { return strings.HasPrefix(name, folder) })
}

func (f *file) truncate(size int64) {
	f.written.Truncate(size)
	f.truncatePages(size)
	f.size, f.under, f.overwritten, f.lost = size, min(f.under, size), size > 0, f.lost && size > 0
}

// move gives a file a new name, or a folder and all that is known to be in it.
func (d *disk) move(f *file, to string) {
	for _, name := range slices.Collect(maps.Keys(d.files)) {
		if rest, inside := strings.CutPrefix(name, f.name+"/"); inside {
			inner := d.files[name]
			inner.name = path.Join(to, rest)
			d.files[inner.name] = inner
			delete(d.files, name)
		}
	}
	f.name, d.files[to] = to, f
}

// isFolder reports whether a name is known to be a folder, since it is the working one or holds a file of the scratch layer.
func (d *disk) isFolder(name string) bool { return name == "." || d.holdsFiles(name) }

// known reports whether the scratch layer can speak for f by itself.
func (f *file) known() bool { return f != nil && f.under == 0 }

// stat is the recorded description of f, if there is one, with its size brought up to date.
func (f *file) stat(recorded []byte, p *process) []byte {
	stat := make([]byte, statSize)
	if copy(stat, recorded) < statSize {
		mode := uint32(unix.S_IFREG | 0o644)
		if f.folder {
			mode = unix.S_IFDIR | 0o755
		} else if f.socket {
			mode = unix.S_IFSOCK | 0o755
		}
		binary.LittleEndian.PutUint32(stat[modeAt:], mode)
		if f.size < 0 {
			p.cannotAnswer(f.name, "its size was given as 0, since the recording never asked")
		}
	}
	f.update(stat, len(recorded) >= statSize)
	p.numberFile(f, stat)
	length := f.size
	if length < 0 {
		length = max(f.least, int64(binary.LittleEndian.Uint64(stat[sizeAt:])))
		if f.touched {
			p.assume(f.name, "its size was taken from the recording, though the process had written other things to it")
		} else {
			f.observe(recorded)
		}
	}
	f.use(p, false)
	binary.LittleEndian.PutUint64(stat[sizeAt:], uint64(length))
	return stat
}
