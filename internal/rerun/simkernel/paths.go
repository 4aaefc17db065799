package simkernel

import (
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file answers the calls that name a path of the scratch layer.

// atForm restates a call on a path as the newer call that also takes a folder. Go's library makes
// only those, but code that was translated from C, such as modernc's SQLite, makes the old ones.
func atForm(q *Question) *Question {
	const here = 1<<64 + unix.AT_FDCWD
	op, args := q.Op, [6]uint64{here, q.Args[0], q.Args[1], q.Args[2]}
	switch op {
	case kernel.SysOpen:
		op = kernel.SysOpenat
	case kernel.SysStat:
		op, args[3] = kernel.SysFstatat, 0
	case kernel.SysLstat:
		op, args[3] = kernel.SysFstatat, unix.AT_SYMLINK_NOFOLLOW
	case kernel.SysUnlink:
		op, args[2] = kernel.SysUnlinkat, 0
	case kernel.SysRmdir:
		op, args[2] = kernel.SysUnlinkat, unix.AT_REMOVEDIR
	case kernel.SysMkdir:
		op = kernel.SysMkdirat
	case kernel.SysRename:
		op, args = kernel.SysRenameat, [6]uint64{here, q.Args[0], here, q.Args[1]}
	case kernel.SysLink:
		op, args = kernel.SysLinkat, [6]uint64{here, q.Args[0], here, q.Args[1]}
	case kernel.SysSymlink:
		op, args = kernel.SysSymlinkat, [6]uint64{q.Args[0], here, q.Args[1]}
	case kernel.SysMknod:
		op = kernel.SysMknodat
	default:
		return q
	}
	at := *q
	at.Op, at.Args = op, args
	return &at
}

// pathOf is the question's i-th path, given the argument that says which folder it is in.
func (p *process) pathOf(q *Question, i, folderArg int) string {
	if folder, ok := p.descriptors[int32(q.Args[folderArg])].(*handle); ok {
		return joinPath(folder.name, q.Input(i))
	}
	return joinPath("", q.Input(i))
}

// openFile applies an open that succeeds.
func (p *process) openFile(q *Question, recorded *baseline.Opening) *handle {
	f, flags := p.identify(p.pathOf(q, 0, 0), recorded.FileID()), q.Args[2]
	p.noteMade(q)
	switch {
	case f.remembered && flags&unix.O_TRUNC == 0:
		p.assume(f.name, takenAsBefore)
	case ofTheKernel(f.name) || f.known() || f.folder:
	case f.inherited:
		p.assume(f.name, "what it held before an earlier life appended to it was taken from the recording")
	case p.disk.stale && flags&(unix.O_TRUNC|unix.O_EXCL) == 0:
		p.assume(f.name, "it was as in the recording, though an earlier life of the process had written other things")
	}
	if f.gone || flags&unix.O_TRUNC != 0 || flags&unix.O_EXCL != 0 {
		if f.gone || !f.touched {
			p.noteNewName(q, f.name)
		}
		if flags&unix.O_CREAT != 0 && (f.gone || !f.touched) {
			f.madeWith = unix.S_IFREG | uint32(q.Args[3])
			if folder := p.disk.files[path.Dir(f.name)]; f.gone || flags&unix.O_EXCL != 0 || folder != nil && folder.madeWith != 0 {
				p.modifyFolderOf(f.name)
			}
		}
		f.gone = false
		f.truncate(0)
		p.modify(f)
	}
	if recorded.FileID() != 0 && !ofTheKernel(f.name) && (!p.leftLog || !f.touched && f.size < 0) {
		f.observeSize(recorded.Size)
	}
	return &handle{file: f, owner: p, recorded: recorded, appending: flags&unix.O_APPEND != 0, readOnly: flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC|unix.O_APPEND) == unix.O_RDONLY}
}

// changePath applies a call that renames, removes or makes a name, and reports whether q is one.
func (p *process) changePath(q *Question, succeeds bool) bool {
	switch q.Op {
	case kernel.SysRenameat, kernel.SysRenameat2, kernel.SysUnlinkat, kernel.SysMkdirat:
	case kernel.SysLinkat, kernel.SysSymlinkat, kernel.SysMknodat:
		if succeeds {
			p.noteLink(q)
		}
		return true
	default:
		return false
	}
	if !succeeds {
		return true
	}
	p.noteMade(q)
	f := p.fileAt(p.pathOf(q, 0, 0))
	left := &file{name: f.name, gone: q.Op != kernel.SysMkdirat, folder: q.Op == kernel.SysMkdirat}
	if p.disk.files[f.name] = left; q.Op == kernel.SysRenameat || q.Op == kernel.SysRenameat2 {
		p.disk.move(f, p.pathOf(q, 1, 2))
	}
	if q.Op != kernel.SysUnlinkat {
		p.noteNewName(q, f.name)
	}
	p.modifyFolderOf(left.name)
	p.modifyFolderOf(f.name) // which a rename has changed
	p.change(f)
	if p.change(left); left.folder {
		left.madeWith = unix.S_IFDIR | uint32(q.Args[2])
		p.modify(left)
	}
	return true
}

func isPathCall(q *Question) bool {
	switch q.Op {
	case kernel.SysOpenat, kernel.SysFstatat, kernel.SysRenameat, kernel.SysRenameat2, kernel.SysUnlinkat, kernel.SysMkdirat:
		return true
	}
	return false
}

// pathCall answers q if it is about a path.
func (p *process) pathCall(q *Question, r *abi.Record) bool {
	if baseline.IsLink(q.Op) {
		p.recall(q, r)
		return p.changePath(atForm(q), r.Result == 0)
	}
	if q.Op == kernel.SysFchmodat || q.Op == kernel.SysFchownat {
		if !p.setAttribute(q, r) {
			p.recall(q, r)
		}
		if q.Op == kernel.SysFchmodat && r.Result == 0 {
			p.noteMode(q)
		}
		return true
	}
	asked := q.Op
	if q = atForm(q); !isPathCall(q) {
		return false
	}
	name := p.pathOf(q, 0, 0)
	p.noteUse(name)
	p.supplyResolverFile(asked, q, name)
	if p.describeWorkingFolder(asked, q, name, r) {
		return true
	}
	p.loadLocalFile(q, name)
	p.supplyTimeZone(asked, q, name)
	if p.disk.files[name] == nil && (p.disk.files[path.Dir(name)].known() || p.disk.movedAbove(name).known()) {
		p.fileAt(name).gone = true
	}
	f := p.disk.files[name]
	creates := q.Op == kernel.SysMkdirat || q.Op == kernel.SysOpenat && q.Args[2]&unix.O_CREAT != 0
	exclusive := q.Op == kernel.SysMkdirat || creates && q.Args[2]&unix.O_EXCL != 0
	recorded, ok := p.Answer(asked, q.Digest, r.Time)
	if ok {
		recorded = p.withoutLiveChanges(q, name, recorded)
	}

	switch refusal := p.refusal(q, name, creates, ok && recorded.Result >= 0); {
	case f != nil && f.gone && !creates:
		r.Result = failure(unix.ENOENT)
	case refusal != 0:
		r.Result = failure(refusal)
	case f != nil && !f.gone && exclusive:
		r.Result = failure(unix.EEXIST)
	case f.known():
	case f != nil && f.gone && p.disk.files[path.Dir(name)].known() && recorded.Result == failure(unix.ENOENT): // its folder has since been made
	case ok:
		r.Result = min(recorded.Result, 0)
		p.noteLookup(q, r)
		p.noteAnswer(q, &recorded)
		p.doubtVersion(name, &recorded, r.Time)
	case f != nil:
		if q.Op == kernel.SysUnlinkat && f.id == 0 && !f.touched {
			p.assume(name, "it was removed, though it may be a folder that holds something; the recording never tried")
		}
	case creates:
		if folder := path.Dir(name); !p.disk.wasSeen(folder) {
			p.assume(folder, "it was taken to exist, since a new name was made in it; the recording had not shown that")
		}
		if !exclusive && q.Args[2]&unix.O_TRUNC == 0 {
			p.assume(name, "it was taken not to exist, since the recording never opened it")
		}
		p.fileAt(name).gone = true
	case p.disk.isFolder(name):
		p.fileAt(name).folder = true
	case p.isDriverDefault(name):
		p.approximate(name, noDriverDefault)
		r.Result = failure(unix.ENOENT)
	case strings.HasPrefix(name, "/etc/"):
		// Told that the hosts file is gone, Go's resolver forgets what it held. After an error it does not.
		p.cannotAnswer(name, "looking at it failed, since the recording never did")
		r.Result = failure(unix.EIO)
	default:
		p.cannotAnswer(name, "it was not found, since the recording never looked for it")
		r.Result = failure(unix.ENOENT)
	}

	switch {
	case p.changePath(q, r.Result == 0), r.Result < 0:
	case q.Op == kernel.SysOpenat:
		h := p.openFile(q, p.opened[recorded.Seq].IfOpenedBy(q.Digest))
		if r.Result = p.add(h); h.id != 0 && h.size >= 0 {
			r.Offset, r.Sent = uint64(h.id), uint64(h.size)
		}
	default:
		stat, _, _ := abi.NextPiece(recorded.Data)
		r.Data = pieces(p.identify(name, identity(stat)).stat(stat, p))
	}
	return true
}

const mayChangeAttribute = "its mode or owner was taken to be allowed to change, and a later look does not show a new owner"

// setAttribute answers a change of mode or owner, if the rerun knows the file and the recording has no answer.
func (p *process) setAttribute(q *Question, r *abi.Record) bool {
	name := p.pathOf(q, 0, 0)
	f := p.disk.files[name]
	if _, recorded := p.Answer(q.Op, q.Digest, r.Time); recorded || !f.known() {
		return false
	}
	if f.gone {
		r.Result = failure(unix.ENOENT)
	} else {
		p.assume(name, mayChangeAttribute)
	}
	return true
}
