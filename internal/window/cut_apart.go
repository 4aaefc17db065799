package window

import (
	"context"
	"fmt"
	"math"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// To cut a segment is to read the part of its log that the cut falls in. A plan that is to hold no chunk has that done elsewhere,
// a host at a time.

// A CutTask has the parts of one host's logs that must be read. Its fields are exported only so that it can be encoded.
type CutTask struct {
	Host, Cluster string
	Parts         []PartToCut
}

// A PartToCut is a planned part, with the time at which it is to end.
type PartToCut struct {
	Process       format.Process
	First, Last   uint64
	From, To, End int64
	Log, Upload   format.Hash // the second is zero unless its frame was uploaded
	Raises        []byte
}

// A CutPart tells of the events of a part up to that time. It is zero if there are none.
type CutPart struct {
	Last uint64
	To   int64
	format.Tally
	Heard []Heard
}

// A Cutter runs some tasks, and returns the result of each.
type Cutter func(context.Context, []CutTask) ([][]CutPart, error)

// Run fetches the task's parts and reads them.
func (t CutTask) Run(ctx context.Context, sourceOf SourceOf) ([]CutPart, error) {
	plan := &Manifest{From: math.MaxInt64}
	for _, p := range t.Parts {
		part := Part{Chunk: p.Log, Last: p.Last, raises: p.Raises, inputs: inputs{frame: p.Upload, uploaded: !p.Upload.IsZero()}}
		s := &Segment{First: p.First, From: p.From, To: p.To, Contents: Contents{Logs: []Part{part}}}
		s.Process = &Process{Process: p.Process, Segments: []*Segment{s}}
		plan.Processes, plan.From, plan.To = append(plan.Processes, s.Process), min(plan.From, p.From), max(plan.To, p.To)
	}
	segments := plan.segments()
	chunks, err := fetchLogs(ctx, segments, sourceOf(plan))
	logs, cut := &cache{chunk: chunks.get, limit: orderCacheBytes}, make([]CutPart, len(segments))
	for i := 0; i < len(segments) && err == nil; i++ {
		cut[i], err = segments[i].readUpTo(0, t.Parts[i].End, logs)
	}
	return cut, err
}

// cutApart is cutAt, with the reading done by the Choice's Cutter.
func (m *Manifest) cutApart(ctx context.Context, cutter Cutter, end func(*Segment) int64) error {
	type partID struct {
		*Segment
		number int
	}
	var tasks []CutTask
	byHost, places := map[hostid.ID]int{}, map[partID][2]int{}
	for _, s := range m.segments() {
		for i, part := range s.Logs {
			if end(s) == 0 || !s.unsettled(i, end(s)) {
				continue
			}
			p := s.Process.Process
			if _, known := byHost[p.HostID()]; !known {
				byHost[p.HostID()], tasks = len(tasks), append(tasks, CutTask{Host: p.Host, Cluster: p.Cluster})
			}
			n := byHost[p.HostID()]
			log, upload := part.stored()
			places[partID{s, i}] = [2]int{n, len(tasks[n].Parts)}
			tasks[n].Parts = append(tasks[n].Parts, PartToCut{p, s.Begins(s, i), part.Last, s.From, s.To, end(s), log, upload, part.raises})
		}
	}
	results, err := cutter(ctx, tasks)
	if err != nil {
		return err
	}
	return m.cutWith(end, func(s *Segment, i int, _ int64) (CutPart, error) {
		place, asked := places[partID{s, i}]
		if !asked || place[1] >= len(results[place[0]]) {
			return CutPart{}, fmt.Errorf("no worker cut the part that ends with %v", s.Process.Event(s.Logs[i].Last))
		}
		return results[place[0]][place[1]], nil
	})
}
