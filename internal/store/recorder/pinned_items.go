package recorder

import (
	"errors"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/retention"
)

// pinnedItems finds the items on a disk that a pull of some pin may read. Those are kept, and are copied to a second cluster.
type pinnedItems struct {
	pins    []retention.Pin
	margins map[retention.Key]int64 // each pin's own, since it may be of a time with longer epochs
	after   int64                   // at least so much is kept after each; see unseenSilence
	silent  silentStreams
	found   func(summary api.ID) // if not nil, it is told of each that is added to pinned

	heard   exchangeTimes
	closing seal.Stretches  // its summaries close the cuts of pinned time
	pinned  map[api.ID]bool // for a pin, or for a silent stream
	// An agent with a backlog reports a checkpoint's image any time after its events.
	images  map[checkpoint]bool // those that pinned summaries start from
	seen    map[string]int64    // by host, the latest summary that was compared with the pins
	missed  bool                // images grew after a summary that may hold one of them was passed over
	reached *api.Cursor         // how far findPinned read its last topic
}

// A checkpoint is named by its process and its event number.
type checkpoint struct {
	process format.ProcessID
	seq     uint64
}

// standingPins returns the pins that have not been removed, and their margins.
func (r *recorder) standingPins(kept retention.Kept, published seal.Manifest) ([]retention.Pin, map[retention.Key]int64) {
	pins, margins := slices.DeleteFunc(kept.Pins, func(p retention.Pin) bool { return p.State == retention.Removed }), map[retention.Key]int64{}
	for _, p := range pins {
		margins[p.Key()] = r.marginFrom(published, p.From)
	}
	return pins, margins
}

// eachSummary visits the summaries of a topic that arrived after a cursor, and returns the next cursor.
func eachSummary(d *disk.Disk, topic string, cursor *api.Cursor, visit func(api.ID, *format.Summary) error) (*api.Cursor, error) {
	damaged := d.Damaged()
	for more := true; more; {
		page, err := d.Feed(&api.FeedRequest{After: cursor, Topic: topic})
		if err != nil {
			return nil, err
		}
		for _, label := range page.Labels {
			summary, err := format.ParseSummary(label.Summary) // one of a later version may need anything
			if err == nil {
				err = visit(api.ID(label.Id), summary)
			}
			if err != nil {
				return nil, err
			}
		}
		cursor, more = page.Next, page.More || page.Lost
	}
	if d.Damaged() != damaged {
		return nil, errors.New("damage was found, and must be repaired first")
	}
	return cursor, nil
}

// findPinned lists the summaries that a pull of a pinned window may read, and their chunks. A host
// whose agent was away tells of a time long after it, so every summary is looked at; but only when
// the pins change, and those that arrive later are given to notePinned.
func (s *pinnedItems) findPinned(d *disk.Disk, topics ...string) error {
	s.pinned, s.images, s.seen = map[api.ID]bool{}, map[checkpoint]bool{}, map[string]int64{}
	s.heard = exchangeTimes{}
	for s.missed = len(s.pins)+len(s.silent) > 0; s.missed; {
		s.missed = false
		for _, topic := range topics {
			var err error
			if s.reached, err = s.noteFrom(d, topic, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteFrom gives notePinned the summaries of a topic that arrived after a cursor, and returns the next cursor.
func (s *pinnedItems) noteFrom(d *disk.Disk, topic string, cursor *api.Cursor) (*api.Cursor, error) {
	return eachSummary(d, topic, cursor, func(id api.ID, summary *format.Summary) error {
		s.notePinned(id, summary)
		return nil
	})
}

func (s *pinnedItems) notePinned(id api.ID, summary *format.Summary) {
	if len(s.pins)+len(s.silent) == 0 {
		return
	}
	s.heard.note(summary)
	from, to := summary.Extent()
	near, stated := s.isNearAPin(from, to), summary.Statement
	// An inventory states a time when its platform answers, which may be any time later.
	statesPinned := stated.Since < stated.Through && s.isNearAPin(stated.Since+1, stated.Through)
	pinned, known := near || statesPinned || len(s.closing.Within(from, to)) > 0, len(s.images)
	for _, r := range summary.Reports {
		for _, run := range r.Runs {
			if near {
				s.images[checkpoint{r.ID, run.Segment}] = true
			}
		}
		for _, image := range r.Images {
			pinned = pinned || s.images[checkpoint{r.ID, image.Seq}]
		}
	}
	s.missed = s.missed || len(s.images) > known && summary.Time <= s.seen[summary.Host]
	s.seen[summary.Host] = max(s.seen[summary.Host], summary.Time)
	for _, name := range s.silent.keeps(summary) {
		s.pinned[name], s.pinned[id] = true, true // after a restart, only the summary says what to keep
	}
	if pinned {
		if s.found != nil && !s.pinned[id] {
			s.found(id)
		}
		for _, id := range append(client.IDs(summary.Chunks()), id) {
			s.pinned[id] = true
		}
	}
}

// isNearAPin reports whether a pull of a pinned window may read of some of the time from through to.
func (s *pinnedItems) isNearAPin(from, to int64) bool {
	return slices.ContainsFunc(s.pins, func(p retention.Pin) bool {
		margin := s.margins[p.Key()]
		return to+margin >= p.From && from-max(margin, s.after) <= p.To
	})
}
