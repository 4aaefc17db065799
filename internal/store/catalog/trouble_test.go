package catalog

import (
	"math/rand/v2"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// A trouble is what befalls a crowd, beside the loss of its last host. The zero value is none.
type trouble struct {
	cut    spell         // of the link between eu and ap
	spells map[int]spell // by host
}

// A spell is the seconds from one until another in which a host makes no exchange. If it outlasts the crowd, none of them is shipped.
type spell struct {
	from, until int64
	mute        bool // it promises nothing either, and its summaries only relieve its backlog
	fenced      bool // it is off the roster, and joins again
}

func (s spell) has(sec int64) bool { return s.from <= sec && sec < s.until }

// troubleFrom cuts a link for 15 s. From then on every tenth host or so lags for up to some seconds, and half of those are fenced.
func troubleFrom(seed uint64, hosts int, sec, longest int64) trouble {
	dice := rand.New(rand.NewPCG(seed, 0))
	t := trouble{cut: spell{from: sec, until: sec + 15}, spells: map[int]spell{}}
	for range max(3, hosts/10) {
		from := sec + dice.Int64N(longest/3)
		t.spells[dice.IntN(hosts-1)] = spell{from, from + longest/3 + dice.Int64N(longest/3), dice.IntN(3) == 0, dice.IntN(2) == 0}
	}
	return t
}

// isCut reports whether two of the crowd's recorders cannot reach each other.
func (t trouble) isCut(a, b int, sec int64) bool {
	return t.cut.has(sec) && a/3%len(crowdClusters)*(b/3%len(crowdClusters)) == 2
}

// befall changes a host's summary of one second.
func (c *crowd) befall(s *format.Summary, host int, sec int64) {
	spell := c.spells[host]
	if spell.has(sec) {
		s.Clocks.Exchanges = nil
	}
	if spell.mute && (spell.has(sec) || sec == spell.until) {
		s.Since = c.stamp(host, spell.from)
		s.Statement.Since = s.Since
	}
	if spell.mute && spell.has(sec) {
		s.Time, s.Statement.Through = s.Since, s.Since
		s.Clocks = clockbounds.Report{Kernel: s.Clocks.Kernel, Events: s.Clocks.Events}
	}
}

// shipped returns for how many seconds a host's summaries are stored.
func (c *crowd) shipped(host int) int64 {
	if host == c.hosts-1 {
		return c.lostAt
	} else if spell := c.spells[host]; spell.until >= c.seconds {
		return min(spell.from, c.seconds)
	}
	return c.seconds
}

// enrol puts a host's memberships on a roster.
func (c *crowd) enrol(r roster.Roster, host int) roster.Roster {
	name, spell := c.name(host), c.spells[host]
	r = r.Join(name, c.stamp(host, 0)-1)
	if spell.fenced && spell.from < c.seconds {
		if r = r.Fence(name, c.stamp(host, spell.from)); spell.until < c.seconds {
			r = r.Join(name, c.stamp(host, spell.until))
		}
	}
	if host == c.hosts-1 {
		r = r.Fence(name, c.stamp(host, c.lostAt))
	}
	return r
}
