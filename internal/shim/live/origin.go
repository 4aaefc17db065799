package live

// Members of a group often send equal datagrams from equal ports. A tag's Sum fits them all, so the tag
// names a datagram's write only if both came from one IP address, and no other process's tag did.

// An origin identifies the IP address from which a datagram or its tag came.
type origin uint64

// thisMachine is the origin of Unix sockets and of all loopback addresses, since their tags all leave from one.
const thisMachine origin = 0

func originOf(source *address) origin {
	if !source.internet() || source.loopback() {
		return thisMachine
	}
	const mixer = 0x9e3779b97f4a7c15 // odd, so that no two prefixes give one product
	high, low := source.ip()
	return origin(high*mixer ^ low)
}

// namesWrite reports whether the tag that was found for a datagram is surely its own. If not, it moves our
// clock past each tag that may be.
func (d *netLayer) namesWrite(s *socket, p *peeked) bool {
	t, f := theFlows(), s.inbound()
	found := &t.arrivals[p.tag]
	for n := f.first; n != 0; n = t.arrivals[n].next {
		if a := &t.arrivals[n]; a.Sum == found.Sum && a.from.Process != found.from.Process && (a.origin == found.origin || p.foreign) {
			a.rivaled, found.rivaled = true, true
			d.follow(&a.from, &a.Tag)
		}
	}
	if found.rivaled || p.foreign {
		f.doubts |= found.doubtBit()
	}
	return !d.doubted(s, found) && !d.wentElsewhere(s, found)
}

// doubtBit is the bit of a flow's doubts that stands for a tag's Sum.
func (a *arrival) doubtBit() uint64 { return 1 << (a.Sum % 64) }
