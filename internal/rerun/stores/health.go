package stores

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"sort"
)

// A server may stall, or refuse requests, for part of the recording. A recorded answer and its latency hold at another time
// only if the recording does not show that at either time.

// stall is how much longer than usual an answer must take, in µs, to show that the server may have stood still even before that request.
// From farShift on, it shows that only of its own time.
const stall = 500_000

// leastTimeout is the shortest time for which a client is taken to wait, in µs.
const leastTimeout = 20_000

var httpTrouble = regexp.MustCompile(`^HTTP/1\.[01] (5\d\d|429|408)`)

// A Sample is a recorded request that had nothing to wait for but its server. Times are in µs.
type Sample struct {
	Text, Statement string
	Cluster         string // of its client
	Sent, Ended     int64  // by its answer, or as its client gave up
	Stalled         int64  // for how long its own process stood still meanwhile
	Answered        bool
	Troubled        bool // the answer is an error that tells of the server's own condition

	slow, unwell bool
}

func (s *Sample) took() int64 { return s.Ended - s.Sent - s.Stalled }

// Health is what some samples show of a server, in order of time.
type Health []*Sample

// HealthOf judges each sample against the quickest like it from another time. If that is another cluster's,
// which may be nearer to the server, no more is expected than the quickest of any kind that its own cluster got then.
func HealthOf(samples []*Sample) Health {
	// A last message, after which the client hangs up at once, needs no answer.
	samples = slices.DeleteFunc(samples, func(s *Sample) bool { return !s.Answered && s.took() < leastTimeout })
	slices.SortStableFunc(samples, func(a, b *Sample) int { return cmp.Compare(a.took(), b.took()) })
	var quickest *Sample
	answered := map[string][]*Sample{} // by statement, the quickest first
	near := map[string][]*Sample{}     // and by cluster
	for _, s := range samples {
		if s.Answered {
			quickest, answered[s.Statement] = cmp.Or(quickest, s), append(answered[s.Statement], s)
			near[s.Cluster] = append(near[s.Cluster], s)
		}
	}
	if quickest == nil { // it is a server that only listens
		return nil
	}
	for _, s := range samples {
		usual, like := quickest, answered[s.Statement]
		atAnotherTime := func(other *Sample) bool { return other.Ended < s.Sent || other.Sent > s.Ended }
		if i := slices.IndexFunc(like, atAnotherTime); i >= 0 {
			usual = like[i]
		}
		if i := slices.IndexFunc(near[s.Cluster], atAnotherTime); i >= 0 && usual.Cluster != s.Cluster && near[s.Cluster][i].took() > usual.took() {
			usual = near[s.Cluster][i]
		}
		s.slow = s.took() > 2*usual.took()+farShift
		s.unwell = s.Troubled || !s.Answered && s.took() > usual.took() || s.took() > 2*usual.took()+stall
	}
	slices.SortStableFunc(samples, func(a, b *Sample) int { return cmp.Compare(a.Sent, b.Sent) })
	return samples
}

// Doubt says why a request may not be answered as soon as usual, or as its twin was. It returns "" if it is. The twin may be nil.
// Displaced says that the request is new, or has moved by more than the model's own error.
func (h Health) Doubt(twin *Sample, sent int64, displaced bool) string {
	sign, wasSlow := h.unwellAt(sent), twin != nil && (twin.unwell || twin.slow)
	switch {
	case displaced && wasSlow:
		return "the server was slow to answer it in the recording, or failed to, and it is now made at another time"
	case sign != nil && (displaced || sign.unwell && !wasSlow):
		return fmt.Sprintf("at about that time the server was slow to answer %s, or failed to", sign.Text)
	}
	return ""
}

// unwellAt returns a sample which shows that the server may not have been well at a time, or nil.
// Between one that went well and one that did not, the server's condition is known only at the time of the first.
func (h Health) unwellAt(time int64) *Sample {
	const modelError = 2000 // µs
	next := sort.Search(len(h), func(i int) bool { return h[i].Sent >= time })
	if next > 0 && (h[next-1].unwell || h[next-1].slow) && time < h[next-1].Ended {
		return h[next-1]
	}
	around := slices.Clone(h[max(next-1, 0):min(next+1, len(h))])
	slices.SortFunc(around, func(a, b *Sample) int { return cmp.Compare(distance(a.Sent, time), distance(b.Sent, time)) })
	for _, s := range around {
		switch recovered := s.Answered && !s.Troubled && s.Ended <= time; {
		case s.unwell && !recovered:
			return s
		case distance(s.Sent, time) <= modelError:
			return nil
		}
	}
	return nil
}

func (c *Call) statement() string {
	if len(c.ops) == 0 {
		return ""
	}
	return c.ops[0].statement
}

// title is String, but never shows a login, which may hold a password.
func (c *Call) title() string {
	if len(c.ops) == 0 {
		return "a request"
	}
	return c.String()
}

// healthOf gives a sample to each recorded call that says something of its server. A login does not, since it may be slow at any time.
func healthOf(recorded []*Call) Health {
	var samples []*Sample
	for _, c := range recorded {
		s := &Sample{Text: c.title(), Statement: c.statement(), Sent: c.Sent, Ended: c.Abandoned, Stalled: c.Stalled, Answered: len(c.Reads) > 0, Troubled: c.troubled}
		if s.Answered {
			s.Ended = c.Reads[0].Time
		}
		isLogin := len(c.ops)+len(c.commits) == 0 && s.Answered && !s.Troubled
		if len(c.Request) > 0 && !isLogin && !slices.ContainsFunc(c.ops, func(o *op) bool { return o.waits }) {
			c.sample, samples = s, append(samples, s)
		}
	}
	return HealthOf(samples)
}
