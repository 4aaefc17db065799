package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// An action is something done to a fleet from outside.
type action string

const (
	kill   action = "kill"   // SIGKILL; the stand-in starts it again about a second later
	pause  action = "pause"  // SIGSTOP, and SIGCONT after a while
	deploy action = "deploy" // install the other version of the binary, then SIGTERM
	lose   action = "lose"   // kill a recorder and empty its disk
	cut    action = "cut"    // cut a link both ways, for a while
)

// A strike is one line of the schedule.
type strike struct {
	at     time.Duration
	action action
	kind   string // service, agent, recorder or link
	pick   int    // which one: this modulo their number, in order of name
	length time.Duration
}

func (s strike) String() string {
	line := fmt.Sprintf("%9.3fs %s %s #%d", s.at.Seconds(), s.action, s.kind, s.pick)
	if s.length > 0 {
		line += fmt.Sprintf(" for %v", s.length)
	}
	return line
}

// The schedule is published: a figure measured under another cannot be compared. Leave it be.
const (
	publishedSeed = 1
	serviceGap    = 5 * time.Second // each gap is at most this, and at least a third of it
	nodeGap       = 30 * time.Second
	linkGap       = 3 * time.Minute
	servicePause  = 5 * time.Second // likewise
	nodePause     = 15 * time.Second
	linkCut       = 30 * time.Second

	recordersPerCluster = 3
	clusters            = 3
)

// schedule lists the strikes of a run. A longer run's schedule begins with a shorter one's.
func schedule(seed uint64, length time.Duration) []strike {
	var strikes []strike
	stream := func(number uint64, gap time.Duration, choose func(*rand.Rand) strike) {
		random := rand.New(rand.NewPCG(seed, number))
		for at := upTo(random, gap); at < length; at += upTo(random, gap) {
			s := choose(random)
			s.at, s.pick = at, random.IntN(1_000_000)
			strikes = append(strikes, s)
		}
	}
	stream(1, serviceGap, func(random *rand.Rand) strike {
		s := strike{kind: "service", action: []action{kill, pause, deploy}[random.IntN(3)]}
		if s.action == pause {
			s.length = upTo(random, servicePause)
		}
		return s
	})
	stream(2, nodeGap, func(random *rand.Rand) strike {
		s := strike{kind: []string{"agent", "recorder"}[random.IntN(2)], action: kill}
		if random.IntN(3) == 0 {
			s.action, s.length = pause, upTo(random, nodePause)
		}
		return s
	})
	stream(3, linkGap, func(*rand.Rand) strike { return strike{kind: "link", action: cut, length: linkCut} })

	// Each cluster loses one recorder, in the first, second and third minute.
	random := rand.New(rand.NewPCG(seed, 4))
	for c := range clusters {
		at := time.Duration(c)*time.Minute + upTo(random, time.Minute)
		if pick := c*recordersPerCluster + random.IntN(recordersPerCluster); at < length {
			strikes = append(strikes, strike{at: at, action: lose, kind: "recorder", pick: pick})
		}
	}
	slices.SortStableFunc(strikes, func(a, b strike) int { return cmp.Compare(a.at, b.at) })
	return strikes
}

// upTo draws a time between a third of limit and all of it.
func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return (limit - time.Duration(random.Int64N(int64(limit*2/3)))).Truncate(time.Millisecond)
}
