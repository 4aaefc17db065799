package recorder

import (
	"context"
	"strings"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// An agent writes recordings, a client reads them, a worker fetches them for a client that has the keys, and an injector injects faults. None may do
// another's part, and an agent may speak only for its own host. A recorder may store what it likes,
// since its peers copy its disk in any case.

type callerKey struct{}

// callerOf returns who is making the call that ctx belongs to.
func callerOf(ctx context.Context) config.Caller {
	caller, _ := ctx.Value(callerKey{}).(config.Caller)
	return caller
}

func forbidden(caller config.Caller, what string) error {
	return connect.Errorf(connect.CodePermissionDenied, "%q may not %s; use the certificate of one who may (see docs/config.md)", caller.Name, what)
}

// mayCall says who may call what. Only recorders speak to etcd.
func mayCall(role config.Role, path string) bool {
	switch path {
	case api.RecorderRosterProcedure, api.RecorderPostProcedure, // see below
		api.RecorderClockProcedure, api.RecorderWatchProcedure, api.RecorderHealthProcedure:
		return role != ""
	case api.RecorderPutProcedure:
		return role != "" && role != config.RoleInjector && role != config.RoleWorker
	case client.FramedPath,
		api.RecorderHasProcedure: // which delays the deletion of what it asks after
		return role == config.RoleAgent || role == config.RoleRecorder
	case api.RecorderGetProcedure, api.RecorderFetchProcedure, api.RecorderListProcedure, api.RecorderFeedProcedure, api.RecorderSealProcedure,
		api.RecorderVerifyProcedure:
		return role == config.RoleClient || role == config.RoleWorker || role == config.RoleRecorder
	case api.RecorderReportProcedure, api.RecorderWitnessProcedure, client.OfferTunnelPath:
		return role == config.RoleAgent
	case client.OpenTunnelPath: // through which a recorder can only ask for uploads
		return role == config.RoleClient || role == config.RoleWorker || role == config.RoleRecorder
	case client.OfferWorkerPath, client.ResultPath:
		return role == config.RoleWorker
	case client.OpenWorkerPath, client.WorkersPath: // a worker admits another only for a client that it is serving
		return role == config.RoleClient || role == config.RoleWorker
	}
	return role == config.RoleRecorder
}

// mayStore says who may store what. A disk keeps the first of two items with one id. So an item must
// be named by its own hash, and be of a form that no other party's item has: then it cannot take the
// place of one that is yet to come.
func (r *recorder) mayStore(caller config.Caller, it *api.Item) bool {
	role, l := caller.Role, it.Label
	switch {
	case role == config.RoleRecorder:
		return true
	case len(l.Signature)+len(l.Signer)+len(l.ProtoReflect().GetUnknown())+len(it.ProtoReflect().GetUnknown()) > 0:
		return false // these would be stored and served, and no limit on an answer's size counts them
	case l.Topic == "":
		return role == config.RoleAgent && api.ID(l.Id) == api.ChunkID(l.BodyHash) && len(l.Summary) == 0
	case api.ID(l.Id) != format.Sum(l.Summary) || l.BodySize > 0:
		return false
	case l.Topic == client.TopicSummaries && role == config.RoleAgent:
		s, err := format.ParseSummary(l.Summary)
		return err == nil && s.Host == caller.Host && s.Cluster == r.cluster.Main().Name && s.Time == l.Time
	case l.Topic == retention.TopicPins && role == config.RoleClient:
		// The clock bounds the turn so that there is always a higher one, with which to remove the pin.
		p, err := retention.ParsePin(l.Summary)
		return err == nil && p.Turn == l.Time && p.Turn > 0 && p.Turn <= r.clock.Wall()
	}
	return false
}

// mayPost says who may post under a key.
func mayPost(caller config.Caller, key string) bool {
	switch caller.Role {
	case config.RoleAgent:
		return key == board.Listeners+caller.Host || key == board.Receipts+caller.Host || key == board.ModeReceipts+caller.Host ||
			key == board.Senders+caller.Host || key == board.Flows+caller.Host || key == board.ObeyedFaults+caller.Host || key == board.ObeyedModes+caller.Host
	case config.RoleRecorder:
		return strings.HasPrefix(key, board.Fenced)
	case config.RoleInjector:
		return strings.HasPrefix(key, board.Faults)
	case config.RoleClient:
		return strings.HasPrefix(key, board.Modes) || strings.HasPrefix(key, board.Census)
	}
	return false
}

// mayChangeRoster lets anyone read it, agents join it, clients declare or remove a host and name peers, and only
// recorders close it or fence a host.
func mayChangeRoster(caller config.Caller, request *api.RosterRequest) bool {
	if caller.Role == config.RoleAgent && request.GetJoin() == caller.Host {
		return true
	}
	if caller.Role == config.RoleClient && isOperatorsChange(request) {
		return true
	}
	_, closes := request.Change.(*api.RosterRequest_CloseThrough)
	return caller.Role == config.RoleRecorder || closes && request.GetCloseThrough() == 0
}
