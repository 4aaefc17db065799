package caches

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// DefaultTimeout is the usual Fleet.Timeout.
	DefaultTimeout = 3 * time.Second
	// leastRate is the pace, in bytes of frames a second, below which a host is of less use than a replay.
	leastRate = 256 << 10
	// retryAfter is how long a silent host is left alone.
	retryAfter = 30 * time.Second
	// hostsAtOnce bounds the tunnels that a search uses at once, and those that are kept idle.
	hostsAtOnce = 1024
)

// A Fleet is the Source that calls the hosts' agents, through their recorders.
type Fleet struct {
	// Timeout is how long a host may be silent, or how far it may fall behind a modest pace.
	Timeout time.Duration

	fleet    *client.Fleet
	failures sync.Map // by hostid.ID
	idle     idleTunnels
}

// New returns the caches of a fleet, which must have been dialled as a client.
func New(fleet *client.Fleet) *Fleet { return &Fleet{Timeout: DefaultTimeout, fleet: fleet} }

// Frames implements Source.
func (f *Fleet) Frames(ctx context.Context, p *format.Process, runs []format.Run) ([][]byte, error) {
	request := Request{Process: p.ID}
	for _, run := range runs {
		request.Frames = append(request.Frames, Wanted{run.First, run.Frame})
	}
	var chunks [][]byte
	err := f.call(orPurpose(ctx, "cached payloads, for a replay"), p.HostID(), request, func(c *tunnel, r *Reply) {
		if !r.Done && len(chunks) < len(runs) {
			chunks = append(chunks, c.open(r.Frame, runs[len(chunks)].Frame))
		}
	})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%s: %w: host %s: %w", p.Life(), ErrNotCached, p.Host, err))
	}
	return append(chunks, make([][]byte, len(runs)-len(chunks))...), nil
}

// WholeFrames implements Source.
func (f *Fleet) WholeFrames(ctx context.Context, p *format.Process, runs []format.Run) ([][]byte, error) {
	chunks, err := f.Frames(ctx, p, runs)
	var wholes []format.Run
	var places []int
	for i, chunk := range chunks {
		if frame, err := format.ParseFrame(chunk); err == nil && !frame.Whole.IsZero() {
			wholes, places = append(wholes, format.Run{First: runs[i].First, Frame: frame.Whole}), append(places, i)
		}
	}
	if len(wholes) == 0 {
		return chunks, err
	}
	more, err := f.Frames(ctx, p, wholes)
	if err != nil {
		return nil, err
	}
	for i, place := range places {
		chunks[place] = more[i]
	}
	return chunks, nil
}

// Search implements Source.
func (f *Fleet) Search(ctx context.Context, q Query, each func(Hit)) (*Coverage, error) {
	if q.Text == "" {
		return nil, errors.New("a search needs some text")
	}
	show := func(t int64) string { return time.UnixMicro(t).UTC().Format(time.RFC3339) }
	ctx = orPurpose(ctx, fmt.Sprintf("a search from %s to %s", show(q.From), show(q.To)))
	coverage := &Coverage{From: q.From, To: q.To, Scanned: map[format.ProcessID]Ranges{}, Failed: map[hostid.ID]string{}, Accounts: map[hostid.ID]*Account{}}
	var mu sync.Mutex
	hasHits := false
	take := func(t *tunnel, r *Reply) {
		mu.Lock()
		defer mu.Unlock()
		host := hostid.ID{Cluster: t.cluster.Name, Name: t.host}
		for _, hit := range r.Hits {
			hit.Host = host
			each(hit)
		}
		hasHits, coverage.Work = hasHits || len(r.Hits) > 0, coverage.Work+r.Work
		if r.Account != nil {
			coverage.Accounts[host] = r.Account
		}
		for _, s := range r.Scanned {
			coverage.Scanned[s.Process] = coverage.Scanned[s.Process].With(s.Range)
		}
		coverage.Opaque = append(coverage.Opaque, r.Opaque...)
	}
	patient, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	began, finished := time.Now(), 0
	var deadline *time.Timer
	var due time.Time
	var searches errgroup.Group
	searches.SetLimit(hostsAtOnce)
	for _, host := range q.Hosts {
		searches.Go(func() error {
			err := f.call(patient, host, Request{Text: q.Text, Plain: q.Plain, HitsOnly: q.HitsOnly, From: q.From, To: q.To}, take)
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, errLeftBehind) {
				return ctx.Err()
			} else if err != nil {
				coverage.Failed[host] = err.Error()
				return ctx.Err()
			}
			finished++
			wait, why := f.patience(finished, len(q.Hosts), time.Since(began), q.Hasty && hasHits)
			if why != nil && (deadline == nil || time.Until(due) > wait) {
				if deadline != nil {
					deadline.Stop()
				}
				deadline, due = time.AfterFunc(wait, func() { giveUp(why) }), time.Now().Add(wait)
			}
			return ctx.Err()
		})
	}
	err := searches.Wait()
	if deadline != nil {
		deadline.Stop()
	}
	return coverage, err
}

// patience returns how much longer a search waits once some of its hosts have finished, and why it then ends. That is nil if it
// waits for any time. Among hundreds of hosts some always have no core to spare, so the last tenth get less than the last half.
func (f *Fleet) patience(finished, of int, took time.Duration, isHasty bool) (time.Duration, error) {
	switch {
	case 2*finished <= of:
		return 0, nil
	case isHasty && 3*finished >= 2*of:
		return took/4 + f.Timeout/10, errLeftBehind
	case of >= 20 && 10*finished >= 9*of:
		return took/2 + f.Timeout, errSlow
	}
	return 4*took + 2*f.Timeout, errSlow
}

// Upload asks a host to store some frames on its recorders. It takes a fleet that was dialled as a recorder.
func (f *Fleet) Upload(ctx context.Context, host hostid.ID, uploads []format.Upload) error {
	if err := f.call(ctx, host, Request{Uploads: uploads}, func(*tunnel, *Reply) {}); err != nil {
		return fmt.Errorf("host %s: %w", host.Name, err)
	}
	return nil
}

// orPurpose gives a context a purpose for the audit log, unless it has one.
func orPurpose(ctx context.Context, purpose string) context.Context {
	return client.WithPurpose(ctx, cmp.Or(client.PurposeOf(ctx), purpose))
}

// A failure is why a host's last call failed, and when.
type failure struct {
	err error
	at  time.Time
}

// call makes a request, and passes on every reply but those that ask for a key. A host that has just been silent
// fails again at once, so that one question waits for it only once.
func (f *Fleet) call(ctx context.Context, host hostid.ID, request Request, take func(*tunnel, *Reply)) error {
	if last, ok := f.failures.Load(host); ok && time.Since(last.(failure).at) < retryAfter {
		return last.(failure).err
	}
	err := f.attempt(ctx, host, request, take)
	if errors.Is(err, errSilent) && ctx.Err() == nil {
		f.failures.Store(host, failure{err, time.Now()})
	}
	return err
}

var (
	errSilent = errors.New("the host did not answer")
	errSlow   = errors.New("the host was too slow")
	// errLeftBehind ends a Hasty search.
	errLeftBehind = errors.New("the host was not waited for")
)

// attempt makes a request through an idle tunnel if there is one that still works, and otherwise through a new one.
func (f *Fleet) attempt(ctx context.Context, host hostid.ID, request Request, take func(*tunnel, *Reply)) error {
	cluster := f.fleet.Cluster(host.Cluster)
	if cluster == nil {
		return fmt.Errorf("the config has no cluster named %q", host.Cluster)
	}
	if err := cluster.CanDecrypt(); err != nil && request.Uploads == nil {
		return err
	}
	route, answered := route{host, client.PurposeOf(ctx)}, false
	through := func(t *tunnel) error {
		staysOpen := false
		err := t.call(ctx, request, f.Timeout, func(r *Reply) {
			answered, staysOpen = true, r.StaysOpen
			take(t, r)
		})
		if err != nil || !staysOpen || !f.idle.put(route, t) {
			t.close()
		}
		return err
	}
	if t := f.idle.take(route); t != nil {
		if err := through(t); err == nil || answered || ctx.Err() != nil {
			return err
		}
	}
	dialling, cancel := context.WithTimeoutCause(ctx, f.Timeout, errSilent)
	defer cancel()
	conn, err := cluster.DialHost(dialling, host.Name)
	if err != nil {
		return cmp.Or(context.Cause(dialling), err)
	}
	return through(newTunnel(conn, cluster, host.Name))
}
