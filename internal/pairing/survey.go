package pairing

import "net/netip"

// A survey is the first inquiry. Its answer is all that the pass over a log has left in its process, but for the copy of its transfers.
// A field that process.survey fills must be coded here.
type survey struct{ *process }

func (survey) kind() inquiryKind        { return ofSurvey }
func (survey) answer(*process, *Common) {} // it was made when the log was taken up
func (survey) codeQuestion(*coder)      {}

func (s survey) codeAnswer(c *coder) {
	p := s.process
	c.stamps(&p.begins)
	numbers(c, &p.firstWithin, &p.timeline.kernel)
	c.bools(&p.spliced)
	numberList(c, &p.doubted)
	list(c, &p.ends, func(e **end) {
		if c.reading {
			*e = &end{process: p}
		}
		(*e).code(c)
	})
	table(c, &p.monos, func(seq *uint64, mono *int64) {
		numbers(c, seq)
		numbers(c, mono)
	})
	table(c, &p.remotes, func(a *netip.AddrPort, recorded *bool) {
		c.address(a)
		c.bools(recorded)
	})
	list(c, &p.datagrams, func(d *datagram) { d.code(c) })
	list(c, &p.datagramWrites.blocks, c.bytes)
	for _, sizes := range []*map[int64]bool{&p.segmented.full, &p.segmented.last} {
		set(c, sizes, func(size *int64) { numbers(c, size) })
	}
	for by := range p.crossings {
		list(c, &p.crossings[by].runs, func(run *packedReadings) { c.bytes(&run.encoded) })
		c.bytes(&p.crossings[by].returns.encoded)
	}
	p.causes.code(c)
	p.headed.code(c)
	p.unheaded.code(c)
	if c.reading {
		p.setClock(p.timeline.kernel)
	}
}

func (e *end) code(c *coder) {
	numbers(c, &e.index, &e.sends, &e.unexplained)
	numbers(c, &e.firstConn, &e.conn, &e.firstRead, &e.firstWrite, &e.sent, &e.received, &e.receivedBefore, &e.sentBefore, &e.caller)
	numbers(c, &e.queuedAfter, &e.lastOwnRead)
	c.bools(&e.dialled, &e.inherited, &e.toldOfHangUp, &e.counted, &e.untagged, &e.kept, &e.refused, &e.unseenWrites, &e.encrypted, &e.probed, &e.shifted, &e.addressed)
	c.address(&e.local)
	c.address(&e.remote)
	c.stamps(&e.opened, &e.closed, &e.hungUp, &e.failed)
	c.instant(&e.openedAt)
	if c.has(e.firstReadAt != nil) {
		if c.reading {
			e.firstReadAt = new(instant)
		}
		c.instant(e.firstReadAt)
	}
	for i := range e.samples {
		list(c, &e.samples[i], c.sample)
	}
	for i := range e.probes {
		c.sample(&e.probes[i])
	}
}

// code codes one that was read.
func (d *datagram) code(c *coder) {
	c.stamps(&d.stamp)
	c.instant(&d.at)
	c.address(&d.source)
	numbers(c, &d.toPort)
	numbers(c, &d.size)
	numbers(c, &d.digest)
}

func (r *recordedCauses) code(c *coder) {
	for _, edges := range []*[]edge{&r.early, &r.orphans, &r.unlogged} {
		list(c, edges, c.edge)
	}
	c.bytes(&r.reads.encoded)
	list(c, &r.reads.senders, c.node)
	if c.reading {
		r.reads.lastSent = make([]uint64, len(r.reads.senders))
	}
}

func (h *headed) code(c *coder) {
	h.sends.code(c)
	h.deliveries.code(c)
	table(c, &h.senders, func(id *uint64, place *int) {
		numbers(c, id)
		numbers(c, place)
	})
	numbers(c, &h.newest)
	numbers(c, &h.rises)
}

func (u *unheaded) code(c *coder) {
	for _, keys := range []*map[methodPeriod]bool{&u.requests, &u.sent, &u.taken} {
		set(c, keys, c.methodPeriod)
	}
	list(c, &u.answered, func(r *headedRequest) {
		numbers(c, &r.sender)
		numbers(c, &r.number)
	})
}
