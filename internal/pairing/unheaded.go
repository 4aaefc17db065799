package pairing

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// A message with a large head has no tag, so nothing links it through a proxy. Such a request is doubted if another process
// has the opposite end of one at about that time, and so are its replies. A proxy may change the method, so that must be the same
// only if the send does not say that its tag was withheld, as none did before 0.8. A reply that had no tag though its request
// had is doubted too. All that orders nothing, and only keeps their peers from being called outside.

// A call is one RPC of one process.
type call struct{ conn, stream uint64 }

func callOf(r *abi.Record) call { return call{r.Conn, r.Stream >> 32} }

func isUnheaded(r *abi.Record) bool { return r.Flags&(abi.Tagged|abi.Headed) == 0 && r.Peer == 0 }

// A methodPeriod is a method's checksum, and the number of a period of MaxSkew.
type methodPeriod struct {
	method uint32
	period int64
}

// anyMethod stands for the checksum of every method.
const anyMethod = 0

func methodPeriodOf(r *abi.Record) methodPeriod {
	if r.Flags&abi.Withheld != 0 {
		return methodPeriod{anyMethod, r.Time / MaxSkew}
	}
	return methodPeriod{abi.Checksum(r.Data), r.Time / MaxSkew}
}

// unheaded is what one process has of such messages.
type unheaded struct {
	requests    map[methodPeriod]bool  // those that it sent to private addresses; later, those that it took and that are doubted
	sent, taken map[methodPeriod]bool  // all the requests with no tag that it sent, and took
	serving     map[call]headedRequest // the requests with a tag that it has yet to answer
	answered    []headedRequest        // those that it answered with none
}

func newUnheaded() unheaded {
	return unheaded{requests: map[methodPeriod]bool{}, sent: map[methodPeriod]bool{}, taken: map[methodPeriod]bool{}, serving: map[call]headedRequest{}}
}

// A headedRequest names a request by its tag.
type headedRequest struct {
	sender uint64
	number uint32
}

// takeUnheaded is told of each event, after the tracker.
func (p *process) takeUnheaded(r *abi.Record, t *tracker) {
	u := &p.unheaded
	switch isReply := r.Flags&abi.Reply != 0; {
	case r.Kind == abi.Deliver && !isReply && r.Flags&abi.Headed != 0:
		u.serving[callOf(r)] = headedRequest{r.Peer, uint32(r.Sent)}
	case r.Kind == abi.Deliver && !isReply && isUnheaded(r):
		u.taken[methodPeriodOf(r)] = true
	case r.Kind != abi.Send:
	case isReply:
		if request, headed := u.serving[callOf(r)]; headed && isUnheaded(r) {
			u.answered, p.doubted = append(u.answered, request), append(p.doubted, r.Seq)
		}
		delete(u.serving, callOf(r))
	case isUnheaded(r):
		u.sent[methodPeriodOf(r)] = true
		if t.open[r.FD] != nil && !format.IsPublic(t.open[r.FD].remote.Addr()) {
			u.requests[methodPeriodOf(r)] = true
		}
	}
}

// doubtUnheaded reads again only the logs that have such a message.
func doubtUnheaded(all []*process) {
	sent := gatherRequests(all)
	parallel.For(len(all), func(i int) {
		p := all[i]
		wasSent := func(taken methodPeriod) bool {
			return sent.hasOther(taken, p) || sent.hasOther(methodPeriod{anyMethod, taken.period}, p)
		}
		if !anyKey(p.unheaded.taken, wasSent) {
			return
		}
		p.doubtCalls(abi.Deliver, func(r *abi.Record) bool {
			doubted := false
			for _, key := range [...]methodPeriod{methodPeriodOf(r), {anyMethod, r.Time / MaxSkew}} {
				if isUnheaded(r) && sent.hasOther(key, p) {
					p.unheaded.requests[key], doubted = true, true
				}
			}
			return doubted
		})
	})
	taken, answered, isAnswered := gatherRequests(all), map[headedRequest]bool{}, map[uint64]bool{}
	for _, p := range all {
		for _, request := range p.unheaded.answered {
			answered[request], isAnswered[request.sender] = true, true
		}
	}
	parallel.For(len(all), func(i int) {
		p := all[i]
		wasTaken := func(sent methodPeriod) bool { return taken.hasOther(sent, p) }
		if isAnswered[p.Process] || anyKey(p.unheaded.sent, wasTaken) {
			p.doubtCalls(abi.Send, func(r *abi.Record) bool {
				return isUnheaded(r) && wasTaken(methodPeriodOf(r)) || r.Flags&abi.Headed != 0 && answered[headedRequest{p.Process, uint32(r.Sent)}]
			})
		}
	})
}

func anyKey(keys map[methodPeriod]bool, test func(methodPeriod) bool) bool {
	for key := range keys {
		if test(key) {
			return true
		}
	}
	return false
}

// requestHolders has the process with some requests, or nil if there are several.
type requestHolders map[methodPeriod]*process

// gatherRequests empties each process's requests.
func gatherRequests(all []*process) requestHolders {
	found := requestHolders{}
	for _, p := range all {
		for key := range p.unheaded.requests {
			if _, held := found[key]; held {
				found[key] = nil
			} else {
				found[key] = p
			}
		}
		clear(p.unheaded.requests)
	}
	return found
}

// hasOther reports whether a process besides p has a request with some method, in its period or in one beside that.
func (h requestHolders) hasOther(key methodPeriod, p *process) bool {
	for period := key.period - 1; period <= key.period+1; period++ {
		if holder, held := h[methodPeriod{key.method, period}]; held && holder != p {
			return true
		}
	}
	return false
}

// doubtCalls doubts the unheaded messages of each call whose request is of some kind, and passes a test.
func (p *process) doubtCalls(kind abi.Kind, isDoubted func(request *abi.Record) bool) {
	calls := map[call]bool{}
	for r := range p.Records {
		if r.Kind != abi.Send && r.Kind != abi.Deliver || r.Conn == 0 {
			continue
		}
		if r.Kind == kind && r.Flags&abi.Reply == 0 && isDoubted(r) {
			calls[callOf(r)] = true
		}
		if isUnheaded(r) && calls[callOf(r)] {
			p.doubted = append(p.doubted, r.Seq)
		}
	}
}
