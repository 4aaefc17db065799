package simkernel

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// The recording shows a file as the live run left it at each moment. After a process has left its log, that
// includes changes which the rerun makes later, or never. The functions here keep those out of an answer, or list it.

const (
	takenAsBefore = "it was taken as it was last seen before the live run changed it, which the rerun had not done"
	changedLive   = "it was as in the recording, though the live run had changed it by then in a way that the rerun had not"
	namedLive     = "it was found, or not, as in the recording, though the live run had renamed or removed files that the rerun had not"
)

// recordedFile is the identity of the regular file that a recorded open or stat found, or 0.
func recordedFile(r *abi.Record) abi.FileID {
	if baseline.IsOpen(r.Op) {
		return abi.FileID(r.Offset)
	}
	stat, _, _ := abi.NextPiece(r.Data)
	return identity(stat)
}

// liveChange returns the first event after p left its log, and before another, at which the live run changed a file in a way
// that the scratch layer does not account for. It returns 0 if there is none. The digest is that of the question being answered.
func (p *process) liveChange(f *file, id abi.FileID, before uint64, digest uint32) uint64 {
	for _, c := range p.FileChanges(id, p.leftAt) {
		switch {
		case c.Seq >= before:
			return 0
		case c.Digest != 0 && (c.Digest == digest || p.disk.made[c.Digest]):
		case f != nil && f.size >= 0 && c.Keeps >= f.under: // the recording's bytes show only below this
		default:
			return c.Seq
		}
	}
	return 0
}

// renamedLive reports whether, between two events, the live run changed a name that the rerun has not.
func (p *process) renamedLive(after, before uint64) bool {
	for _, c := range p.NameChanges(max(after, p.leftAt)) {
		if c.Seq >= before || !p.disk.made[c.Digest] {
			return c.Seq < before
		}
	}
	return false
}

// listedWithLiveChanges reports whether, by a recorded listing, the live run may have made or removed files that the rerun has not.
func (p *process) listedWithLiveChanges(listing uint64) bool {
	return p.renamedLive(0, listing) || slices.ContainsFunc(p.Openings, func(o *baseline.Opening) bool {
		return o.File != 0 && o.Size == 0 && o.Opened >= p.leftAt && o.Opened < listing && !p.disk.made[o.OpenDigest]
	})
}

// changedLiveBy reports whether the live run changed a file after p left its log, and by a time.
func (p *process) changedLiveBy(id abi.FileID, time int64) bool {
	for _, c := range p.FileChanges(id, p.leftAt) {
		if c.Digest == 0 || !p.disk.made[c.Digest] {
			return c.Time <= time
		}
	}
	return false
}

// withoutLiveChanges takes the recorded answer to a call on a path, and returns one from before the live run changed that file.
func (p *process) withoutLiveChanges(q *Question, name string, recorded abi.Record) abi.Record {
	f, flags := p.disk.files[name], uint64(0)
	if q.Op == kernel.SysOpenat {
		flags = q.Args[2]
	}
	if f.known() || f != nil && f.gone || ofTheKernel(name) || flags&unix.O_TRUNC != 0 || flags&unix.O_EXCL != 0 && recorded.Result >= 0 {
		return recorded
	}
	if undone, ok := p.undoLiveName(q, name, recorded); ok {
		return undone
	}
	if held := p.disk.held[recordedFile(&recorded)]; held != nil && held.touched {
		f = held
	}
	answer := recorded
	for {
		changed := p.liveChange(f, recordedFile(&answer), answer.Seq, q.Digest)
		if changed == 0 {
			break
		}
		earlier := p.AnswersUpTo(answer.Op, answer.Digest, changed)
		if len(earlier) == 0 || f != nil && f.touched {
			p.assume(name, changedLive)
			return recorded
		}
		answer = earlier[len(earlier)-1]
	}
	if answer.Seq != recorded.Seq && (answer.Seq < p.leftAt || recordedFile(&answer) != recordedFile(&recorded)) {
		p.assume(name, takenAsBefore)
	}

	// Find when the name came to be as this answer has it.
	answers := p.AnswersUpTo(answer.Op, answer.Digest, answer.Seq)
	first, after := len(answers)-1, uint64(0)
	for first > 0 && answers[first].Seq > p.leftAt && after == 0 {
		if previous := &answers[first-1]; min(previous.Result, 0) == min(answer.Result, 0) && recordedFile(previous) == recordedFile(&answer) {
			first--
		} else {
			after = previous.Seq
		}
	}
	altered := after != 0 // it may be a link to a name that was made, replaced or removed
	if p.renamedLive(after, answers[first].Seq) && (altered || !p.unchangedLive(name, answer.Seq)) {
		p.assume(name, namedLive)
	}
	return answer
}

// doubtRecordedBytes lists a read from the recording, if the live run changed the file through another descriptor while this one was open.
func (h *handle) doubtRecordedBytes() {
	o := h.recorded
	if o.Varies {
		h.owner.assume(h.name, "it was read as the recording last found it, though something else had changed it while it was open")
	}
	if h.owner.liveChange(h.file, o.File, o.Closed, o.OpenDigest) != 0 {
		h.owner.assume(h.name, changedLive)
	}
}

// doubtEnd lists an end of file, if someone else made the file longer while the recording was reading it.
func (h *handle) doubtEnd(at int64) {
	if h.recorded == nil || h.touched || len(h.owner.FileChanges(h.recorded.File, h.owner.leftAt)) > 0 {
		return
	}
	if more, _ := h.recorded.Known.Read(at, 1); more != nil {
		h.owner.assume(h.name, "it was taken to end there, though something else added to it in the recording")
	}
}

// A lookup is a call on a path.
type lookup struct {
	seq   uint64
	time  int64
	found bool

	follows bool // it would have followed a symbolic link at the end of its path

	listing *baseline.Opening // if it lists a folder: the recorded one that it was answered from, or nil
}

// noteLookup keeps a recorded answer about a name, if it is the first that fails or differs from the last.
func (p *process) noteLookup(q *Question, r *abi.Record) {
	name, found := p.pathOf(q, 0, 0), r.Result != failure(unix.ENOENT)
	earlier := p.disk.missing[name]
	if wasFound := len(earlier) == 0 || earlier[len(earlier)-1].found; found != wasFound && !ofTheKernel(name) {
		p.disk.missing[name] = append(earlier, lookup{seq: p.seq, time: r.Time, found: found, follows: followsLink(q)})
	}
}

// doubtMissingFiles lists the names that p found gone, if another process of its host had left its log and may have removed them live.
// Which name a recorded call removed is known only if the rerun has made that call too.
func (p *process) doubtMissingFiles() {
	for _, other := range p.world.processes {
		if !other.leftLog || other.Process.Host != p.Process.Host || other.Process.Name == p.Process.Name {
			continue
		}
		changes := other.NameChanges(other.leftAt)
		if len(changes) == 0 {
			continue
		}
		unmade := slices.IndexFunc(changes, func(c baseline.Change) bool { return !other.disk.made[c.Digest] })
		for _, name := range slices.Sorted(maps.Keys(p.disk.missing)) {
			first := unmade
			if theirs := other.disk.files[name]; theirs != nil && theirs.touched {
				first = 0
			} else if !other.mayHaveChangedLive(name) {
				continue
			}
			for _, l := range p.disk.missing[name] {
				if first >= 0 && !l.found && l.time >= changes[first].Time {
					p.doubt(l.seq, name, "it was missing as in the recording, where another process had renamed or removed files")
				}
			}
		}
	}
}
