package format

import (
	"encoding/binary"
	"slices"
)

// Encode returns the stored form of s: its fields in order, as varints and counted strings and
// lists, then its sections, all compressed.
func (s *Summary) Encode() []byte {
	// Only the layout of 0.1 says that a process is Legacy, so a summary that was read in it keeps it.
	c := coder{old: slices.ContainsFunc(s.Reports, func(r Report) bool { return r.Legacy })}
	stored := []byte{Version1, oldSummaryLetter}
	c.summary(s)
	if !c.old {
		stored = []byte{Version2, summaryLetter}
		c.writeSections(s)
	}
	stored = compress(stored, c.b)
	// One that compresses too well is padded with a frame that zstd skips.
	if size := max(c.memory, len(c.b)); size > summaryLimit(len(stored)) && size <= maxLists {
		stored = appendSkippable(stored, paddingFrame, make([]byte, size/summaryExpansion-len(stored)))
	}
	return stored
}

// The magic numbers of the frames that zstd skips. Each is followed by its length, in four bytes.
const (
	paddingFrame = 0x184d2a50
	annexFrame   = 0x184d2a51 // 0.5 stored its clock section in this one, ahead of the rest
)

func appendSkippable(b []byte, magic uint32, content []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, magic)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(content)))
	return append(b, content...)
}

// annexOf returns the content of the annex that some frames begin with, or nil.
func annexOf(frames []byte) []byte {
	if len(frames) < 8 || binary.LittleEndian.Uint32(frames) != annexFrame {
		return nil
	}
	content := frames[8:]
	return content[:min(int(binary.LittleEndian.Uint32(frames[4:])), len(content))]
}

// summaryExpansion is how many times its stored size a summary may take in memory. Readers keep
// many, so a bound on each alone would not stop a host from filling them with small ones.
const summaryExpansion = 128

// summaryLimit bounds a summary's decoded size, and also its lists, given its stored size in bytes.
func summaryLimit(stored int) int { return min(maxLists, 64<<10+summaryExpansion*stored) }

// ParseSummary decodes what Summary.Encode wrote.
func ParseSummary(b []byte) (*Summary, error) {
	limit := summaryLimit(len(b))
	letter := byte(summaryLetter)
	if len(b) > 1 && b[1] == oldSummaryLetter {
		letter = oldSummaryLetter
	}
	hasSections := len(b) > 0 && b[0] >= Version2
	b, err := open(b, letter, "summary")
	if err != nil {
		return nil, err
	}
	annex := annexOf(b)
	if b, err = decompress(b); err != nil {
		return nil, malformed("summary: %v", err)
	}
	if len(b) > limit {
		return nil, malformed("summary: it is larger than any is")
	}
	c, s := coder{b: b, reading: true, limit: limit, old: letter == oldSummaryLetter}, new(Summary)
	c.summary(s)
	if hasSections {
		if err := c.readSections(s); err != nil {
			return nil, err
		}
	}
	if c.failed || len(c.b) != 0 {
		return nil, malformed("summary")
	}
	c.b = annex
	if len(annex) > 0 {
		c.clocksAndEnds(s)
		if c.failed {
			return nil, malformed("summary: its annex")
		}
	}
	return s, nil
}

// HostOfSummary returns the Host of a stored summary, or "" if the bytes are not one. It decodes nothing else.
func HostOfSummary(b []byte) (host string) {
	if len(b) < 2 || b[1] != summaryLetter {
		return ""
	}
	text, err := decompress(b[2:])
	if err != nil {
		return ""
	}
	c := coder{b: text, reading: true, limit: summaryLimit(len(b))}
	c.strings(&host)
	return host
}

func (c *coder) summary(s *Summary) {
	c.strings(&s.Host, &s.Cluster, &s.Lost)
	c.ints(&s.Since, &s.Time)
	c.hash(&s.Log)
	list(c, &s.Reports, c.report)
	c.code(&s.LostCode, s.Lost)
	if !c.old {
		c.uints(&s.Incarnation)
		c.bool(&s.Unconfirmed)
		c.bool(&s.Farewell)
		list(c, &s.Unfollowed, func(u *Unfollowed) {
			c.uints((*uint64)(&u.Sender), &u.Seq)
			c.ints(&u.From, &u.Stamp)
		})
	}
	if !c.old && (!c.reading || len(c.b) > 0) { // a summary of 0.2 ends before this
		c.tail(s)
	}
}

func (c *coder) tail(s *Summary) {
	c.bool(&s.Inherited)
	c.uints(&s.Agent, &s.Serial)
	list(c, &s.Peers, func(p *Peer) {
		c.strings(&p.Address)
		c.uints(&p.Port)
		c.ints(&p.From, &p.To)
		c.bool(&p.Answered)
		c.bool(&p.Outside)
	})
}

// clocksAndEnds codes the fields that 0.5 added.
func (c *coder) clocksAndEnds(s *Summary) {
	c.ints(&s.ClockError)
	for range 4 { // a count of the kernel's context switches, which is no longer used
		c.uint(0)
	}
	var ends [][]uint64 // 0.5's hashes of connections, by a peer's place. They are read and dropped.
	list(c, &ends, func(hashes *[]uint64) {
		c.uint(0)
		list(c, hashes, func(hash *uint64) { c.uints(hash) })
	})
}

func (c *coder) code(code *Code, cause string) {
	if c.old {
		set(c, code, CodeOf(cause))
	} else {
		set(c, code, Code(c.uint(uint64(*code))))
	}
}

func (c *coder) report(r *Report) {
	c.uints((*uint64)(&r.ID), (*uint64)(&r.Features), &r.Next, &r.TagBytes, &r.TaggedWrites)
	c.ints(&r.Vitals.Checkpoints, &r.Vitals.Image, &r.Vitals.Delays, (*int64)(&r.Vitals.Delayed))
	for cause := range r.Vitals.Stalls {
		s := &r.Vitals.Stalls[cause]
		c.ints(&s.Count, &s.Over, &s.Last, &s.Longest)
	}
	c.strings(&r.Name, &r.Service, &r.Host, &r.Cluster, &r.Binary)
	c.bool(&r.Exited)
	set(c, &r.Pid, int(c.int(int64(r.Pid))))
	list(c, &r.Runs, c.run)
	optional(c, &r.Gap, c.hole)
	list(c, &r.Images, c.image)
	list(c, &r.Pending, func(seq *uint64) { c.uints(seq) })
	if c.old {
		set(c, &r.Legacy, true) // an agent of 0.1 recorded no other processes, and no later agent recorded these
	} else {
		c.ints(&r.Latest)
	}
}

func (c *coder) run(r *Run) {
	c.uints(&r.First, &r.Last, &r.Segment, &r.Deliveries, &r.Faults, &r.Leaves, &r.Returns)
	c.ints(&r.From, &r.To, &r.Epoch)
	optional(c, &r.Hole, c.hole)
	list(c, &r.Heard, func(h *Heard) {
		c.uints((*uint64)(&h.Sender), &h.Highest, &h.FirstNeeded, &h.LastNeeded)
	})
}

func (c *coder) hole(h *Hole) {
	c.uints(&h.First, &h.Last)
	c.ints(&h.From, &h.To)
	c.strings(&h.Cause)
	c.code(&h.Code, h.Cause)
}

func (c *coder) image(i *Image) {
	c.uints(&i.Seq)
	c.strings(&i.Lost)
	list(c, &i.Pieces, c.hash)
	list(c, &i.Binary, c.hash)
}
