package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/store/api"
)

// remember is how long a Follower keeps count of an entry that some recorder has not shown.
const remember = time.Minute

// A Follower yields a topic's entries as they reach a quorum, however late that is.
// It yields each at least once; after a recorder's long absence, some come again.
type Follower struct {
	cluster  *Cluster
	ctx      context.Context // ends at Close
	from     int64
	arrivals chan arrival
	counting map[ID]*count
	swept    time.Time
	stop     context.CancelFunc
	readers  sync.WaitGroup
	needed   atomic.Pointer[time.Time] // see NeededAt
}

type arrival struct {
	disk   string
	labels []*api.Label
}

type count struct {
	Entry
	since   time.Time
	yielded bool
}

// Follow starts to follow the entries of a topic whose Time is from or later.
func (c *Cluster) Follow(topic string, from int64) *Follower {
	ctx, stop := context.WithCancel(context.Background())
	f := &Follower{
		cluster: c, ctx: ctx, from: from, stop: stop,
		arrivals: make(chan arrival, 16), counting: map[ID]*count{}, swept: time.Now(),
	}
	f.Also(topic)
	return f
}

// Also follows another topic too.
func (f *Follower) Also(topic string) {
	for _, r := range f.cluster.Recorders {
		f.readers.Go(func() { f.read(f.ctx, r, topic) })
	}
}

// NeededAt says that no entry is needed before a time. The recorders are then asked at ever shorter intervals
// until then, and not once for each entry.
func (f *Follower) NeededAt(t time.Time) { f.needed.Store(&t) }

// pace waits before the next call.
func (f *Follower) pace(ctx context.Context) {
	const shortest = 20 * time.Millisecond
	if needed := f.needed.Load(); needed != nil {
		Sleep(ctx, max(shortest, time.Until(*needed)*3/4))
	}
}

// Close stops following.
func (f *Follower) Close() {
	f.stop()
	f.readers.Wait()
}

// Next waits for more entries. It fails only when ctx ends, and can be called again after that.
func (f *Follower) Next(ctx context.Context) ([]Entry, error) {
	var ready []Entry
	for len(ready) == 0 || len(f.arrivals) > 0 {
		select {
		case a := <-f.arrivals:
			ready = append(ready, f.count(a)...)
		case <-time.After(time.Until(f.swept.Add(remember))):
			ready = append(ready, f.sweep(ctx)...)
		case <-ctx.Done():
			if len(ready) == 0 {
				return nil, ctx.Err()
			}
			return ready, nil
		}
	}
	return ready, nil
}

// count notes what one disk holds, and returns the entries that this brings to a quorum.
func (f *Follower) count(a arrival) (ready []Entry) {
	for _, l := range a.labels {
		if l.Time < f.from || !f.cluster.keys.trusts(l) {
			continue
		}
		c := f.counting[ID(l.Id)]
		if c == nil {
			c = &count{Entry: entryOf(l), since: time.Now()}
			f.counting[c.ID] = c
		}
		c.Disks = addDisk(c.Disks, a.disk)
		if !c.yielded && len(c.Disks) >= f.cluster.Quorum() {
			ready = append(ready, c.Entry)
			c.yielded, c.Summary = true, nil
		}
		if len(c.Disks) == len(f.cluster.Recorders) {
			delete(f.counting, c.ID)
		}
	}
	return ready
}

// sweep forgets old entries. One that was never yielded may be a late copy of one that was, or
// may truly be short of copies, so it is forgotten only once the recorders say that it is saved.
func (f *Follower) sweep(ctx context.Context) (ready []Entry) {
	f.swept = time.Now()
	var doubtful []ID
	for id, c := range f.counting {
		switch {
		case time.Since(c.since) < remember:
		case c.yielded:
			delete(f.counting, id)
		default:
			doubtful = append(doubtful, id)
		}
	}
	copies, _ := f.cluster.Copies(ctx, doubtful) // on failure, they wait for the next sweep
	for i, n := range copies {
		if n >= f.cluster.Quorum() {
			ready = append(ready, f.counting[doubtful[i]].Entry)
			delete(f.counting, doubtful[i])
		}
	}
	return ready
}

// read passes on one recorder's listing, and then whatever arrives there.
func (f *Follower) read(ctx context.Context, r *Recorder, topic string) {
	var cursor *api.Cursor
	more := false
	next := func() (arrival, error) {
		ctx, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		if cursor == nil {
			listing, err := r.listAll(ctx, query{topic: topic, from: f.from, to: math.MaxInt64}, false)
			if err == nil {
				cursor = listing.Head
			}
			return arrival{listing.GetDisk(), listing.GetLabels()}, err
		}
		feed, err := r.Feed(ctx, &api.FeedRequest{After: cursor, Topic: topic, Wait: true})
		if err == nil {
			cursor = feed.Next // which is nil if our place was lost
		}
		more = feed.GetMore() || feed.GetLost()
		return arrival{feed.GetDisk(), feed.GetLabels()}, err
	}
	for ctx.Err() == nil {
		a, err := next()
		if err != nil {
			Pause(ctx)
			continue
		}
		select {
		case f.arrivals <- a:
		case <-ctx.Done():
		}
		if !more {
			f.pace(ctx)
		}
	}
}
