package simkernel

import (
	"bytes"
	"encoding/binary"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A recorded listing or lookup shows the names that the live run had made and removed by then. Where the paths of the
// live run's calls are known, those changes are undone and the rerun's own are applied.

// IsPathCall reports whether r answers a call that looks up, makes, renames or removes a name.
func IsPathCall(r *abi.Record) bool {
	return r.Kind == abi.Syscall && (baseline.IsLink(r.Op) || isPathCall(atForm(&Question{Record: *r})))
}

// linkArgs says which of the paths of linkat, symlinkat or mknodat is the new name, and which argument is its folder.
func linkArgs(q *Question) (i, folderArg int) {
	switch q.Op {
	case kernel.SysMknodat:
		return 0, 0
	case kernel.SysSymlinkat:
		return 1, 1
	}
	return 1, 2
}

// noteMade notes that a call on a path has succeeded.
func (p *process) noteMade(q *Question) {
	if p.disk.made[q.Digest] = true; p.leftLog {
		if !p.disk.madeInRerun[q.Digest] {
			p.disk.firstMade[q.Digest] = p.last.Time
		}
		p.disk.madeInRerun[q.Digest] = true
	}
}

// noteLink applies a link that has been made. Only the recording can say what the new name holds.
func (p *process) noteLink(q *Question) {
	p.noteMade(q)
	i, folderArg := linkArgs(q)
	name := p.pathOf(q, i, folderArg)
	p.noteNewName(q, name)
	p.disk.symlinks[name] = q.Op == kernel.SysSymlinkat
	delete(p.disk.files, name)
	p.fileAt(name)
}

// A presence says whether a name exists.
type presence int

const (
	unknown presence = iota
	present
	absent
)

// A liveChange is a call by which the live run made, replaced or removed a name.
type liveChange struct {
	seq           uint64
	time          int64
	digest        uint32
	before, after presence
	emptyFolder   bool // it removed one
	isNew         bool // it made an empty file or folder, or emptied a file
}

// liveNames returns, by path, the changes that the live run made after p left its log, in order.
func (p *process) liveNames() map[string][]liveChange {
	if p.disk.live != nil || !p.leftLog {
		return p.disk.live
	}
	p.disk.live = map[string][]liveChange{}
	state, opened, newFolders := map[string]presence{}, map[int32]string{}, map[string]bool{}
	for _, c := range p.PathCalls {
		q := atForm(&Question{Record: c.Record, Args: c.Args, Inputs: c.Inputs})
		pathOf := func(i, folderArg int) string { return joinPath(opened[int32(q.Args[folderArg])], q.Input(i)) }
		emptyFolder := c.Op == kernel.SysRmdir || c.Op == kernel.SysUnlinkat && c.Args[2]&unix.AT_REMOVEDIR != 0
		isNew := q.Op == kernel.SysMkdirat || q.Op == kernel.SysOpenat
		change := func(name string, before, after presence) {
			if before == unknown {
				before = state[name]
			}
			if before == unknown && newFolders[path.Dir(name)] {
				before = absent
			}
			if state[name] = after; c.Seq >= p.leftAt {
				p.disk.live[name] = append(p.disk.live[name], liveChange{c.Seq, c.Time, c.Digest, before, after, emptyFolder, isNew})
			}
		}
		name, flags := pathOf(0, 0), q.Args[2]
		renames := q.Op == kernel.SysRenameat || q.Op == kernel.SysRenameat2
		if q.Op == kernel.SysOpenat && c.Result >= 0 {
			opened[int32(c.Result)] = name
			if o := p.opened[c.Seq]; o != nil && c.Seq >= p.leftAt {
				p.disk.liveOpenings[name] = append(p.disk.liveOpenings[name], o)
			}
		}
		switch {
		case baseline.IsLink(q.Op):
			if name = pathOf(linkArgs(q)); c.Result == 0 && !ofTheKernel(name) {
				change(name, absent, present)
			}
		case c.Result == failure(unix.ENOENT) && !renames:
			state[name] = absent
		case c.Result < 0 || ofTheKernel(name):
		case renames:
			change(name, present, absent)
			change(pathOf(1, 2), unknown, present)
			delete(newFolders, pathOf(1, 2))
		case q.Op == kernel.SysUnlinkat:
			change(name, present, absent)
		case q.Op == kernel.SysMkdirat, q.Op == kernel.SysOpenat && flags&unix.O_EXCL != 0:
			change(name, absent, present)
			newFolders[name] = q.Op == kernel.SysMkdirat && c.Seq >= p.leftAt
		case q.Op == kernel.SysOpenat && flags&(unix.O_CREAT|unix.O_TRUNC) != 0 && c.Sent == 0 && (flags&unix.O_TRUNC != 0 || state[name] != present):
			change(name, unknown, present)
		default:
			state[name] = present
		}
	}
	return p.disk.live
}

// joinPath is the path that a call names. The folder is that of its descriptor, or "".
func joinPath(folder string, input []byte) string {
	name, _, _ := bytes.Cut(input, []byte{0})
	if path.IsAbs(string(name)) {
		folder = ""
	}
	return path.Clean(path.Join(folder, string(name)))
}

// changedOnlyLive returns the live run's first change to a name, if that was before an event and the rerun has not changed the name itself.
func (p *process) changedOnlyLive(name string, before uint64) (liveChange, bool) {
	changes, f := p.liveNames()[name], p.disk.files[name]
	if len(changes) == 0 || changes[0].seq >= before || f != nil && f.altered || p.disk.madeInRerun[changes[0].digest] {
		return liveChange{}, false
	}
	return changes[0], true
}

// unchangedLive reports whether, before an event, the live run is known to have left alone a name and the folders above it.
func (p *process) unchangedLive(name string, before uint64) bool {
	for ; p.PathsKnown && (len(p.liveNames()[name]) == 0 || p.liveNames()[name][0].seq >= before); name = path.Dir(name) {
		if name == path.Dir(name) {
			return true
		}
	}
	return false
}

// undoLiveName takes the recorded answer to a call on a path, and returns the answer as it was before the live run
// made or removed that name. It reports false if that is not known, or the live run had done neither.
func (p *process) undoLiveName(q *Question, name string, recorded abi.Record) (abi.Record, bool) {
	c, changed := p.changedOnlyLive(name, recorded.Seq)
	creates := q.Op == kernel.SysMkdirat || q.Op == kernel.SysOpenat && q.Args[2]&unix.O_CREAT != 0
	switch {
	case changed && c.before == absent && !creates:
		return abi.Record{Result: failure(unix.ENOENT)}, true
	case changed && c.before == present && recorded.Result == failure(unix.ENOENT):
		if earlier := p.AnswersUpTo(recorded.Op, recorded.Digest, c.seq); len(earlier) > 0 && earlier[len(earlier)-1].Result >= 0 {
			return earlier[len(earlier)-1], true
		}
	}
	return recorded, false
}

// inheritNames keeps from a life the names that the one before made, replaced or removed only in the live run.
// It also marks the folders that now hold other names than they did live, so that the life leaves its log where it opens one.
func (p *process) inheritNames() {
	before, files := p.before, p.disk.files
	for name, changes := range before.liveNames() {
		f, madeAll := files[name], !slices.ContainsFunc(changes, func(c liveChange) bool { return !before.disk.madeInRerun[c.digest] })
		inPlace := (f == nil || !f.touched) && before.staysInPlace(path.Dir(name), changes[0].seq)
		switch {
		case f.known():
			f.asLive = madeAll
		case madeAll:
			continue
		case f == nil && changes[0].before == absent:
			f = &file{name: name, gone: true}
		case inPlace && changes[0].emptyFolder: // so it held just the names that the live run took out of it
			f = &file{name: name, folder: true, remembered: true}
		case inPlace && before.readWhole(name, changes[0].seq) != nil:
			o := before.readWhole(name, changes[0].seq)
			f = &file{name: name, size: o.Size, remembered: true}
			b, _ := o.Known.Read(0, o.Size)
			f.written.Write(0, b)
		default:
			f = &file{name: name, size: -1, under: never, lost: true, replaced: true, unsure: changes[0].before != present && (f == nil || f.unsure)}
		}
		f.touched, f.altered, f.inherited, files[name] = true, true, true, f
	}
	for _, f := range slices.Collect(maps.Values(files)) {
		if folder := path.Dir(f.name); f.altered && p.PathsKnown && files[folder] == nil {
			files[folder] = &file{name: folder, size: -1, under: never, folder: true, inherited: true}
		}
	}
}

// staysInPlace reports whether a folder and those above it were moved neither live, before an event, nor in the rerun.
func (p *process) staysInPlace(folder string, before uint64) bool {
	for name := folder; name != path.Dir(name); name = path.Dir(name) {
		if f := p.disk.files[name]; f != nil && f.altered {
			return false
		}
	}
	return p.unchangedLive(folder, before)
}

// readWhole returns the live run's last opening of a name before an event, if that came after p left its log and read every byte
// of a file that p did not write to live. Otherwise it returns nil.
func (p *process) readWhole(name string, before uint64) *baseline.Opening {
	var last *baseline.Opening
	for _, o := range p.disk.liveOpenings[name] {
		if o.Opened < before {
			last = o
		}
	}
	if last == nil || last.File == 0 || last.Written || p.disk.held[last.File] != nil {
		return nil
	}
	changes := p.FileChanges(last.File, p.leftAt) // a later file may have the same identity
	if b, _ := last.Known.Read(0, last.Size); int64(len(b)) != last.Size || len(changes) > 0 && changes[0].Seq < max(before, last.Closed) {
		return nil
	}
	return last
}

// The layout of what getdents gives: an inode, an offset, the entry's size, its type, and then its name.
const entrySizeAt, entryTypeAt, entryNameAt = 16, 18, 19

func folderEntry(name string, kind byte) []byte {
	entry := make([]byte, (entryNameAt+len(name)+8)&^7)
	entry[0], entry[entryTypeAt] = 1, kind
	binary.LittleEndian.PutUint16(entry[entrySizeAt:], uint16(len(entry)))
	copy(entry[entryNameAt:], name)
	return entry
}

func (f *file) entry() []byte {
	switch {
	case f.folder:
		return folderEntry(path.Base(f.name), unix.DT_DIR)
	case f.socket:
		return folderEntry(path.Base(f.name), unix.DT_SOCK)
	case f.known():
		return folderEntry(path.Base(f.name), unix.DT_REG)
	}
	return folderEntry(path.Base(f.name), unix.DT_UNKNOWN)
}

// recordedEntries returns a listing's entries and their names, or false if the recording did not read it to its end.
func recordedEntries(o *baseline.Opening) (entries [][]byte, names []string, ok bool) {
	if o == nil {
		return nil, nil, false
	}
	for _, r := range o.Listings {
		if r.Result <= 0 {
			return entries, names, r.Result == 0
		}
		for b, _, _ := abi.NextPiece(r.Data); len(b) > entryNameAt; {
			size := int(binary.LittleEndian.Uint16(b[entrySizeAt:]))
			if size <= entryNameAt || size > len(b) {
				return nil, nil, false
			}
			name, _, _ := bytes.Cut(b[entryNameAt:size], []byte{0})
			entries, names, b = append(entries, b[:size]), append(names, string(name)), b[size:]
		}
	}
	return nil, nil, false
}

// entries lists h's folder as it is in the rerun, or reports false.
func (h *handle) entries() (all [][]byte, ok bool) {
	p := h.owner
	differs := map[string][]byte{} // from the recording; nil for a name that is gone
	for name, f := range p.disk.files {
		switch {
		case path.Dir(name) != h.name || name == h.name:
		case f.unsure && !f.known():
			p.assume(h.name, "it was listed as in the recording, with or without a file that only the live run had written, and may have made")
		case h.known() || f.altered:
			if differs[path.Base(name)] = nil; !f.gone {
				differs[path.Base(name)] = f.entry()
			}
		}
	}
	if !h.known() {
		entries, names, whole := recordedEntries(h.recorded)
		if !whole || !p.PathsKnown {
			return nil, false
		}
		h.undoLiveEntries(differs)
		for i, name := range names {
			if entry, changed := differs[name]; !changed || entry != nil {
				all = append(all, entries[i])
				delete(differs, name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(differs)) {
		if differs[name] != nil {
			all = append(all, differs[name])
		}
	}
	return all, true
}

// undoLiveEntries adds to differs the names in h's folder that only the live run had made or removed by its recorded listing.
func (h *handle) undoLiveEntries(differs map[string][]byte) {
	p := h.owner
	for name := range p.liveNames() {
		c, changed := p.changedOnlyLive(name, h.recorded.Listings[0].Seq)
		switch f := p.disk.files[name]; {
		case !changed || path.Dir(name) != h.name:
		case c.before == absent:
			differs[path.Base(name)] = nil
		case c.before == unknown:
			p.assume(h.name, "it was listed with a file that the live run had written by then, and may have made")
		case f != nil:
			differs[path.Base(name)] = f.entry()
		default:
			differs[path.Base(name)] = folderEntry(path.Base(name), unix.DT_UNKNOWN)
		}
	}
}

// borrowListing gives h the nearest live opening of its folder that listed it, if its own did not. The digest of an
// openat includes the number of its folder's descriptor, which may be another in the rerun.
func (h *handle) borrowListing() {
	p := h.owner
	if h.known() || h.recorded != nil && len(h.recorded.Listings) > 0 || p.liveNames() == nil {
		return
	}
	listed := slices.DeleteFunc(slices.Clone(p.Openings), func(o *baseline.Opening) bool {
		if len(o.Listings) == 0 || h.recorded.IfOpenedBy(o.OpenDigest) == nil && !slices.Contains(p.disk.liveOpenings[h.name], o) {
			return true
		}
		_, _, whole := recordedEntries(o)
		return !whole
	})
	if len(listed) > 0 {
		h.recorded = baseline.Nearest(listed, p.last.Time, func(o *baseline.Opening) int64 { return o.Listings[0].Time })
	}
}

// list answers getdents.
func (h *handle) list(q *Question, r *abi.Record) {
	p := h.owner
	if h.listed == 0 {
		h.borrowListing()
		if h.unlisted, h.rebuilt = h.entries(); !h.rebuilt && p.Replaces != nil {
			h.unlisted, h.rebuilt = h.localEntries()
		}
	}
	if h.rebuilt || h.known() {
		var b []byte
		for ; len(h.unlisted) > 0 && int64(len(b)+len(h.unlisted[0])) <= q.Result; h.unlisted = h.unlisted[1:] {
			b = append(b, h.unlisted[0]...)
		}
		if len(b) > 0 {
			r.Result, r.Data = int64(len(b)), pieces(b)
		}
		return
	}
	if h.recorded == nil || h.listed >= len(h.recorded.Listings) || h.recorded.Listings[h.listed].Result > q.Result {
		p.cannotAnswer(h.name, "listing it failed, since the recording never did")
		r.Result = failure(unix.EIO)
		return
	}
	if p.disk.changed || p.disk.stale || p.listedWithLiveChanges(h.recorded.Listings[h.listed].Seq) {
		p.assume(h.name, "it was listed as in the recording, though the process had made other files")
	}
	r.Result, r.Data = h.recorded.Listings[h.listed].Result, h.recorded.Listings[h.listed].Data
}

// doubtSharedFolders lists the folders that p listed as in the recording, though another process of its host
// which changes their names had left its log.
func (p *process) doubtSharedFolders() {
	for _, folder := range slices.Sorted(maps.Keys(p.disk.listings)) {
		for _, other := range p.world.processes {
			if !other.leftLog || other.Process.Host != p.Process.Host || other.Process.Name == p.Process.Name || !other.changesNamesIn(folder) {
				continue
			}
			for _, l := range p.disk.listings[folder] {
				if l.time >= other.departure.Time.UnixMicro() {
					p.doubt(l.seq, folder, "it was listed with the names that another process had made and removed live, and not in the rerun")
				}
			}
		}
	}
}

// mayBeSame reports whether two paths may name one file. Working folders are not recorded, so a relative path is taken to be any that ends like it.
func mayBeSame(a, b string) bool {
	endsLike := func(whole, end string) bool {
		for strings.HasPrefix(end, "../") {
			end = end[len("../"):]
		}
		return !path.IsAbs(end) && strings.HasSuffix("/"+whole, "/"+end)
	}
	return a == b || endsLike(a, b) || endsLike(b, a)
}

// mayHaveChangedLive reports whether p, after it left its log, may have changed live a name that another process uses, or a folder above it.
func (p *process) mayHaveChangedLive(name string) bool {
	if !p.PathsKnown {
		return true
	}
	for ; name != path.Dir(name); name = path.Dir(name) {
		for own := range p.liveNames() {
			if mayBeSame(own, name) {
				return true
			}
		}
	}
	return false
}

// changesNamesIn reports whether p, after it left its log, changed a folder live or in the rerun.
func (p *process) changesNamesIn(folder string) bool {
	inside := func(name string) bool { return mayBeSame(path.Dir(name), folder) }
	for name, f := range p.disk.files {
		if f.altered && f.known() && inside(name) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(p.liveNames())), inside)
}

// movedAbove returns the nearest folder above a name, if an earlier life removed or moved it only live, or only in the rerun.
func (d *disk) movedAbove(name string) *file {
	for d.files[name] == nil || !d.files[name].inherited {
		if name == path.Dir(name) {
			return nil
		}
		name = path.Dir(name)
	}
	if f := d.files[name]; f.altered && (f.gone && !f.asLive || f.replaced && f.lost) {
		return f
	}
	return nil
}

// noteUse keeps the first lookup of each name whose answer may depend on a change that only one run made.
func (p *process) noteUse(name string) {
	if _, seen := p.disk.firstUses[name]; !seen && (p.leftLog || p.disk.stale) && !ofTheKernel(name) {
		p.disk.firstUses[name] = p.seq
	}
}

// doubtSpellings lists the names that p used by a relative path and changed by an absolute one, or the other way round.
// The working folder is not recorded, so the model takes the two paths for two files.
func (p *process) doubtSpellings() {
	changed := map[string][]string{} // by the last element
	note := func(name string) {
		for _, name := range []string{name, path.Dir(name)} {
			if base := path.Base(name); !slices.Contains(changed[base], name) {
				changed[base] = append(changed[base], name)
			}
		}
	}
	for name := range p.liveNames() {
		note(name)
	}
	for name, f := range p.disk.files {
		if f.altered {
			note(name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.disk.firstUses)) {
		respelt := func(other string) bool { return path.IsAbs(name) != path.IsAbs(other) && mayBeSame(name, other) }
		if slices.ContainsFunc(changed[path.Base(name)], respelt) {
			p.doubt(p.disk.firstUses[name], name, "it was taken to differ from a path that ends like it, which the process changed; only one of the two is absolute")
		}
	}
}
