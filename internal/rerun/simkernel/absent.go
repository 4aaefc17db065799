package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A recorded process that is missing, or at the messages level, cannot be rerun. It is played like any outside peer, from what its
// peers read. That is right for as long as they send it what they sent it, when they did.

const exactTime = "rerun a time in which every process is exact: `reprise windows` lists them"

// isWithAbsentPeer reports whether the other end is a recorded process that is not rerun.
func (t *talk) isWithAbsentPeer() bool {
	w, o := t.socket.owner.world, t.script
	if t.with != nil && len(t.with.openings) > 0 && o.Life == nil {
		o = t.with.openings[0]
	}
	return len(w.Absent) > 0 && !t.socket.peerClosed && o.Traits&abi.IsTagged != 0 ||
		slices.ContainsFunc(o.Requests, func(r baseline.Request) bool {
			return slices.Contains(w.Absent, r.Sender.Process) && r.Sender.Process != 0
		})
}

// recordedWrite returns the script's write with a number from 1, or nil.
func (t *talk) recordedWrite(n int) *abi.Record {
	for _, x := range t.script.Exchanges {
		if n <= len(x.Asks) {
			return &x.Asks[n-1]
		}
		n -= len(x.Asks)
	}
	return nil
}

// noteStraying compares the latest write with the recorded one in its place.
func (t *talk) noteStraying(same func(*abi.Record) bool, now int64) {
	w := t.socket.owner.world
	if len(w.Absent) == 0 || t.strayed != 0 || !t.isWithAbsentPeer() {
		return
	}
	if recorded := t.recordedWrite(t.said); recorded == nil {
		t.strayed = now
	} else if !same(recorded) || max(now-recorded.Time, recorded.Time-now) > w.Tolerance {
		t.strayed = min(now, recorded.Time)
	}
	if t.strayed != 0 {
		t.doubtAbsentPeer()
	}
}

func (t *talk) nameAbsentPeer() string {
	names := t.socket.owner.world.AbsentNames
	name := names[format.ProcessID(t.script.Descriptor.Peer)]
	for _, r := range t.script.Requests {
		name = cmp.Or(name, names[r.Sender.Process])
	}
	for _, x := range t.script.Exchanges {
		for _, answer := range x.Answers {
			name = cmp.Or(name, names[format.ProcessID(answer.Peer)])
		}
	}
	if name == "" {
		return "one of its peers is not recorded exactly"
	}
	return "its peer " + name + " is not recorded exactly"
}

func (t *talk) doubtAbsentPeer() {
	p := t.socket.owner
	d := p.doubt(p.last.Seq, t.nameAbsentPeer(), "that was sent something else, or at another time, and went on as in the recording")
	if at := window.Time(t.strayed); d.Time.IsZero() || at.Before(d.Time) {
		d.Time = at
	}
	d.Remedy = exactTime
}

// doubtAbsentPeers lists the recorded writes to such peers that the rerun never made. All who talk to them may affect each other through them.
func (w *World) doubtAbsentPeers() {
	var peers []format.ProcessID
	w.eachTalk(func(t *talk) {
		p := t.socket.owner
		if len(w.Absent) == 0 || !t.isWithAbsentPeer() {
			return
		}
		peers = append(peers, p.Process.ID)
		if p.followed(t.script.Closed) || !p.leftLog || t.strayed != 0 {
			return
		}
		if next := t.recordedWrite(t.said + 1); next != nil && next.Time+w.Tolerance < w.until && !t.isReplaced() {
			t.strayed = next.Time
			t.doubtAbsentPeer()
		}
	})
	if len(peers) > 0 {
		w.outcome.Neighbours = append(w.outcome.Neighbours, slices.Compact(peers))
	}
}

// isReplaced reports whether a connection that the model made has taken over the talk's script.
func (t *talk) isReplaced() bool {
	return t.with != nil && slices.ContainsFunc(t.with.talks, func(other *talk) bool { return other != t && other.script == t.script })
}
