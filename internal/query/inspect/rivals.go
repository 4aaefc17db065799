package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// This file has what one process's own events show of the order of two deliveries: whether their connection
// fixed it, and whether the process asked for the second, or had answered the first.

// tooManyToPair reports whether a history has so many deliveries that Races tries each only against
// the nearest request and the nearest reply before it.
func tooManyToPair(history []Message) bool {
	pairs, earlier := 0, map[*window.Process]int{}
	for i := range history {
		if m := &history[i]; m.Kind == Deliver {
			pairs += earlier[m.Segment.Process]
			earlier[m.Segment.Process]++
		}
	}
	return pairs > threshold.Of.MostPairs
}

// An inbox is one process's deliveries so far in a history.
type inbox struct {
	deliveries []*Message
	requests   []*Message
	unanswered []*Message
	answers    map[*Message]*Message // the first to each request
	heads      map[uint64]*Message   // the deliveries that are not parts, by their numbers
}

func (b *inbox) deliver(m *Message, isAnswer bool) {
	b.deliveries = append(b.deliveries, m)
	if !m.Part {
		b.heads[m.ID.Seq] = m
	}
	if !isAnswer {
		b.requests, b.unanswered = append(b.requests, m), append(b.unanswered, m)
	}
}

// headOf returns the message that m is a later part of, or else m.
func (b *inbox) headOf(m *Message) *Message {
	if m.BegunAt == nil {
		return m
	}
	return cmp.Or(b.heads[m.BegunAt.Seq], m)
}

func (b *inbox) send(m *Message) {
	b.unanswered = slices.DeleteFunc(b.unanswered, func(request *Message) bool {
		if !sameConnection(request, m) || !IsRaw(&m.Record) && (!m.Reply || !sameStream(request, m)) {
			return false
		}
		b.answers[request] = m
		return true
	})
}

// rivals returns the deliveries that no connection kept ahead of m, the nearest first.
func (b *inbox) rivals(m *Message, nearestOnly bool) (found []*Message) {
	for _, e := range slices.Backward(b.deliveries) {
		if !inOneSequence(e, m) && (!nearestOnly || len(found) == 0 || len(found) == 1 && found[0].Reply != e.Reply) {
			found = append(found, e)
		}
	}
	return found
}

// hasAnswered reports whether the request that first belongs to has had an answer which the sender of second may have seen.
// A reply may belong to any request that was open when it came, so each of those must have.
func (b *inbox) hasAnswered(first, second *Message, firstIsAnswer bool) bool {
	seen := func(answer *Message) bool {
		return answer != nil && (answer.Outside && second.Outside || sameConnection(answer, second))
	}
	if !firstIsAnswer {
		return seen(b.answers[first])
	}
	some := false
	for _, request := range b.requests {
		answer := b.answers[request]
		wasOpen := request.ID.Seq < first.ID.Seq && (answer == nil || answer.ID.Seq > first.ID.Seq)
		if wasOpen && !seen(answer) {
			return false
		}
		some = some || wasOpen
	}
	return some
}

// sameConnection is false of datagrams, since one socket takes them from anyone, and in any order.
func sameConnection(a, b *Message) bool {
	x, y := &a.Record, &b.Record
	if x.Conn == 0 && y.Conn == 0 {
		return x.FD == y.FD && !IsRaw(x)
	}
	return x.Conn == y.Conn && (x.FD == y.FD || min(x.FD, y.FD) < 0) // a message that is delivered after its socket has closed has no descriptor
}

func sameStream(a, b *Message) bool { return a.Record.Stream>>32 == b.Record.Stream>>32 }

// inOneSequence reports whether two deliveries are known to be from one sender's one ordered stream. Sharing a connection
// does not show that: a client's pool carries independent calls on one, and a broker the records of all its producers.
func inOneSequence(a, b *Message) bool {
	switch {
	case !sameConnection(a, b):
		return false
	case IsRaw(&a.Record) != IsRaw(&b.Record): // the connection was upgraded between them
		return true
	case !IsRaw(&a.Record):
		return sameStream(a, b)
	case a.askedAt != 0 || b.askedAt != 0: // a store answers in order, and a long answer has reads that complete no operation
		return !a.isPushed() && !b.isPushed()
	}
	return !b.Outside && b.Peer != unknownPeer // what a recorded peer merged is a race at that peer
}

// isPushed reports whether a read brought something that is not the answer to a request, such as a queue's record.
func (m *Message) isPushed() bool { return m.Protocol != "" && m.askedAt == 0 }

// askedAfter reports whether m answers a request that its process made after another delivery.
func (m *Message) askedAfter(other *Message) bool {
	return m.askedAt > other.ID.Seq || m.Reply && m.RequestedAt != nil && m.RequestedAt.Seq > other.ID.Seq
}

// isAnswer reports whether a delivery came from a server: it is a reply, or a read of a connection that its process dialled.
func (in *Inspector) isAnswer(m *Message) bool {
	return m.Reply || IsRaw(&m.Record) && (m.Protocol != "" || in.links.Remote(m.Segment, &m.Record).Port != 0)
}

// unseenRaces names the servers whose deliveries no log has, and that several processes of a history sent to.
func unseenRaces(history []Message) (notes []string) {
	senders := map[string]map[string]bool{}
	for i := range history {
		m := &history[i]
		if m.Kind != Send || m.Reply || !m.Outside {
			continue
		}
		server := strings.TrimSpace(m.Peer + " " + m.PeerAddress)
		if senders[server] == nil {
			senders[server] = map[string]bool{}
		}
		senders[server][m.Process] = true
	}
	for _, server := range slices.Sorted(maps.Keys(senders)) {
		if names := slices.Sorted(maps.Keys(senders[server])); len(names) > 1 {
			notes = append(notes, fmt.Sprintf("The messages of %s to %s were not tried, since that is not recorded. They may have raced there.", strings.Join(names, ", "), server))
		}
	}
	return notes
}

// untriedRequests names the processes at which a story has requests from several senders, and some of those are not in its history.
func untriedRequests(history, story []Message) []string {
	tried := map[format.EventID]bool{}
	for i := range history {
		tried[history[i].ID] = true
	}
	senders, lacking := map[string]map[string]bool{}, map[string]bool{}
	for i := range story {
		m := &story[i]
		if m.Kind != Deliver || m.Reply || m.Outside {
			continue
		}
		if senders[m.Process] == nil {
			senders[m.Process] = map[string]bool{}
		}
		senders[m.Process][m.Peer] = true
		lacking[m.Process] = lacking[m.Process] || !tried[m.ID]
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(senders)), func(name string) bool { return !lacking[name] || len(senders[name]) < 2 })
	if len(names) == 0 {
		return nil
	}
	return []string{"At " + strings.Join(names, ", ") + ", calls that the story's requests made were not tried, since they do not hold the text. They may have raced; search for text that they hold."}
}
