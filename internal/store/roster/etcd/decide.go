package etcd

import (
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/api"
)

// A State is how far a member has come.
type State = api.EtcdState

const (
	unreachable = api.EtcdState_ETCD_STATE_UNSPECIFIED
	fresh       = api.EtcdState_ETCD_STATE_FRESH
	stopped     = api.EtcdState_ETCD_STATE_STOPPED
	waiting     = api.EtcdState_ETCD_STATE_WAITING
	serving     = api.EtcdState_ETCD_STATE_SERVING
)

// An action is what a member does next.
type action string

const (
	wait   action = "wait"
	found  action = "found"   // start a new cluster, with the others
	rejoin action = "rejoin"  // throw away our data, and be admitted under a new id
	resume action = "resume"  // start with the data that we have
	giveUp action = "give up" // stop, and decide again
	forget action = "forget"  // stop, and throw away our data, so that all can found anew
)

const (
	// electionAllowance is ample for members that can hear each other to elect a leader.
	electionAllowance = 6 * time.Second
	// leaderlessTimeout is how long all may be up and leaderless before they start again from nothing.
	leaderlessTimeout = 20 * time.Second
)

// A situation is what a member knows when it decides.
type situation struct {
	own     State
	running bool
	whole   bool // its disk has lost nothing
	peers   []State
	lasted  time.Duration // for how long it and its peers have been so
	gaveUp  int           // how often, since it last served
}

// slowness multiplies the time that a founding gets. It grows, or slow machines would give each one up just before it succeeds.
func slowness(gaveUp int) time.Duration { return 1 << min(gaveUp, 2) }

// decide keeps a member from voting with a disk that was emptied or rolled back, which Raft does
// not allow for. Whenever the others can do without it, it comes back as a stranger, and is sent
// all the data. It uses its own only when the others are too few and the recorder knows its disk
// to be whole, and never comes back under its old id with an empty one.
func (s situation) decide() action {
	count := map[State]int{}
	for _, state := range s.peers {
		count[state]++
	}
	quorum := (len(s.peers)+1)/2 + 1
	allUp := count[unreachable] == 0

	switch {
	case s.own == serving:
		return wait
	case s.own != fresh && allUp && count[serving] == 0 && (count[fresh] >= quorum || s.lasted > leaderlessTimeout):
		return forget // safe with all up, since every disk's copy of the roster can then be read
	case s.running && count[serving] > 0 && s.lasted > electionAllowance:
		return giveUp // the others have gone on without us
	case s.running && s.own == fresh && s.lasted > slowness(s.gaveUp)*electionAllowance:
		return giveUp
	case s.running:
		return wait
	case count[serving] > 0:
		// If that peer needs us after all, it will refuse, and soon lose its leader. Until then we
		// stay out: a leader remembers how far our log went, and finding it shorter is fatal to us.
		return rejoin
	case s.allFresh():
		return found
	case s.own == stopped && s.whole && (count[waiting] < quorum || s.lasted > electionAllowance):
		return resume
	}
	return wait
}

// allFresh reports whether the member and all its peers are up, and none has been part of a working cluster.
func (s situation) allFresh() bool {
	return s.own == fresh && !slices.ContainsFunc(s.peers, func(peer State) bool { return peer != fresh })
}

// insteadOfResuming is for a member whose disk has caught up with its peers, which does not bring its
// log up to date. That log could help elect a leader that lacks entries which a third member knows to be
// committed, and such a leader panics. So it is used only if a peer stays away.
func (s situation) insteadOfResuming() action {
	switch {
	case !slices.Contains(s.peers, unreachable):
		return forget
	case s.lasted > electionAllowance:
		return resume
	}
	return wait
}
