package simkernel

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A name that only one run made may be reached by a path that does not show it: a symbolic link, a mount, or another process's
// spelling. The functions here list the recorded answers that would then be wrong. They need no paths of the live run's calls.

const (
	mayBeMadeLive    = "a name that was first found after only the live run had made another was taken not to lead to that"
	mayBeMadeInRerun = "a name that was missing in the recording was taken not to lead to one that only the rerun had made"
	mayLackNewName   = "a listing was taken to lack a name that another process had made only in the rerun, by a path to what may be that folder"
	socketMadeLive   = "it was listed with the name of a Unix socket that only the live run had made"
	otherPaths       = "symbolic links"
)

// changedAt is where a struct stat has the second in which its inode last changed.
const changedAt = 104

// A firstLookup is the first recorded answer that found a name.
type firstLookup struct {
	seq  uint64
	time int64 // in the recording
	at   int64 // and in the rerun
	age  int64 // how long before that its inode had last changed, or unknownAge
	id   abi.FileID
}

const unknownAge = math.MinInt64

// A newName is a path that only the rerun created.
type newName struct {
	name string
	time int64
}

// noteAnswer keeps a lookup that is answered from the recording.
func (p *process) noteAnswer(q *Question, recorded *abi.Record) {
	const coarse = 10_000 // µs; misses that are closer than this count as one
	name, d := p.pathOf(q, 0, 0), p.disk
	_, seen := d.firstLookups[name]
	switch misses := d.misses[name]; {
	case ofTheKernel(name) || q.Op != kernel.SysFstatat && (q.Op != kernel.SysOpenat || q.Args[2]&unix.O_CREAT != 0):
	case recorded.Result >= 0 && !seen:
		s := firstLookup{seq: p.seq, time: recorded.Time, at: p.last.Time, age: unknownAge, id: recordedFile(recorded)}
		stat, _, _ := abi.NextPiece(recorded.Data)
		if o := p.opened[recorded.Seq]; o != nil && q.Op == kernel.SysOpenat {
			stat = o.Stat
		}
		if len(stat) >= statSize {
			// An injected fault steps the process's clock, and not the one that stamps files.
			s.age = min(recorded.Mono+recorded.Wall, recorded.Time) - int64(binary.LittleEndian.Uint64(stat[changedAt:]))*1e6
		}
		d.firstLookups[name] = s
	case recorded.Result == failure(unix.ENOENT) && p.world.changed && (len(misses) == 0 || p.last.Time-misses[len(misses)-1].time >= coarse):
		d.misses[name] = append(misses, lookup{seq: p.seq, time: p.last.Time, follows: followsLink(q)})
	}
}

// noteNewName keeps a name that a call has made, unless the live run made the same call.
func (p *process) noteNewName(q *Question, name string) {
	if p.leftLog && !p.ChangesNameBy(q.Digest, p.leftAt) && !ofTheKernel(name) {
		p.disk.newNames = append(p.disk.newNames, newName{name, p.last.Time})
	}
}

// socketName is the name that a Unix socket with an address has in a folder, or "".
func socketName(address []byte) string {
	if len(address) <= 2 || address[0] != unix.AF_UNIX || address[2] == 0 {
		return ""
	}
	return joinPath("", address[2:])
}

// noteBind applies a bind that succeeds, if that makes a name.
func (p *process) noteBind(address []byte) {
	name := socketName(address)
	if name == "" {
		return
	}
	p.modifyFolderOf(name)
	if delete(p.disk.files, name); !p.leftLog {
		p.fileAt(name)
		p.disk.boundAt[name] = p.seq
		return
	}
	f := &file{name: name, socket: true}
	p.disk.files[name], p.disk.boundAt[name] = f, math.MaxUint64
	p.change(f)
	p.disk.firstBound[name] = cmp.Or(p.disk.firstBound[name], p.last.Time)
	if !slices.ContainsFunc(p.Openings, func(o *baseline.Opening) bool { return o.Opened >= p.leftAt && boundName(o) == name }) {
		p.disk.newNames = append(p.disk.newNames, newName{name, p.last.Time})
	}
}

// boundName is the name that the live run made for a recorded socket, or "".
func boundName(o *baseline.Opening) string {
	if o.Opened == 0 || o.Listener != nil {
		return ""
	}
	return socketName(o.Local)
}

// liveCreations says when the live run first created paths that the rerun did not.
// A time is the constant never if there is no such call.
type liveCreations struct {
	any     int64
	folder  int64 // one that may be a folder
	old     int64 // one that may lead to older files: a symbolic link, or a folder that was moved
	step    int64 // how far the host's wall clock may have been stepped meanwhile
	files   map[abi.FileID]bool
	sockets []newName
}

// add includes what p made only live.
func (m *liveCreations) add(p *process) {
	newSources := p.renamesOfNewNames()
	for _, c := range p.NameChanges(p.leftAt) {
		op := atForm(&Question{Record: abi.Record{Op: c.Op}}).Op
		if op == kernel.SysUnlinkat || p.disk.madeInRerun[c.Digest] {
			continue
		}
		m.any, m.folder = min(m.any, c.Time), min(m.folder, c.Time)
		if leadsToOld(op, newSources[c.Seq]) {
			m.old = min(m.old, c.Time)
		}
	}
	for _, o := range p.Openings {
		name := boundName(o)
		if name != "" && p.disk.boundAt[name] < o.Opened {
			m.any, m.sockets = min(m.any, o.OpenedAt), append(m.sockets, newName{name, o.OpenedAt})
		} else if p.mayHaveMade(o) && !p.disk.madeInRerun[o.OpenDigest] {
			m.any, m.files[o.File] = min(m.any, o.OpenedAt), true
		}
	}
}

// renamesOfNewNames returns the live run's renames of a file that it had written anew, or of a folder that it had made, after p left its log.
func (p *process) renamesOfNewNames() map[uint64]bool {
	renames := map[uint64]bool{}
	for _, changes := range p.liveNames() {
		for i := 1; i < len(changes); i++ {
			made := changes[i-1].after == present && changes[i-1].isNew
			renames[changes[i].seq] = renames[changes[i].seq] || made && changes[i].after == absent
		}
	}
	return renames
}

// mayExplain reports whether what a first lookup found may have been one of the created names, or under one.
func (m *liveCreations) mayExplain(s firstLookup) bool {
	const grain = 2_000_000 // µs; of the coarsest file system's times
	switch {
	case m.old <= s.time:
		return true
	case m.any > s.time:
		return false
	case s.age != unknownAge:
		return s.age <= s.time-m.any+grain+m.step
	case s.id != 0:
		return m.files[s.id]
	}
	return m.folder <= s.time
}

// wallClockStep is the widest difference between the offsets that the wall clock of a host's processes had from the monotonic one.
func wallClockStep(processes []*process) int64 {
	var offsets []int64
	for _, p := range processes {
		if p.LeastWall != 0 {
			offsets = append(offsets, p.LeastWall, p.MostWall)
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	return slices.Max(offsets) - slices.Min(offsets)
}

// doubtMadeNames lists, on each host, the recorded answers that a name which only one run made may have changed.
func (w *World) doubtMadeNames() {
	hosts, inodes := map[string][]*process{}, folderInodes{}
	for _, p := range w.processes {
		if inodes.note(p); !p.omitted {
			hosts[p.Process.Host] = append(hosts[p.Process.Host], p)
		}
	}
	for _, processes := range hosts {
		var shifts []shift
		live := &liveCreations{any: never, folder: never, old: never, step: wallClockStep(processes), files: map[abi.FileID]bool{}}
		var makers []*process
		for _, p := range processes {
			if p.leftLog {
				live.add(p)
				shifts = append(shifts, p.shifts()...)
			}
			if len(p.disk.newNames) > 0 {
				makers = append(makers, p)
			}
		}
		for _, p := range processes {
			modelled := p.modelledNames()
			p.doubtSightings(live, modelled)
			p.doubtShifts(shifts, live.step, modelled)
			p.doubtListedSockets(live.sockets)
			for _, maker := range makers {
				p.doubtMisses(maker, modelled)
				p.doubtListingsWithout(maker, inodes)
			}
		}
	}
}

// modelledNames returns the names that p or an earlier life changes in either run.
// Each maps to true, and the folders above them map to false.
func (p *process) modelledNames() map[string]bool {
	names := map[string]bool{}
	add := func(name string) {
		names[name] = true
		for folder := path.Dir(name); folder != name; name, folder = folder, path.Dir(folder) {
			if _, known := names[folder]; !known {
				names[folder] = false
			}
		}
	}
	for life := p; life != nil; life = life.before {
		for name := range life.liveNames() {
			add(name)
		}
		for name, f := range life.disk.files {
			if f.touched {
				add(name)
			}
		}
	}
	for life := p; life != nil; life = life.before {
		maps.DeleteFunc(names, func(name string, _ bool) bool { return life.disk.symlinks[name] }) // what they lead to is not modelled
	}
	return names
}

// doubtSightings lists the names that p first found when the live run may just have made what they lead to.
func (p *process) doubtSightings(live *liveCreations, modelled map[string]bool) {
	seenBefore := func(name string) bool {
		for life := p.before; life != nil; life = life.before {
			if s, seen := life.disk.firstLookups[name]; seen && s.time < live.any {
				return true
			}
		}
		return false
	}
	var first []uint64
	for name, s := range p.disk.firstLookups {
		if _, own := modelled[name]; !own && !modelled[path.Dir(name)] && live.mayExplain(s) && !seenBefore(name) {
			first = append(first, s.seq)
		}
	}
	for _, seq := range slices.Sorted(slices.Values(first)) {
		p.doubt(seq, otherPaths, mayBeMadeLive)
	}
}

// doubtMisses lists the names that p found missing after a process had made, only in the rerun, one that they may lead to.
func (p *process) doubtMisses(maker *process, modelled map[string]bool) {
	made := maker.disk.newNames
	for _, name := range slices.Sorted(maps.Keys(p.disk.misses)) {
		alike := slices.IndexFunc(made, func(n newName) bool { return strings.Contains("/"+name+"/", "/"+path.Base(n.name)+"/") })
		for _, l := range p.disk.misses[name] {
			if !modelled[name] && !modelled[path.Dir(name)] && (l.follows && made[0].time <= l.time || alike >= 0 && made[alike].time <= l.time) {
				p.doubt(l.seq, otherPaths, mayBeMadeInRerun)
				break
			}
		}
	}
}

// doubtListingsWithout lists p's listings that lack a name which another process had made only in the rerun, in what may be that folder.
func (p *process) doubtListingsWithout(maker *process, inodes folderInodes) {
	if maker.Process.Name == p.Process.Name {
		return
	}
	for _, folder := range slices.Sorted(maps.Keys(p.disk.listings)) {
		i := slices.IndexFunc(maker.disk.newNames, func(n newName) bool {
			inside := maker.disk.files[path.Dir(n.name)].known() // a new folder, which is in the list itself
			return !inside && inodes.mayJoin(p, folder, &difference{owner: maker, folder: path.Dir(n.name)})
		})
		for _, l := range p.disk.listings[folder] {
			if i >= 0 && maker.disk.newNames[i].time <= l.time {
				p.doubt(l.seq, otherPaths, mayLackNewName)
				break
			}
		}
	}
}

// doubtListedSockets lists p's listings that show the name of a socket which only the live run had made.
func (p *process) doubtListedSockets(sockets []newName) {
	if len(sockets) == 0 {
		return
	}
	for _, folder := range slices.Sorted(maps.Keys(p.disk.listings)) {
		for _, l := range p.disk.listings[folder] {
			_, names, _ := recordedEntries(l.listing)
			if slices.ContainsFunc(sockets, func(s newName) bool {
				return slices.Contains(names, path.Base(s.name)) && s.time <= l.listing.Listings[0].Time
			}) {
				p.doubt(l.seq, folder, socketMadeLive)
				break
			}
		}
	}
}
