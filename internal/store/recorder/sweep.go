package recorder

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/retention"
)

const (
	// cutsPerSweep spaces the sweeps: a minute apart, by default.
	cutsPerSweep = 60
	// overdueShare bounds how long what has expired may wait for the rest of its pack: one part in
	// so many of the time for which it was kept. That also bounds how often an item is copied.
	overdueShare = 16
	// latestKept is how many of each topic's latest items are kept, however old. A fleet that was
	// off for a long time starts again from those.
	latestKept = 16
	// These name the sweeper's places in its own disk's feed. No peer can have such a name.
	markCursor, copiesCursor = " sweeper", " copies"
	forever                  = math.MaxInt64
	// onlyWhilePinned is the time until which the copies of another cluster's items are needed.
	onlyWhilePinned = 1
)

// A sweeper deletes what no kept window needs.
//
// Equal chunks are stored once, so a chunk's age says nothing. It is needed for as long as the
// latest summary that names it, and the sweeper reads each summary once to note that. A pack is
// dropped when half of it is no longer needed, or some of it is overdue, and the rest is copied
// forward. So how long anything stays does not depend on how fast packs fill, or on what is pinned.
type sweeper struct {
	*recorder
	margin int64            // how far beyond a window that has not expired, either way, lies what a pull of it may read
	due    map[uint64]int64 // by pack: it is to be dropped once this time has expired
	spared map[uint64]bool  // by pack: it would be due sooner, but for an item that was asked after lately
	copied archiveProgress

	pinsRead map[string]bool // the other clusters whose pins have been read since the start
	// soughtBeyond has, by the time that a report of lost chunks gave, how far around that they were sought in vain.
	soughtBeyond map[[2]int64]int64

	pinnedItems
	lasts  map[lastSummary]int64 // see lastsOfEnded
	latest map[string]int64      // by topic: items from this time on are among its latest
}

// grace is how long after it has expired something is overdue.
func (r *recorder) grace() int64 {
	return (r.Config.KeepFor.Microseconds() + r.pinMargin()) / overdueShare
}

// isOverdue reports whether the recorder has run for so long that what had expired when it started is overdue.
func (r *recorder) isOverdue() bool { return time.Since(r.listening).Microseconds() >= r.grace() }

func (r *recorder) sweep(ctx context.Context) {
	s := &sweeper{recorder: r, due: map[uint64]int64{}, spared: map[uint64]bool{}, pinsRead: map[string]bool{}, soughtBeyond: map[[2]int64]int64{}, margin: r.pinMargin()}
	s.silent, s.after = silentStreams{}, r.unseenSilence()
	for failing := false; client.Sleep(ctx, cmp.Or(r.SweepEvery, cutsPerSweep*r.Config.CutEvery)); r.disk.Age() {
		err := errors.Join(s.turn(ctx), r.disk.DrainOverflow())
		if err != nil && !failing && ctx.Err() == nil {
			r.Log.Warn("cannot delete what has expired; still trying", "error", err)
		}
		failing = err != nil
	}
}

func (s *sweeper) turn(ctx context.Context) error {
	// One recorder whose clock had jumped would otherwise give up every window of its cluster.
	now := s.clock.Now()
	if len(s.peers) > 0 {
		now = min(now, s.clock.Heard())
	}
	now = min(now, s.clock.Wall()) // and so would hosts that falsely said that their recorders had been paused
	// A disk that lacks some summary cannot know what is needed. But if it is full, it must delete in order to
	// catch up. It then deletes only below the horizon of peers that have lost nothing. Should a summary
	// that it lacks need one of those chunks, the peers have kept it, and mark has it fetched again.
	behind := !s.listsAll()
	if now == 0 || behind && (s.retiring() || !errors.Is(s.disk.Writable(), disk.ErrFull)) {
		return nil
	}
	kept, err := retention.Read(ctx, s.cluster)
	if err != nil || behind && !kept.Sure {
		return err
	}
	if s.adoptPins(ctx, kept) {
		return nil // the next turn begins with the new pins
	}
	published, err := s.lastRound(ctx)
	if err != nil {
		return err
	}
	if err := s.forgetHosts(ctx, kept, published); err != nil && ctx.Err() == nil {
		s.Log.Warn("cannot drop the hosts that have left from the roster", "error", err)
	}
	if err := s.copied.update(ctx, s.recorder, published, now); err != nil {
		return err
	}
	horizon := max(kept.Horizon, min(now-s.Config.KeepFor.Microseconds(), s.copied.through()))
	if behind || s.awaitsPins() {
		horizon = kept.Horizon
	}
	s.margin = s.marginFrom(published, horizon)
	pins, margins := s.standingPins(kept, published)
	changed := s.silent.update(published, horizon, now, func(at int64) int64 { return s.marginFrom(published, at) })
	if s.pinned == nil || s.missed || changed || !slices.Equal(pins, s.pins) || !maps.Equal(margins, s.margins) {
		s.pins, s.margins = pins, margins
		clear(s.due)
		if err := s.findPinned(s.disk, client.TopicSummaries, client.TopicCopies); err != nil {
			s.pinned = nil
			return err
		}
	}
	s.lasts = s.lastsOfEnded(published)
	if err := s.mark(kept.Horizon); err != nil {
		return err
	}
	if closing := s.heard.closing(pins, published); !slices.Equal(closing, s.closing) {
		s.closing, s.pinned = closing, nil
		return nil // the next turn finds those summaries
	}
	if err := s.forgetLost(ctx, s.expiry(kept.Horizon)); err != nil {
		return err
	}
	sizes, open, err := s.disk.Packs()
	if err != nil {
		return err
	}
	defer delete(s.due, open) // it is still growing
	s.latest = map[string]int64{}
	for number := range sizes {
		if _, known := s.due[number]; !known || s.spared[number] {
			if _, err := s.examine(number, 0); err != nil {
				return err
			}
		}
	}

	order := slices.SortedFunc(maps.Keys(sizes), func(a, b uint64) int { return cmp.Compare(s.due[a], s.due[b]) })
	order = slices.DeleteFunc(order, func(number uint64) bool { return s.due[number] >= s.expiry(horizon) })
	if len(order) == 0 {
		return nil
	}
	return s.drop(ctx, order, horizon)
}

// expiry returns the time before which nothing is needed, given a horizon. Marking may make it earlier.
func (s *sweeper) expiry(horizon int64) int64 {
	return min(horizon, s.copied.firstUncopied()) - s.margin
}

// drop moves the horizon, and drops those of some packs that prove to be due.
func (s *sweeper) drop(ctx context.Context, packs []uint64, horizon int64) error {
	pins, err := retention.Advance(ctx, s.cluster, horizon)
	if err != nil || !slices.Equal(pins, s.pins) {
		return err // the next turn begins with the new pins
	}
	mender := s.newMender()
	for _, number := range packs {
		expired, err := s.examine(number, s.expiry(horizon))
		if err != nil || ctx.Err() != nil {
			return err
		}
		if s.due[number] >= s.expiry(horizon) {
			continue
		}
		if err := s.readBack(ctx, mender, expired); err != nil {
			return err
		}
		// A summary that came after this turn's marking must date its chunks before it goes.
		if err := s.mark(horizon); err != nil {
			return err
		}
		// That marking may also have found a use for some of the rest.
		still, err := s.examine(number, s.expiry(horizon))
		if err != nil || s.missed {
			return err
		}
		if err := s.disk.Drop(number, inBoth(expired, still)); errors.Is(err, disk.ErrInUse) {
			continue
		} else if err != nil {
			return err
		}
		delete(s.due, number)
		delete(s.spared, number)
		s.Log.Info("deleted what had expired", "items", len(expired), "stored_bytes", s.disk.Bytes())
	}
	return nil
}

func inBoth(a, b []*api.Label) []*api.Label {
	inB := map[api.ID]bool{}
	for _, l := range b {
		inB[api.ID(l.Id)] = true
	}
	return slices.DeleteFunc(a, func(l *api.Label) bool { return !inB[api.ID(l.Id)] })
}

// mark notes what the summaries that have arrived since the last turn need. That is an audit too:
// a chunk that one of them names, and that this disk lacks, is fetched from a peer.
func (s *sweeper) mark(horizon int64) error {
	// The chunks of another cluster's pins are not audited: one that is missing here is not lost.
	err := s.eachNewSummary(client.TopicCopies, copiesCursor, func(id api.ID, summary *format.Summary) error {
		s.notePinned(id, summary)
		return s.disk.Needed(client.IDs(summary.Chunks()), onlyWhilePinned)
	})
	if err != nil {
		return err
	}
	return s.eachNewSummary(client.TopicSummaries, markCursor, func(id api.ID, summary *format.Summary) error {
		s.notePinned(id, summary)
		s.copied.note(summary)
		_, to := summary.Extent()
		if to >= s.expiry(horizon) || s.pinned[id] {
			return s.disk.Need(client.IDs(summary.Chunks()), to)
		}
		// A peer moved the horizon first. With no date these chunks would pass for new ones.
		return s.disk.Needed(client.IDs(summary.Chunks()), to)
	})
}

// eachNewSummary visits those of a topic that arrived after a cursor on the disk, and moves that.
func (s *sweeper) eachNewSummary(topic, cursorName string, visit func(api.ID, *format.Summary) error) error {
	cursor, err := s.disk.PeerCursor(cursorName)
	if err != nil {
		return err
	}
	if cursor, err = eachSummary(s.disk, topic, cursor, visit); err != nil {
		return err
	}
	return s.disk.SetPeerCursor(cursorName, cursor)
}

// isPlanOfAPin reports whether an item is part of the stored plan of an epoch that ends in pinned time. Without those, a pin opens slowly.
func (s *sweeper) isPlanOfAPin(l *api.Label) bool {
	isPlan := l.Topic == client.TopicPlans || l.Topic == client.TopicOverviews || l.Topic == client.TopicPlanPieces
	return isPlan && slices.ContainsFunc(s.pins, func(p retention.Pin) bool { return p.From <= l.Time && l.Time <= p.To })
}

// examine works out when a pack is due, and returns its items that nothing needs from a time on.
func (s *sweeper) examine(number uint64, expiry int64) (expired []*api.Label, err error) {
	residents, err := s.disk.Residents(number)
	if err != nil {
		return nil, err
	}
	idle, err := s.disk.Idle(number)
	if err != nil {
		return nil, err
	}
	written := s.clock.Now() - idle.Microseconds()
	bytes := map[int64]int64{} // by the time until which they are needed
	total, overdue, spared := int64(0), int64(forever), int64(forever)
	for _, r := range residents {
		until, err := s.neededUntil(r, written)
		if err != nil {
			return nil, err
		}
		// Only what was recorded can be overdue. A horizon, say, is dated long before it is stored.
		if recorded := r.Label.Topic == "" || r.Label.Topic == client.TopicSummaries || r.Label.Topic == client.TopicCopies; recorded && until != forever {
			if r.Asked {
				spared = min(spared, until+s.grace())
			} else {
				overdue = min(overdue, until+s.grace())
			}
		}
		if until < expiry && !r.Asked {
			expired = append(expired, r.Label)
		}
		size := r.Label.BodySize + int64(len(r.Label.Summary)+len(r.Label.Id))
		bytes[until], total = bytes[until]+size, total+size
	}
	s.due[number] = 0
	var before int64
	for _, until := range slices.Sorted(maps.Keys(bytes)) {
		if 2*before < total {
			s.due[number], before = min(until, overdue), before+bytes[until]
		}
	}
	s.spared[number] = spared < s.due[number]
	return expired, nil
}

// neededUntil returns the latest time that needs an item, given when its pack was last written.
func (s *sweeper) neededUntil(r disk.Resident, written int64) (int64, error) {
	l := r.Label
	switch {
	case s.pinned[api.ID(l.Id)] || l.Topic == retention.TopicPins || l.Topic == client.TopicAudit || l.Topic == client.TopicHandovers:
		return forever, nil
	case s.isPlanOfAPin(l):
		return forever, nil
	case l.Topic == client.TopicSeals:
		return 0, nil
	case l.Topic == "" && r.Needed != 0:
		return r.Needed, nil
	case l.Topic == "": // no summary names it, but one may be on its way
		host, err := s.disk.ChargedTo(api.ID(l.Id))
		if _, silent := s.silent[host]; silent {
			return forever, err
		} else if host == otherClusters && len(s.pins) == 0 {
			return onlyWhilePinned, err
		}
		return written, err
	case l.Topic == client.TopicSummaries || l.Topic == client.TopicCopies:
		summary, err := format.ParseSummary(l.Summary)
		if err != nil {
			return 0, err
		}
		if s.notePinned(api.ID(l.Id), summary); s.pinned[api.ID(l.Id)] { // it came after this turn's marking
			return forever, nil
		}
		if l.Topic == client.TopicCopies {
			return onlyWhilePinned, nil
		}
		if s.silent.endsWith(summary) {
			return forever, nil
		}
		_, to := summary.Extent()
		return max(to, s.lasts[lastSummary{summary.Host, summary.Time}]), nil
	}
	if _, known := s.latest[l.Topic]; !known {
		last, err := s.disk.List(&api.ListRequest{Topic: l.Topic, To: forever, Last: latestKept})
		if err != nil || len(last.Labels) == 0 {
			return forever, err
		}
		s.latest[l.Topic] = last.Labels[0].Time
	}
	if l.Time >= s.latest[l.Topic] {
		return max(l.Time, s.clock.Now()), nil
	}
	return l.Time, nil
}
