package simkernel

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// The recording shows a file or a folder only when a process looked at it, and another program may have changed it in between.
// So a recorded answer holds at another time only if the answers on both sides of that time agree.

const (
	changedBetween = "it was as the nearest recorded look at it found it, though something else changed it at about that time"
	unseenThen     = "it was as the recording found it at another time, and no other look shows that nothing had changed it"
)

// doubtVersion lists the recorded answer to a call on a name, unless those around a time agree, or differ for a reason that the process's own log shows.
func (p *process) doubtVersion(name string, recorded *abi.Record, now int64) {
	if f := p.disk.files[name]; f != nil && f.touched || max(recorded.Time-now, now-recorded.Time) <= modelError {
		return
	}
	all := p.AnswersUpTo(recorded.Op, recorded.Digest, math.MaxUint64)
	next := sort.Search(len(all), func(i int) bool { return all[i].Time >= now })
	if next == 0 || next == len(all) {
		p.doubtLastLook(name, recorded, now)
		return
	}
	before, after := &all[next-1], &all[next]
	if isUnseen(name, before.Time, now, after.Time) && !p.foundAlike(before, after) && !p.mayHaveChanged(name, before, after) {
		p.assume(name, changedBetween)
	}
}

// doubtLastLook is doubtVersion for a time with recorded looks on only one side. An open for writing asks nothing of what the file holds.
func (p *process) doubtLastLook(name string, recorded *abi.Record, now int64) {
	if o := p.opened[recorded.Seq]; baseline.IsOpen(recorded.Op) && o != nil && o.Written {
		return
	}
	if stores.Move(recorded.Time, now, p.Tempo.Stalled(min(recorded.Time, now), max(recorded.Time, now))) > modelError {
		p.doubt(p.seq, name, unseenThen).Remedy = "pull a window in which the process looks at it again, or apply the change live"
	}
}

// isUnseen reports whether a time is too far from two looks at a name for either to say how it was then.
func isUnseen(name string, before, now, after int64) bool {
	near := int64(modelError)
	if ofTheKernel(name) { // its counters differ at every look, and change gradually
		near = max(min(longWait, (after-before)/4), near)
	}
	return min(now-before, after-now) > near
}

// foundAlike reports whether two recorded answers to one call on a name found the same.
func (p *process) foundAlike(a, b *abi.Record) bool {
	if a.Result < 0 || b.Result < 0 {
		return a.Result == b.Result
	}
	if baseline.IsOpen(a.Op) {
		return holdAlike(p.opened[a.Seq], p.opened[b.Seq])
	}
	first, _, _ := abi.NextPiece(a.Data)
	second, _, _ := abi.NextPiece(b.Data)
	return describeAlike(first, second)
}

// describeAlike reports whether two struct stats show no change of a file's identity, mode, size or contents. Either may be missing.
func describeAlike(a, b []byte) bool {
	same := func(at, size int) bool { return bytes.Equal(a[at:at+size], b[at:at+size]) }
	return len(a) < statSize || len(b) < statSize || same(inodeAt, 8) && same(modeAt, 4) && (identity(a) == 0 || same(sizeAt, 8) && same(modifiedAt, 16))
}

// holdAlike reports whether nothing that was seen through two openings tells them apart.
func holdAlike(a, b *baseline.Opening) bool {
	if a == nil || b == nil {
		return false
	}
	_, first, wasListed := recordedEntries(a)
	_, second, isListed := recordedEntries(b)
	return a.File == b.File && (a.File == 0 || a.Size == b.Size) && describeAlike(a.Stat, b.Stat) && a.Known.Agrees(&b.Known) &&
		(!wasListed || !isListed || slices.Equal(first, second))
}

// mayHaveChanged reports whether the process itself changed a name or its file between two recorded answers. See rewritten.go for that.
func (p *process) mayHaveChanged(name string, before, after *abi.Record) bool {
	between := func(changes []baseline.Change) bool { return len(changes) > 0 && changes[0].Seq < after.Seq }
	if between(p.FileChanges(recordedFile(before), before.Seq+1)) || between(p.FileChanges(recordedFile(after), before.Seq+1)) {
		return true
	}
	if p.PathsKnown {
		return !p.unchangedLive(name, after.Seq) || p.changesNamesIn(name)
	}
	return p.renamedLive(before.Seq, after.Seq) && after.Result < 0
}

// borrowBytes gives h the nearest recorded opening of the same unchanged file that read at an offset, if its own did not.
func (h *handle) borrowBytes(at int64) {
	p, own := h.owner, h.recorded
	reads := func(o *baseline.Opening) bool {
		b, _ := o.Known.Read(at, 1)
		return b != nil || o.KnownSize >= 0 && at >= o.KnownSize
	}
	if own.FileID() == 0 || h.touched || reads(own) || len(p.FileChanges(own.File, 0)) > 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(p.Openings), func(o *baseline.Opening) bool {
		return o.File != own.File || o.Written || !reads(o) || !holdAlike(o, own)
	})
	if len(others) > 0 {
		h.recorded = baseline.Nearest(others, p.last.Time, func(o *baseline.Opening) int64 { return o.OpenedAt })
	}
}
