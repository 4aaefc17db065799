package format

import (
	"encoding/binary"
	"strings"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Summary is one flush of one host: what its processes did, and the host's promise.
//
// The promise is that Reports lists every process of this host with an event after Since and at
// or before Time, and that each has numbered all its events up to Time below its Next, but for
// an open Gap. Since is the Time of the host's last summary, so the promises of a host that
// loses nothing tile its time. A summary that only relieves a backlog has Since equal to Time.
//
// A host that is killed as it flushes says some things twice. So promises and runs may overlap
// earlier ones, and an image may be reported again. An event is the same wherever it appears,
// but for the doubt of abi.Unmade, and an image that any summary reports as stored is stored.
type Summary struct {
	Host    string
	Cluster string
	// Incarnation is random, and changes when the host restarts or loses its host folder. It tells
	// apart two machines that run under one name. It is 0 in summaries that 0.1 wrote.
	Incarnation uint64

	Since, Time int64

	// Lost, if not empty, says that whatever this host has not already handed over of the time
	// up to Since will never come, and why: promises, events below each report's first run (or
	// its Next), and images that are not Pending. Such a gap is a hole, and no longer a wait.
	Lost     string
	LostCode Code

	// Unconfirmed says that a tag came from the far future, and that no recorder has yet confirmed
	// the host's clock. Events after Time may then be stamped before their causes.
	Unconfirmed bool
	// Farewell says that the agent is stopping, and that no recorded process is running or unreported.
	Farewell bool
	// Unfollowed is repeated in each summary, until a promise has passed its Stamp.
	Unfollowed []Unfollowed
	// Inherited says that the machine restarted between making the summary and shipping it, so no
	// recorder can confirm the clock that stamped it.
	Inherited bool

	// Agent is random for each run of an agent, and Serial counts that run's summaries. Two summaries
	// with the same pair and different times come from copies of one running machine. Both are 0 before 0.3.
	Agent, Serial uint64

	Peers []Peer // where the processes' new connections and untagged traffic led
	Ends  []PeerEnds

	// ClockError is how far the host's stamps are known to be ahead of its recorders' time, in µs, or behind if it is
	// negative. It is 0 unless the clock is faulty.
	ClockError int64
	Kernel     KernelSample

	Log     Hash     // the chunk that holds every run here; zero if there are none
	Reports []Report // in order of process id
}

// The causes of the holes that a host's clock makes.
const (
	ClockAhead  = "the host's clock was far ahead of the fleet's"
	ClockBehind = "the host's clock was far behind the fleet's"
)

// Unfollowed is a write that was stamped too far ahead for its reader to wait for. The reader's hole
// ended at From, so its later events are stamped before this write, and before the events that led to it.
type Unfollowed struct {
	Sender      ProcessID
	Seq         uint64
	From, Stamp int64
}

// A Code classifies the cause of a hole. The seal decides by the code, and only shows the text.
type Code uint8

// The codes. They are stored, so new ones go at the end.
const (
	CodeOther       Code = iota // events are lost, and nothing else follows from that
	CodeFarTag                  // the process read a write whose stamp was too far ahead to follow
	CodeClockBehind             // the host's clock was, or may have been, far behind the fleet's
	CodeClocksSplit             // two clusters disagreed about the fleet's time
)

// Disorders reports whether any event during such a hole, of any process, may be stamped before a cause.
func (c Code) Disorders() bool { return c != CodeOther }

// CodeOf classifies a cause that comes as text alone: from a ring, or from a summary that 0.1 wrote.
func CodeOf(cause string) Code {
	switch {
	case strings.HasPrefix(cause, abi.FarTag):
		return CodeFarTag
	case cause == ClockBehind:
		return CodeClockBehind
	}
	return CodeOther
}

// A Report is what a summary says of one process. A process has a report in every summary from
// the one with its first event until a promise has covered its exit and none of its images is Pending.
type Report struct {
	Process

	Runs   []Run  // consecutive: each begins where the last ended
	Next   uint64 // the first event that is in neither this summary nor an earlier one
	Latest int64  // no event below Next is stamped later, even if the summary that held it is lost
	Exited bool   // event Next-1 is the process's Exit
	Gap    *Hole  // events from Next on are being lost; Last and To are not known yet

	Images  []Image  // the checkpoints whose fate has just become known
	Pending []uint64 // the checkpoints below Next whose fate is still to be reported

	TagBytes     uint64 // what tags added to its writes since its last report
	TaggedWrites uint64
	Vitals       abi.Vitals
}

// Stillborn is why a first image is lost if its process was killed as it waited for it. Such a
// process ran none of its service's code, so nothing else is lost, and there is no hole.
const Stillborn = "its process was killed as it began"

// A Run is consecutive events of one process, all in one segment or all in none. Those in none
// are a Start, and a Hole with the Exit that may follow it.
type Run struct {
	First, Last uint64 // inclusive; a hole's run includes the events that were lost
	From, To    int64  // their times

	Segment uint64 // the number of the Checkpoint event that began the segment; 0 if none
	Epoch   int64  // that checkpoint's epoch

	Tally
	Hole  *Hole   // set if the run begins with a hole
	Heard []Heard // in order of sender
}

// Heard is what a run read from one recorded sender, by the numbers of the sender's writes.
type Heard struct {
	Sender  ProcessID
	Highest uint64

	// The lowest and highest write whose payload was not kept, which a replay must regenerate.
	// Both are 0 if all were kept, since event 0 is never a write.
	FirstNeeded, LastNeeded uint64
}

// A Hole is events that happened and cannot be replayed.
type Hole struct {
	First, Last uint64 // inclusive
	From, To    int64
	Cause       string
	Code        Code
}

// An Image is the fate of one checkpoint: the chunks that a replay needs to start from it, or
// why there are none.
type Image struct {
	Seq    uint64 // the number of the Checkpoint event
	Lost   string // the cause; if not empty, there are no chunks
	Pieces []Hash // for JoinImage; other images may name some of them too
	Binary []Hash // the executable is these, decoded and joined
}

// Chunks returns the name of every chunk that s refers to. A name may come more than once.
func (s *Summary) Chunks() []Hash {
	var names []Hash
	if !s.Log.IsZero() {
		names = append(names, s.Log)
	}
	for _, r := range s.Reports {
		for _, image := range r.Images {
			names = append(append(names, image.Pieces...), image.Binary...)
		}
	}
	return names
}

// Encode returns the stored form of s: its fields in order, as varints and counted strings and
// lists, compressed. The fields that 0.5 added come first, in a frame that zstd skips, so that 0.4 reads the rest.
func (s *Summary) Encode() []byte {
	var c coder
	stored := []byte{Version, summaryLetter}
	if s.ClockError != 0 || s.Kernel.Clock != 0 || len(s.Ends) > 0 {
		c.annex(s)
		stored, c.b = appendSkippable(stored, annexFrame, c.b), nil
	}
	c.summary(s)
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
	annexFrame   = 0x184d2a51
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

// summaryLimit bounds the text of a summary that is stored in so many bytes, and also its lists.
func summaryLimit(stored int) int { return min(maxLists, 64<<10+summaryExpansion*stored) }

// ParseSummary decodes what Summary.Encode wrote.
func ParseSummary(b []byte) (*Summary, error) {
	limit := summaryLimit(len(b))
	letter := byte(summaryLetter)
	if len(b) > 1 && b[1] == oldSummaryLetter {
		letter = oldSummaryLetter
	}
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
	if c.summary(s); c.failed || len(c.b) != 0 {
		return nil, malformed("summary")
	}
	if c.b = annex; len(annex) > 0 {
		if c.annex(s); c.failed { // a later version may add to its end
			return nil, malformed("summary: its annex")
		}
	}
	return s, nil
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

// annex codes the fields that 0.4 does not have.
func (c *coder) annex(s *Summary) {
	c.ints(&s.ClockError, &s.Kernel.Before, &s.Kernel.After)
	c.uints(&s.Kernel.Clock, &s.Kernel.Switches)
	list(c, &s.Ends, func(p *PeerEnds) {
		c.uints(&p.Peer)
		list(c, &p.Ends, func(e *End) { c.uints((*uint64)(e)) })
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
	if !c.old {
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
