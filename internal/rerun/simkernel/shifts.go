package simkernel

import (
	"maps"
	"path"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

const mayBeShifted = "a name was taken not to lead to one that the rerun made earlier or later than the live run did"

// A shift is a name that both runs made, at different times. In between, only one of them has it.
type shift struct {
	live, rerun int64
	old         bool       // it may lead to older files
	file        abi.FileID // or else it may be a folder
}

// shifts returns those of the names that p made after it left its log.
func (p *process) shifts() (all []shift) {
	const least = 2000 // µs; a rerun does not keep a race that is won by less
	add := func(s shift, made bool) {
		if made && max(s.live-s.rerun, s.rerun-s.live) >= least {
			all = append(all, s)
		}
	}
	calls, names, newSources := maps.Clone(p.disk.firstMade), maps.Clone(p.disk.firstBound), p.renamesOfNewNames()
	for _, c := range p.NameChanges(p.leftAt) {
		op := atForm(&Question{Record: abi.Record{Op: c.Op}}).Op
		at, made := calls[c.Digest]
		add(shift{live: c.Time, rerun: at, old: leadsToOld(op, newSources[c.Seq])}, made && op != kernel.SysUnlinkat)
		delete(calls, c.Digest)
	}
	for _, o := range p.Openings {
		if at, made := names[boundName(o)]; made && o.Opened >= p.leftAt {
			add(shift{live: o.OpenedAt, rerun: at}, true)
			delete(names, boundName(o))
		} else if at, made := calls[o.OpenDigest]; p.mayHaveMade(o) {
			add(shift{live: o.OpenedAt, rerun: at, file: o.File}, made)
			delete(calls, o.OpenDigest)
		}
	}
	return all
}

// leadsToOld reports whether a call may make a name for older files: a symbolic link, or a rename of what is not new.
func leadsToOld(op abi.Op, newSource bool) bool {
	return op == kernel.SysSymlinkat || (op == kernel.SysRenameat || op == kernel.SysRenameat2) && !newSource
}

// mayHaveMade reports whether an opening may have made its file, after p left its log.
func (p *process) mayHaveMade(o *baseline.Opening) bool {
	return o.File != 0 && o.Size == 0 && o.Opened >= p.leftAt && o.Written
}

// explains reports whether what a first lookup found may be the name, which the rerun had yet to make.
func (s shift) explains(found firstLookup, step int64) bool {
	if found.at >= s.rerun || found.time < s.live || s.file != 0 && s.file != found.id {
		return false
	}
	m := liveCreations{any: s.live, folder: s.live, old: never, step: step}
	return s.old || s.file != 0 || m.mayExplain(found)
}

// doubtShifts lists p's first recorded answer that one of its host's shifts may have changed.
func (p *process) doubtShifts(shifts []shift, step int64, modelled map[string]bool) {
	var doubtful []uint64
	for name, found := range p.disk.firstLookups {
		_, own := modelled[name]
		if !own && !modelled[path.Dir(name)] && slices.ContainsFunc(shifts, func(s shift) bool { return s.explains(found, step) }) {
			doubtful = append(doubtful, found.seq)
		}
	}
	early := slices.DeleteFunc(slices.Clone(shifts), func(s shift) bool { return s.rerun > s.live })
	for name, misses := range p.disk.misses {
		i := slices.IndexFunc(misses, func(l lookup) bool {
			return l.follows && slices.ContainsFunc(early, func(s shift) bool { return s.rerun <= l.time && l.time < s.live })
		})
		if i >= 0 && !modelled[name] && !modelled[path.Dir(name)] {
			doubtful = append(doubtful, misses[i].seq)
		}
	}
	if len(doubtful) > 0 {
		p.doubt(slices.Min(doubtful), otherPaths, mayBeShifted)
	}
}
