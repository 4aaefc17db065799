package pairing

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// contents identifies a datagram's bytes.
type contents struct {
	size   int64
	digest uint32
}

// holders has up to two processes for some contents, which is enough to find one that is not the asker.
type holders map[contents][2]*process

func (h holders) add(c contents, p *process) {
	if two := h[c]; two[0] != p {
		h[c] = [2]*process{p, two[0]}
	}
}

func (h holders) hasOther(c contents, p *process) bool {
	two := h[c]
	return two[1] != nil || two[0] != nil && two[0] != p
}

// doubtDatagrams notes the untagged datagrams, read or written, that equal one at the opposite end in a recorded process.
func doubtDatagrams(all []*process) {
	readers, writers, bound := holders{}, holders{}, indexBoundSockets(all)
	var segmenters []*process
	for _, p := range all {
		if p.segmented.full != nil {
			segmenters = append(segmenters, p)
		}
		for _, d := range p.datagrams {
			readers.add(contents{d.size, d.digest}, p)
		}
	}
	written := make([]map[contents]occurrences, len(all))
	parallel.For(len(all), func(i int) {
		written[i] = all[i].doubtWrites(readers, bound)
	})
	for i, p := range all {
		for c := range written[i] {
			writers.add(c, p)
		}
	}
	for i, p := range all {
		for _, d := range p.datagrams {
			c := contents{d.size, d.digest}
			own, read := written[i][c], d.occurrence()
			doubted := writers.hasOther(c, p) || own[0].mayReach(read) || own[1].mayReach(read)
			if !doubted && !format.IsPublic(d.source.Addr()) {
				doubted = slices.ContainsFunc(segmenters, func(writer *process) bool { return writer != p && writer.segmented.fits(d.size) })
			}
			if doubted {
				p.doubted = append(p.doubted, d.seq)
			}
			p.remotes.Note(d.source, doubted)
			p.remotes.Note(withoutPort(d.source), doubted)
		}
	}
}

// An occurrence is a read or a write of a datagram, for comparing those of one process. The zero value is none.
type occurrence struct {
	seq  uint64
	port uint16 // its socket's; 0 for a read whose source has that port too
}

func (d *datagram) occurrence() occurrence {
	if d.source.Port() == d.toPort {
		return occurrence{seq: d.seq}
	}
	return occurrence{d.seq, d.toPort}
}

// mayReach reports whether a process may have read its own write. What returns to the same socket from another port is an echo.
func (write occurrence) mayReach(read occurrence) bool {
	return write.seq != 0 && write.seq < read.seq && write.port != read.port
}

// occurrences has the first that was added, and the first with another port.
type occurrences [2]occurrence

func (two occurrences) with(o occurrence) occurrences {
	switch {
	case two[0].seq == 0:
		two[0] = o
	case two[1].seq == 0 && two[0].port != o.port:
		two[1] = o
	}
	return two
}

// doubtWrites notes the untagged datagrams that may have been sent to a recorded process. It returns the
// earliest writes of each datagram that one may have read with no tag.
func (p *process) doubtWrites(readers holders, bound boundSockets) map[contents]occurrences {
	if !slices.ContainsFunc(p.ends, func(e *end) bool { return e.conn == 0 && e.sent > 0 }) {
		return nil
	}
	type path struct {
		from *end
		to   netip.AddrPort
	}
	written, latestReads, reaching := map[contents]occurrences{}, map[contents]occurrences{}, map[path]bool{}
	for _, d := range slices.Backward(p.datagrams) {
		c := contents{d.size, d.digest}
		latestReads[c] = latestReads[c].with(d.occurrence())
	}
	wasRead := func(e *end, r *abi.Record) bool {
		c, write := contents{r.Result, r.Digest}, occurrence{r.Seq, e.local.Port()}
		if envelope := r.Envelope(); envelope.Segment != 0 && readers.hasOther(contents{int64(envelope.Segment), envelope.FirstDigest}, p) {
			return true
		}
		return readers.hasOther(c, p) || write.mayReach(latestReads[c][0]) || write.mayReach(latestReads[c][1])
	}
	doubt := func(e *end, r *abi.Record) {
		if r.Flags&abi.Tagged == 0 {
			p.doubted = append(p.doubted, r.Seq)
			e.unexplained--
		}
	}
	if len(readers) > 0 {
		p.eachDatagramWrite(func(e *end, r *abi.Record) {
			if !wasRead(e, r) {
				return
			}
			doubt(e, r)
			reaching[path{e, e.destinationOf(r)}] = e.destinationOf(r).IsValid()
			// A reader on the same machine has the tag, and so an equal datagram with none is another's.
			if c := (contents{r.Result, r.Digest}); r.Peer == 0 {
				written[c] = written[c].with(occurrence{r.Seq, e.local.Port()})
			}
		})
	}
	// The other datagrams to those addresses were lost, or read after the logs end.
	if !slices.ContainsFunc(p.ends, func(e *end) bool { return e.conn == 0 && (e.unexplained > 0 || e.addressed) }) {
		return written
	}
	p.eachDatagramWrite(func(e *end, r *abi.Record) {
		to, doubted := e.destinationOf(r), r.Flags&abi.Tagged != 0 || len(readers) > 0 && wasRead(e, r)
		switch {
		case doubted || !to.IsValid():
		case reaching[path{e, to}], bound.find(to, e, r.Time) != nil,
			to == e.remote && e.awaitsRecordedServer(), to != e.remote && p.Served != nil && p.Served(format.ListedDestination(r), e.local.Port()):
			doubted = true
			doubt(e, r)
		}
		if listed := format.ListedDestination(r); listed.IsValid() {
			p.remotes.Note(listed, doubted)
		}
	})
	return written
}
