package baseline

import (
	"slices"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
)

// WritesToServers returns the events, in order, at which the life wrote to a connection that it had made to the outside, or that a
// proxy had made to it. It leaves out those of requests that begin well after a time.
func (l *Life) WritesToServers(until int64) (events []uint64) {
	proxied := map[*Opening]bool{}
	for _, o := range l.Openings {
		proxied[o] = o.HTTP1 && slices.ContainsFunc(o.Requests, func(r Request) bool { return r.Sender.Process != 0 })
	}
	for _, x := range l.Asks {
		for _, ask := range x.Asks {
			if (x.Opening.Dialled() || proxied[x.Opening]) && x.Asks[0].Time <= until+margin {
				events = append(events, ask.Seq)
			}
		}
	}
	slices.Sort(events)
	return events
}

// Heard returns the bytes that the outside peer said in an exchange, as far as they were kept.
func (x *Exchange) Heard() (b []byte) {
	for _, in := range x.Answers {
		b = append(b, in.Payload...)
	}
	return b
}

// A Transcript is all that passed on a connection.
type Transcript struct {
	Read, Written []Chunk
	Fields        []string // the names and values of the headers that were written, in plain
	FieldsRead    []string // and of those that were read
	Decrypted     []Chunk  // of an outside client's TLS records; each has the number of the event before it
}

// A Chunk is one read or write.
type Chunk struct {
	Seq   uint64
	Time  int64
	Bytes []byte
}

// MayBeRelayed returns the HTTP/2 connections with the outside that a link joins to another recorded process, and the others to the same addresses.
func MayBeRelayed(lives []*Life) (all []*Opening) {
	sends, addresses := map[links.Link]bool{}, map[string]bool{}
	each := func(visit func(*Opening)) {
		for _, l := range lives {
			for _, o := range l.Openings {
				if o.Outside() && o.Type == abi.Stream && !o.Refused && !o.HTTP1 && o.Conn != 0 {
					visit(o)
				}
			}
		}
	}
	each(func(o *Opening) {
		linked := false
		for _, r := range o.Requests {
			if r.Sender.Process != 0 {
				linked, sends[links.Link{Process: r.Sender.Process, Seq: r.Sender.Seq}] = true, true
			}
		}
		if linked {
			all = append(all, o)
		}
	})
	each(func(o *Opening) {
		if o.Dialled() && slices.ContainsFunc(o.Requests, func(r Request) bool { return sends[links.Link{Process: o.Life.Process.ID, Seq: r.Seq}] }) {
			addresses[Address(o.Remote)] = true
		}
	})
	each(func(o *Opening) {
		if o.Dialled() && addresses[Address(o.Remote)] {
			all = append(all, o)
		}
	})
	return all
}
