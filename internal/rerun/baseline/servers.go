package baseline

import "slices"

// WritesToServers returns the events, in order, at which the life wrote to a connection that it had made to the outside.
// It leaves out those of requests that begin well after a time.
func (l *Life) WritesToServers(until int64) (events []uint64) {
	for _, x := range l.Asks {
		for _, ask := range x.Asks {
			if x.Opening.Dialled() && x.Asks[0].Time <= until+margin {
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
