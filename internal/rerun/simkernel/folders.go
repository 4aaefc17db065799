package simkernel

import (
	"math"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// The scratch layer keeps names flat, so the errors that come of folders are worked out here. It lacks what other processes
// have done. So a call that succeeded in the recording is refused only for something that the rerun has changed, or left undone.

// holdsFiles reports whether the scratch layer knows of a name under a folder.
func (d *disk) holdsFiles(folder string) bool {
	return d.holds(folder, func(*file) bool { return true })
}

func (d *disk) holds(folder string, counts func(*file) bool) bool {
	for inner, f := range d.files {
		if (f.known() || f.touched && !f.unsure) && !f.gone && strings.HasPrefix(inner, folder+"/") && counts(f) {
			return true
		}
	}
	return false
}

// lacksFolder reports whether the folder of a name is known not to exist.
func (p *process) lacksFolder(name string, succeeded bool) bool {
	folder, files := path.Dir(name), p.disk.files
	f := files[folder]
	switch counts := !succeeded || f != nil && f.altered || len(p.liveNames()[folder]) > 0; {
	case f != nil:
		return f.gone && counts && !p.disk.holdsFiles(folder)
	case folder == name:
		return false
	case p.madeOnlyLive(folder):
		return true
	case files[path.Dir(folder)].known() && counts:
		return true
	}
	return p.lacksFolder(folder, succeeded)
}

// refusal returns the error that folders give to a call on a name, or 0. Succeeded says that the recorded call did.
func (p *process) refusal(q *Question, name string, creates, succeeded bool) unix.Errno {
	d, f := p.disk, p.disk.files[name]
	differs := func(f *file) bool { return !succeeded || f.altered || len(p.liveNames()[f.name]) > 0 }
	switch {
	case (creates || f == nil) && p.lacksFolder(name, succeeded):
		return unix.ENOENT
	case q.Op == kernel.SysRenameat && f != nil:
		to := p.pathOf(q, 1, 2)
		if p.lacksFolder(to, succeeded) {
			return unix.ENOENT
		} else if strings.HasPrefix(to, name+"/") {
			return unix.EINVAL
		}
	case q.Op != kernel.SysUnlinkat:
	case q.Args[2]&unix.AT_REMOVEDIR != 0:
		if d.holds(name, differs) {
			return unix.ENOTEMPTY
		}
	case f != nil && f.folder || !succeeded && !f.known() && d.holdsFiles(name):
		return unix.EISDIR
	}
	return 0
}

// madeOnlyLive reports whether a name did not exist when p left its log, as shown by a live call that the rerun has not made.
func (p *process) madeOnlyLive(name string) bool {
	c, changed := p.changedOnlyLive(name, math.MaxUint64)
	return changed && c.before == absent && !p.disk.holdsFiles(name)
}

// wasSeen reports whether the process has found a folder, or anything under it.
func (d *disk) wasSeen(folder string) bool {
	if d.files[folder] != nil || folder == path.Dir(folder) {
		return true
	}
	for name, f := range d.files {
		if (!f.gone || f.touched) && strings.HasPrefix(name, folder+"/") {
			return true
		}
	}
	return false
}
