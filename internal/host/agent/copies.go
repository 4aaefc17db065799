package agent

import (
	"context"
	"sync"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/store/api"
)

// A machine that is cloned or rolled back as it runs goes on from its snapshot, with the same incarnation, process ids
// and event numbers. Its summaries would be a second account of time that the original has accounted for, and that may be
// sealed. No reader could tell the two apart.
//
// Invariant: a machine ships no log of time that a manifest vouches for, unless it was itself the one to ship that time.
// Before each batch it asks how far its incarnation is vouched for. If that is beyond all that it has sent, another copy has
// run. From then on it ships only statements of that, so the recorders hold one account of the sealed time.

// A shipLog is an incarnation's hostdir.Shipped, and keeps its host folder's up to date.
type shipLog struct {
	dir string

	mu sync.Mutex
	hostdir.Shipped
}

// openShipLog trusts the host folder's note only if its run made the spool's last summary, which may be nil.
// Otherwise an agent has run since that kept no note, or that had another data folder.
func openShipLog(dir string, incarnation uint64, last *format.Summary) *shipLog {
	noted := hostdir.ReadShipped(dir)
	if noted.Incarnation != incarnation {
		noted = hostdir.Shipped{Incarnation: incarnation}
	}
	if last == nil || last.Agent != noted.Agent {
		noted.Through = 0
	}
	return &shipLog{dir: dir, Shipped: noted}
}

func (l *shipLog) read() hostdir.Shipped {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Shipped
}

func (l *shipLog) change(edit func(*hostdir.Shipped)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(&l.Shipped)
	return l.Write(l.dir)
}

// screen returns what to ship in place of some summaries: themselves, unless a copy of the machine made them.
func (a *shipper) screen(ctx context.Context, summaries []*format.Summary) (screened []*format.Summary, _ error) {
	for len(summaries) > 0 {
		incarnation, n := summaries[0].Incarnation, 1
		for n < len(summaries) && summaries[n].Incarnation == incarnation {
			n++
		}
		some, err := a.screenOne(ctx, summaries[:n])
		if err != nil {
			return nil, err
		}
		screened, summaries = append(screened, some...), summaries[n:]
	}
	return screened, nil
}

// screenOne is screen for summaries of one incarnation.
func (a *shipper) screenOne(ctx context.Context, summaries []*format.Summary) ([]*format.Summary, error) {
	last := summaries[len(summaries)-1]
	if last.Incarnation == 0 { // 0.1 made them
		return summaries, nil
	}
	vouched, err := a.cluster.Vouched(ctx, last.Incarnation)
	if err != nil {
		return nil, err
	}
	var copied int64
	if last.Incarnation == a.incarnation {
		copied, err = a.checkThisBoot(ctx, summaries, vouched)
	} else {
		copied, err = a.checkEarlierBoot(last.Incarnation, vouched)
	}
	switch {
	case err != nil:
		return nil, err
	case copied == 0:
		return summaries, nil
	case copied == sharedSoFar || last.Time <= vouched:
		return nil, nil
	}
	return []*format.Summary{{
		Host: last.Host, Cluster: last.Cluster, Incarnation: last.Incarnation, Since: last.Time, Time: last.Time, Lost: format.MachineCopied, Copied: copied,
	}}, nil
}

// sharedSoFar stands for the time at which a copy ran, while all its summaries are from before the snapshot.
const sharedSoFar = -1

// checkThisBoot returns when the machine ran as a copy. If it is none, it notes that some summaries are being sent, and returns 0.
func (a *shipper) checkThisBoot(ctx context.Context, summaries []*format.Summary, vouched int64) (int64, error) {
	sent := a.shipLog.read()
	if sent.Copied != 0 {
		return sent.Copied, nil
	}
	if page := a.pageClock.Load(); sent.Through == 0 { // an earlier agent may have sent any promise that it could make
		sent.Through = max(vouched, page.now+fleettime.MaxAhead.Microseconds(), page.setBack)
	}
	if vouched <= sent.Through {
		return 0, a.shipLog.change(func(s *hostdir.Shipped) {
			s.Through, s.Offset = sent.Through, a.clock.Offset()
			for _, summary := range summaries {
				s.Through = max(s.Through, summary.Time)
			}
		})
	}
	copied, err := a.copiedSince(ctx, sent, summaries)
	if err != nil || copied == sharedSoFar {
		return copied, err
	}
	a.Log.Error("this machine was cloned or rolled back as it ran, and records nothing more; restart every copy of it, each under a --host of its own")
	return copied, a.shipLog.change(func(s *hostdir.Shipped) { s.Copied = copied })
}

// checkEarlierBoot is checkThisBoot for what the spool has of an incarnation whose host folder is gone. That was a copy if the
// promise which is vouched for is none of the spool's, and is either within one of them or beyond them all. Nothing says
// when it ran. The spool is read before any of those summaries leaves it.
func (a *shipper) checkEarlierBoot(incarnation uint64, vouched int64) (int64, error) {
	if copied, checked := a.earlierBoots[incarnation]; checked {
		return copied, nil
	}
	own, within, beyond := false, false, true
	for _, e := range a.spool.Queued(spool.Summaries) {
		s, err := a.readSummary(e)
		if err != nil {
			return 0, err
		}
		if s != nil && s.Incarnation == incarnation {
			own, within, beyond = own || s.Time == vouched, within || s.Since < vouched && vouched < s.Time, beyond && s.Time < vouched
		}
	}
	if a.earlierBoots == nil {
		a.earlierBoots = map[uint64]int64{}
	}
	if a.earlierBoots[incarnation] = 0; !own && (within || beyond) {
		a.earlierBoots[incarnation] = vouched + 1
	}
	return a.earlierBoots[incarnation], nil
}

// copiedSince returns a time by which this copy was surely running, or sharedSoFar if the original made all of some summaries too.
// That is when it made the first which the recorders lack. If its clock stood still in the snapshot, that was later than the summary says.
func (a *shipper) copiedSince(ctx context.Context, sent hostdir.Shipped, summaries []*format.Summary) (int64, error) {
	ids := make([]api.ID, len(summaries))
	for i, s := range summaries {
		ids[i] = summaryItem(s).ID
	}
	copies, err := a.cluster.Copies(ctx, ids)
	if err != nil {
		return 0, err
	}
	for i, s := range summaries {
		if copies[i] == 0 && s.Time > sent.Through {
			now, err := a.cluster.AgreedNow(ctx)
			stoodStill := max(0, now-a.clock.Monotonic()-sent.Offset)
			return min(s.Time+stoodStill, now), err
		}
	}
	return sharedSoFar, nil
}
