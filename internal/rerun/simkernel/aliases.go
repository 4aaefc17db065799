package simkernel

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// Two paths may lead to one folder, through a symbolic link, a bind mount or the working folder. A log has no identity for the
// folder of a call, so the model takes them for two folders. The functions here list the answers that would differ if they were one.

const mayBeAlias = "it was taken to differ from %s, where only one of the two runs had changed a name; a link or a mount may join the two"

const mayBeLink = "a name that was missing in the recording was taken not to be a link to one that only the live run had removed"

// A difference is a path that the live run or the rerun created or removed, and the other did not.
type difference struct {
	owner        *process
	folder, base string
	since        int64
	live         []liveChange
	inRerun      bool // the name is known to exist in the rerun
}

// isLiveAt reports whether the live run is known to have had the name at a time.
func (d *difference) isLiveAt(time int64) (is bool) {
	for i, c := range d.live {
		if c.time <= time {
			is = c.after == present
		} else if i == 0 {
			is = c.before == present
		}
	}
	return is
}

// differences returns p's differences, sorted by path. It leaves out those inside a folder that is itself a difference.
func (p *process) differences() (all []difference) {
	if !p.leftLog || p.omitted {
		return nil
	}
	byName := map[string]difference{}
	for name, f := range p.disk.files {
		if f.altered && !f.inherited && p.PathsKnown && len(p.liveNames()[name]) == 0 && f.known() {
			byName[name] = difference{since: p.departure.Time.UnixMicro(), inRerun: !f.gone}
		}
	}
	for name, changes := range p.liveNames() {
		if i := slices.IndexFunc(changes, func(c liveChange) bool { return !p.disk.madeInRerun[c.digest] }); i >= 0 {
			byName[name] = difference{since: changes[i].time, live: changes, inRerun: changes[i].before == present}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		d := byName[name]
		d.owner, d.folder, d.base = p, path.Dir(name), path.Base(name)
		if _, inside := byName[d.folder]; !inside && !ofTheKernel(name) {
			all = append(all, d)
		}
	}
	return all
}

// A folderOf is a path, as the lives of one process spell it.
type folderOf struct{ process, path string }

// folderInodes holds the inode number of each listed folder, taken from the listing's entry ".".
type folderInodes map[folderOf]uint64

func (inodes folderInodes) note(p *process) {
	for folder, listings := range p.disk.listings {
		entries, names, _ := recordedEntries(listings[0].listing)
		if i := slices.Index(names, "."); i >= 0 {
			inodes[folderOf{p.Process.Name, folder}] = binary.LittleEndian.Uint64(entries[i])
		}
	}
}

// mayJoin reports whether p's path to a folder may lead to that of a difference, though the model takes it not to.
func (inodes folderInodes) mayJoin(p *process, folder string, d *difference) bool {
	own, theirs := inodes[folderOf{p.Process.Name, folder}], inodes[folderOf{d.owner.Process.Name, d.folder}]
	holds := func(outer, inner string) bool {
		return strings.HasPrefix(inner, outer+"/") || outer == "." && !path.IsAbs(inner) && !strings.HasPrefix(inner, "..")
	}
	if mayBeSame(folder, d.folder) { // that is modelled, or listed elsewhere
		return false
	} else if own != 0 && theirs != 0 {
		return own == theirs
	}
	return !holds(folder, d.folder) && !holds(d.folder, folder)
}

// doubtAliases lists the listings and lookups that a difference in another folder would have changed.
func (w *World) doubtAliases() {
	inodes, byHost := folderInodes{}, map[string][]difference{}
	for _, p := range w.processes {
		inodes.note(p)
		byHost[p.Process.Host] = append(byHost[p.Process.Host], p.differences()...)
	}
	for _, p := range w.processes {
		if differences := byHost[p.Process.Host]; len(differences) > 0 {
			p.doubtAliasedListings(differences, inodes)
			p.doubtAliasedLookups(differences, inodes)
			p.doubtMissingNames(differences, inodes)
		}
	}
}

// doubtAliasedListings lists a folder that showed the name of a difference, or lacked one that the rerun has elsewhere.
func (p *process) doubtAliasedListings(differences []difference, inodes folderInodes) {
	for _, folder := range slices.Sorted(maps.Keys(p.disk.listings)) {
		elsewhere := slices.DeleteFunc(slices.Clone(differences), func(d difference) bool { return !inodes.mayJoin(p, folder, &d) })
		apart := p.foldersApartFrom(folder, elsewhere)
		for _, l := range p.disk.listings[folder] {
			if len(elsewhere) == 0 || l.listing == nil || len(l.listing.Listings) == 0 {
				continue
			}
			_, names, _ := recordedEntries(l.listing)
			slices.Sort(names)
			liveAt := l.listing.Listings[0].Time
			i := slices.IndexFunc(elsewhere, func(d difference) bool {
				_, shown := slices.BinarySearch(names, d.base)
				lacked := d.inRerun && !d.isLiveAt(liveAt) &&
					(d.owner.Process.Name == p.Process.Name || len(d.live) > 0 && !apart[folderOf{d.owner.Process.Name, d.folder}])
				return d.since <= max(liveAt, l.time) && (shown || lacked)
			})
			if i >= 0 {
				p.doubt(l.seq, folder, fmt.Sprintf(mayBeAlias, elsewhere[i].folder))
				break
			}
		}
	}
}

// doubtAliasedLookups lists a path that p took from the recording, if one of its elements is the name of a difference of its own.
func (p *process) doubtAliasedLookups(differences []difference, inodes folderInodes) {
	byBase := map[string][]difference{}
	for _, d := range differences {
		if d.owner.Process.Name == p.Process.Name && d.owner.index <= p.index {
			byBase[d.base] = append(byBase[d.base], d)
		}
	}
	for _, used := range slices.Sorted(maps.Keys(p.disk.firstUses)) {
		for name := used; name != path.Dir(name) && !p.disk.files[name].known() && !p.disk.files[path.Dir(name)].known(); name = path.Dir(name) {
			like := byBase[path.Base(name)]
			if i := slices.IndexFunc(like, func(d difference) bool { return inodes.mayJoin(p, path.Dir(name), &d) }); i >= 0 {
				p.doubt(p.disk.firstUses[used], path.Dir(name), fmt.Sprintf(mayBeAlias, like[i].folder))
				break
			}
		}
	}
}

// foldersApartFrom returns the folders of differences that are not p's folder, since one of its listings lacked a name that they then had.
func (p *process) foldersApartFrom(folder string, differences []difference) map[folderOf]bool {
	apart := map[folderOf]bool{}
	for _, l := range p.disk.listings[folder] {
		_, names, whole := recordedEntries(l.listing)
		if !whole {
			continue
		}
		slices.Sort(names)
		at := l.listing.Listings[0].Time
		for _, d := range differences {
			// A call is stamped when it ends, so a name may be gone a little earlier.
			had := at >= d.owner.departure.Time.UnixMicro() && d.isLiveAt(at) && d.isLiveAt(at+longWait)
			if _, shown := slices.BinarySearch(names, d.base); had && !shown {
				apart[folderOf{d.owner.Process.Name, d.folder}] = true
			}
		}
	}
	return apart
}

// followsLink reports whether a call on a path follows a symbolic link at its end.
func followsLink(q *Question) bool {
	return q.Op == kernel.SysOpenat && q.Args[2]&unix.O_NOFOLLOW == 0 || q.Op == kernel.SysFstatat && q.Args[3]&unix.AT_SYMLINK_NOFOLLOW == 0
}

// doubtMissingNames lists a name that p began to find missing after only the live run had removed another. It may be a symbolic link to
// that, or the same name by another process's path. A name that p itself makes or removes, in either run, is taken to be neither.
func (p *process) doubtMissingNames(differences []difference, inodes folderInodes) {
	removals := slices.DeleteFunc(slices.Clone(differences), func(d difference) bool { return !d.inRerun || len(d.live) == 0 })
	own := func(name string) bool {
		f := p.disk.files[name]
		return f != nil && f.touched || len(p.liveNames()[name]) > 0
	}
	for _, name := range slices.Sorted(maps.Keys(p.disk.missing)) {
		for _, l := range p.disk.missing[name] {
			if l.found || own(name) || own(path.Dir(name)) {
				continue
			}
			for _, d := range removals {
				if d.since > l.time || d.isLiveAt(l.time) || mayBeSame(name, path.Join(d.folder, d.base)) {
					continue
				}
				if d.base == path.Base(name) && inodes.mayJoin(p, path.Dir(name), &d) {
					p.doubt(l.seq, path.Dir(name), fmt.Sprintf(mayBeAlias, d.folder))
					break
				} else if l.follows {
					p.doubt(l.seq, otherPaths, mayBeLink)
					break
				}
			}
		}
	}
}
