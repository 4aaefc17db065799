package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/store/roster/etcd"
)

// rosterTimeout bounds a change. One that etcd lost with its leader is better begun again.
const rosterTimeout = 4 * time.Second

// outage is how far apart two cuts must be to show that a recorder was away.
const outage = 5 * time.Second

var errPossibleRollback = errors.New("its disk may be old, so it has no say in the roster until it has caught up with its peers")

func (r *recorder) Roster(ctx context.Context, request *api.RosterRequest) (*api.RosterResponse, error) {
	if caller := callerOf(ctx); !mayChangeRoster(caller, request) {
		return nil, forbidden(caller, "make that change to the roster")
	}
	if !r.cluster.IsMain() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "only the cluster's main group keeps its roster")
	}
	now := r.clock.Now()
	if now == 0 {
		return nil, unavailable(errors.New("it is still learning the fleet's time"))
	}
	if t := max(request.GetCloseThrough(), request.GetFence().GetAfter()); t > now+fleettime.MaxAhead.Microseconds() {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "that time is %d ms in the future", (t-now)/1000)
	}
	amendment, err := roster.Decode(request.GetAmend())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	addresses, err := checkDeclaration(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	var running bool
	if host := request.GetRemove(); host != "" {
		if running, err = r.agentRuns(ctx, host, now); err != nil {
			return nil, unavailable(err)
		}
	}
	peer, err := checkPeerName(request.GetNamePeer())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	var refusal error                                          // set by apply
	if request.GetJoin() != "" || isOperatorsChange(request) { // these store the present, and this recorder's clock may be wrong
		reach, cancel := context.WithTimeout(ctx, rosterTimeout)
		defer cancel()
		if now, err = r.cluster.AgreedNow(reach); err != nil {
			return nil, unavailable(err)
		}
	}
	apply := func(ro roster.Roster) roster.Roster {
		switch change := request.Change.(type) {
		case *api.RosterRequest_Join:
			return ro.Admit(roster.Applicant{
				Host: change.Join, Incarnation: request.Incarnation, Asked: cmp.Or(request.Asked, math.MaxInt64), Peers: remembered(request),
				Predecessors: append(request.Predecessors, request.Succeeds), Farewell: request.Farewell, Addresses: request.Addresses,
			}, now)
		case *api.RosterRequest_Remove:
			ro, refusal = r.remove(ro, change.Remove, request.Predecessors, now, running)
			return ro
		case *api.RosterRequest_Declare:
			return ro.Declare(change.Declare, addresses, now)
		case *api.RosterRequest_NamePeer:
			return ro.NamePeer(change.NamePeer.GetName(), peer, change.NamePeer.GetRoute(), now)
		case *api.RosterRequest_WithdrawPeerName:
			return ro.WithdrawPeerName(change.WithdrawPeerName, now)
		case *api.RosterRequest_Amend:
			return ro.Amend(amendment)
		case *api.RosterRequest_Fence_:
			return ro.Fence(change.Fence.GetHost(), change.Fence.GetAfter())
		}
		return ro.Close(request.GetCloseThrough())
	}
	outcome, err := r.awaitChange(ctx, func(ro roster.Roster) roster.Roster {
		refusal = nil
		changed := apply(ro)
		if err := checkGrowth(request, ro, changed); err != nil {
			refusal = err
			return ro
		}
		return changed
	})
	if err != nil {
		return nil, err
	}
	if refusal != nil {
		return nil, refusal
	}
	return &api.RosterResponse{Roster: outcome}, nil
}

// remembered returns the memberships that a joining agent names.
func remembered(request *api.RosterRequest) []roster.Membership {
	peers := make([]roster.Membership, len(request.Peers))
	for i, host := range request.Peers {
		peers[i].Host = host
		if i < len(request.PeersSince) {
			peers[i].Since = request.PeersSince[i]
		}
	}
	return peers
}

// isOperatorsChange reports whether a request is one of the statements that an operator makes.
func isOperatorsChange(request *api.RosterRequest) bool {
	return request.GetRemove() != "" || request.GetDeclare() != "" || request.GetNamePeer() != nil || request.GetWithdrawPeerName() != ""
}

// checkPeerName returns the address of a peer that is to be named, if there is one.
func checkPeerName(peer *api.RosterRequest_PeerName) (format.Endpoint, error) {
	if peer == nil {
		return format.Endpoint{}, nil
	}
	if !roster.IsName(peer.GetName()) {
		return format.Endpoint{}, fmt.Errorf("%.80q cannot be a peer's name", peer.GetName())
	}
	return format.ParseEndpoint(peer.GetAddress())
}

// agentRuns reports whether any of the cluster's recorders has lately had a report from a host's agent.
// This one alone may have been paused, or be out of the agent's reach. It forgets its reports when it stops.
func (r *recorder) agentRuns(ctx context.Context, host string, now int64) (bool, error) {
	recent := func(agent *api.AgentHealth) bool { return isRecentReport(agent, host, now) }
	justStarted := r.hasJustStarted()
	if r.hasRecentReport(host, now) {
		return true, nil
	}
	var doubt error
	// Any group may have a report, since the host's config may be an old one. It ships to the first that is not draining.
	mayShipThere := true
	for _, group := range r.cluster.GroupsFor(host) {
		health := group.Health(ctx)
		if slices.ContainsFunc(health, func(h client.Health) bool { return slices.ContainsFunc(h.GetAgents(), recent) }) {
			return true, nil
		}
		knows := slices.ContainsFunc(health, func(h client.Health) bool { return h.HealthResponse != nil && !h.JustStarted })
		if group != r.cluster && mayShipThere && !knows {
			doubt = fmt.Errorf("group %s does not answer, or has only just started, so it cannot tell whether that host's agent is running", group.Name)
		}
		mayShipThere = mayShipThere && group.IsDraining()
	}
	if justStarted {
		return false, errors.New("it has only just started, and cannot tell yet whether that host's agent is running")
	}
	return false, cmp.Or(doubt, ctx.Err())
}

func (r *recorder) hasJustStarted() bool { return time.Since(r.listening) < client.DeadAfter }

func (r *recorder) hasRecentReport(host string, now int64) bool {
	agent, reported := r.agents.Load(host)
	return reported && isRecentReport(agent.(*api.AgentHealth), host, now)
}

func isRecentReport(agent *api.AgentHealth, host string, now int64) bool {
	return agent.GetHost() == host && now-agent.GetTime() < client.DeadAfter.Microseconds()
}

// checkGrowth refuses a change by which one certificate could make the roster too large to store.
func checkGrowth(request *api.RosterRequest, before, after roster.Roster) error {
	host := cmp.Or(request.GetDeclare(), request.GetRemove(), request.GetNamePeer().GetName())
	switch {
	case after.Height() == before.Height(): // it is a repetition
	case request.GetJoin() != "" && after.Overfills(before, request.GetJoin()):
		return connect.Errorf(connect.CodeInvalidArgument, "host %s has joined too many times; give it a new name and certificate", request.GetJoin())
	case host == "" || request.GetRemove() != "" && before.Awaits(host) && len(after.Incarnations) == len(before.Incarnations):
	case !roster.IsName(host):
		return connect.Errorf(connect.CodeInvalidArgument, "%.80q cannot be a host's name", host)
	case len(after.Encode()) > roster.MaxForClients:
		return connect.NewError(connect.CodeInvalidArgument, "the roster is too large for that; hosts can still join, leave, and be removed once")
	}
	return nil
}

// awaitChange has keepRoster make a change, and returns the encoded roster once it is stored.
func (r *recorder) awaitChange(ctx context.Context, apply func(roster.Roster) roster.Roster) ([]byte, error) {
	mine := &rosterChange{done: make(chan struct{}), apply: apply}
	for queue := r.changes; ; {
		select {
		case queue <- mine:
			queue = nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-mine.done:
			if mine.err != nil {
				return nil, unavailable(mine.err)
			}
			return mine.outcome, nil
		}
	}
}

// checkDeclaration returns the addresses of a host that is to be declared.
func checkDeclaration(request *api.RosterRequest) (addresses []netip.Prefix, err error) {
	if request.GetDeclare() == "" {
		return nil, nil
	}
	for _, text := range request.Addresses {
		prefix, err := roster.ParseAddress(text)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, prefix)
	}
	return addresses, config.CheckHost(request.GetDeclare())
}

// remove carries out an operator's removal. While an agent runs under the host's name, only the silent
// machines of that name can be removed.
func (r *recorder) remove(ro roster.Roster, host string, fenced []uint64, now int64, running bool) (roster.Roster, error) {
	// Its agent may have come back since the other recorders were asked.
	running = running || r.hasRecentReport(host, now) || ro.JoinedAfter(host, now-client.DeadAfter.Microseconds())
	changed := ro.Dismiss(host, now)
	if running {
		changed = ro.EndSilent(host, r.lastManifest().Chains, client.DeadAfter.Microseconds(), now).EndUnknown(host, fenced, now)
	}
	if running && changed.Height() == ro.Height() {
		return ro, connect.Errorf(connect.CodeInvalidArgument, "the agent of host %s is running; stop its services and then the agent, and the host leaves by itself unless it was declared", host)
	}
	return changed, nil
}

// A rosterChange is one caller's change, waiting to be made.
type rosterChange struct {
	apply   func(roster.Roster) roster.Roster
	done    chan struct{}
	outcome []byte
	err     error
}

// keepRoster makes changes until ctx ends. All that are waiting are made as one, so a thousand
// hosts that join together cost a few writes and not a thousand.
func (r *recorder) keepRoster(ctx context.Context) {
	store := &etcd.Store{Cluster: r.cluster.Name, Log: r.Log, Read: r.readRosters, Fleet: r.etcdOwner}
	listed, _, _ := r.Config.Cluster(r.cluster.Main().Name) // it has this recorder
	var first, last int64                                   // the cuts that this recorder has seen
	for {
		var group []*rosterChange
		select {
		case first := <-r.changes:
			for group = append(group, first); len(r.changes) > 0 && len(group) < cap(r.changes); {
				group = append(group, <-r.changes)
			}
		case <-ctx.Done():
			return
		}
		changed, err := r.changeRoster(ctx, store, func(ro roster.Roster) roster.Roster {
			closed := ro.Through
			for _, change := range group {
				ro = change.apply(ro)
			}
			return ro.Expect(listed.Hosts, closed, r.clock.Now())
		})
		// Until its first cut, an emptied roster is lower than the one that the hosts last heard of.
		if err == nil && changed.Through != 0 {
			// After a start or an outage, the hosts may hold a later notice than this board, from before a rollback.
			first = cmp.Or(first, changed.Through)
			again := changed.Through > last && (last == first || changed.Through-last > outage.Microseconds())
			last = changed.Through
			r.postRoster(board.Fenced, changed.Fenced(), changed.Height(), again)
			r.postRoster(board.Outline, []string{string(changed.Outline().Encode())}, changed.Height(), again)
			// Without the heading, an empty roster would look like no notice at all.
			r.postRoster(board.Present, append([]string{"present:"}, changed.Present()...), changed.Height(), again)
		}
		outcome := changed.Encode()
		for _, change := range group {
			change.outcome, change.err = outcome, err
			close(change.done)
		}
	}
}

// postRoster tells the hosts one fact about the roster, if it is news or is to be said again.
func (r *recorder) postRoster(prefix string, lines []string, height int64, again bool) {
	if text := strings.Join(lines, "\n"); again || text != string(r.board.Read(prefix)[r.cluster.Name]) {
		r.post(&api.Notice{Key: prefix + r.cluster.Name, Value: []byte(text), Posted: height, Expires: math.MaxInt64})
	}
}

// changeRoster returns a changed roster only once it is on a quorum of disks. So etcd never holds
// the only copy of one that anybody has relied on, and may be emptied without harm.
func (r *recorder) changeRoster(ctx context.Context, store *etcd.Store, change func(roster.Roster) roster.Roster) (roster.Roster, error) {
	kv, err := r.kv()
	if err != nil {
		return roster.Roster{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	changed, err := store.Update(ctx, kv, change)
	if err != nil {
		return roster.Roster{}, err
	}

	if err := r.cluster.Put(ctx, client.Note(client.TopicRosters, changed.Height(), changed.Encode())); err != nil {
		return roster.Roster{}, fmt.Errorf("storing the roster: %w", err)
	}
	return changed, nil
}

// readRosters returns the latest rosters on the cluster's disks. It fails unless none that was on a quorum can be missing.
func (r *recorder) readRosters(ctx context.Context) (etcd.Stored, error) {
	listing, err := r.cluster.Last(ctx, client.TopicRosters, math.MaxInt64, 2)
	if err != nil {
		return etcd.Stored{}, err
	}
	if !listing.Complete {
		return etcd.Stored{}, errors.New("too few recorders know that they have lost no roster; start all of the cluster's, on an empty folder if need be")
	}
	stored := etcd.Stored{Latest: roster.Roster{Archived: r.Config.Archive != ""}}
	for _, e := range listing.Entries {
		one, err := roster.Decode(e.Summary)
		if err != nil {
			return etcd.Stored{}, err
		}
		stored.Latest = stored.Latest.Merge(one)
		if len(e.Disks) >= r.cluster.Quorum() {
			stored.OnQuorum = one
		}
	}
	return stored, nil
}

func (r *recorder) Admit(ctx context.Context, request *api.AdmitRequest) (*api.AdmitResponse, error) {
	if r.member == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "it embeds no etcd; give every recorder the same config")
	}
	if err := r.member.Admit(ctx, request.Recorder); err != nil {
		return nil, unavailable(err)
	}
	return &api.AdmitResponse{Members: r.member.URLs()}, nil
}
