package pairing

import (
	"errors"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
)

// A minute of a large fleet's logs is several GB, nearly all of it payloads and events that order nothing. So the logs may stay
// where they are, each with a HOLDER, and only what relates two processes comes to the one that pairs them.
//
// Invariant: once a log has been surveyed, it is read only through an INQUIRY, whose answer depends on nothing but its question and
// that log. Find answers each in place, and FindApart has the same code answer it at the holder. So both find the same.

// An inquiry is a question about one log, and then its answer.
type inquiry interface {
	kind() inquiryKind
	// answer is given the process as its survey left it, and changes nothing of that.
	answer(*process, *Common)
	codeQuestion(*coder)
	codeAnswer(*coder)
}

type inquiryKind uint8

const (
	ofNothing inquiryKind = iota
	ofSurvey
	ofWrites
	ofStreams
	ofProbes
	ofCalls
)

// An asker has some inquiries answered, of each process at most one. If that fails, their answers stay empty.
type asker func(inquiries map[*process]inquiry, common *Common)

func askInPlace(all []*process) asker {
	return func(inquiries map[*process]inquiry, common *Common) {
		parallel.For(len(all), func(i int) {
			if q := inquiries[all[i]]; q != nil {
				q.answer(all[i], common)
			}
		})
	}
}

// A Common is what all the inquiries of a round share. It is safe for concurrent use.
type Common struct {
	probes [2][]probe // those that servers wrote, and those that clients did
	index  [2]func() probeIndex
}

func newCommon(probes [2][]probe) *Common {
	c := &Common{probes: probes}
	for i := range probes {
		c.index[i] = sync.OnceValue(func() probeIndex { return indexProbes(probes[i]) })
	}
	return c
}

func codeProbes(c *coder, probes *[2][]probe) {
	for i := range probes {
		list(c, &probes[i], func(p *probe) {
			c.sample(&p.sample)
			numberList(c, &p.writers)
		})
	}
}

// ParseCommon reads what an Ask was given.
func ParseCommon(encoded []byte) (*Common, error) {
	var probes [2][]probe
	c := &coder{b: encoded, reading: true}
	codeProbes(c, &probes)
	return newCommon(probes), c.end()
}

var errMalformed = errors.New("a question about a log, or its answer, cannot be read")

func (c *coder) end() error {
	if c.failed || len(c.b) > 0 {
		return errMalformed
	}
	return nil
}

// An Ask puts each question that is not nil to the Holder at its place, and returns their answers. Common may be nil.
type Ask func(common []byte, questions [][]byte) (answers [][]byte, _ error)

// FindApart is Find, or FindLinks, for logs that others hold. Each holder has so many of them, in order. The logs need no Records.
func FindApart(logs []Log, held []int, start Start, cut int64, raises bool, ask Ask) (_ []Findings, err error) {
	all, nodes, surveys := make([]*process, len(logs)), map[uint64]*node{}, map[*process]inquiry{}
	for i := range logs {
		p := newProcess(logs[i])
		all[i], nodes[p.Process], surveys[p] = p, &p.node, survey{p}
	}
	groups, rest := make([][]*process, len(held)), all
	for i, n := range held {
		groups[i], rest = rest[:n], rest[n:]
	}
	askHolders := func(inquiries map[*process]inquiry, common *Common) {
		if err == nil && len(inquiries) > 0 {
			err = askGroups(ask, groups, inquiries, common, nodes)
		}
	}
	if askHolders(surveys, nil); err != nil {
		return nil, err
	}
	found := pair(all, askHolders, start, cut, func() bool { return raises && err == nil })
	return found, err
}

func askGroups(ask Ask, groups [][]*process, inquiries map[*process]inquiry, common *Common, nodes map[uint64]*node) error {
	var shared coder
	if common != nil {
		codeProbes(&shared, &common.probes)
	}
	questions, errs := make([][]byte, len(groups)), make([]error, len(groups))
	parallel.For(len(groups), func(i int) {
		if !slices.ContainsFunc(groups[i], func(p *process) bool { return inquiries[p] != nil }) {
			return
		}
		var c coder
		for _, p := range groups[i] {
			if q := inquiries[p]; q == nil {
				numbers(&c, new(ofNothing))
			} else {
				numbers(&c, new(q.kind()))
				q.codeQuestion(&c)
			}
		}
		questions[i] = c.b
	})
	answers, err := ask(shared.b, questions)
	if err != nil {
		return err
	}
	parallel.For(len(groups), func(i int) {
		c := &coder{b: answers[i], reading: true, nodes: nodes}
		for _, p := range groups[i] {
			if q := inquiries[p]; q != nil {
				q.codeAnswer(c)
			}
		}
		errs[i] = c.end()
	})
	return errors.Join(errs...)
}

// A Beginning is the first event of a log, or has only the Process if the log is empty.
type Beginning struct {
	Process, Seq uint64
	Time         int64
}

// A Holder answers for some logs of a FindApart. It is safe for concurrent use if their Records are.
type Holder struct {
	processes []*process
	copied    int64
}

// maxCopied bounds the copies of one holder's transfers, in bytes.
const maxCopied = 512 << 20

// Hold surveys some logs, given the beginnings of them all. It sets their Budget.
func Hold(logs []Log, all []Beginning, start Start) *Holder {
	h, budget := &Holder{processes: make([]*process, len(logs))}, NewBudget(maxCopied)
	begun := &beginnings{map[uint64]stamp{}, map[uint64]*node{}, start.Time, start}
	for _, b := range all {
		begun.add(stamp{b.Seq, b.Time}, &node{process: b.Process})
	}
	for i, log := range logs {
		log.Budget = budget
		h.processes[i] = newProcess(log)
		h.processes[i].begin()
		h.processes[i].survey(begun)
	}
	h.copied = maxCopied - budget.left.Load()
	return h
}

// Size estimates the bytes of memory that the holder keeps.
func (h *Holder) Size() int64 {
	const perEnd, perTransfer = 600, 64
	size := h.copied
	for _, p := range h.processes {
		size += int64(perEnd*len(p.ends) + perTransfer*p.transferred)
	}
	return size
}

// Answer answers a question of an Ask. Common is nil if that was.
func (h *Holder) Answer(question []byte, common *Common) ([]byte, error) {
	in, out := &coder{b: question, reading: true}, new(coder)
	for _, p := range h.processes {
		var kind inquiryKind
		numbers(in, &kind)
		q := map[inquiryKind]inquiry{ofSurvey: survey{p}, ofWrites: new(writesInquiry), ofStreams: new(streamsInquiry), ofProbes: new(probesInquiry), ofCalls: new(callsInquiry)}[kind]
		if q == nil {
			continue
		}
		if q.codeQuestion(in); in.failed || kind == ofProbes && common == nil {
			return nil, errMalformed
		}
		q.answer(p, common)
		q.codeAnswer(out)
	}
	return out.b, in.end()
}
