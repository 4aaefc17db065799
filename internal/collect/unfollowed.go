package collect

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

const (
	// mostUnfollowed bounds the list in a summary. One busy sender is enough to mark the time.
	mostUnfollowed = 32
	// longestUnfollowed bounds how far beyond its reader's hole a write is reported, in µs. A tag may be
	// forged, and can then cost this much sealed time. A clock that is further out is caught by its own host.
	longestUnfollowed = 600_000_000
)

// noteUnfollowed notes the far write in a process's ring, if it is new. It must come before m.Wary is updated.
func (f *flush) noteUnfollowed(m *mark, v view) {
	if v.Far == m.Far {
		return
	}
	m.Far = v.Far
	next := format.Unfollowed{Sender: format.ProcessID(v.Far.Process), Seq: v.Far.Seq, From: max(v.Wary, f.saved.Promised+1), Stamp: v.Far.Time}
	if next.Stamp < next.From || next.Stamp-next.From > longestUnfollowed {
		return
	}
	sameHole := m.Wary >= v.Wary-f.dir.MaxAhead()*abi.LongestWait
	for i, u := range slices.Backward(f.unfollowed) {
		if u.Sender == next.Sender && sameHole {
			f.unfollowed[i].Seq, f.unfollowed[i].Stamp = max(u.Seq, next.Seq), max(u.Stamp, next.Stamp)
			return
		}
	}
	if len(f.unfollowed) < mostUnfollowed {
		f.unfollowed = append(f.unfollowed, next)
	}
}

// unpassed returns a copy of the writes that no promise has passed.
func unpassed(writes []format.Unfollowed, promised int64) []format.Unfollowed {
	return slices.DeleteFunc(slices.Clone(writes), func(u format.Unfollowed) bool { return u.Stamp <= promised })
}
