package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/roster"
)

// Roster closes the cluster's roster through a time, and returns it once it is stored on a
// quorum. A time beyond the fleet's present is refused. With 0, it changes nothing.
func (c *Cluster) Roster(ctx context.Context, through int64) (roster.Roster, error) {
	return c.changeRoster(ctx, &api.RosterRequest{Change: &api.RosterRequest_CloseThrough{CloseThrough: through}})
}

// AwaitRoster returns the roster as it is, and waits out an election if need be.
func (c *Cluster) AwaitRoster(ctx context.Context) (roster.Roster, error) {
	return c.changeRosterWithRetries(ctx, &api.RosterRequest{Change: &api.RosterRequest_CloseThrough{}})
}

// Join puts a host on the roster, unless it is there already.
func (c *Cluster) Join(ctx context.Context, host string) (roster.Roster, error) {
	return c.changeRoster(ctx, &api.RosterRequest{Change: &api.RosterRequest_Join{Join: host}})
}

// Apply is Join for an agent, which also has an incarnation.
func (c *Cluster) Apply(ctx context.Context, a roster.Applicant) (roster.Roster, error) {
	peers, since := make([]string, len(a.Peers)), make([]int64, len(a.Peers))
	for i, m := range a.Peers {
		peers[i], since[i] = m.Host, m.Since
	}
	return c.changeRoster(ctx, &api.RosterRequest{
		Change: &api.RosterRequest_Join{Join: a.Host}, Incarnation: a.Incarnation, Asked: a.Asked, Peers: peers, PeersSince: since,
		Predecessors: a.Predecessors, Farewell: a.Farewell, Addresses: a.Addresses,
	})
}

// DeadAfter is how long a host's agent must have been silent before the host can be removed.
const DeadAfter = 5 * time.Second

// Remove decides that time from now on is sealed without a host. While its agent runs, only its silent incarnations are removed.
// Fenced lists any of those that the recorders may have forgotten.
func (c *Cluster) Remove(ctx context.Context, host string, fenced ...uint64) (roster.Roster, error) {
	return c.changeRosterWithRetries(ctx, &api.RosterRequest{Change: &api.RosterRequest_Remove{Remove: host}, Predecessors: fenced})
}

// Declare decides that no time is sealed without a host, from now until an operator removes it.
func (c *Cluster) Declare(ctx context.Context, host string, addresses ...string) (roster.Roster, error) {
	return c.changeRosterWithRetries(ctx, &api.RosterRequest{Change: &api.RosterRequest_Declare{Declare: host}, Addresses: addresses})
}

// NamePeer states that the peers at an address are outside the record, or are a route.
func (c *Cluster) NamePeer(ctx context.Context, name, address string, route bool) (roster.Roster, error) {
	peer := &api.RosterRequest_PeerName{Name: name, Address: address, Route: route}
	return c.changeRosterWithRetries(ctx, &api.RosterRequest{Change: &api.RosterRequest_NamePeer{NamePeer: peer}})
}

// WithdrawPeerName ends the statements with a name, from now on.
func (c *Cluster) WithdrawPeerName(ctx context.Context, name string) (roster.Roster, error) {
	return c.changeRosterWithRetries(ctx, &api.RosterRequest{Change: &api.RosterRequest_WithdrawPeerName{WithdrawPeerName: name}})
}

// Amend merges a recorder's decisions into the roster.
func (c *Cluster) Amend(ctx context.Context, decisions roster.Roster) (roster.Roster, error) {
	return c.changeRoster(ctx, &api.RosterRequest{Change: &api.RosterRequest_Amend{Amend: decisions.Encode()}})
}

// Fence decides that a silent host is absent after a time. If its agent is heard from again, it
// joins anew.
func (c *Cluster) Fence(ctx context.Context, host string, after int64) (roster.Roster, error) {
	fence := &api.RosterRequest_Fence{Host: host, After: after}
	return c.changeRoster(ctx, &api.RosterRequest{Change: &api.RosterRequest_Fence_{Fence: fence}})
}

func (c *Cluster) changeRoster(ctx context.Context, request *api.RosterRequest) (roster.Roster, error) {
	answer, failures := first(ctx, c.Main(), 0, func(ctx context.Context, r *Recorder) (*api.RosterResponse, error) {
		return r.Roster(ctx, request)
	})
	if failures != nil {
		return roster.Roster{}, c.Main().failed(failures)
	}
	return roster.Decode(answer.Roster)
}

// rosterTimeout allows for a few of etcd's elections, and for a recorder that has only just started.
const rosterTimeout = 20 * time.Second

// changeRosterWithRetries is for an operator's commands, which have no loop of their own. Once etcd's leader
// is lost, every recorder fails until there is another, so it tries again for as long as a quorum of them answers.
// The change must be safe to repeat.
func (c *Cluster) changeRosterWithRetries(ctx context.Context, request *api.RosterRequest) (roster.Roster, error) {
	for end := time.Now().Add(rosterTimeout); ; Pause(ctx) {
		changed, err := c.changeRoster(ctx, request)
		if !errors.Is(err, ErrNoQuorum) || time.Now().After(end) || ctx.Err() != nil {
			return changed, err
		}
		if _, down := c.Main().AgreedNow(ctx); down != nil {
			return changed, err
		}
	}
}

// Now returns the fleet's time in µs: the median of the recorders that answer. It is behind by as
// long as an answer took to arrive.
func (c *Cluster) Now(ctx context.Context) (int64, error) { return c.medianTime(ctx, 1) }

// AgreedNow is Now for a time that is to be stored. It needs a quorum, so that it is never later than
// the time of a recorder whose clock is right.
func (c *Cluster) AgreedNow(ctx context.Context) (int64, error) { return c.medianTime(ctx, c.Quorum()) }

func (c *Cluster) medianTime(ctx context.Context, needed int) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	began := time.Now()
	replies := ask(ctx, c, func(ctx context.Context, r *Recorder) (int64, error) {
		answer, err := r.Clock(ctx, &api.ClockRequest{})
		if err == nil && answer.Fleet == 0 {
			err = errors.New("it is still learning the fleet's time")
		}
		return answer.GetFleet() - time.Since(began).Microseconds(), err
	})
	var times []int64 // as of began
	var failures []error
	var impatient <-chan time.Time
	for waiting := true; waiting && len(times)+len(failures) < len(c.Recorders); {
		select {
		case reply := <-replies:
			if reply.err != nil {
				failures = append(failures, reply.err)
				continue
			}
			times = append(times, reply.value)
			slices.Sort(times)
			agree := times[len(times)-1]-times[0] < time.Second.Microseconds()
			waiting = len(times) < c.Quorum() || !agree
			if len(times) == needed {
				impatient = time.After(stragglerTimeout)
			}
		case <-impatient:
			waiting = false
		case <-ctx.Done():
			failures, waiting = append(failures, ctx.Err()), false
		}
	}
	if len(times) == 0 && len(failures) >= len(c.Recorders) {
		return 0, c.failed(failures)
	}
	if len(times) < needed {
		return 0, fmt.Errorf("cluster %s: %w; check that they are running and can be reached: %w", c.Name, ErrNoQuorum, errors.Join(failures...))
	}
	return times[(len(times)-1)/2] + time.Since(began).Microseconds(), nil
}

// Seal has one recorder judge the time from through to, and store what is sealed. That is much work,
// so a second recorder is asked only if the first fails.
func (c *Cluster) Seal(ctx context.Context, from, to int64) (err error) {
	for _, slow := range []bool{false, true} {
		for _, r := range c.Recorders {
			if r.slow.Load() != slow {
				continue
			}
			if _, err = r.Seal(ctx, &api.SealRequest{From: from, To: to}); err == nil || ctx.Err() != nil {
				return err
			}
		}
	}
	return err
}

// A Health is how one recorder is doing. Its response is nil if it did not answer.
type Health struct {
	Recorder, Group string
	*api.HealthResponse
}

// Health asks after each recorder, in the config's order.
func (c *Cluster) Health(ctx context.Context) []Health {
	answers, _ := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.HealthResponse, error) {
		return r.Health(ctx, &api.HealthRequest{})
	})
	health := make([]Health, len(c.Recorders))
	for i, r := range c.Recorders {
		health[i].Recorder, health[i].Group = r.Name, c.Name
	}
	for _, a := range answers {
		health[slices.Index(c.Recorders, a.from)].HealthResponse = a.value
	}
	return health
}

// Post pins notices to the board of every recorder that it can reach, which must be one at least.
func (c *Cluster) Post(ctx context.Context, notices ...*api.Notice) error {
	_, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.PostResponse, error) {
		return r.Post(ctx, &api.PostRequest{Notices: notices})
	})
	return err
}

// Notices returns all that is on the boards of the recorders that it can reach.
func (c *Cluster) Notices(ctx context.Context) (notices []*api.Notice, err error) {
	answers, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.WatchResponse, error) {
		return r.Watch(ctx, &api.WatchRequest{})
	})
	for _, a := range answers {
		notices = append(notices, a.value.Notices...)
	}
	return notices, err
}

// WatchBoard passes on the recorder's notices, old and new, until ctx ends.
func (r *Recorder) WatchBoard(ctx context.Context, post func(...*api.Notice)) {
	r.WatchBoards(ctx, func(_ bool, notices []*api.Notice) { post(notices...) })
}

// WatchBoards is WatchBoard, and also says when the notices are all those of a new board, as after a restart.
func (r *Recorder) WatchBoards(ctx context.Context, post func(isNew bool, notices []*api.Notice)) {
	for request := (&api.WatchRequest{}); ctx.Err() == nil; {
		callCtx, cancel := context.WithTimeout(ctx, CallTimeout)
		answer, err := r.Watch(callCtx, request)
		cancel()
		if err != nil {
			Pause(ctx)
			continue
		}
		post(answer.Board != request.Board, answer.Notices)
		request = &api.WatchRequest{Board: answer.Board, Seen: answer.Seen}
	}
}

// Report tells every recorder that it can reach how an agent is doing, and whom it ships to. It returns whether
// any of them has another ledger of pins than the agent's.
func (c *Cluster) Report(ctx context.Context, agent *api.AgentHealth) (otherLedger bool, _ error) {
	agent.Recorders, agent.Listed = c.Names(), c.Listed()
	answers, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.ReportResponse, error) {
		return r.Report(ctx, &api.ReportRequest{Agent: agent})
	})
	return slices.ContainsFunc(answers, func(a reply[*api.ReportResponse]) bool {
		return len(a.value.Ledger) > 0 && !bytes.Equal(a.value.Ledger, agent.Ledger)
	}), err
}

// Witness hands a recorder the ledger of pins that a host holds, which may be nil. The one that it returns replaces that.
func (c *Cluster) Witness(ctx context.Context, held *api.Label) (*api.Label, error) {
	answer, failures := first(ctx, c, 0, func(ctx context.Context, r *Recorder) (*api.WitnessResponse, error) {
		return r.Witness(ctx, &api.WitnessRequest{Ledger: held})
	})
	if failures != nil {
		return nil, c.failed(failures)
	}
	return answer.Ledger, c.Verify(&api.Item{Label: answer.Ledger})
}
