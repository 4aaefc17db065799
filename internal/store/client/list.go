package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"reprise.dev/reprise/internal/store/api"
)

// An Entry is an item without its body, and where it is.
type Entry struct {
	ID      ID
	Topic   string
	Time    int64
	Summary []byte
	Size    int64    // of the body, as stored
	Disks   []string // the distinct disks that were seen to hold it
}

// A Listing is what the recorders hold of a topic.
type Listing struct {
	Entries []Entry // by Time, then ID; those on fewer disks than a quorum are included
	// Complete says that nothing which was ever on a quorum can be missing from Entries,
	// because enough recorders answered that know themselves to have lost nothing.
	Complete bool
	// Answered is how many distinct disks did.
	Answered int
	// Untrusted, if not nil, is an ErrOtherAuthority for an entry that was left out.
	Untrusted error
}

// List returns a topic's entries from one time through another. Its cost is that of the answer.
func (c *Cluster) List(ctx context.Context, topic string, from, to int64) (Listing, error) {
	return c.merge(ctx, func(ctx context.Context, r *Recorder) (*api.ListResponse, error) {
		return r.listAll(ctx, query{topic: topic, from: from, to: to}, false)
	})
}

// Skim is List for a topic so bulky that it should cross the network once. One recorder, chosen by
// turn, sends its entries, and the others only say which they have; if turn is negative, all only
// say. An entry that is known already may come with nothing but its ID and Time, and none has Disks.
// Complete is as in a Listing.
func (c *Cluster) Skim(ctx context.Context, topic string, from, to int64, turn int, known func(ID) bool) (_ []Entry, complete bool, _ error) {
	return c.skim(ctx, query{topic: topic, from: from, to: to}, turn, known)
}

// SkimHost is Skim for one host's summaries. It may return other hosts' too.
func (c *Cluster) SkimHost(ctx context.Context, host string, from, to int64) (_ []Entry, complete bool, _ error) {
	return c.skim(ctx, query{TopicSummaries, host, from, to}, 0, func(ID) bool { return false })
}

// SummariesOf is SkimHost for a caller to whom whatever is not listed shows as a gap.
func (c *Cluster) SummariesOf(ctx context.Context, host string, from, to int64) ([]Entry, error) {
	entries, _, err := c.SkimHost(ctx, host, from, to)
	return entries, err
}

// A query chooses the entries of a topic, or of one host in it, from one time through another.
type query struct {
	topic, host string
	from, to    int64
}

func (c *Cluster) skim(ctx context.Context, q query, turn int, known func(ID) bool) (entries []Entry, complete bool, err error) {
	err = patiently(ctx, func() (bool, error) {
		entries, complete, err = c.skimOnce(ctx, q, turn, known)
		return complete, err
	})
	return entries, complete, err
}

func (c *Cluster) skimOnce(ctx context.Context, q query, turn int, known func(ID) bool) (_ []Entry, complete bool, _ error) {
	whole := func(ctx context.Context, r *Recorder) (*api.ListResponse, error) {
		return r.listAll(ctx, q, false)
	}
	sent := make(chan *api.ListResponse, 1)
	go func() {
		var answer *api.ListResponse
		if turn >= 0 {
			answer, _ = first(ctx, c, turn, whole) // whatever it fails to bring is asked for again
		}
		sent <- answer
	}()
	briefs, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.ListResponse, error) {
		return r.listAll(ctx, q, true)
	})
	if err != nil {
		return nil, false, err
	}

	var entries []Entry
	have := map[ID]bool{}
	take := func(answer *api.ListResponse) {
		for _, l := range answer.GetLabels() {
			if c.keys.trusts(l) && !have[ID(l.Id)] {
				entries, have[ID(l.Id)] = append(entries, entryOf(l)), true
			}
		}
	}
	take(<-sent)
	var current []string
	for _, brief := range briefs {
		lacking := false
		for _, l := range brief.value.Labels {
			switch {
			case len(l.Id) != len(ID{}) || have[ID(l.Id)]:
			case known(ID(l.Id)):
				entries, have[ID(l.Id)] = append(entries, Entry{ID: ID(l.Id), Time: l.Time}), true
			default:
				lacking = true
			}
		}
		if lacking {
			ctx, cancel := context.WithTimeout(ctx, CallTimeout)
			if answer, err := whole(ctx, brief.from); err == nil { // failing that, whatever was saved has another holder
				take(answer)
				lacking = false
			}
			cancel()
		}
		if brief.value.Current && !lacking {
			current = addDisk(current, brief.value.Disk)
		}
	}
	return entries, c.meetEveryQuorum(current), ctx.Err()
}

// meetEveryQuorum reports whether every quorum has one of some distinct disks.
func (c *Cluster) meetEveryQuorum(disks []string) bool {
	return len(disks) > len(c.Recorders)-c.Quorum()
}

// Last returns the last n of a topic's entries at or before a time.
func (c *Cluster) Last(ctx context.Context, topic string, atOrBefore int64, n int) (Listing, error) {
	listing, err := c.merge(ctx, func(ctx context.Context, r *Recorder) (*api.ListResponse, error) {
		return r.List(ctx, &api.ListRequest{Topic: topic, From: math.MinInt64, To: atOrBefore, Last: int32(n)})
	})
	listing.Entries = listing.Entries[max(0, len(listing.Entries)-n):]
	return listing, err
}

// listAll joins the pages of one recorder's listing.
func (r *Recorder) listAll(ctx context.Context, q query, brief bool) (*api.ListResponse, error) {
	all, err := r.List(ctx, &api.ListRequest{Topic: q.topic, Host: q.host, From: q.from, To: q.to, Brief: brief})
	for err == nil && all.More && len(all.Labels) > 0 {
		last := all.Labels[len(all.Labels)-1]
		var page *api.ListResponse
		if page, err = r.List(ctx, &api.ListRequest{Topic: q.topic, Host: q.host, From: last.Time, To: q.to, After: last.Id, Brief: brief}); err == nil {
			all.Labels, all.More = append(all.Labels, page.Labels...), page.More
			all.Current = all.Current && page.Current && page.Disk == all.Disk
		}
	}
	return all, err
}

func (c *Cluster) merge(ctx context.Context, list func(context.Context, *Recorder) (*api.ListResponse, error)) (Listing, error) {
	var answers []reply[*api.ListResponse]
	err := patiently(ctx, func() (_ bool, err error) {
		answers, err = gather(ctx, c, list)
		return len(answers) >= c.Quorum(), err
	})
	if err != nil {
		return Listing{}, err
	}
	var entries []Entry
	var answered, current []string
	var untrusted error
	places := map[ID]int{}
	for _, a := range answers {
		answered = addDisk(answered, a.value.Disk)
		sound := a.value.Current
		for _, l := range a.value.Labels {
			if !c.keys.trusts(l) {
				if err := c.keys.check(l); errors.Is(err, ErrOtherAuthority) {
					untrusted = err
				}
				sound = false
				continue
			}
			i, seen := places[ID(l.Id)]
			if !seen {
				i, entries = len(entries), append(entries, entryOf(l))
				places[ID(l.Id)] = i
			}
			entries[i].Disks = addDisk(entries[i].Disks, a.value.Disk)
		}
		if sound {
			current = addDisk(current, a.value.Disk)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.ID[:], b.ID[:]))
	})
	return Listing{Entries: entries, Complete: c.meetEveryQuorum(current) && untrusted == nil, Answered: len(answered), Untrusted: untrusted}, nil
}

func entryOf(l *api.Label) Entry {
	return Entry{ID: ID(l.Id), Topic: l.Topic, Time: l.Time, Summary: l.Summary, Size: l.BodySize}
}
