package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/pack"
)

const (
	// writersTurn is how long an item that a peer has is left for its writer to bring.
	writersTurn = 500 * time.Millisecond
	// fetchers is how many items are fetched from one peer at once. They share syncs.
	fetchers = 16

	scrubRate  = 32 << 20 // bytes a second
	scrubPause = 10 * time.Minute
)

// current reports whether this disk is known to have lost nothing. It may have been emptied or
// rolled back while the recorder was down, so it must first have caught up with enough peers to
// include a second holder of whatever it helped to save.
func (r *recorder) current() bool {
	wanted, err := r.disk.Wanted(1)
	return int(r.caughtUp.Load()) >= r.peersNeeded() && len(wanted) == 0 && err == nil
}

// listsAll is current, but overlooks chunks that are wanted only on a host's word. No chunk is in a
// listing, and a host could name any number that do not exist.
func (r *recorder) listsAll() bool {
	lost, err := r.disk.HasLost()
	return int(r.caughtUp.Load()) >= r.peersNeeded() && !lost && err == nil
}

func (r *recorder) peersNeeded() int { return min(len(r.peers), len(r.peers)+2-r.cluster.Quorum()) }

// follow fetches whatever a peer has and this disk lacks, until ctx ends.
func (r *recorder) follow(ctx context.Context, peer *client.Recorder) {
	for caughtUp, failing := false, false; ctx.Err() == nil; {
		asked := r.clock.Now()
		more, err := r.followPage(ctx, peer, caughtUp)
		if err != nil {
			if !failing && ctx.Err() == nil {
				r.Log.Warn("cannot follow a peer", "peer", peer.Name, "error", err)
			}
			client.Pause(ctx)
		} else if !more && !caughtUp {
			caughtUp = true
			if slices.Contains(r.peers, peer) {
				r.caughtUp.Add(1)
				r.noteMembers()
			}
			r.Log.Info("caught up", "peer", peer.Name, "repaired_items", r.repaired.Load())
		}
		if err == nil && !more { // after noteMembers, since 'reprise settle' goes by this
			r.followed.Store(peer.Name, asked)
		}
		failing = err != nil
	}
}

func (r *recorder) followPage(ctx context.Context, peer *client.Recorder, wait bool) (more bool, err error) {
	cursor, err := r.disk.PeerCursor(peer.Name)
	if err != nil {
		return false, err
	}
	callCtx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	page, err := peer.Feed(callCtx, &api.FeedRequest{After: cursor, Wait: wait})
	if err != nil {
		return false, err
	}
	if wait && !page.More {
		client.Sleep(ctx, writersTurn)
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(fetchers)
	for _, label := range page.Labels {
		if err := label.Check(); err != nil {
			return false, errors.Join(err, fetching.Wait())
		}
		id := api.ID(label.Id)
		if has, _ := r.disk.Holds(id); has {
			continue
		}
		fetching.Go(func() error {
			err := r.fetch(ctx, peer, id)
			if lacks(err) {
				return r.disk.Want(id) // the peer's copy is damaged too, so another must be asked
			}
			return err
		})
	}
	if err := fetching.Wait(); err != nil {
		return false, err
	}
	return page.More || page.Lost, r.disk.SetPeerCursor(peer.Name, page.Next)
}

func (r *recorder) fetch(ctx context.Context, peer *client.Recorder, id api.ID) error {
	if has, err := r.disk.Holds(id); has || err != nil {
		return err // it came from the other peer meanwhile
	}
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	answer, err := peer.Get(ctx, &api.GetRequest{Id: id[:]})
	if err != nil {
		return err
	}
	if err := r.cluster.Verify(answer.Item); errors.Is(err, client.ErrOtherAuthority) {
		// The peer's copy is sound, so the item is not given up, and this recorder does not catch up.
		r.untrusted.Store(new("it cannot copy what its peers hold: " + err.Error()))
		return err
	} else if err != nil {
		return connect.NewError(connect.CodeDataLoss, err.Error())
	}
	// The summaries that name a chunk may have expired here. With no date, it would pass for a new one.
	if err := r.disk.SetDate(id, answer.Needed); err != nil {
		return err
	}
	if err := r.disk.PutCopy(answer.Host, answer.Item); err != nil {
		return err
	}
	r.repaired.Add(1)
	return nil
}

// fetchWanted asks the peers for the items that were found damaged or missing, until ctx ends.
// One that every peer says it lacks has expired, or else is lost, and is not asked for again.
func (r *recorder) fetchWanted(ctx context.Context) {
	for client.Sleep(ctx, time.Second) {
		wanted, _ := r.disk.Wanted(maxWanted) // an index that cannot be read takes the disk out
		lacking := map[api.ID]int{}
		for _, old := range r.cluster.Retiring { // it may be gone for good, so its word is not waited for
			for _, id := range wanted {
				if err := r.fetch(ctx, old, id); err != nil && !lacks(err) {
					break
				}
			}
		}
		for _, peer := range r.peers {
			for _, id := range wanted {
				if err := r.fetch(ctx, peer, id); lacks(err) {
					lacking[id]++
				} else if err != nil {
					break
				}
			}
		}
		var doubted []api.ID
		for _, id := range wanted {
			if lacking[id] == len(r.peers) {
				r.giveUp(id)
			} else if lacking[id] > 0 {
				doubted = append(doubted, id)
			}
		}
		r.giveUpExpired(ctx, doubted)
	}
}

// giveUpExpired gives up, though a peer is silent, those of some chunks that a host has named and that are on no quorum.
func (r *recorder) giveUpExpired(ctx context.Context, ids []api.ID) {
	if len(ids) == 0 || !r.listsAll() {
		return
	}
	census, _ := r.cluster.Census(ctx, ids) // one that fails counts nothing
	for i, copies := range census.Copies {
		if copies == 0 && census.Complete {
			r.giveUp(ids[i])
		}
	}
}

func (r *recorder) giveUp(id api.ID) {
	r.Log.Warn("no recorder has an item", "item", fmt.Sprintf("%x", id))
	_ = r.disk.GiveUp(id) // failing that, it is asked for once more
}

// lacks reports whether an error is a peer's word that it has no sound copy.
func lacks(err error) bool {
	return connect.CodeOf(err) == connect.CodeDataLoss || connect.CodeOf(err) == connect.CodeNotFound
}

// scrub reads the whole disk, gently and over and over, so that damage is found while other
// copies are still sound. Reading a damaged item is all it takes to have it fetched again.
func (r *recorder) scrub(ctx context.Context) {
	for cursor := (*api.Cursor)(nil); ctx.Err() == nil; {
		page, err := r.disk.Feed(&api.FeedRequest{After: cursor})
		var owed time.Duration
		for _, label := range page.GetLabels() {
			it, err := r.disk.Get(api.ID(label.Id))
			if err != nil && !errors.Is(err, pack.ErrDamaged) && !errors.Is(err, disk.ErrNotFound) {
				r.Log.Warn("cannot scrub an item", "error", err.Error())
			}
			if owed += time.Duration(len(it.GetBody())+4096) * time.Second / scrubRate; owed > 20*time.Millisecond {
				if !client.Sleep(ctx, owed) {
					return
				}
				owed = 0
			}
		}
		if cursor = page.GetNext(); err != nil || !page.More {
			cursor = nil
			client.Sleep(ctx, scrubPause)
		}
	}
}
