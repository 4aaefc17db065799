package pairing

import (
	"slices"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

// A write's digest is in its writer's log, and its bytes are in its reader's. So each writer is asked for its writes, and
// each reader is then asked to compare its reads with those.

// compare fills in the streams that have untagged reads, or reads that may be misnamed.
func compare(all []*process, ask asker, candidates []*connection) {
	writes, ofWriters, ofReaders := map[*end]*column[write]{}, map[*process]inquiry{}, map[*process]inquiry{}
	for _, c := range candidates {
		for i, reader := range c.ends {
			writer, s := c.ends[1-i], &c.streams[i]
			mayMisname := c.evidence == sameNumber && reader.kept && writer.refused
			if !reader.untagged && !mayMisname || !reader.counted || !writer.counted {
				continue
			}
			if writes[writer] == nil {
				writes[writer] = new(column[write])
				q := inquiryOf[writesInquiry](ofWriters, writer.process)
				q.ends, q.writes = append(q.ends, writer.index), append(q.writes, writes[writer])
			}
			s.writes.column, s.total, s.since, s.begins = writes[writer], writer.sent, writer.opened.seq, writer.sentBefore
			s.reader = reader.index
			q := inquiryOf[streamsInquiry](ofReaders, reader.process)
			q.streams = append(q.streams, s)
		}
	}
	ask(ofWriters, nil)
	ask(ofReaders, nil)
	parallel.For(len(all), func(i int) {
		if q, asked := ofReaders[all[i]].(*streamsInquiry); asked {
			q.addLinksTo(&all[i].streams)
		}
	})
}

// inquiryOf returns a process's, which it adds if there is none.
func inquiryOf[T any, Q interface {
	*T
	inquiry
}](all map[*process]inquiry, p *process) Q {
	if all[p] == nil {
		all[p] = Q(new(T))
	}
	return all[p].(Q)
}

// A writesInquiry asks for the writes of some ends.
type writesInquiry struct {
	ends   []int
	writes []*column[write]
}

func (*writesInquiry) kind() inquiryKind { return ofWrites }

func (q *writesInquiry) answer(p *process, _ *Common) {
	wanted := make([]*column[write], len(p.ends))
	for i, index := range q.ends {
		wanted[index] = q.writes[i]
	}
	p.revisit(nil, func(e *end, r *abi.Record, offset uint64) {
		if list := wanted[e.index]; list != nil {
			list.add(write{stampOf(r), offset, uint32(r.Result), r.Digest})
		}
	})
}

func (q *writesInquiry) codeQuestion(c *coder) {
	numberList(c, &q.ends)
	for len(q.writes) < len(q.ends) {
		q.writes = append(q.writes, new(column[write]))
	}
}

func (q *writesInquiry) codeAnswer(c *coder) {
	for _, writes := range q.writes {
		writes.code(c)
	}
}

// A streamsInquiry asks a reader to take its reads through some streams.
type streamsInquiry struct {
	streams []*stream
	// links has one for each untagged read of a stream that wants them, from the write of its last byte. Its source is the stream's place.
	links column[matchedRow]
}

func (*streamsInquiry) kind() inquiryKind { return ofStreams }

func (q *streamsInquiry) answer(p *process, _ *Common) {
	byEnd := make([][]int, len(p.ends))
	for i, s := range q.streams {
		byEnd[s.reader] = append(byEnd[s.reader], i)
	}
	p.revisit(func(e *end, r *abi.Record, offset uint64) {
		for _, i := range byEnd[e.index] {
			if write, linked := q.streams[i].take(r, offset); linked && q.streams[i].wantsLinks {
				q.links.add(matchedRow{stampOf(r), write, i})
			}
		}
	}, nil)
}

func (q *streamsInquiry) codeQuestion(c *coder) {
	list(c, &q.streams, func(each **stream) {
		if c.reading {
			*each = &stream{writes: reader[write]{column: new(column[write])}}
		}
		s := *each
		numbers(c, &s.reader)
		numbers(c, &s.total, &s.since, &s.begins)
		c.bools(&s.wantsLinks)
		s.writes.column.code(c)
	})
}

func (q *streamsInquiry) codeAnswer(c *coder) {
	for _, s := range q.streams {
		c.stamps(&s.beyond, &s.lastEarly)
		numbers(c, &s.confirmed)
		numbers(c, &s.wrongFrom)
		c.bools(&s.contradicted)
	}
	q.links.code(c)
}

// addLinksTo gives each stream that has links a source, and merges them with a process's earlier ones, which must stay in order.
func (q *streamsInquiry) addLinksTo(m *matchedEdges) {
	if q.links.len() == 0 {
		return
	}
	earlier := slices.Collect(m.rows.all())
	m.rows = column[matchedRow]{}
	for row := range q.links.all() {
		for ; len(earlier) > 0 && earlier[0].effect.seq <= row.effect.seq; earlier = earlier[1:] {
			m.rows.add(earlier[0])
		}
		s := q.streams[row.source]
		if s.source == nil {
			s.source = m.newSource()
			s.source.before = s.wrongFrom
		}
		m.add(s.source, row.effect, row.cause)
	}
	for _, row := range earlier {
		m.rows.add(row)
	}
}
