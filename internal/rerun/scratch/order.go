package scratch

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A race in a store is often narrower than a restart moves a request, or than a build's extra statement does. So if two requests
// of the story both read before either wrote, then after a deploy each write waits until its rival has come to a write too.
// That needs no statement to be the same in both builds. Writes that came far apart are left alone: to hold one back would make a race
// that the new build would not have met.

const closeRace = 50_000 // µs between two writes, within which a restart may decide their order

// The least and the most that a write may have to wait, in µs. Its rival may never write, as when the new build makes it wait for a lock.
const minWriteTimeout, maxWriteTimeout = 100_000, 1_000_000

// An order holds back those writes in one copy.
type order struct {
	story        string   // or ""
	subjects     []string // that the recorded race wrote
	began        int64    // its first read
	writeTimeout int64    // 0 if there is no race, or a write has timed out
	held         []heldRequest
}

// A heldRequest is the write that waits, or a later request of its connection.
type heldRequest struct {
	conn   *engine.Conn
	since  int64
	submit func()
}

// newOrder takes the recorded requests in the order that they took effect.
func newOrder(story string, recorded []*engine.Request) order {
	o := order{story: story}
	recorded = slices.DeleteFunc(recorded, func(r *engine.Request) bool { return !o.isOfStory(r) })
	var reads []*engine.Request // since the last write
	for i, r := range recorded {
		if len(r.Changes) == 0 {
			reads = append(reads, r)
			continue
		}
		reads = slices.DeleteFunc(reads, func(read *engine.Request) bool { return r.Sent-read.Sent > 2*maxWriteTimeout })
		if hasRivals(reads) {
			if rival := rivalOf(r, recorded[i+1:]); rival != nil {
				o.subjects, o.began, o.writeTimeout = r.Changes, reads[0].Sent, min(minWriteTimeout+rival.Finished-reads[0].Sent, maxWriteTimeout)
			}
			break
		}
		reads = nil
	}
	return o
}

// rivalOf returns a write to the same subject that closely follows one, or nil. It prefers one of another connection.
func rivalOf(write *engine.Request, later []*engine.Request) (rival *engine.Request) {
	for _, r := range later {
		isRival := r.Sent-write.Finished <= closeRace && slices.ContainsFunc(r.Changes, func(subject string) bool { return slices.Contains(write.Changes, subject) })
		if isRival && (rival == nil || rival.Conn == write.Conn && r.Conn != write.Conn) {
			rival = r
		}
	}
	return rival
}

// RaceCondition is what a verdict rests on once a write has been held back.
const RaceCondition = "the story's two writes, which came within 50 ms of each other, would race after the restart too"

// hasRivals reports whether some reads seem to be of two requests: they are on two connections, or two are the same.
func hasRivals(reads []*engine.Request) bool {
	for i, r := range reads {
		if slices.ContainsFunc(reads[:i], func(other *engine.Request) bool { return other.Conn != r.Conn || bytes.Equal(other.Bytes, r.Bytes) }) {
			return true
		}
	}
	return false
}

func (o *order) isOfStory(r *engine.Request) bool {
	holds := func(value string) bool { return strings.Contains(value, o.story) }
	return o.story != "" && r.IsAboutData() && (bytes.Contains(r.Bytes, []byte(o.story)) || slices.ContainsFunc(r.Values, holds))
}

// inEffectOrder returns the plan's requests as its rehearsal made them.
func (p *plan) inEffectOrder() []*engine.Request {
	return slices.SortedStableFunc(slices.Values(p.requests), func(a, b *engine.Request) int {
		return cmp.Or(cmp.Compare(p.steps[a].point, p.steps[b].point), cmp.Compare(p.steps[a].rank, p.steps[b].rank))
	})
}

// admit submits a request, now or later. If it reports false, the caller must call giveUp once writeTimeout has passed.
func (o *order) admit(r *engine.Request, now int64, submit func()) bool {
	contested := func(subject string) bool { return slices.Contains(o.subjects, subject) }
	races := o.writeTimeout > 0 && now > o.began-minWriteTimeout && o.isOfStory(r) && slices.ContainsFunc(r.Changes, contested)
	if len(o.held) == 0 && races || len(o.held) > 0 && o.held[0].conn == r.Conn {
		o.held = append(o.held, heldRequest{r.Conn, now, submit})
		return false
	}
	if races {
		o.release()
	}
	submit()
	return true
}

// giveUp ends all waiting, if a write has waited for long enough.
func (o *order) giveUp(now int64) {
	if len(o.held) > 0 && now >= o.held[0].since+o.writeTimeout {
		o.writeTimeout = 0
		o.release()
	}
}

func (o *order) release() {
	held := o.held
	o.held = nil
	for _, h := range held {
		h.submit()
	}
}
