package window

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
)

// A proxy may pass a request to any process, and more than once. Only the logs of the receivers show that, and a large fleet's
// logs are gigabytes. But a plan says whose requests each process knew by their headers, so only a few seconds of a few logs are read.

// A Relayed is a request that named its sender in a header.
type Relayed struct {
	Sender   format.ProcessID
	Tag      uint32
	From, To int64 // when it was sent, and the latest time at which to look for it
	// Undelivered says that no receiver is known. One may then have had its tag by UDP, unknown to the sender.
	Undelivered bool
}

// A Receiver is an event at which a Relayed was delivered.
type Receiver struct {
	Process  format.ProcessID
	Seq      uint64
	From, To int64 // those of its segment
}

// addCallers joins some ids to those in an ordered list.
func addCallers(all, more []format.ProcessID) []format.ProcessID {
	for _, id := range more {
		if i, found := slices.BinarySearch(all, id); !found {
			all = slices.Insert(all, i, id)
		}
	}
	return all
}

// A Candidate is a segment that may have some such deliveries, with the chunks of its log that they would be in.
type Candidate struct {
	Process     format.Process
	First, Last uint64
	From, To    int64
	Chunks      []format.Hash
}

// Candidates returns those of some requests, among the segments of a plan that pass a test.
func (m *Manifest) Candidates(requests []Relayed, counts func(*Segment) bool) (all []Candidate) {
	for _, s := range m.segments() {
		var possible []Relayed
		for _, r := range requests {
			if _, isCaller := slices.BinarySearch(s.Process.Callers, r.Sender); isCaller || !m.ListsCallers {
				r.Undelivered = false // so it need not have been heard
				possible = append(possible, r)
			} else if r.Undelivered {
				possible = append(possible, r)
			}
		}
		if len(possible) == 0 || !counts(s) {
			continue
		}
		c, before := Candidate{Process: s.Process.Process, First: s.First, Last: s.Last, From: s.From, To: s.To}, s.From
		for _, part := range s.Logs {
			mayHold := func(r Relayed) bool {
				isInTime := part.To >= r.From-pairing.MaxSkew && before <= r.To
				return isInTime && (!r.Undelivered || slices.ContainsFunc(part.Heard, func(h Heard) bool { return h.Sender == r.Sender }))
			}
			if slices.ContainsFunc(possible, mayHold) {
				c.Chunks = append(c.Chunks, part.Chunk)
			}
			before = part.To
		}
		if len(c.Chunks) > 0 {
			all = append(all, c)
		}
	}
	return all
}

// PlanOfCandidates returns a manifest that names their chunks, by which to get a Source.
func PlanOfCandidates(all []Candidate) *Manifest {
	m := new(Manifest)
	for _, c := range all {
		s := &Segment{From: c.From}
		for _, name := range c.Chunks {
			s.Logs = append(s.Logs, Part{Chunk: name})
		}
		m.From, m.To = min(cmp.Or(m.From, c.From), c.From), max(m.To, c.To)
		m.Processes = append(m.Processes, &Process{Process: c.Process, Segments: []*Segment{s}})
	}
	return m
}

// FindReceivers returns those of each of some requests.
func FindReceivers(ctx context.Context, all []Candidate, requests []Relayed, source Source) ([][]Receiver, error) {
	candidates := map[format.Hash][]Candidate{} // by log
	var names []format.Hash
	for _, c := range all {
		for _, name := range c.Chunks {
			if candidates[name] == nil {
				names = append(names, name)
			}
			candidates[name] = append(candidates[name], c)
		}
	}
	receivers := make([][]Receiver, len(requests))
	if len(names) == 0 {
		return receivers, nil
	}
	var mu sync.Mutex
	return receivers, source(ctx, names, func(names []format.Hash, chunks [][]byte) error {
		for i, name := range names {
			err := eachDelivered(chunks[i], candidates[name], requests, func(request int, r Receiver) {
				mu.Lock()
				defer mu.Unlock()
				if !slices.Contains(receivers[request], r) {
					receivers[request] = append(receivers[request], r)
				}
			})
			if err != nil {
				return damagedChunk(name, err)
			}
		}
		return nil
	})
}

// eachDelivered reports the deliveries of some requests that a log chunk has of some segments.
func eachDelivered(chunk []byte, segments []Candidate, requests []Relayed, each func(request int, r Receiver)) error {
	log, err := format.ParseLog(chunk)
	if err != nil {
		return err
	}
	for _, s := range segments {
		reader := log.Records(s.Process.ID)
		for r := new(abi.Record); reader.Next(r); {
			if r.Kind != abi.Deliver || r.Flags&(abi.Headed|abi.Reply) != abi.Headed || r.Seq < s.First || r.Seq > s.Last {
				continue
			}
			for i, request := range requests {
				if request.Sender == format.ProcessID(r.Peer) && request.Tag == uint32(r.Sent) {
					each(i, Receiver{s.Process.ID, r.Seq, s.From, s.To})
				}
			}
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	return nil
}
