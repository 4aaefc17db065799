package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
)

// A small fleet is judged when someone asks. In a large one that takes seconds, so one recorder judges the present
// at every cut, incrementally. It stores the seals that it finds, and a digest, from which `status` is answered.
// It repeats its digest during a long turn: a recorder that took over from one that is merely slow would be as slow.

const (
	// digestLife is the least life of a digest, and takeOverAfter is how long each other recorder
	// waits for a new one, times its place among the judges.
	digestLife, takeOverAfter = 4 * time.Second, 15 * time.Second
	// longestLag is how much later than usual a host may ship, and still have its time sealed here. A Planner seals the rest.
	longestLag = 20 * time.Second
	// maxReasons bounds each list in a digest.
	maxReasons = 2000
)

// A digest is what a Sealer last found.
type digest struct {
	By     string
	Now    int64
	Stored int64         // when it was last stored
	Took   time.Duration // by the turn that made it
	Sealed int64         // the latest instant whose seal it has stored
	State  uint8         // as in a Status's Unsealed, like the next three
	Holes  []seal.Hole
	Waits  []seal.Wait
	Absent []string
	Peers  []digestPeer
}

// life is for how long d stands in for a verdict. The next comes after its own turn, a rest of half as long, and another turn.
func (d digest) life() time.Duration { return min(digestLife+d.Took*5/2, takeOverAfter) }

type digestPeer struct {
	seal.Peer
	State uint8
}

// A Sealer is one recorder's part in that.
type Sealer struct {
	Fleet    *client.Fleet
	Settings config.Recording
	Name     string // the recorder's
	Hosts    int    // from how many on it works
	Budget   *Budget
	Log      *slog.Logger

	last  digest
	carry *seal.Carry
	holes []seal.Hole // those of the last Lately
	peers []seal.Peer // likewise
}

// Run judges until ctx ends. Any number of recorders may do so at once; they take over from each other only to save work.
func (s *Sealer) Run(ctx context.Context) {
	judges := judgesOf(s.Fleet)
	place := judges.place(s.Name)
	if place < 0 {
		return
	}
	c, stop, err := openForGood(ctx, s.Fleet, s.Settings)
	if err != nil {
		return
	}
	defer stop()
	c.frugal, c.budget = true, s.Budget
	own, quiet := judges[place].group.Main(), time.Now()
	for last, rest, failing := int64(0), 3*s.Settings.CutEvery, false; client.Sleep(ctx, rest); {
		rest = takeOverAfter
		d := latestDigest(ctx, own)
		if stored := max(d.Now, d.Stored); stored != last {
			last, quiet = stored, time.Now()
		}
		if d.By != s.Name && time.Since(quiet) < time.Duration(place)*takeOverAfter || s.carry == nil && !s.isLarge(ctx, own) {
			s.carry, c.parsed, c.elsewhere = nil, nil, nil
			continue
		}
		began := time.Now()
		s.last = d
		err := s.turn(ctx, c)
		if err != nil {
			c.parsed, c.elsewhere = nil, nil // they may be what took too much memory
		}
		if err != nil && !failing && ctx.Err() == nil {
			s.Log.Warn("cannot seal the present; still trying", "error", err)
		}
		failing, rest = err != nil, max(s.Settings.CutEvery-time.Since(began), min(time.Since(began)/2, takeOverAfter/3))
	}
}

// isLarge reports whether a cluster's manifest shows enough hosts in the fleet.
func (s *Sealer) isLarge(ctx context.Context, own *client.Cluster) bool {
	m, _ := manifests.Latest(ctx, own) // it shows none if it cannot be read
	hosts := len(m.Sighting().Hosts())
	for _, seen := range m.Others {
		hosts += len(seen.Hosts())
	}
	return hosts >= s.Hosts
}

// turn judges the time since the last turn.
func (s *Sealer) turn(ctx context.Context, c *Catalog) error {
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	var found *digest
	stop := s.repeatDigest(ctx, c, v)
	err = c.budget.spend(ctx, v, func(ctx context.Context) (err error) {
		found, err = s.judge(ctx, c, v)
		return err
	})
	if stop(); found == nil {
		return err
	}
	found.Took = time.Since(v.taken)
	return c.putDigest(ctx, v.failures, v.now+found.Took.Microseconds(), *found)
}

// repeatDigest stores the last digest again at intervals, until stop is called.
func (s *Sealer) repeatDigest(ctx context.Context, c *Catalog, v *view) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var repeating sync.WaitGroup
	d, failures := s.last, slices.Clone(v.failures)
	d.By = s.Name
	repeating.Go(func() {
		for client.Sleep(ctx, takeOverAfter/3) {
			_ = c.putDigest(ctx, failures, v.now+time.Since(v.taken).Microseconds(), d) // without it, another recorder takes over
		}
	})
	return func() {
		cancel()
		repeating.Wait()
	}
}

// putDigest stores one in each cluster that has no failure.
func (c *Catalog) putDigest(ctx context.Context, unread []error, now int64, d digest) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	d.Stored = now
	text, err := json.Marshal(d)
	failures := make([]error, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		if err == nil && unread[i] == nil {
			failures[i] = cluster.Put(ctx, client.Note(client.TopicDigests, now, text))
		}
	})
	return errors.Join(append(failures, err)...)
}

// judge stores the seals of the time since the last turn. It returns nil if there is no such time.
func (s *Sealer) judge(ctx context.Context, c *Catalog, v *view) (*digest, error) {
	settled := v.now - usualLag.Microseconds()
	shipped := settled // the time after this is judged again
	for _, m := range v.manifests {
		shipped = max(min(shipped, m.Settled()-(2*s.Settings.CutEvery).Microseconds()), settled-longestLag.Microseconds())
	}
	from := shipped - s.Settings.CutEvery.Microseconds()
	if s.carry != nil && shipped-Lately.Microseconds() < s.carry.Through && s.carry.Through < settled {
		from = s.carry.Through + 1
	} else {
		s.carry = nil
	}
	if from = max(from, v.began); from > settled {
		return nil, nil
	}
	verdict, err := c.evaluateFrom(ctx, v, s.carry, from, settled)
	if err != nil {
		return nil, err
	}
	s.carry = verdict.Carry(max(shipped, from-1))
	if found := v.newlySealed(verdict.Spans(from, v.now)).Without(v.expired); len(found) > 0 {
		v.addSeals(found)
		if err := c.putSeals(ctx, v); err != nil {
			return nil, err
		}
	}
	return new(s.digest(v, verdict, from, settled)), nil
}

// evaluateFrom returns a verdict on the time from an instant on. It reads only the latest summaries, unless a carry leaves
// some of that up to another instant open.
func (c *Catalog) evaluateFrom(ctx context.Context, v *view, carry *seal.Carry, from, to int64) (*seal.Verdict, error) {
	if carry != nil {
		evidence, err := c.evidence(ctx, v, from, v.now, from-slack.Microseconds(), v.now+slack.Microseconds())
		if err != nil {
			return nil, err
		}
		evidence.Carry = carry
		if verdict := seal.Judge(evidence); !verdict.WantsEarlier(from, to) {
			v.blockUnknown(verdict)
			return verdict, nil
		}
	}
	return c.evaluateStates(ctx, v, from, v.now)
}

// digest adds the time from through to to what the last turns found.
func (s *Sealer) digest(v *view, verdict *seal.Verdict, from, to int64) digest {
	oldest, sealed := v.now-Lately.Microseconds(), v.sealedThrough()
	latest := verdict.Peers(from, to)
	renewed := map[format.Endpoint]bool{}
	for _, p := range latest {
		renewed[p.Address] = true
	}
	s.peers = seal.MergePeers(append(slices.DeleteFunc(s.peers, func(p seal.Peer) bool { return p.Seen < oldest || renewed[p.Address] }), latest...))
	var unsealed seal.Span
	if sealed < to {
		earlier := slices.DeleteFunc(s.holes, func(h seal.Hole) bool { return h.To < max(oldest, sealed+1) || h.To >= from-1 })
		unsealed = seal.Span{Holes: earlier}.Then(verdict.Span(max(from, sealed+1), to))
	}
	s.holes = unsealed.Holes
	d := digestOf(v.now, sealed, unsealed, s.peers)
	d.By = s.Name
	return d
}

func digestOf(now, sealed int64, unsealed seal.Span, peers []seal.Peer) digest {
	d := digest{Now: now, Sealed: sealed, State: uint8(unsealed.State), Holes: most(unsealed.Holes), Waits: most(unsealed.Waits), Absent: most(unsealed.Absent)}
	for _, p := range most(peers) {
		d.Peers = append(d.Peers, digestPeer{p, uint8(p.State)})
	}
	return d
}

func most[T any](list []T) []T { return list[:min(len(list), maxReasons)] }

// latestDigest returns the zero value if there is none, or it cannot be read.
func latestDigest(ctx context.Context, cluster *client.Cluster) (d digest) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	listing, _ := cluster.Last(ctx, client.TopicDigests, math.MaxInt64, 1)
	if len(listing.Entries) == 0 || json.Unmarshal(listing.Entries[0].Summary, &d) != nil {
		return digest{}
	}
	return d
}
