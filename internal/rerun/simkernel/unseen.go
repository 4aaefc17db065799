package simkernel

import (
	"net/http"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/httpwire"
)

// A base backup lacks the settings that were changed after it, or given on the server's command line, and the declaration of a proxy
// need not speak of its rate. Such a limit shows only as a failure, which may be the very symptom that a run lacks.
// Invariant: a run reports each limit of that kind which it may have met, so that a control can impose it.

// Unseen are limits that neither the recording nor the operator rules out.
type Unseen struct {
	// Timeouts says that a store was made to wait for a lock, or for the rest of a transaction, for longer than it is known to.
	Timeouts bool
	Refusals []Refusal
	// Overdue, in a control, is a request that its proxy gives up on. It then tries again if Retries is set, and otherwise answers 504.
	Overdue Overdue
	Retries bool
	// Ways, in a control, has the way that each choice takes, if that is not its first.
	Ways map[ChoiceID]int
	// MovedTo, in a control, says which other replica gets each request of the story that has changed places with another, counting from 1.
	MovedTo int
}

// A Refusal is that of the first request which a proxy is sent from a time on.
type Refusal struct {
	Proxy string // its address
	From  int64
}

// An Overdue request is one of HTTP/1 that a proxy has passed on, and may give up on from a time.
type Overdue struct {
	Client, Server format.ProcessID
	Write          uint64 // the client's
	From           int64
}

// scheduleGiveUp imposes Unseen.Overdue.
func (w *World) scheduleGiveUp() {
	o := w.Imposed.Overdue
	for _, p := range w.processes {
		if o.From == 0 || p.Process.ID != o.Client {
			continue
		}
		w.add(deferredOp{o.From, p.index, 0, func() {
			for _, d := range p.descriptors {
				if s, _ := d.(*socket); s != nil && s.talk != nil && s.talk.awaited != nil && s.talk.write == o.Write {
					w.outcome.GaveUp = s.talk.giveUp(o.From)
					return
				}
			}
		}})
	}
}

// giveUp has the proxy hang up on the server that the client waits for, and reports whether it could. It runs between waves.
func (t *talk) giveUp(now int64) bool {
	f, w := t.awaited, t.socket.owner.world
	if f.over || len(f.reply) > 0 {
		return false
	}
	f.client, t.awaited, t.askedAt = nil, nil, 0
	f.socket.receive(&frame{at: now + nearby, end: true})
	w.wake(f.socket.owner)
	if !w.Imposed.Retries {
		t.ticket.release()
		t.relayBytes((&httpwire.Message{Status: "504 Gateway Timeout", Header: http.Header{}}).AsRelayed().Bytes(), f.like, now)
		return true
	}
	if t.awaited = w.launch(f.like.server.Opening, t.passed, nil, now+nearby); t.awaited != nil {
		t.awaited.client, t.awaited.like = t, f.like
	}
	return t.awaited != nil
}
