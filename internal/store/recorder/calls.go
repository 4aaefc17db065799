package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// longPoll is how long a call waits for news before it answers that there is none.
const longPoll = 5 * time.Second

var errBadID = connect.NewError(connect.CodeInvalidArgument, "an id must be 32 bytes")

// unavailable passes an error's words on to the caller, who is a node of our own fleet.
func unavailable(err error) error { return connect.NewError(connect.CodeUnavailable, err.Error()) }

func (r *recorder) Put(ctx context.Context, request *api.PutRequest) (*api.PutResponse, error) {
	for _, it := range request.Items {
		if err := r.cluster.Verify(it); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		if caller := callerOf(ctx); !r.mayStore(caller, it) {
			return nil, forbidden(caller, fmt.Sprintf("store item %x in the topic %.40q", it.Label.Id, it.Label.Topic))
		}
	}
	if caller := callerOf(ctx); caller.Role == config.RoleClient { // it can store only pins
		if err := r.putPin(ctx, caller.Name, request.Items); err != nil {
			return nil, err
		}
		return &api.PutResponse{Disk: r.disk.ID()}, nil
	}
	if caller := callerOf(ctx); caller.Role == config.RoleAgent {
		if err := r.putFromHost(caller.Host, request.Items); err != nil {
			return nil, unavailable(err) // as for a full disk: the agent keeps the items, and tries again
		}
		return &api.PutResponse{Disk: r.disk.ID()}, nil
	}
	put := r.disk.Put
	if len(r.fleet.Clusters) > 1 && areCopies(request.Items) {
		put = r.putCopies
	}
	if len(request.Items) == 1 && retention.Owns(request.Items[0].Label.Topic) {
		put = r.disk.PutVital
	}
	if err := put(request.Items...); err != nil {
		return nil, unavailable(err)
	}
	for _, it := range request.Items {
		if it.Label.Topic != client.TopicRosters {
			continue
		}
		if err := r.memory.stored(it.Label.Time); err != nil {
			return nil, unavailable(err)
		}
	}
	return &api.PutResponse{Disk: r.disk.ID()}, nil
}

func (r *recorder) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	if len(request.Id) != len(api.ID{}) {
		return nil, errBadID
	}
	if err := r.auditRead(ctx, audit.Pull, request.Purpose); err != nil {
		return nil, unavailable(fmt.Errorf("the pull cannot be put in the audit log: %w", err))
	}
	current := r.current() // first, or an item could be repaired between the two
	// The date is read before the item too, since it is deleted with it. Without one, a copy is only kept longer.
	needed, _ := r.disk.Date(api.ID(request.Id))
	host, _ := r.disk.ChargedTo(api.ID(request.Id)) // likewise; without it, a copy counts against no share
	it, err := r.disk.Get(api.ID(request.Id))
	switch {
	case err == nil:
		return &api.GetResponse{Item: it, Needed: needed, Host: host}, nil
	case errors.Is(err, pack.ErrDamaged):
		return nil, connect.NewError(connect.CodeDataLoss, err.Error())
	case !errors.Is(err, disk.ErrNotFound):
		return nil, unavailable(err)
	case !current:
		return nil, connect.NewError(connect.CodeDataLoss, "unknown: the item is not here, but this recorder has yet to catch up")
	}
	return nil, connect.NewError(connect.CodeNotFound, "absent")
}

func (r *recorder) Fetch(ctx context.Context, request *api.FetchRequest) (*api.FetchResponse, error) {
	if err := r.auditRead(ctx, audit.Pull, request.Purpose); err != nil {
		return nil, unavailable(fmt.Errorf("the pull cannot be put in the audit log: %w", err))
	}
	answer, size := new(api.FetchResponse), 0
	for _, id := range request.Ids {
		if len(id) != len(api.ID{}) {
			return nil, errBadID
		}
		it, err := r.disk.Get(api.ID(id))
		if err != nil {
			it = new(api.Item) // the caller will ask for it alone, and hear why
		}
		answer.Items = append(answer.Items, it)
		if size += len(it.Body) + len(it.GetLabel().GetSummary()); size >= api.BatchBytes/2 {
			break
		}
	}
	return answer, nil
}

func (r *recorder) Has(ctx context.Context, request *api.HasRequest) (*api.HasResponse, error) {
	answer := &api.HasResponse{Disk: r.disk.ID()}
	if request.Incarnation != 0 {
		answer.Vouched = r.vouched(roster.Key(callerOf(ctx).Host, request.Incarnation))
	}
	current, damaged := r.listsAll(), r.disk.Damaged()
	var lacking []api.ID
	for _, id := range request.Ids {
		if len(id) != len(api.ID{}) {
			return nil, errBadID
		}
		has, err := r.disk.Has(api.ID(id))
		if err != nil {
			return nil, unavailable(err)
		}
		if !has && request.Saved {
			lacking = append(lacking, api.ID(id))
		}
		answer.Has = append(answer.Has, has)
	}
	answer.Current = current && damaged == r.disk.Damaged()
	if err := r.wantChunks(lacking); err != nil {
		return nil, unavailable(err)
	}
	return answer, nil
}

func (r *recorder) List(_ context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if request.Topic == topicPendingPins {
		return r.listPendingPins(), nil
	}
	if request.Topic == retention.TopicWitnessed {
		return r.listWitnessed(), nil
	}
	if request.Topic == client.TopicLost {
		return r.listLost(request.After)
	}
	current, damaged := r.listsAll(), r.disk.Damaged()
	if request.Topic == client.TopicRosters {
		current = r.memory.isWhole() && r.memory.hasLatest()
	}
	answer, err := r.disk.List(request)
	if err != nil {
		return nil, unavailable(err)
	}
	if request.Topic == client.TopicAudit {
		r.disk.ListOverflow(request, answer)
	}
	answer.Disk, answer.Current = r.disk.ID(), current && damaged == r.disk.Damaged()
	return answer, nil
}

func (r *recorder) Feed(ctx context.Context, request *api.FeedRequest) (*api.FeedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, longPoll)
	defer cancel()
	for {
		arrived := r.disk.Arrived()
		answer, err := r.disk.Feed(request)
		if err != nil {
			return nil, unavailable(err)
		}
		answer.Disk = r.disk.ID()
		if !request.Wait || answer.Lost || answer.More || len(answer.Labels) > 0 {
			return answer, nil
		}
		request.After = answer.Next
		select {
		case <-arrived:
		case <-ctx.Done():
			return answer, nil
		}
	}
}

// longestCensus bounds for how long one that is dated wrongly can outrank later ones.
const longestCensus = time.Minute

func (r *recorder) Post(ctx context.Context, request *api.PostRequest) (*api.PostResponse, error) {
	caller := callerOf(ctx)
	for _, n := range request.Notices {
		if !mayPost(caller, n.Key) {
			return nil, forbidden(caller, fmt.Sprintf("post %q", n.Key))
		}
		if size := proto.Size(n); size > maxNotice && caller.Role != config.RoleRecorder {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "the notice is of %d bytes, and may be of %d at most", size, maxNotice)
		}
		if caller.Role == config.RoleAgent {
			n.From = addressOf(ctx)
		}
		if caller.Role == config.RoleClient && strings.HasPrefix(n.Key, board.Census) {
			n.Expires = min(n.Expires, r.clock.Now()+longestCensus.Microseconds())
		} else if caller.Role == config.RoleClient {
			if err := r.admitMode(ctx, n); err != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
			}
		}
		if caller.Role == config.RoleInjector {
			if err := checkClearable(n, r.clock.Wall()); err != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
			}
			if err := r.auditFaults(ctx, n); err != nil {
				return nil, unavailable(fmt.Errorf("the faults cannot be put in the audit log: %w", err))
			}
		}
	}
	r.hear(request.Notices...)
	return &api.PostResponse{}, nil
}

// hear posts notices, and then stores those that must outlast a restart.
func (r *recorder) hear(notices ...*api.Notice) {
	r.post(notices...)
	r.storeFaults(notices)
	if len(without(notices, board.Modes)) < len(notices) {
		r.noteModes()
	}
}

func (r *recorder) post(notices ...*api.Notice) {
	r.board.Post(notices...)
	notices = without(notices, board.Flows)
	r.forRecorders.Post(notices...)
	r.forHosts.Post(without(notices, board.Receipts, board.ModeReceipts, board.ObeyedFaults, board.ObeyedModes)...)
}

func without(notices []*api.Notice, prefixes ...string) []*api.Notice {
	return slices.DeleteFunc(slices.Clone(notices), func(n *api.Notice) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(n.Key, prefix) })
	})
}

func (r *recorder) Watch(ctx context.Context, request *api.WatchRequest) (*api.WatchResponse, error) {
	b := r.board
	if role := callerOf(ctx).Role; role == config.RoleAgent {
		b = r.forHosts
	} else if role == config.RoleRecorder {
		b = r.forRecorders
	}
	changed := b.Changed()
	if news := b.News(request); len(news.Notices) > 0 || request.Board == 0 {
		return news, nil
	}
	select {
	case <-changed:
	case <-time.After(longPoll):
	case <-ctx.Done():
	}
	return b.News(request), nil
}

func (r *recorder) Report(ctx context.Context, request *api.ReportRequest) (*api.ReportResponse, error) {
	caller := callerOf(ctx)
	if host := request.Agent.GetHost(); host != caller.Host {
		return nil, forbidden(caller, fmt.Sprintf("report for the host %q", host))
	}
	// A report from a clock that is ahead would count as recent for that long after its host had gone.
	if now := r.clock.Now(); now != 0 && request.Agent.GetTime() > now {
		request.Agent.Time = now
	}
	r.agents.Store(caller.Host, request.Agent)
	return &api.ReportResponse{Ledger: r.ledger.Load().GetId()}, nil
}

func (r *recorder) Health(context.Context, *api.HealthRequest) (*api.HealthResponse, error) {
	followed := map[string]int64{} // first, so that what following has found wanting counts against Current
	for peer, at := range r.followed.Range {
		followed[peer.(string)] = at.(int64)
	}
	health := &api.HealthResponse{
		Disk: r.disk.ID(), Current: r.current(),
		StoredBytes: r.disk.Bytes(), RepairedItems: r.repaired.Load(), DamagedItems: r.disk.Damaged(),
		Recorders: r.cluster.Names(), Listed: r.fleet.Listed(), Followed: followed, JustStarted: r.hasJustStarted(),
	}
	if _, err := r.kv(); err != nil {
		health.Problem = err.Error()
	}
	if !r.retiring() && !r.memory.isWhole() {
		health.Problem = errPossibleRollback.Error()
	}
	if err := r.disk.Writable(); err != nil {
		health.Problem = err.Error()
	}
	if refusal := r.untrusted.Load(); refusal != nil {
		health.Problem = *refusal
	}
	if r.member != nil {
		health.Etcd, health.EtcdNonce = r.member.State(), r.member.Nonce()
		if health.Problem == "" && r.member.Crowded() {
			health.Problem = "a retiring recorder is still a member of etcd"
		}
	}
	for _, agent := range r.agents.Range {
		health.Agents = append(health.Agents, agent.(*api.AgentHealth))
	}
	slices.SortFunc(health.Agents, func(a, b *api.AgentHealth) int { return strings.Compare(a.Host, b.Host) })
	return health, nil
}
