package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A proxy may limit how many requests it has under way at a server, and queue the rest. The recording shows only that any
// limit is no less than the most that it had. A rerun takes there to be none, and an alternative run takes it to be just that.

const passedAtOnce = "it was taken to pass on more requests at once than it ever did in the recording, and to queue none"

// A queue is a proxy's requests for one server.
type queue struct {
	shown    int // the most that the recording has under way
	underWay int
	waiting  []*ticket
}

// A ticket is one request's place in a queue, until it is answered or given up.
type ticket struct {
	queue *queue
	pass  func(now int64) // nil once the request is under way
}

func (x *proxy) queueFor(server *baseline.Opening) *queue {
	if x.queues == nil {
		x.queues = map[string]*queue{}
		x.measureLoad()
	}
	name := server.Life.Process.Name
	if x.queues[name] == nil {
		x.queues[name] = &queue{shown: 1}
	}
	return x.queues[name]
}

// measureLoad finds how many requests the recording has under way at each server. One that is never answered shows nothing.
func (x *proxy) measureLoad() {
	type stay struct {
		queue    *queue
		from, to int64
	}
	var stays []stay
	for _, h := range x.hops {
		if h.reply != nil {
			stays = append(stays, stay{x.queueFor(h.server.Opening), h.server.Answers[0].Time, h.reply.Asks[len(h.reply.Asks)-1].Time})
		}
	}
	for _, c := range x.calls {
		if replied := of(c.server.written, c.server.id); len(replied) > 0 {
			stays = append(stays, stay{x.queueFor(c.server.talk.script), c.passed.time, replied[len(replied)-1].time})
		}
	}
	slices.SortStableFunc(stays, func(a, b stay) int { return cmp.Compare(a.from, b.from) })
	ends := map[*queue][]int64{}
	for _, s := range stays {
		ends[s.queue] = append(slices.DeleteFunc(ends[s.queue], func(end int64) bool { return end <= s.from }), s.to)
		s.queue.shown = max(s.queue.shown, len(ends[s.queue]))
	}
}

// occupy gives a ticket to a request that is under way already.
func (q *queue) occupy(t *ticket) {
	*t = ticket{queue: q}
	q.underWay++
}

// admit passes on a request that a client has written, at once or in its turn. It runs between waves.
func (q *queue) admit(t *ticket, client *talk, write *abi.Record, pass func(now int64)) {
	if p := client.socket.owner; q.underWay >= q.shown {
		p.list(write.Seq, client.with.address, passedAtOnce)
		if p.varies = true; p.world.Alternative {
			*t = ticket{q, pass}
			q.waiting = append(q.waiting, t)
			return
		}
	}
	q.occupy(t)
	pass(write.Time)
}

// release gives up the ticket, if it is held, and passes on the next request. It runs between waves.
func (t *ticket) release(now int64) {
	q, waited := t.queue, t.pass != nil
	*t = ticket{}
	switch {
	case q == nil:
		return
	case waited:
		q.waiting = slices.DeleteFunc(q.waiting, func(other *ticket) bool { return other == t })
	default:
		q.underWay--
	}
	for len(q.waiting) > 0 && q.underWay < q.shown {
		next, pass := q.waiting[0], q.waiting[0].pass
		q.waiting = q.waiting[1:]
		q.occupy(next)
		pass(now)
	}
}
