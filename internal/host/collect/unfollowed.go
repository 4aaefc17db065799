package collect

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// maxUnfollowed bounds the list in a summary. One busy sender is enough to mark the time.
const maxUnfollowed = 32

// noteUnfollowed notes the far write in a process's ring, if it is new. It must come before m.Wary is updated.
func (f *flush) noteUnfollowed(m *mark, v view) {
	if v.Far == m.Far {
		return
	}
	m.Far = v.Far
	next := format.Unfollowed{Sender: format.ProcessID(v.Far.Process), Seq: v.Far.Seq, From: max(v.Wary, f.saved.Promised+1), Stamp: v.Far.Time}
	if next.Stamp < next.From {
		return
	}
	sameHole := m.Wary >= v.Wary-f.dir.MaxAhead()*abi.LongestWait
	for i, u := range slices.Backward(f.unfollowed) {
		if u.Sender == next.Sender && sameHole {
			f.unfollowed[i].Seq, f.unfollowed[i].Stamp = max(u.Seq, next.Seq), max(u.Stamp, next.Stamp)
			return
		}
	}
	// The furthest is dropped, or a few forged tags could fill the list for years.
	if f.unfollowed = append(f.unfollowed, next); len(f.unfollowed) > maxUnfollowed {
		furthest := slices.MaxFunc(f.unfollowed, func(a, b format.Unfollowed) int { return cmp.Compare(a.Stamp, b.Stamp) })
		i := slices.Index(f.unfollowed, furthest)
		f.unfollowed = slices.Delete(f.unfollowed, i, i+1)
	}
}

// unpassed returns a copy of the writes that no promise has passed.
func unpassed(writes []format.Unfollowed, promised int64) []format.Unfollowed {
	return slices.DeleteFunc(slices.Clone(writes), func(u format.Unfollowed) bool { return u.Stamp <= promised })
}
