package recorder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// Hosts are the witnesses of a cluster's pins; see retention.Ledger.
//
// Invariant: a host replaces its ledger only with one that was made after the cluster had adopted all that it missed of
// the old one. And a recorder that may have been restored gives up no time until its hosts have handed theirs back.

// awaitingCursor is set on the disk for as long as that wait lasts, so that it outlasts a restart. No peer can have this name.
const awaitingCursor = " witnesses"

// Witness is called by an agent whose ledger is not the one that Report named.
func (r *recorder) Witness(ctx context.Context, request *api.WitnessRequest) (*api.WitnessResponse, error) {
	if r.clock.Now() == 0 {
		return nil, unavailable(errors.New("it is still learning the fleet's time"))
	}
	var theirs retention.Ledger
	if held := request.Ledger; held != nil {
		err := r.cluster.Verify(&api.Item{Label: held})
		if err == nil {
			theirs, err = retention.ParseLedger(held.Summary)
		}
		if err != nil || held.Topic != client.TopicLedgers || theirs.Cluster != r.cluster.Main().Name {
			return nil, connect.NewError(connect.CodeInvalidArgument, "that is no ledger of this cluster's pins")
		}
	}
	if !r.lockLedger(ctx) {
		return nil, unavailable(ctx.Err())
	}
	defer r.unlockLedger()
	kept, err := r.renewLedger(ctx)
	if err == nil && slices.ContainsFunc(theirs.Pins, kept.Missed) {
		if err = r.adoptLedger(ctx, kept, theirs); err == nil {
			_, err = r.renewLedger(ctx)
		}
	}
	if err != nil {
		return nil, unavailable(err)
	}
	return &api.WitnessResponse{Ledger: r.ledger.Load()}, nil
}

// adoptLedger returns nil once the cluster has every pin of a ledger, or knows that it was removed.
func (r *recorder) adoptLedger(ctx context.Context, ours retention.Kept, theirs retention.Ledger) error {
	began, err := r.began(ctx)
	if err != nil {
		return err
	}
	began = cmp.Or(began, r.clock.Now())
	for _, p := range theirs.Pins {
		if !ours.Missed(p) {
			continue
		}
		r.Log.Warn("a host has handed back a pin that the recorders had forgotten", "pin", p.Name)
		if recorded := max(theirs.Began, p.From); theirs.Began != 0 && recorded <= p.To && recorded < began {
			err = retention.AdoptRest(ctx, r.cluster, ours, p, began+1)
		} else {
			err = retention.Adopt(ctx, r.cluster, ours, p)
		}
		if err != nil && !errors.Is(err, retention.ErrTooLate) {
			return err
		}
	}
	return nil
}

// began is as in a retention.Ledger.
func (r *recorder) began(ctx context.Context) (first int64, _ error) {
	published, err := r.lastRound(ctx)
	for i, m := range published.Roster.Members {
		if i == 0 || m.Since < first {
			first = m.Since
		}
	}
	return first, err
}

// lockLedger reports whether it got the lock before ctx ended. The holder may be waiting for silent peers.
func (r *recorder) lockLedger(ctx context.Context) bool {
	select {
	case r.witnessing <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *recorder) unlockLedger() { <-r.witnessing }

// renewLedger reads the cluster's pins, and signs a ledger of them. It must be called under lockLedger.
func (r *recorder) renewLedger(ctx context.Context) (retention.Kept, error) {
	kept, err := retention.Read(ctx, r.cluster)
	if err == nil && !kept.Sure {
		err = fmt.Errorf("%s: %w", r.cluster.Title(), retention.ErrUnsure)
	}
	var began int64
	if err == nil {
		began, err = r.began(ctx)
	}
	var signed *api.Item
	if err == nil {
		signed, err = r.cluster.Wrap(kept.Ledger(r.cluster.Main().Name, began).Item())
	}
	r.ledger.Store(signed.GetLabel())
	return kept, err
}

// holdsLedger reports whether a host has reported that it holds the present ledger.
func (r *recorder) holdsLedger(report *api.AgentHealth) bool {
	ledger := r.ledger.Load()
	return ledger != nil && bytes.Equal(report.Ledger, ledger.Id)
}

// listWitnessed answers a listing of retention.TopicWitnessed. That is current once the wait for witnesses is over.
func (r *recorder) listWitnessed() *api.ListResponse {
	answer, ledger := &api.ListResponse{Disk: r.disk.ID(), Current: !r.awaitingWitnesses.Load()}, r.ledger.Load()
	for _, report := range r.agents.Range {
		if ledger != nil && bytes.Equal(report.(*api.AgentHealth).Ledger, ledger.Id) {
			answer.Labels = []*api.Label{ledger}
		}
	}
	return answer
}

// expectWitnesses begins the wait, unless the recorder has merely restarted, or goes on with one that a restart cut short.
func (r *recorder) expectWitnesses() error {
	if !r.memory.resumed {
		if err := r.disk.SetPeerCursor(awaitingCursor, &api.Cursor{Pack: 1}); err != nil {
			return err
		}
	}
	noted, err := r.disk.PeerCursor(awaitingCursor)
	r.awaitingWitnesses.Store(noted.GetPack() != 0)
	return err
}

// awaitWitnesses ends the wait when it may.
func (r *recorder) awaitWitnesses(ctx context.Context) {
	for r.awaitingWitnesses.Load() && client.Sleep(ctx, min(time.Second, r.Config.CutEvery)) {
		if enrolled, err := r.cluster.Roster(ctx, 0); err == nil && r.hasHeardWitnesses(enrolled) {
			r.awaitingWitnesses.Store(r.disk.SetPeerCursor(awaitingCursor, &api.Cursor{}) != nil)
		}
	}
}

// hasHeardWitnesses reports whether none of the group's hosts can still hold a pin that the cluster has forgotten. A host may be
// dead, so once one has answered, the others are awaited only until deletion is overdue.
func (r *recorder) hasHeardWitnesses(enrolled roster.Roster) bool {
	var answered, silent bool
	for _, m := range enrolled.Members {
		report, _ := r.agents.Load(m.Host)
		health, _ := report.(*api.AgentHealth)
		if health != nil && (len(health.Ledger) == 0 || r.holdsLedger(health)) {
			answered = true
		} else if enrolled.Awaits(m.Host) && r.cluster.GroupOf(m.Host) == r.cluster {
			silent = true
		}
	}
	return !silent || answered && r.isOverdue()
}
