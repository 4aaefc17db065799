package simkernel

import (
	"encoding/binary"
	"path"

	"golang.org/x/sys/unix"
)

// attributes are what the model knows of a file's mode and times.
type attributes struct {
	madeWith  uint32  // its type, and the permissions that the call which made it asked for; or 0
	permitted *uint32 // those that it was given later
	modified  int64   // µs by the wall clock, or 0
	notAsLive bool    // that was after the process left its log
}

// modify notes a change to what a file holds.
func (p *process) modify(f *file) {
	p.change(f)
	f.modified, f.notAsLive = p.last.Mono+p.last.Wall, p.leftLog
}

// modifyFolderOf notes that a name has come or gone.
func (p *process) modifyFolderOf(name string) {
	if f := p.disk.files[path.Dir(name)]; f != nil && !f.gone {
		f.modified, f.notAsLive = p.last.Mono+p.last.Wall, p.leftLog
	}
}

// noteMode applies a call of fchmodat that has succeeded.
func (p *process) noteMode(q *Question) {
	if f := p.disk.files[p.pathOf(q, 0, 0)]; f != nil && !f.gone {
		f.permitted = new(uint32(q.Args[2]))
	}
}

// update puts the attributes in a struct stat, which is from the recording or else invented.
func (a *attributes) update(stat []byte, recorded bool) {
	const usualUmask = 0o022
	mode := binary.LittleEndian.Uint32(stat[modeAt:])
	if a.permitted != nil {
		mode = mode&unix.S_IFMT | *a.permitted&^unix.S_IFMT
	} else if !recorded && a.madeWith != 0 {
		mode = mode&unix.S_IFMT | a.madeWith&^(unix.S_IFMT|usualUmask)
	}
	binary.LittleEndian.PutUint32(stat[modeAt:], mode)
	if a.modified != 0 && (!recorded || a.notAsLive) {
		at := words(a.modified/1e6, a.modified%1e6*1000)
		copy(stat[modifiedAt:], at)
		copy(stat[changedAt:], at)
	}
}
