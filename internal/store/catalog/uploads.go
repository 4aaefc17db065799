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
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
)

// An UploadRequester runs on a recorder. When some events may be lost, it finds the runs that read their writes,
// and asks those hosts to upload their frames. No state need outlast it.
//
// Invariant: no time is checked that a running agent has yet to ship. Its writes would look lost, and their readers would upload
// them, fall behind, and look lost in their turn.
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
		rest = min(restFactor*time.Since(began), time.Minute) // a long check is mostly a wait for another recorder
	}
}

func (u *UploadRequester) checkDue(ctx context.Context) {
	checks := u.stillSuspect(ctx, u.takeDue(time.Now()))
	if len(checks) == 0 {
		return
	}
	c, err := open(u.Fleet, u.Settings)
	if err != nil {
		return
	}
	defer c.closeArchives()
	v, err := c.look(ctx)
	if err != nil {
		u.postpone(0, checks...)
		return
	}
	for _, s := range u.ripe(v, c.shippedByRunning(ctx, v), checks) {
		if v.isLarge() {
			err = c.askJudge(ctx, v, s.From, func(ctx context.Context, r *client.Recorder) error {
				ctx, cancel := context.WithTimeout(ctx, longestJudgement)
				defer cancel()
				_, err := r.CheckUploads(ctx, &api.CheckUploadsRequest{From: s.From, To: s.To})
				return err
			})
		} else {
			err = c.checkUploads(ctx, v, s, u.Log)
		}
		if errors.Is(err, errOutOfReach) || err != nil && v.isLarge() {
			u.postpone(0, uploadCheck{Stretch: s})
		}
		if err != nil && !errors.Is(err, errOutOfReach) && ctx.Err() == nil {
			u.Log.Warn("cannot have all cached payloads uploaded", "error", err)
		}
	}
}

// ripe returns the time of some checks that can be judged now, given how far the running agents have all shipped. It postpones the rest.
func (u *UploadRequester) ripe(v *view, shipped int64, checks []uploadCheck) (times seal.Stretches) {
	const usualLagCuts = 5                              // later writes may only be on their way
	shipped -= (2 * u.Settings.CutEvery).Microseconds() // a run that begins in the time ends after it
	for _, c := range checks {
		s := seal.Stretch{From: max(c.From, v.now-format.UploadWithin), To: min(c.To, v.now-(usualLagCuts*u.Settings.CutEvery).Microseconds())}
		switch {
		case s.From > s.To:
		case v.unreachable(), shipped <= s.From: // all that a cluster sent would look lost too; it is suspected in its turn, if it is fenced
			u.postpone(0, c)
		default:
			times = times.With(seal.Stretch{From: s.From, To: min(s.To, shipped)})
			if c.From = shipped; shipped < s.To && s.To == c.To { // or else a later check is due anyway
				u.postpone(30*u.Settings.CutEvery, c)
			}
		}
	}
	return times
}

// shippedByRunning returns how far the summaries are stored of every host whose agent still reports. One that is
// so late that its readers' frames could soon be uploaded no more is not waited for.
func (c *Catalog) shippedByRunning(ctx context.Context, v *view) int64 {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	lately := max(client.DeadAfter, 15*c.settings.CutEvery).Microseconds()
	shipped := slices.Repeat([]int64{v.now}, len(c.groups))
	c.eachGroup(func(i int, group *client.Cluster) {
		if v.failures[i] != nil {
			return
		}
		for _, h := range group.Health(ctx) {
			for _, agent := range h.GetAgents() {
				if stored := v.manifests[v.clusterOf[i]].Stored[agent.Host]; agent.Time > v.now-lately && stored > v.now-format.UploadWithin/2 {
					shipped[i] = min(shipped[i], stored)
				}
			}
		}
	})
	return slices.Min(shipped)
}

var errOutOfReach = errors.New("a cluster cannot be read")

// postpone repeats checks that could not be made, after at least some time. A host is often lost with a link, and its readers stay spoiled until one is.
func (u *UploadRequester) postpone(least time.Duration, checks ...uploadCheck) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range checks {
		c.due = time.Now().Add(least + time.Duration(5+4*u.Place)*u.Settings.CutEvery)
		u.checks = append(u.checks, c)
	}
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

// stillSuspect returns some checks, but for those of machines that were only late. A large fleet always has some
// of those, and each check judges the whole fleet. One that has lost anything says so, and is then suspected anew.
func (u *UploadRequester) stillSuspect(ctx context.Context, checks []uploadCheck) []uploadCheck {
	if len(checks) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	m, _ := manifests.Latest(ctx, u.Cluster) // if it cannot be read, all are still silent
	return slices.DeleteFunc(checks, func(c uploadCheck) bool { return m.Chains[c.silent] > c.From })
}

// An UploadChecker makes the checks that UploadRequesters hand to its recorder, in a large fleet.
type UploadChecker struct {
	Budget *Budget
	Log    *slog.Logger

	mu     sync.Mutex
	recent []uploadCheck // each is due when it began
}

// Check judges some time, unless it has just done so for another of a cluster's recorders.
func (u *UploadChecker) Check(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error {
	c, err := open(fleet, settings)
	if err != nil {
		return err
	}
	defer c.closeArchives()
	c.budget = u.Budget
	since := time.Now().Add(-20 * settings.CutEvery)
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	return u.Budget.spend(ctx, v, func(ctx context.Context) error {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.recent = slices.DeleteFunc(u.recent, func(r uploadCheck) bool { return time.Since(r.due) > 2*longestJudgement })
		left := seal.Stretches{{From: from, To: to}}
		for _, r := range u.recent {
			if r.due.After(since) {
				left = left.Without(seal.Stretches{r.Stretch})
			}
		}
		for _, s := range left {
			if err := c.checkUploads(ctx, v, s, u.Log); err != nil {
				return err
			}
			u.recent = append(u.recent, uploadCheck{Stretch: s, due: v.taken})
		}
		return nil
	})
}

// checkUploads asks for the frames that some time needs.
func (c *Catalog) checkUploads(ctx context.Context, v *view, s seal.Stretch, log *slog.Logger) error {
	var requests errgroup.Group
	requests.SetLimit(64)
	hosts, page := caches.New(c.fleet), c.recorderPage(v)
	for ; s.From <= s.To; s.From += page {
		to := min(s.From+page-1, s.To)
		verdict, err := c.evaluateStates(ctx, v, s.From, to)
		if err == nil && (v.unreachable() || c.lacksLiveGroup(v)) {
			err = errOutOfReach
		}
		if err != nil {
			return errors.Join(err, requests.Wait())
		}
		for _, w := range verdict.WantedUploads(s.From, to) {
			log.Info("asking for cached payloads, since their sender's log is missing", "host", w.Host, "frames", len(w.Uploads))
			requests.Go(func() error {
				if err := hosts.Upload(ctx, w.Host, w.Uploads); err != nil && ctx.Err() == nil { // a later check asks again
					log.Warn("cannot have a host's cached payloads uploaded", "host", w.Host, "error", err)
				}
				return ctx.Err()
			})
		}
	}
	return requests.Wait()
}

// lacksLiveGroup reports whether a group could not be read, though it has lately stored summaries.
func (c *Catalog) lacksLiveGroup(v *view) bool {
	for i, group := range c.groups {
		if held := v.manifests[v.clusterOf[i]].Groups[group.Name]; v.failures[i] != nil && held.To > v.now-c.settings.FenceAfter.Microseconds() {
			return true
		}
	}
	return false
}
