package baseline

import (
	"cmp"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// Through NAT, a firewall or a TCP proxy a connection has no tags, and the window's table of links names its two ends.
// A rerun carries it like one whose every tag was lost: each read takes the next bytes that the other end wrote.

// A pairedEnd is what one life's log has of such a connection.
type pairedEnd struct {
	window.Pair
	counted        bool   // its bytes are counted from the connection's start
	irregular      bool   // some had tags, or were read by a blocking call
	sent, received uint64 // so far
	writes         []streamWrite
	reads          []streamRead
}

type streamWrite struct{ seq, start, end uint64 }

// A streamRead is where in the stream a read ended, and the write that the table gives for that byte.
type streamRead struct{ end, write uint64 }

// pairConnections finds those connections that both ends' counts of bytes confirm.
func (c *fleetScan) pairConnections(w *window.Window, lives []*Life) error {
	if !w.Corrected() {
		return nil
	}
	ends, errs := make([]map[uint64]*pairedEnd, len(lives)), make([]error, len(lives))
	parallel.For(len(lives), func(i int) { ends[i], errs[i] = c.readPairedEnds(w, lives[i]) })
	type name struct {
		process format.ProcessID
		conn    uint64
	}
	named := map[name]*pairedEnd{}
	for i, l := range lives {
		for _, e := range ends[i] {
			named[name{l.Process.ID, e.ClientConn}] = e
		}
	}
	for i, l := range lives {
		l.paired = map[uint64]window.Pair{}
		for conn, e := range ends[i] {
			if other := named[name{e.Peer, e.ClientConn}]; other != nil && other != e && e.reflects(other) && other.reflects(e) {
				l.paired[conn] = e.Pair
			}
		}
	}
	return cmp.Or(errs...)
}

func (c *fleetScan) readPairedEnds(w *window.Window, l *Life) (map[uint64]*pairedEnd, error) {
	ends := map[uint64]*pairedEnd{}
	byFD := map[int32]*pairedEnd{}
	endOf := func(fd int32, conn uint64) *pairedEnd {
		if ends[conn] == nil {
			ends[conn] = &pairedEnd{}
		}
		byFD[fd] = ends[conn]
		return ends[conn]
	}
	for _, s := range l.Segments {
		cursor := w.Records(s)
		for r := &cursor.Record; cursor.Next(); {
			switch {
			case r.Seq == l.Segments[0].Checkpoint:
				for data := r.Descriptors(); len(data) > 0; {
					var d abi.Descriptor
					if d, _, _, data, _ = abi.NextDescriptor(data); d.Type == abi.Stream {
						*endOf(d.FD, d.Conn) = pairedEnd{counted: d.Traits&abi.IsCounted != 0, irregular: d.Heard != 0, sent: d.Sent, received: d.Received}
					}
				}
			case r.Op == kernel.SysClose:
				delete(byFD, r.FD)
			case format.IsBlockingRead(r) && byFD[r.FD] != nil:
				byFD[r.FD].irregular = true
			case r.Conn == 0:
			case r.Op == kernel.SysConnect:
				endOf(r.FD, r.Conn).counted = true
			case r.Op == kernel.SysAccept4:
				endOf(int32(r.Result), r.Conn).counted = true
			case r.Kind == abi.Read || r.Kind == abi.Write:
				endOf(r.FD, r.Conn).take(c.links, s, r)
			}
		}
		if err := cursor.Err(); err != nil {
			return nil, err
		}
	}
	for conn, e := range ends {
		for _, s := range l.Segments {
			e.Pair = cmp.Or(e.Pair, c.links.Pair(s, &abi.Record{Conn: conn}))
		}
		if conn == 0 || e.Peer == 0 {
			delete(ends, conn)
		}
	}
	return ends, nil
}

func (e *pairedEnd) take(table *links.Table, s *window.Segment, r *abi.Record) {
	e.irregular = e.irregular || r.Kind == abi.Read && r.Flags&(abi.Tagged|abi.Peeked) != 0
	switch {
	case e.irregular || table.Pair(s, r).Peer == 0 && r.Flags&abi.Tagged == 0 && len(e.writes)+len(e.reads) > 64:
		e.irregular, e.writes, e.reads = true, nil, nil // most connections with the outside end here, and cost no more memory
	case r.Kind == abi.Write:
		e.writes = append(e.writes, streamWrite{r.Seq, e.sent, e.sent + uint64(r.Result)})
		e.sent += uint64(r.Result)
	default:
		write, _ := table.Cause(s, r)
		e.received += uint64(r.Result)
		e.reads = append(e.reads, streamRead{e.received, write.Seq})
	}
}

// reflects reports whether each of e's linked reads ends within the write of the other end's that it names.
func (e *pairedEnd) reflects(other *pairedEnd) bool {
	return e.counted && !e.irregular && !slices.ContainsFunc(e.reads, func(r streamRead) bool {
		i := sort.Search(len(other.writes), func(i int) bool { return other.writes[i].end >= r.end })
		return i < len(other.writes) && other.writes[i].start < r.end && other.writes[i].seq != r.write
	})
}

// AsLinked returns an event as it would be if its connection had been tagged, and each tag lost. Most events it returns as they are.
func (l *Life) AsLinked(r *abi.Record) *abi.Record {
	pair, ok := l.paired[r.Conn]
	if !ok {
		return r
	}
	linked := *r
	linked.Conn, linked.Peer = pair.ClientConn, uint64(pair.Peer)
	if r.Kind == abi.Read {
		linked.Flags |= abi.Unlinked
	} else if r.Op != kernel.SysConnect {
		linked.Flags |= abi.Tagged
	}
	return &linked
}

// receivePaired notes when the write was read that a read of such a connection ends in.
func (st *lifeScan) receivePaired(o *Opening, r *abi.Record) {
	write, ok := st.links.Cause(st.segment, r)
	if l := st.lives[uint64(write.Process)]; ok && l != nil && write.Seq > l.Segments[0].First && st.carries(r.Conn) {
		o.Traits |= abi.IsTagged
		o.receipts = append(o.receipts, receipt{uint64(write.Process), write.Seq, r.Time, st.wait, 0, int(r.Result)})
	}
}

// carries reports whether a connection, by its client's number, is one of those that are paired.
func (st *lifeScan) carries(conn uint64) bool {
	if st.carried == nil {
		st.carried = map[uint64]bool{}
		for _, pair := range st.paired {
			st.carried[pair.ClientConn] = true
		}
	}
	return st.carried[conn]
}

// noteRequest takes the Send or the Deliver of a request.
func (st *lifeScan) noteRequest(r *abi.Record) {
	if r.Flags&abi.Tagged != 0 || uint32(r.Stream) != 0 {
		return
	}
	o := st.opening(r)
	request := Request{Seq: r.Seq, Time: r.Time, Method: string(r.Data), Place: PlaceOf(r, o), Headed: r.Flags&abi.Headed != 0}
	if r.Kind == abi.Deliver {
		request.Sender, _ = st.links.Cause(st.segment, r)
		if request.Headed {
			request.From = format.ProcessID(r.Peer)
		}
	}
	o.Requests = append(o.Requests, request)
}

// suppliedFor returns the bytes of a read that its log does not keep, if they have been supplied.
func (l *Life) suppliedFor(r *abi.Record) []byte {
	b := l.Supplied[links.Link{Process: format.ProcessID(r.Peer), Seq: r.Sent}]
	if r.Offset+uint64(r.Result) > uint64(len(b)) {
		return nil
	}
	return b[r.Offset:][:r.Result]
}
