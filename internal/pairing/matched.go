package pairing

// matchedEdges are a process's edges from the writes of its untagged reads, or from the sends of its deliveries, in order.
// There is one for each such message, so they are kept in a column.
type matchedEdges struct {
	rows    column[matchedRow]
	sources []*source
	dropped map[int]bool // the rows that broke cycles

	reader  reader[matchedRow]
	place   int  // of the next edge
	current edge // that edge
}

// A source is what some matched edges have in common. They are added before it is known whether they count.
type source struct {
	index  int   // in matchedEdges.sources
	from   *node // nil if none counts
	kind   edgeKind
	match  *match // nil if each edge is refuted by itself
	before uint64 // if not 0, only the edges from earlier events count
}

type matchedRow struct {
	effect, cause stamp
	source        int
}

func (r matchedRow) numbers() rowNumbers {
	return rowNumbers{int64(r.effect.seq), r.effect.time, int64(r.cause.seq), r.cause.time - r.effect.time, int64(r.source)}
}

func (matchedRow) of(n rowNumbers) matchedRow {
	return matchedRow{stamp{uint64(n[0]), n[1]}, stamp{uint64(n[2]), n[3] + n[1]}, int(n[4])}
}

func (m *matchedEdges) newSource() *source {
	s := &source{index: len(m.sources)}
	m.sources = append(m.sources, s)
	return s
}

func (m *matchedEdges) add(s *source, effect, cause stamp) {
	m.rows.add(matchedRow{effect, cause, s.index})
}

// rewind makes the first edge the next. None may be added afterwards.
func (m *matchedEdges) rewind() {
	m.reader.column, m.place = &m.rows, -1
	m.pop()
}

// next returns nil after the last edge.
func (m *matchedEdges) next() *edge {
	if m.place == m.rows.len() {
		return nil
	}
	return &m.current
}

func (m *matchedEdges) pop() {
	for m.place++; m.place < m.rows.len(); m.place++ {
		r := m.reader.at(m.place)
		s := m.sources[r.source]
		if s.from == nil || s.before != 0 && r.cause.seq >= s.before {
			continue
		}
		m.current = edge{stamp: r.effect, from: s.from, sent: r.cause.seq, sentAt: r.cause.time, kind: s.kind, match: s.match}
		if m.dropped[m.place] {
			m.current.from, m.current.sentAt = nil, 0
		}
		return
	}
}

// drop makes the next edge order nothing after a rewind.
func (m *matchedEdges) drop() {
	if m.dropped == nil {
		m.dropped = map[int]bool{}
	}
	m.dropped[m.place] = true
}

// appendLinks appends those of the edges that pass a test, and have not been refuted.
func (m *matchedEdges) appendLinks(links []Link, counts func(*edge) bool) []Link {
	for m.rewind(); m.next() != nil; m.pop() {
		if e := m.next(); counts(e) {
			links = e.appendLink(links)
		}
	}
	return links
}

func (e *edge) appendLink(links []Link) []Link {
	if e.kind != linked || e.from == nil || e.match != nil && e.match.refuted {
		return links
	}
	return append(links, Link{e.seq, e.from.process, e.sent})
}
