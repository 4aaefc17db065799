package baseline

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Change is a call by which the live run changed a file or a name, at or after the start of a rerun.
// A record does not hold its path, so a file is known by its identity, and a name only by the digest of the call.
type Change struct {
	Seq    uint64
	Time   int64
	Op     abi.Op
	Digest uint32 // of a call on a path; 0 for a write
	Keeps  int64  // how many of a file's first bytes it is taken to leave alone
}

// IsLink reports whether a call makes a name that is no new file or folder: a hard or a symbolic link, or a node such as a FIFO.
func IsLink(op abi.Op) bool {
	return slices.Contains([]abi.Op{kernel.SysLinkat, kernel.SysSymlinkat, kernel.SysMknodat, kernel.SysLink, kernel.SysSymlink, kernel.SysMknod}, op)
}

// noteChange keeps r if it may have changed a file or a name. The opening is that of its descriptor, if any.
func (st *lifeScan) noteChange(r *abi.Record, o *Opening) {
	if r.Kind != abi.Syscall || r.Result < 0 || r.Time < st.change {
		return
	}
	c, id := Change{Seq: r.Seq, Time: r.Time, Op: r.Op}, o.FileID()
	switch r.Op {
	case kernel.SysRename, kernel.SysRenameat, kernel.SysRenameat2, kernel.SysUnlink, kernel.SysUnlinkat, kernel.SysRmdir, kernel.SysMkdir, kernel.SysMkdirat,
		kernel.SysLinkat, kernel.SysSymlinkat, kernel.SysMknodat, kernel.SysLink, kernel.SysSymlink, kernel.SysMknod:
		c.Digest, st.lastChangeBy[r.Digest] = r.Digest, r.Seq
		st.nameChanges = append(st.nameChanges, c)
		return
	case kernel.SysOpen, kernel.SysOpenat:
		if r.Sent > 0 { // otherwise the file is empty, and the call may have made or truncated it
			return
		}
		c.Digest, id = r.Digest, abi.FileID(r.Offset)
		st.lastChangeBy[r.Digest] = r.Seq
	case kernel.SysWrite, kernel.SysWritev:
		if o != nil {
			c.Keeps = o.Size
		}
	case kernel.SysPwrite, kernel.SysPwritev, kernel.SysFtruncate:
	default:
		return
	}
	if id != 0 {
		st.fileChanges[id] = append(st.fileChanges[id], c)
		st.noteUnannounced(id, c)
	}
}

func changesFrom(changes []Change, event uint64) []Change {
	return changes[sort.Search(len(changes), func(i int) bool { return changes[i].Seq >= event }):]
}

// FileChanges are those to one file from an event on, in order.
func (l *Life) FileChanges(id abi.FileID, event uint64) []Change {
	return changesFrom(l.fileChanges[id], event)
}

// NameChanges are the calls that rename, remove, link or make a folder, from an event on, in order.
func (l *Life) NameChanges(event uint64) []Change { return changesFrom(l.nameChanges, event) }

// ChangesNameBy reports whether, from an event on, the call with a digest made, renamed or removed a name, or may have.
func (l *Life) ChangesNameBy(digest uint32, event uint64) bool {
	last, made := l.lastChangeBy[digest]
	return made && last >= event
}

// AnswersUpTo are what the kernel said to one question, in order, up to and including an event.
func (l *Life) AnswersUpTo(op abi.Op, digest uint32, event uint64) []abi.Record {
	answers := l.answers[question{op, digest}]
	return answers[:sort.Search(len(answers), func(i int) bool { return answers[i].Seq > event })]
}

// A PathCall is a recorded call with its paths, which only a replay can tell.
type PathCall struct {
	abi.Record
	Args   [6]uint64
	Inputs [][]byte
}

// ChangesNames reports whether the life may have made, renamed or removed a file during the rerun.
func (l *Life) ChangesNames() bool {
	for _, changes := range l.fileChanges {
		if slices.ContainsFunc(changes, func(c Change) bool { return c.Digest != 0 }) {
			return true
		}
	}
	return len(l.nameChanges) > 0
}

// Lists reports whether the life lists a folder.
func (l *Life) Lists() bool {
	return slices.ContainsFunc(l.Openings, func(o *Opening) bool { return len(o.Listings) > 0 })
}

// ChangeTimes are the times of all the changes to files and names from an event on, but for those to standard output and error, in order.
func (l *Life) ChangeTimes(event uint64) (times []int64) {
	all := slices.Clone(l.NameChanges(event))
	for id, changes := range l.fileChanges {
		if !slices.ContainsFunc(l.Openings, func(o *Opening) bool { return o.File == id && (o.FD == 1 || o.FD == 2) }) {
			all = append(all, changesFrom(changes, event)...)
		}
	}
	for _, c := range all {
		times = append(times, c.Time)
	}
	slices.Sort(times)
	return times
}
