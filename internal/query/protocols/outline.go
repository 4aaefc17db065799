package protocols

import (
	"slices"
	"strings"
)

// Redis's answers do not name their commands, so a session that begins while some are in flight pairs them wrongly.
// The session that led up to it can put that right from the commands' names and the number of answers, with none of their bytes.

// An Outline is that much of one read or write.
type Outline struct {
	verbs   []string
	answers int
}

// OutlineOfWrite returns the commands that await an answer.
func (d *Decoded) OutlineOfWrite() (o Outline) {
	for _, asked := range d.Operations {
		if !strings.HasSuffix(asked.Verb, "SUBSCRIBE") {
			o.verbs = append(o.verbs, asked.Verb)
		}
	}
	return o
}

// OutlineOfRead returns the number of answers.
func (d *Decoded) OutlineOfRead() Outline { return Outline{answers: d.answers} }

// InFlight reports whether some commands to Redis await their answers.
func (s *Session) InFlight() bool {
	r, ok := s.decoder.(*redis)
	return ok && len(r.pending) > 0
}

// Skim follows an Outline in the place of its bytes, and returns the operations that it answers.
func (s *Session) Skim(event uint64, o Outline) (answered []*Operation) {
	r, ok := s.decoder.(*redis)
	if !ok {
		return nil
	}
	for _, verb := range o.verbs {
		r.pending = append(r.pending, &redisCommand{Operation: &Operation{Protocol: Redis, Verb: verb, doubt: r.doubt}})
	}
	for range min(o.answers, len(r.pending)) {
		r.pending[0].Reads = append(r.pending[0].Reads, event)
		answered, r.pending = append(answered, r.pending[0].Operation), r.pending[1:]
	}
	return answered
}

// AwaitAlso gives a session the commands in flight that it lacks, from one that has skimmed up to the same place.
func (s *Session) AwaitAlso(skimmed *Session) {
	own, isRedis := s.decoder.(*redis)
	all, ok := skimmed.decoder.(*redis)
	if isRedis && ok && len(all.pending) > len(own.pending) {
		own.pending = slices.Concat(all.pending[:len(all.pending)-len(own.pending)], own.pending)
		own.early, own.settled = nil, true
	}
	if isRedis && ok && all.doubt == nil && own.doubt != nil { // its earlier answers stay in doubt, since they were not moved
		for _, c := range own.pending {
			c.doubt = nil
		}
		own.doubt = nil
	}
}
