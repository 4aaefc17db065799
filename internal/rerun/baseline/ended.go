package baseline

import "reprise.dev/reprise/internal/shim/abi"

// A stream's tags end when either process makes it blocking, or lets another process use it. No log then says which
// writes the later bytes were. A rerun carries the tagged writes, and takes later reads from the log while both ends are in step.

// A tagging is how far the tags of one end's reads, or of its writes, go.
type tagging struct {
	began bool
	last  uint64   // the last event that has one; 0 if that is before the checkpoint
	named uint64   // the write that it names, if it is a read
	gaps  []uint64 // each such last event that was followed by bytes with none

	blocked bool // some write was a blocking one
}

func (t *tagging) note(r *abi.Record) {
	t.blocked = t.blocked || r.Result > 0 && isBlockingWrite(r)
	switch {
	case r.Result <= 0:
	case r.Flags&abi.Tagged != 0:
		t.began, t.last, t.named = true, r.Seq, r.Sent
	case r.Flags&abi.Unlinked == 0 && (t.began || isBlockingWrite(r)) && !t.ended():
		t.gaps = append(t.gaps, t.last)
	}
}

// isBlockingWrite reports whether a worker thread made a write, which then has no tag even if it is the stream's first.
func isBlockingWrite(r *abi.Record) bool { return r.Kind == abi.Syscall && IsWrite(r.Op) }

func (t *tagging) ended() bool { return len(t.gaps) > 0 && t.gaps[len(t.gaps)-1] == t.last }

// lastTagged returns the write after which the tags of what o reads end, if they end in the logs.
// Tags that come after a gap count only if o read one: in a derived window, all simulated writes have them.
func (o *Opening) lastTagged() (write uint64, ends bool) {
	if o == nil || o.Type != abi.Stream || o.Peer == nil {
		return 0, false
	}
	writes := &o.Peer.writes
	for _, gap := range writes.gaps {
		if max(gap, o.Peer.Wrote) >= o.reads.named {
			return gap, true
		}
	}
	return writes.last, o.reads.ended()
}

// ReadAfterTags reports whether r is a read of o's that took bytes after their tags had ended.
func (o *Opening) ReadAfterTags(r *abi.Record) bool {
	if !IsRead(r.Op) || r.Result <= 0 || r.Flags&abi.Tagged != 0 {
		return false
	}
	last, ends := o.lastTagged()
	// A reader that has not heard that the tags have ended takes them for lost.
	return ends && r.Seq > o.reads.last && (r.Flags&abi.Unlinked == 0 || o.Peer.writes.blocked && o.reads.named >= last)
}

// TagsEndAfter reports whether a write of o's is the last that has a tag, and is followed by bytes that have none.
// Write 0 stands for those before the checkpoint.
func (o *Opening) TagsEndAfter(write uint64) bool {
	if o == nil {
		return false
	}
	last, ends := o.Peer.lastTagged()
	return ends && last == write
}
