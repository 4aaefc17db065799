package simkernel

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// While one message is held, the next takes another connection, and a third takes its place. So a place on a connection does not name a message.
// Invariant: a recorded delivery's delay and random numbers go only to the message with its content, if the rerun has one. A place serves
// where no content does, and that match is doubtful once the message has passed a like one.

// matching is a process's part in this file. A scoped rerun has twinOf instead.
type matching struct {
	contents  baseline.Contents
	byContent map[likeness][]*baseline.Delivery // in order
	matches   map[baseline.Place]match          // of the messages that have come, and are not yet delivered
}

// A likeness is what some deliveries share: a method and a direction, and either a content, or being the story's, or nothing more.
type likeness struct {
	method uint32
	reply  bool
	baseline.Content
}

// A match is the recorded delivery that one in the rerun stands for.
type match struct {
	*baseline.Delivery // or nil
	isDoubtful         bool
}

// alike returns the recorded deliveries of a likeness that the process had yet to get when it left its log.
func (p *process) alike(like likeness) []*baseline.Delivery {
	if p.byContent == nil {
		p.byContent, p.matches = map[likeness][]*baseline.Delivery{}, map[baseline.Place]match{}
		for i := range p.Deliveries {
			d := &p.Deliveries[i]
			if d.Seq < p.leftAt {
				continue
			}
			content := p.Contents[d.Seq]
			for _, c := range slices.Compact([]baseline.Content{content, {OfStory: content.OfStory}, {}}) {
				key := likeness{d.Method, d.Reply, c}
				p.byContent[key] = append(p.byContent[key], d)
			}
		}
	}
	return p.byContent[like]
}

// matchOf finds and claims the recorded delivery for the one that the process is asking about.
func (p *process) matchOf(r *abi.Record) match {
	place := p.placeOf(r)
	p.alike(likeness{})
	m, known := p.matches[place]
	if known {
		return m
	}
	var content baseline.Content
	if q, _ := p.actor.Question(); q != nil && p.Contents != nil { // an error shows again at the next event
		content = p.contents.Of(r, q.Input(1))
	}
	m = p.findMatch(r, content)
	p.claim(place, m)
	return m
}

func (p *process) claim(place baseline.Place, m match) {
	if p.matches[place] = m; m.Delivery != nil {
		p.claimed[m.Seq] = true
	}
}

// claimOwn notes that a recorded delivery, at which the process leaves its log, stands for itself.
func (p *process) claimOwn(r *abi.Record) {
	place := p.placeOf(r)
	p.alike(likeness{})
	if d := p.deliveryAt(place, r.Data); d != nil && p.world.Scope == nil {
		p.claim(place, match{Delivery: d})
	}
}

// findMatch returns the unclaimed delivery that a message with some content stands for.
func (p *process) findMatch(r *abi.Record, content baseline.Content) match {
	const near = 20_000 // µs
	place, method := p.placeOf(r), crc32.ChecksumIEEE(r.Data)
	placed := p.deliveryAt(place, r.Data)
	if placed != nil && p.claimed[placed.Seq] {
		placed = nil
	}
	s, _ := p.descriptors[r.FD].(*socket)
	isPlayed := !place.Reply && (r.Peer == 0 || s != nil && s.place != nil) // the model itself has put the request in that place
	wasAskedInStep := place.Reply && content.Sum == 0 && p.Contents != nil && s != nil && s.recorded != nil
	if placed != nil && (isPlayed || wasAskedInStep) {
		return match{Delivery: placed}
	}
	distance := func(d *baseline.Delivery) int64 { return max(d.Time-r.Time, r.Time-d.Time) }
	// Of several, it is the one in its place, unless a pool has swapped connections and a like one came at this time.
	choose := func(all []*baseline.Delivery, fits func(*baseline.Delivery) bool) (best *baseline.Delivery) {
		if placed != nil && fits(placed) {
			if best = placed; distance(best) <= near {
				return best
			}
		}
		for _, d := range between(all, r.Time-near, r.Time+near) {
			if !p.claimed[d.Seq] && d.Peer == r.Peer && fits(d) && (best == nil || distance(d) < distance(best)) {
				best = d
			}
		}
		return best
	}
	for _, known := range slices.Compact([]baseline.Content{content, {OfStory: content.OfStory}}) {
		all := p.alike(likeness{method, place.Reply, known})
		if known == (baseline.Content{}) || len(all) == 0 {
			continue
		}
		best := choose(all, func(d *baseline.Delivery) bool {
			return p.Contents[d.Seq] == known || known.Sum == 0 && p.Contents[d.Seq].OfStory
		})
		// One that is late has been passed over. A retry finds none, unless it has overtaken its first attempt.
		first := slices.IndexFunc(all, func(d *baseline.Delivery) bool { return !p.claimed[d.Seq] })
		if first >= 0 && (all[first].Time <= r.Time || len(all) == 1) {
			best = cmp.Or(best, all[first])
		}
		return match{best, best != nil && len(all) > 1 && !known.OfStory && p.hasPassed(all, best, r.Time)}
	}
	all := p.alike(likeness{method: method, reply: place.Reply})
	best := choose(all, func(d *baseline.Delivery) bool {
		return content.Sum == 0 || !p.Contents[d.Seq].OfStory || d == placed && distance(d) <= modelError
	})
	return match{best, best != nil && p.hasPassed(all, best, r.Time)}
}

// between returns those of some deliveries that came from one time through another.
func between(all []*baseline.Delivery, from, to int64) []*baseline.Delivery {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Time >= from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Time > to })]
}

// hasPassed reports whether one of some deliveries, were it to come now, may have changed places with another. It has not with an earlier one that has come.
func (p *process) hasPassed(all []*baseline.Delivery, d *baseline.Delivery, now int64) bool {
	from, to := min(d.Time, now), max(d.Time, now)
	return to-from > modelError && slices.ContainsFunc(between(all, from-modelError, to+modelError), func(other *baseline.Delivery) bool {
		return other.Seq > d.Seq || other.Seq < d.Seq && !p.claimed[other.Seq]
	})
}

// recordedAs returns the recorded delivery that r stands for. At the head of a call, r's bytes are not known yet, so only a sure place serves.
func (p *process) recordedAs(r *abi.Record, atHead bool) match {
	switch scoped := p.world.Scope != nil; {
	case atHead && scoped && r.Peer != 0:
	case atHead:
		d := p.deliveryAt(p.placeOf(r), r.Data)
		if d != nil && (r.Peer == 0 || !p.claimed[d.Seq] && !p.hasPassed(p.alike(likeness{method: d.Method}), d, r.Time)) {
			return match{Delivery: d}
		}
	case !scoped:
		return p.matchOf(r)
	case p.twinOf(r).certain:
		return match{Delivery: p.twinOf(r).Delivery}
	}
	return match{}
}

// brings is recordedAs for a protocol that has no hooks. It reports whether the next frame, which the model made, stands for a recorded read.
func (s *socket) brings(read *abi.Record, now int64) (does, isDoubtful bool) {
	f, p, isPlaced := s.inbox[0], s.owner, s.standsFor(read)
	i := slices.IndexFunc(p.world.processes, func(sender *process) bool { return uint64(sender.Process.ID) == read.Peer })
	if i < 0 || f.end || f.process != read.Peer || f.offset+f.read > 0 {
		return isPlaced, false
	}
	sender := p.world.processes[i]
	wanted, sum := sender.Writes[read.Sent], sender.Process.Checksum(f.bytes)
	if wanted == nil || wanted.Digest == 0 || !isPlaced && sum != wanted.Digest {
		return isPlaced, false
	}
	var isAnothers, hasPassed bool
	for _, other := range sender.Writes {
		if other != wanted && other.To != nil && other.To.Life == p.Life && other.ReadAt >= p.world.changedAt {
			isAnothers = isAnothers || other.Digest == sum
			hasPassed = hasPassed || read.Time < other.ReadAt && other.ReadAt <= now+modelError && now-read.Time > modelError
		}
	}
	if sum == wanted.Digest {
		return isPlaced || !isAnothers, isAnothers && hasPassed
	}
	return !isAnothers, hasPassed
}

// noteContent shows an event that the model has answered to the process's contents.
func (p *process) noteContent(q *Question, r *abi.Record, payload []byte) {
	if r.Kind == abi.Deliver {
		delete(p.matches, p.placeOf(r))
	}
	if p.Contents == nil {
		return
	}
	switch p.contents.Story = p.world.Story; r.Kind {
	case abi.Write:
		payload = q.Input(0)
	case abi.Send, abi.Deliver:
		payload = q.Input(1)
	}
	p.contents.Pass(r, payload)
}
