package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/pack"
)

// The causes of holes that only the agent can know of.
const (
	lostToDamage = "part of the spool of the host's agent was damaged"
	lostChunk    = "a chunk is neither in the spool of the host's agent nor on its recorders"
)

// batchItems bounds the items that are shipped in one call.
const batchItems = 256

// lastCopyWait is how long a silent recorder is waited for, when a chunk that the others lack may
// have been damaged in the spool, and never shipped.
const lastCopyWait = 45 * time.Second

// A shipper carries one of the agent's spools to the group of recorders that it belongs to.
type shipper struct {
	*agent
	path    string
	spool   *spool.Spool
	cluster *client.Cluster
	saved   atomic.Pointer[savedChunks] // the latest batch
	aside   aside

	earlierBoots map[uint64]int64 // by incarnation, what checkEarlierBoot found
}

// savedChunks are some that a quorum has just synced. Asking after them again so soon would prove no more.
type savedChunks struct {
	ids  []api.ID
	sent time.Time
}

// unconfirmed returns the given chunks that were not saved within the last cut.
func (a *shipper) unconfirmed(ids []api.ID) []api.ID {
	saved := a.saved.Load()
	if saved == nil || time.Since(saved.sent) > a.Config.CutEvery {
		return ids
	}
	return slices.DeleteFunc(ids, func(id api.ID) bool { return slices.Contains(saved.ids, id) })
}

func (a *shipper) shipLogs(ctx context.Context) { a.ship(ctx, spool.Logs, "shipping logs", a.sendLogs) }

func (a *shipper) shipPieces(ctx context.Context) {
	a.ship(ctx, spool.Pieces, "shipping checkpoints", a.sendPieces)
}

func (a *shipper) shipSummaries(ctx context.Context) {
	a.ship(ctx, spool.Summaries, "shipping summaries", a.sendSummaries)
	_ = a.closeAside() // each summary was synced
}

// ship empties one lane of the spool, batch by batch, until ctx ends. It never gives up on one.
// A call to send returns how many of the entries it has dealt with.
func (a *shipper) ship(ctx context.Context, lane spool.Lane, what string, send func(context.Context, []*spool.Entry) (int, error)) {
	for {
		batch, err := a.spool.Next(ctx, lane, batchItems)
		sent := 0
		if err == nil {
			sent, err = send(ctx, batch)
		}
		if err == nil {
			err = a.spool.Shipped(batch[:sent])
		}
		if ctx.Err() != nil {
			return
		}
		if a.failureLog.note(what, err); err != nil {
			client.Pause(ctx)
		}
	}
}

// sendLogs stores chunks on a quorum. One that is damaged is passed over: the summary that names
// it finds that out for itself.
func (a *shipper) sendLogs(ctx context.Context, batch []*spool.Entry) (int, error) {
	var items []*api.Item
	for _, e := range batch {
		it, err := a.spool.Read(e)
		if errors.Is(err, pack.ErrDamaged) {
			a.Log.Error("a chunk in the spool is damaged", "error", err)
			a.spoolDamaged.Store(true)
			continue
		} else if err != nil {
			return 0, err
		}
		if e.NewID != nil {
			if it, err = a.cluster.WrapEncrypted(it.Body); err != nil {
				return 0, err
			}
		}
		items = append(items, it)
	}
	if len(items) == 0 {
		return len(batch), nil
	}
	saved := &savedChunks{sent: time.Now()}
	if err := a.cluster.PutWrapped(ctx, items...); err != nil {
		return 0, err
	}
	for _, it := range items {
		saved.ids = append(saved.ids, api.ID(it.Label.Id))
	}
	a.saved.Store(saved)
	return len(batch), nil
}

// sendPieces asks before it sends, since other hosts run the same binaries.
func (a *shipper) sendPieces(ctx context.Context, batch []*spool.Entry) (int, error) {
	ids := make([]api.ID, len(batch))
	for i, e := range batch {
		ids[i] = e.ID
	}
	copies, err := a.cluster.Copies(ctx, ids)
	if err != nil {
		return 0, err
	}
	var needed []*spool.Entry
	for i, e := range batch {
		if copies[i] < a.cluster.Quorum() || e.NewID != nil {
			needed = append(needed, e)
		}
	}
	_, err = a.sendLogs(ctx, needed)
	return len(batch), err
}

// sendSummaries stores summaries in order, each only once every chunk that it names is seen on a
// quorum. So a host's latest summary on a quorum vouches for all that the host said before it.
func (a *shipper) sendSummaries(ctx context.Context, batch []*spool.Entry) (int, error) {
	distrusted, err := a.checkClock(ctx)
	if err != nil {
		return 0, err
	}
	var summaries []*format.Summary // nil for one that cannot be read
	var named []api.ID
	for i, e := range batch {
		s, err := a.readSummary(e)
		if err != nil {
			return 0, err
		}
		if e.AfterDamage {
			a.spoolDamaged.Store(true)
		}
		var ids []api.ID
		if s != nil {
			ids = client.IDs(s.Chunks())
		}
		if i > 0 && a.spool.Waiting(ids) {
			break
		}
		if err := a.spool.AwaitShipped(ctx, ids); err != nil {
			return 0, err
		}
		if s != nil && len(a.renamed) > 0 { // the spool knows chunks by their old names
			a.renamed.apply(s)
			ids = client.IDs(s.Chunks())
		}
		summaries, named = append(summaries, s), append(named, ids...)
	}
	missing, err := a.missing(ctx, a.unconfirmed(named))
	if err != nil {
		return 0, err
	}

	var sound []*format.Summary
	var unkept error
	lost := a.lost
	for i, s := range summaries {
		if s == nil || batch[i].AfterDamage {
			lost = lostToDamage
		}
		if s != nil && s.Since <= distrusted {
			lost = format.ClockAhead
		}
		if s != nil && s.Time <= distrusted && unkept == nil {
			unkept = a.setAside(ctx, batch[i], s, distrusted)
		}
		if s != nil && slices.ContainsFunc(s.Logs(), func(log format.Hash) bool { return missing[log] }) {
			lost = lostChunk
		} else if s != nil && s.Time > distrusted {
			s.Lost, lost = cmp.Or(s.Lost, lost), ""
			s.Inherited = s.Incarnation != a.incarnation
			sound = append(sound, s.WithoutImages(missing, lostChunk))
		}
	}
	if unkept != nil && ctx.Err() == nil { // shipping goes on, since that is what empties a full disk
		a.Log.Error("what the host had not shipped cannot be set aside, and is lost", "error", unkept)
	}
	if sound, err = a.screen(ctx, sound); err != nil {
		return 0, err
	}
	var items []client.Item
	for _, s := range sound {
		items = append(items, summaryItem(s))
	}
	if err := a.cluster.Put(ctx, items...); err != nil {
		return 0, err
	}
	if len(sound) > 0 {
		a.shipped.Store(sound[len(sound)-1].Time)
	}
	if a.owe(lost); len(missing) > 0 {
		a.Log.Error("chunks are lost, and were reported so", "chunks", len(missing))
		select {
		case a.chunksLost <- struct{}{}:
		default:
		}
	}
	return len(summaries), nil
}

// behind returns by how much more than a cut the host's stored promise lags, whether in its rings or in its spool.
func (a *agent) behind() time.Duration {
	return time.Duration(a.clock.Now()-a.shipped.Load())*time.Microsecond - a.Config.CutEvery
}

// A pageClock is a reading of the clock that the host's services go by.
type pageClock struct{ now, setBack int64 }

// checkClock fails while the host's clock is far ahead, and then returns the last promise that was
// made before it was set back, or 0. A clock that runs fast while the host is cut off fills the spool
// with stamps that are out of order, and nothing says when that began.
func (a *agent) checkClock(ctx context.Context) (distrusted int64, err error) {
	select {
	case <-a.opened:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	page := a.pageClock.Load()
	if least := page.now - hostdir.FarStep - fleettime.MaxAhead.Microseconds(); least > a.clock.Heard() {
		if now, err := a.cluster.Now(ctx); err != nil || least > now {
			return 0, cmp.Or(err, errors.New("the host's clock is far ahead; it is set back once a majority of the recorders say so"))
		}
	}
	// After a restart of the machine, the spool is all that is left of a clock that was far ahead.
	if heard := a.clock.Heard(); a.inherited != 0 {
		if heard == 0 {
			return 0, errors.New("no recorder has told the time yet")
		}
		if a.inherited-hostdir.FarStep > max(heard, page.now) {
			a.distrusted = a.inherited
		}
		a.inherited = 0
	}
	return max(page.setBack, a.distrusted), nil
}

// readSummary returns nil for a summary that is damaged.
func (a *shipper) readSummary(e *spool.Entry) (*format.Summary, error) {
	it, err := a.spool.Read(e)
	if errors.Is(err, pack.ErrDamaged) {
		a.Log.Error("a summary in the spool is damaged", "error", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return format.ParseSummary(it.Label.Summary)
}

// restore stores again those of some chunks that are short of a quorum, and that the spool has kept. It returns the others that are short.
func (a *shipper) restore(ctx context.Context, ids []api.ID) (short []api.ID, _ error) {
	copies, err := a.cluster.Copies(ctx, ids)
	if err != nil {
		return nil, err
	}
	seen := map[api.ID]bool{}
	for i, id := range ids {
		if copies[i] >= a.cluster.Quorum() || seen[id] {
			continue
		}
		seen[id] = true
		if it := a.spool.Chunk(id); it == nil || api.ChunkID(it.Label.BodyHash) != id { // recorders refuse the names of 0.1
			short = append(short, id)
		} else if err := a.cluster.PutWrapped(ctx, it); err != nil {
			return nil, err
		}
	}
	return short, nil
}

// missing returns those of some chunks, all shipped before, that neither the spool nor any recorder has. It fails
// while any is short of a quorum and may yet reach one, as the recorders repair themselves.
//
// A majority's word is enough to give a chunk up only if they know that they have lost nothing; it has then expired.
// Otherwise one may have been emptied, and the other copy be on the recorder that is silent. So that one is
// waited for, if only on an empty disk. The wait has a limit only if the spool was damaged, which explains the loss.
func (a *shipper) missing(ctx context.Context, ids []api.ID) (map[format.Hash]bool, error) {
	ids, err := a.restore(ctx, ids)
	if len(ids) == 0 {
		if err == nil {
			a.doubting = time.Time{}
		}
		return nil, err
	}
	census, err := a.cluster.CensusOfSaved(ctx, ids)
	if a.doubting.IsZero() || census.Answered < a.cluster.Quorum() {
		a.doubting = time.Now()
	}
	sure := census.Complete || a.spoolDamaged.Load() && time.Since(a.doubting) > lastCopyWait
	missing := map[format.Hash]bool{}
	for i, n := range census.Copies {
		if n == 0 && sure {
			missing[ids[i]] = true
		} else if n < a.cluster.Quorum() {
			return nil, fmt.Errorf("chunk %x is on %d of the %d recorders that answer; start the others, on empty folders if need be", ids[i], n, census.Answered)
		}
	}
	a.doubting = time.Time{}
	return missing, err
}
