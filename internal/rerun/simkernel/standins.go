package simkernel

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/httpwire"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/shim/abi"
)

// Three kinds of outside server need neither a copy nor a recorded answer, since what they are sent changes nothing that a recorded
// process sees: a resolver, a sink of telemetry, and a registry that is told again of a service which it has. The model answers for them.

// standingIn is a talk's part in this file.
type standingIn struct {
	isModelled bool
	partial    []byte // the beginning of an HTTP request
}

// isSink reports whether an address is declared to be one, or is that of Jaeger's agent, whose one operation stores spans and has no reply.
func (w *World) isSink(address string) bool {
	return slices.Contains(w.Sinks, address) || strings.HasSuffix(address, ":6831") || strings.HasSuffix(address, ":6832")
}

// needsNoCheck reports whether a server's answers hold whatever it has been asked.
func (w *World) needsNoCheck(o *outsider) bool { return w.isSink(o.address) || o.isPromptResolver() }

// registryPort is Consul's.
const registryPort = ":8500"

// registration matches what a service tells Consul's agent of itself. The answer is always an empty 200.
var registration = regexp.MustCompile(`^PUT /v1/agent/(service/(de)?register|check/(register|pass|update))`)

// callStandIn connects s to an address that the recording has no connection to, if the model can answer for it, and reports whether it can.
func (s *socket) callStandIn(now int64) bool {
	p, address := s.owner, baseline.Address(s.remote)
	server := &outsider{address: address}
	wasUsed := func(o *baseline.Opening) bool {
		return o.Type == abi.Datagrams && baseline.Address(o.Remote) == address
	}
	switch {
	case s.kind == abi.Datagrams && server.isResolver(), p.Replaces != nil && s.kind == abi.Stream && strings.HasSuffix(address, registryPort):
		s.talk = &talk{socket: s, with: server, script: &baseline.Opening{}, dialledAt: now}
		return true
	case s.kind == abi.Datagrams:
		return p.world.isSink(address) || slices.ContainsFunc(cmp.Or(p.Replaces, p.Life).Openings, wasUsed)
	}
	return false
}

// sayToStandIn takes a write, if the model answers for its server, and reports whether it does.
func (t *talk) sayToStandIn(b []byte, write *abi.Record) bool {
	p, o := t.socket.owner, t.with
	seq, now := write.Seq, t.arrival(write).Time
	switch {
	case o == nil:
		return false
	case t.socket.kind == abi.Datagrams && o.isPromptResolver():
		b := slices.Clone(b)
		p.deferredOp(write.Time, func() { t.resolve(b, seq, now) })
	case p.world.isSink(o.address) && !o.answers():
	case p.world.isSink(o.address) && o.usualReply() != nil:
		t.answerRequests(b, o.usualReply(), now)
	case p.Replaces != nil && (len(t.partial) > 0 || registration.Match(b)):
		p.approximate(o.address, "it was taken to register as the old build had, which changes nothing for its callers")
		t.answerRequests(b, []byte("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"), now)
	default:
		t.isModelled = false
		return false
	}
	t.isModelled = true
	return true
}

// answerRequests gives a reply once a write has ended an HTTP request.
func (t *talk) answerRequests(b, reply []byte, now int64) {
	t.partial = append(t.partial, b...)
	if _, whole := httpwire.ParseRequest(t.partial); whole {
		t.partial = nil
		t.socket.receive(&frame{at: now + 2*nearby, bytes: reply, epoch: -1})
	}
}

// usualReply returns the server's first recorded one that is a success in HTTP/1, or nil.
func (o *outsider) usualReply() []byte {
	for _, c := range o.Recorded {
		if strings.HasPrefix(string(c.Answer), "HTTP/1.1 2") && httpwire.IsWholeReply(c.Answer, "POST") {
			return c.Answer
		}
	}
	return nil
}

// doubtDatagrams is doubtCallbacks for those that go to the outside from a socket which the log does not show being connected.
func (w *World) doubtDatagrams() {
	const remedy = "list that address under sinks in the file of --scratch, if nothing that the services see comes of what it is sent"
	for _, p := range w.processes {
		for _, s := range p.datagramSenders() {
			address := cmp.Or(s.sentOutsideTo, baseline.Address(s.remote))
			if !w.isSink(address) {
				mayAct := func(o *outsider) bool { return o == nil || o.copy == nil }
				w.doubtInputsAfter(p.firstUnmatched(s.recorded.SentSince(p.leftAt), s.sentOutside), &outsider{address: address}, "a datagram to this address", remedy, mayAct)
			}
		}
	}
}

// datagramSenders returns the sockets with no talk from which either run has sent datagrams to the outside, since the process left its log.
func (p *process) datagramSenders() []*socket {
	all := slices.Clone(p.outsideSenders)
	for _, o := range p.Openings {
		if s := p.world.network.sockets[o]; p.leftLog && o.Type == abi.Datagrams && s.talk == nil && len(o.Remote) > 0 && len(s.sentOutside) == 0 {
			if _, ours := s.find(o.Remote, abi.Datagrams); !ours {
				all = append(all, s)
			}
		}
	}
	return all
}

// firstUnmatched returns the earliest of the times at which only one of two runs does something, or never. Both lists are sorted.
func (p *process) firstUnmatched(was, is []int64) int64 {
	first := int64(never)
	for _, runs := range [][2][]int64{{was, is}, {is, was}} {
		others := runs[1]
		for _, at := range runs[0] {
			next, _ := slices.BinarySearch(others, at)
			isNear := func(other int64) bool {
				return stores.Move(at, other, p.Tempo.Stalled(min(at, other), max(at, other))) <= p.world.Tolerance
			}
			if !slices.ContainsFunc(others[max(next-1, 0):min(next+1, len(others))], isNear) {
				first = min(first, at)
				break
			}
		}
	}
	return first
}
