package pairing

import (
	"maps"

	"reprise.dev/reprise/internal/format"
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
func doubtUnheaded(all []*process, ask asker) {
	doubt := func(inquiries map[*process]inquiry) {
		ask(inquiries, nil)
		for p, q := range inquiries {
			p.doubted = append(p.doubted, q.(*callsInquiry).doubted...)
			maps.Copy(p.unheaded.requests, q.(*callsInquiry).met)
		}
	}
	sent, inquiries := gatherRequests(all), map[*process]inquiry{}
	for _, p := range all {
		q := &callsInquiry{of: abi.Deliver, keys: map[methodPeriod]bool{}}
		for taken := range p.unheaded.taken {
			for _, key := range [...]methodPeriod{taken, {anyMethod, taken.period}} {
				if sent.hasOther(key, p) {
					q.keys[key], inquiries[p] = true, q
				}
			}
		}
	}
	doubt(inquiries)

	taken, answered := gatherRequests(all), map[uint64][]uint32{}
	for _, p := range all {
		for _, request := range p.unheaded.answered {
			answered[request.sender] = append(answered[request.sender], request.number)
		}
	}
	clear(inquiries)
	for _, p := range all {
		q := &callsInquiry{of: abi.Send, keys: map[methodPeriod]bool{}, tags: map[uint32]bool{}}
		for key := range p.unheaded.sent {
			if taken.hasOther(key, p) {
				q.keys[key], inquiries[p] = true, q
			}
		}
		for _, number := range answered[p.Process] {
			q.tags[number], inquiries[p] = true, q
		}
	}
	doubt(inquiries)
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

// A callsInquiry asks for the unheaded messages of each call whose request is of some kind, and has one of some keys or tags.
type callsInquiry struct {
	of   abi.Kind
	keys map[methodPeriod]bool
	tags map[uint32]bool

	doubted []uint64
	met     map[methodPeriod]bool // those of the keys that a request had
}

func (*callsInquiry) kind() inquiryKind { return ofCalls }

func (q *callsInquiry) codeQuestion(c *coder) {
	numbers(c, &q.of)
	set(c, &q.keys, c.methodPeriod)
	set(c, &q.tags, func(number *uint32) { numbers(c, number) })
}

func (q *callsInquiry) codeAnswer(c *coder) {
	numberList(c, &q.doubted)
	set(c, &q.met, c.methodPeriod)
}

func (q *callsInquiry) answer(p *process, _ *Common) {
	calls := map[call]bool{}
	q.met = map[methodPeriod]bool{}
	for r := range p.Records {
		if r.Kind != abi.Send && r.Kind != abi.Deliver || r.Conn == 0 {
			continue
		}
		if r.Kind == q.of && r.Flags&abi.Reply == 0 && q.meets(r) {
			calls[callOf(r)] = true
		}
		if isUnheaded(r) && calls[callOf(r)] {
			q.doubted = append(q.doubted, r.Seq)
		}
	}
}

func (q *callsInquiry) meets(request *abi.Record) (met bool) {
	if !isUnheaded(request) {
		return request.Flags&abi.Headed != 0 && q.tags[uint32(request.Sent)]
	}
	for i, key := range [...]methodPeriod{methodPeriodOf(request), {anyMethod, request.Time / MaxSkew}} {
		if q.keys[key] && (i == 0 || q.of == abi.Deliver) {
			q.met[key], met = true, true
		}
	}
	return met
}
