package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/shim/abi"
)

// A flight is one HTTP/1 request that the model brings to a recorded server on a connection of its own, and the reply.
type flight struct {
	socket  *socket // the server's end
	method  string
	reply   []byte
	over    bool
	passed  int   // how much of the reply a proxy has passed on before its end
	begunAt int64 // when its first bytes were written
	encrypted

	// For a request that came through a proxy: the client's connection, or nil if that is not to be told, and the recorded hop that it is like.
	client *talk
	like   *hop
	// told, if set, is given the reply, or nil if there will be none. It runs between waves.
	told func(reply *httpwire.Message, now int64)
}

// connect makes a new connection from the outside to a recorded listener, or to the one that accepted a recorded connection,
// and returns the server's end. It returns nil if nothing listens there now. It must be called between waves.
func (w *World) connect(like *baseline.Opening, first []byte, at int64) *socket {
	address := like.Local
	if l := listenerOf(like); len(address) == 0 && l != nil {
		address = l.Local
	}
	listener, _ := w.network.sockets[like].find(address, abi.Listening)
	if listener == nil {
		return nil
	}
	return w.connectTo(listener, address, like.Remote, first, at)
}

// connectTo is connect for an open listener, and the two addresses of the new connection.
func (w *World) connectTo(listener *socket, local, remote, first []byte, at int64) *socket {
	w.launched++
	s := &socket{owner: listener.owner, kind: abi.Stream, family: listener.family, local: local, remote: remote, conn: uint64(listener.owner.Salt) + w.launched}
	s.talk = &talk{socket: s, script: &baseline.Opening{}}
	s.inbox = []*frame{{at: at, bytes: first, epoch: -1}}
	listener.addToBacklog(call{at, s}, false)
	w.wake(s.owner)
	return s
}

// launch is connect for one request. The place is that of the recorded request that it stands for, or nil.
func (w *World) launch(like *baseline.Opening, request []byte, place *baseline.Place, at int64) *flight {
	s := w.connect(like, request, at)
	if s == nil {
		return nil
	}
	s.place, s.talk.flight = place, &flight{socket: s, method: httpwire.Method(request)}
	return s.talk.flight
}

// wake lowers the floor for a process that a deferred operation of another's has given something to do.
func (w *World) wake(p *process) { w.floor = min(w.floor, w.agenda[p.index].due) }

// hear takes a write of the server's.
func (f *flight) hear(b []byte, now int64) {
	if f.session == nil {
		f.hearPlain(b, now)
		return
	}
	b = slices.Clone(b)
	f.socket.owner.deferredOp(now, func() { f.hearRecords(b, now) })
}

func (f *flight) hearPlain(b []byte, now int64) {
	f.reply, f.begunAt = append(f.reply, b...), cmp.Or(f.begunAt, now)
	switch soFar := f.reply; {
	case f.over:
	case httpwire.IsWholeReply(soFar, f.method):
		reply, _ := httpwire.ParseReply(soFar, f.method, false)
		f.finish(reply, now)
		f.socket.receive(&frame{at: now + nearby, end: true})
	case f.session == nil: // otherwise no proxy waits for it
		f.socket.owner.deferredOp(now, func() { f.relayPart(soFar, now) })
	}
}

// hearEnd notes that the server has closed the connection.
func (f *flight) hearEnd() {
	if !f.over && f.socket.owner.world.changed {
		reply, _ := httpwire.ParseReply(f.reply, f.method, true)
		f.finish(reply, f.socket.owner.last.Time)
	}
}

// finish takes the whole reply, or nil if there will be none.
func (f *flight) finish(reply *httpwire.Message, now int64) {
	f.over = true
	if f.session != nil && f.told == nil { // no proxy waits for it
		return
	}
	f.socket.owner.deferredOp(now, func() {
		if f.told != nil {
			f.told(reply, now)
		} else if f.passed > 0 {
			f.relayRest(reply != nil, now)
		} else if f.client != nil {
			f.client.relayReply(reply, f.like, now)
		}
	})
}
