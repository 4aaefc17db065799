package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
)

// An UploadRequester runs on a recorder. When some events may be lost, it finds the runs that read their writes,
// and asks those hosts to upload their frames. Asking needlessly costs only space, and no state need outlast it.
type UploadRequester struct {
	Fleet    *client.Fleet
	Cluster  *client.Cluster // the recorder's
	Settings config.Recording
	Place    int // the recorder's, in its cluster
	Log      *slog.Logger

	mu     sync.Mutex
	checks []uploadCheck
}

// An uploadCheck is a time in which events may be lost, and when to judge it.
type uploadCheck struct {
	seal.Stretch
	silent string // as for Suspect
	due    time.Time
}

// Suspect says that a host or a cluster may have lost its events from some time on. If the only reason is that a machine
// has promised nothing since, silent is its roster.Key, and the checks end with its next promise.
func (u *UploadRequester) Suspect(since int64, silent string) {
	if u.Settings.CacheSize == 0 {
		return
	}
	// Its services may run on, and readers keep what they send only once it is fenced. A reader may also be late to
	// report, or be out of reach at first. So there are several checks, which the cluster's recorders make in turn.
	cut, fenced := u.Settings.CutEvery, u.Settings.FenceAfter+slack
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, after := range []time.Duration{3 * cut, 30 * cut, 60*cut + fenced} {
		due := time.Now().Add(after + time.Duration(u.Place)*8*cut)
		u.checks = append(u.checks, uploadCheck{seal.Stretch{From: since, To: since + fenced.Microseconds()}, silent, due})
	}
}

// Run makes the checks as they fall due, until ctx ends.
func (u *UploadRequester) Run(ctx context.Context) {
	const restFactor = 4 // so that judging takes a fifth of the time at most
	for rest := time.Duration(0); client.Sleep(ctx, max(rest, u.Settings.CutEvery)); {
		began := time.Now()
		u.checkDue(ctx)
		rest = restFactor * time.Since(began)
	}
}

func (u *UploadRequester) checkDue(ctx context.Context) {
	for _, s := range u.stillSuspect(ctx, u.takeDue(time.Now())) {
		err := u.check(ctx, s)
		if errors.Is(err, errOutOfReach) {
			u.postpone(s)
		} else if err != nil && ctx.Err() == nil {
			u.Log.Warn("cannot have all cached payloads uploaded", "error", err)
		}
	}
}

var errOutOfReach = errors.New("a cluster cannot be read")

// postpone repeats a check that could not be made. A host is often lost with a link, and its readers stay spoiled until one is.
func (u *UploadRequester) postpone(s seal.Stretch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.checks = append(u.checks, uploadCheck{Stretch: s, due: time.Now().Add(time.Duration(5+4*u.Place) * u.Settings.CutEvery)})
}

func (u *UploadRequester) takeDue(now time.Time) (due []uploadCheck) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.checks = slices.DeleteFunc(u.checks, func(c uploadCheck) bool {
		if c.due.After(now) {
			return false
		}
		due = append(due, c)
		return true
	})
	return due
}

// stillSuspect returns the time of some checks, but for those of machines that were only late. A large fleet always has some
// of those, and each check judges the whole fleet. One that has lost anything says so, and is then suspected anew.
func (u *UploadRequester) stillSuspect(ctx context.Context, checks []uploadCheck) (times seal.Stretches) {
	if len(checks) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	m, _ := manifests.Latest(ctx, u.Cluster) // if it cannot be read, all are still silent
	for _, c := range checks {
		if m.Chains[c.silent] <= c.From {
			times = times.With(c.Stretch)
		}
	}
	return times
}

func (u *UploadRequester) check(ctx context.Context, s seal.Stretch) error {
	const usualLagCuts = 5 // later writes may only be on their way
	c, err := open(u.Fleet, u.Settings)
	if err != nil {
		return err
	}
	defer c.closeArchives()
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	s.From = max(s.From, v.now-format.UploadWithin)
	if s.From <= s.To && v.unreachable() { // everything that it sent would look lost; it is suspected in its turn, if it is fenced
		return errOutOfReach
	}
	s.To = min(s.To, v.now-(usualLagCuts*u.Settings.CutEvery).Microseconds())
	var requests errgroup.Group
	requests.SetLimit(64)
	hosts := caches.New(u.Fleet)
	for ; s.From <= s.To; s.From += recorderPage.Microseconds() {
		to := min(s.From+recorderPage.Microseconds()-1, s.To)
		verdict, err := c.evaluateStates(ctx, v, s.From, to)
		if err != nil {
			return errors.Join(err, requests.Wait())
		}
		for _, w := range verdict.WantedUploads(s.From, to) {
			u.Log.Info("asking for cached payloads, since their sender's log is missing", "host", w.Host, "frames", len(w.Uploads))
			requests.Go(func() error { return hosts.Upload(ctx, w.Host, w.Uploads) })
		}
	}
	return requests.Wait()
}
