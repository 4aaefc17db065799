package window

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
)

// An OrderTask can run with each host's logs at a holder of their own, beside that host's recorders. See pairing.FindApart.
//
//	the setting   | version | 'S' | the start, the cut, the gaps, the scales | for each process, its first event and since when it is lacking |

// A HolderQuestion is for whoever holds the logs of one host.
type HolderQuestion struct {
	Host, Cluster string
	Events        uint64
	Logs, Asks    []byte // for OrderSetting.Hold, and for HeldLogs.Answer
}

// AskHolders returns the answer to each question. The setting is the same in each round, and common may be nil.
type AskHolders func(setting, common []byte, questions []HolderQuestion) ([][]byte, error)

// RunApart runs the task, and reads no log itself.
func (t *OrderTask) RunApart(ask AskHolders) (*Ordering, error) {
	var holders []HolderQuestion
	var held []int
	for rest := t.logs; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].HostID() == rest[0].HostID() {
			n++
		}
		own := &OrderTask{logs: rest[:n]}
		holders = append(holders, HolderQuestion{Host: rest[0].Host, Cluster: rest[0].Cluster, Events: own.Events(), Logs: own.encodeLogs()})
		held, rest = append(held, n), rest[n:]
	}
	setting := t.encodeSetting()
	return t.runWith(func(logs []pairing.Log) ([]pairing.Findings, error) {
		return pairing.FindApart(logs, held, t.start, t.cut, !t.onlyLinks, func(common []byte, all [][]byte) ([][]byte, error) {
			var questions []HolderQuestion
			for i, asks := range all {
				if q := holders[i]; asks != nil {
					q.Asks = asks
					questions = append(questions, q)
				}
			}
			given, err := ask(setting, common, questions)
			answers := make([][]byte, len(all))
			for i := range all {
				if all[i] != nil && err == nil {
					answers[i], given = given[0], given[1:]
				}
			}
			return answers, err
		})
	})
}

const settingLetter = 'S'

func (t *OrderTask) encodeSetting() []byte {
	e := encoder{format.Version1, settingLetter}
	e.ints(t.start.Time, t.start.Complete, t.start.Doubted, t.cut)
	e.bool(t.partial)
	e.gaps(t.gaps)
	e.bytes(cmp.Or(t.scales, new(clockbounds.Scales)).Encode())
	e.uints(uint64(len(t.logs)))
	for _, l := range t.logs {
		first := new(Segment)
		if len(l.Segments) > 0 {
			first = l.Segments[0]
		}
		e.uints(uint64(l.ID), first.First)
		e.ints(first.From, l.lacked)
	}
	return e
}

// An OrderSetting is what every holder of one task must know of the others' logs.
type OrderSetting struct {
	task       OrderTask // with no logs
	absent     func(uint64, int64) bool
	beginnings []pairing.Beginning
}

// ParseOrderSetting reads what AskHolders is given.
func ParseOrderSetting(encoded []byte) (*OrderSetting, error) {
	d, s, lacked := newDecoder(encoded, settingLetter), new(OrderSetting), map[uint64]int64{}
	t := &s.task
	t.start, t.cut, t.partial = pairing.Start{Time: d.int(), Complete: d.int(), Doubted: d.int()}, d.int(), d.bool()
	t.gaps = d.gaps()
	var err error
	t.scales, err = clockbounds.ParseScales(d.bytes())
	for range d.count(4) {
		b := pairing.Beginning{Process: d.uint(), Seq: d.uint(), Time: d.int()}
		s.beginnings, lacked[b.Process] = append(s.beginnings, b), d.int()
	}
	s.absent = t.absentBy(lacked)
	return s, errors.Join(err, d.end())
}

// A SourceOf returns the Source of the chunks that a plan names.
type SourceOf func(*Manifest) Source

// HeldLogs are one host's, surveyed. They keep no chunk, and fetch those again if a question needs them. They are safe for concurrent use.
type HeldLogs struct {
	own    *OrderTask
	holder *pairing.Holder

	mu     sync.Mutex
	chunks func() *cache // of the call that is under way; it gives nil if they cannot be fetched
}

// FetchToHold fetches the Logs of a HolderQuestion, and returns what gives them to Hold from memory.
func FetchToHold(ctx context.Context, encoded []byte, sourceOf SourceOf) (SourceOf, error) {
	own, err := parseOrderLogs(encoded)
	if err != nil {
		return nil, err
	}
	plan := own.Plan()
	chunks, err := fetchStored(ctx, plan.segments(), sourceOf(plan))
	return func(*Manifest) Source { return chunks.source }, err
}

// Hold fetches and surveys the Logs of a HolderQuestion.
func (s *OrderSetting) Hold(ctx context.Context, encoded []byte, sourceOf SourceOf) (*HeldLogs, error) {
	own, err := parseOrderLogs(encoded)
	if err != nil {
		return nil, err
	}
	h, logs := &HeldLogs{own: own}, make([]pairing.Log, len(own.logs))
	for i, l := range own.logs {
		logs[i] = pairing.Log{Process: uint64(l.ID), Host: l.Host, Absent: s.absent, Gaps: s.task.gaps, Own: l.own}
		logs[i].Clock = func(kernel uint64) pairing.Clock { return s.task.clock(clockQuestion{l.Host, kernel}) }
		logs[i].Records = func(yield func(*abi.Record) bool) {
			if chunks := h.chunks(); chunks != nil {
				l.records(chunks)(yield)
			}
		}
	}
	return h, h.reading(ctx, sourceOf, func() { h.holder = pairing.Hold(logs, s.beginnings, s.task.start) })
}

// reading runs a function that may read the logs, and returns why they could not be fetched.
func (h *HeldLogs) reading(ctx context.Context, sourceOf SourceOf, read func()) (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer func() { h.chunks = nil }()
	h.chunks = sync.OnceValue(func() *cache {
		plan := h.own.Plan()
		var fetched chunksInMemory
		if fetched, err = fetchLogs(ctx, plan.segments(), sourceOf(plan)); err != nil {
			return nil
		}
		return &cache{chunk: fetched.get, limit: orderCacheBytes}
	})
	read()
	return err
}

// Answer answers the Asks of a HolderQuestion.
func (h *HeldLogs) Answer(ctx context.Context, asks []byte, common *pairing.Common, sourceOf SourceOf) (answer []byte, err error) {
	unfetched := h.reading(ctx, sourceOf, func() { answer, err = h.holder.Answer(asks, common) })
	return answer, cmp.Or(unfetched, err)
}

// Size estimates the bytes of memory that they take.
func (h *HeldLogs) Size() int64 { return h.holder.Size() }
