package scratch

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/test/needs"
)

const madeUpFrom, madeUpChange, madeUpUntil = 1_900_000_000e6, madeUpFrom + 5e6, madeUpFrom + 11e6

// A madeUp is a recording that is being made up.
type madeUp struct {
	engine.Recording
	random *rand.Rand
	idleAt map[*engine.Conn]int64
	pools  [][]*engine.Conn
}

func newMadeUp(clients, own, pool int, preamble []byte) *madeUp {
	m := &madeUp{Recording: engine.Recording{From: madeUpFrom, WindowFrom: madeUpChange, Until: madeUpUntil}, random: rand.New(rand.NewPCG(1, 1)), idleAt: map[*engine.Conn]int64{}}
	for i := range clients {
		p, life := &window.Process{Process: format.Process{ID: format.ProcessID(i + 1), Cluster: fmt.Sprint(i % 3)}}, new(baseline.Life)
		for range pool {
			m.Conns = append(m.Conns, &engine.Conn{Process: p, Opening: &baseline.Opening{Life: life}, IsOther: i >= own, Preamble: preamble})
		}
		m.pools = append(m.pools, m.Conns[i*pool:][:pool])
	}
	return m
}

// add records a request that reaches the store at a time. Each client's clock is out by up to 300 µs.
func (m *madeUp) add(client int, at, trip int64, request, answer []byte) *engine.Request {
	c := slices.MinFunc(m.pools[client], func(a, b *engine.Conn) int { return cmp.Compare(m.idleAt[a], m.idleAt[b]) })
	at += int64(client*7919%600 - 300)
	r := &engine.Request{Conn: c, Index: len(c.Requests), Bytes: request, Answer: answer, Sent: at - trip, ClientClock: at - trip, Answered: at + trip, Finished: at + trip}
	m.idleAt[c], c.Requests, m.Requests = r.Finished, append(c.Requests, r), append(m.Requests, r)
	return r
}

func redisCommand(words ...string) (b []byte) {
	b = fmt.Appendf(b, "*%d\r\n", len(words))
	for _, word := range words {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(word), word)
	}
	return b
}

// Increments come 100 µs apart, in bursts at both ends of the recording and in its middle. Some get no answer, and may or may not count.
func TestABusyCounterIsRehearsedByItsAnswersUnlessAStrangerAddsToIt(t *testing.T) {
	needs.Programs(t)
	for seed := range uint64(12) {
		m, value, hasStranger := newMadeUp(16, 1, 8, redisCommand("hello", "3")), int64(1000), seed%3 == 0
		m.random = rand.New(rand.NewPCG(seed, 0))
		verb, sign := "incrby", int64(1)
		if seed%2 == 0 {
			verb, sign = "decrby", -1
		}
		for burst, began := range []int64{madeUpFrom - 10_000, madeUpChange, madeUpUntil - 10_000} {
			for at := began; at < began+20_000; at += 100 {
				client, by := m.random.IntN(16), 1+m.random.Int64N(2)
				isLost := client != 0 && !hasStranger && burst == 1 && m.random.IntN(50) == 0
				if !isLost || m.random.IntN(2) == 0 {
					value += sign * by
				}
				if hasStranger && at == madeUpChange+10_000 {
					continue
				}
				r := m.add(client, at, 40+m.random.Int64N(200), redisCommand(verb, "n", fmt.Sprint(by)), fmt.Appendf(nil, ":%d\r\n", value))
				if isLost {
					r.Answer, r.Unanswered = nil, true
				}
			}
		}
		isOutside := func(r *engine.Request) bool { return r.Finished < madeUpFrom || r.Sent > madeUpUntil }
		m.Requests = slices.DeleteFunc(m.Requests, isOutside)
		for _, c := range m.Conns {
			c.Requests = slices.DeleteFunc(c.Requests, isOutside)
		}
		slices.SortStableFunc(m.Requests, func(a, b *engine.Request) int { return cmp.Compare(a.Sent, b.Sent) })

		p := &plan{recording: &m.Recording, image: must.Get(new(redis.Engine).Restore(t.Context(), &m.Recording, madeUpChange))}
		p.leaveOutOthers()
		must.Do(t, p.rehearse(t.Context()))
		if p.image.Close(); (len(p.failed) > 0) != hasStranger {
			t.Errorf("seed %d: with a stranger (%v), %d of %d answers are wrong", seed, hasStranger, len(p.wrong), len(p.requests))
		}
	}
}
