package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/sparse"
)

// The runtime of 0.5 keeps a copy of a file that is mapped to be read, as bbolt's is, and applies the process's writes to it. So a
// process's memory holds all of such a file, including the pages that the live run overwrote after the change.

// These bound the size of a file that is taken into the scratch layer. The first is for a life that no other follows.
const maxMapped, maxMappedAtRestart = 32 << 20, 512 << 20

// learnMirrors puts in the scratch layer all that the process's mapped files hold, if the live run wrote to them.
// It looks at the first question after the process has left its log, and again after the first write to each descriptor.
func (p *process) learnMirrors() error {
	if p.disk.mapped {
		return nil
	}
	p.disk.mapped = true
	if !slices.ContainsFunc(p.Openings, func(o *baseline.Opening) bool { return o.File != 0 && o.Written }) {
		return nil
	}
	limit := uint64(maxMapped)
	if p.world.latest[p.Process.Name] != p {
		limit = maxMappedAtRestart
	}
	mirrors, err := p.actor.Mirrors()
	if err != nil {
		return err
	}
	for _, m := range mirrors {
		h, open := p.descriptors[int32(m.FD)].(*handle)
		if m.Start == 0 || m.FileSize > limit || !open || h.known() || !p.writesOnlyThrough(h.file) {
			continue
		}
		held := make([]byte, m.FileSize)
		if _, err := p.actor.ReadAt(held, int64(m.Start)); err != nil {
			return err
		}
		h.learn(held)
	}
	return nil
}

// writesOnlyThrough reports whether the live run wrote to a file, and f stands for every descriptor of it.
func (p *process) writesOnlyThrough(f *file) bool {
	for _, d := range p.descriptors {
		if h, ok := d.(*handle); ok && h.id == f.id && h.file != f {
			return false
		}
	}
	return f.id != 0 && slices.ContainsFunc(p.Openings, func(o *baseline.Opening) bool { return o.File == f.id && o.Written })
}

// learn takes a copy of all of f. The runtime may have yet to apply the last writes to it, so the scratch layer's stand.
func (f *file) learn(held []byte) {
	if f.size < 0 {
		f.size = max(f.least, int64(len(held)))
	}
	var all sparse.Bytes
	all.Write(0, held[:min(int64(len(held)), f.size, f.under)])
	for at := int64(0); at < f.size; {
		b, gap := f.written.Read(at, f.size-at)
		all.Write(at, b)
		at += max(int64(len(b)), gap)
	}
	f.written, f.under, f.touched = all, 0, true
}
