// Package catalog is the I/O around sealing. A Catalog reads the manifests and summaries that a fleet
// has stored, has package seal judge them, and pulls the windows that it allows.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// reachTimeout is how long a cluster may take to show its manifest before it counts as
// unreachable. It leaves room for one frozen recorder behind a long link.
const reachTimeout = 4 * time.Second

// A Catalog reads what a fleet has recorded. It is for one goroutine.
type Catalog struct {
	// Warn, if not nil, is told of each archive that a listing of spans had to do without.
	Warn func(error)
	// Dealer, if not nil, is called when there is too much time to judge here, for one whose workers can.
	Dealer func() (*task.Dealer, error)

	fleet     *client.Fleet
	groups    []*client.Cluster  // the fleet's, and then stand-ins for any that were removed
	archives  []*archive.Archive // by group, or nil
	marks     *keptMarks         // nil unless it is a recorder's that goes on judging
	caches    caches.Source
	shared    *Shared // nil unless it is a task's
	budget    *Budget // nil unless it is a recorder's
	settings  config.Recording
	parsed    map[client.ID]*format.Summary // those of the last listing, which the next mostly repeats
	listed    seal.Stretch                  // and its time
	elsewhere map[*format.Summary]string    // the group of each of them that is not in a main one
	lookAhead *lookAhead                    // if not nil, a listing keeps only what this does

	hasAllGroups bool // those that were removed have been added

	frugal      bool  // what it judges is only to save others time, and so is not worth much of its recorder's memory
	few         int64 // replaces fewSummaries, if it is set
	mostToClose int64 // likewise
	lookedAhead *view // see LookAhead

	acceptsUnlisted bool                 // the pull in progress may lack a cluster that was taken out of the config
	destroyed       map[format.Hash]bool // the chunks of which the pull in progress has found no copy
	lookTimeout     time.Duration        // replaces reachTimeout in a look, if it is set
	patience        time.Duration        // how long a look waits for an archive, if the call in progress may need one
	pinCopies       pinCopies            // for the look in progress
}

// Open returns the catalog of a fleet. It connects when first used.
func Open(cfg *config.Config) (*Catalog, error) {
	fleet, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	if err != nil {
		return nil, err
	}
	return open(fleet, cfg.Recording)
}

func open(fleet *client.Fleet, settings config.Recording) (*Catalog, error) {
	c := &Catalog{fleet: fleet, groups: fleet.Groups(), caches: caches.New(fleet), settings: settings}
	for i := 0; settings.Archive != "" && i < len(c.groups); i++ {
		a, err := archive.Open(settings.Archive, c.groups[i])
		if err != nil {
			return nil, err
		}
		c.archives = append(c.archives, a)
	}
	return c, nil
}

// Close closes the catalog's connections.
func (c *Catalog) Close() {
	c.fleet.Close()
	c.closeArchives()
}

// Reconnect has later calls use new connections, which fail if a certificate has expired.
func (c *Catalog) Reconnect() { c.fleet.Close() }

func (c *Catalog) closeArchives() {
	for _, a := range c.archives {
		a.Close()
	}
}

// A view is what the clusters had published at one moment.
type view struct {
	taken     time.Time        // by this machine's clock
	now       int64            // the fleet's time
	began     int64            // when the first host joined, or now
	manifests []seal.Manifest  // by cluster
	failures  []error          // by group: why it could not be read
	copies    []Copied         // by group
	sealed    seal.Stretches   // what was found sealed before
	pages     []sealPages      // by group
	lagging   string           // a cluster that failed to store a seal; the same command does not wait for that again
	expired   seal.Stretches   // what some cluster no longer keeps, which includes what follows
	deleted   seal.Stretches   // expired, but for what is only forgotten
	gone      seal.Stretches   // deleted, but for what the recorders keep just before other time
	pinned    seal.Stretches   // in any group that answered
	forgotten []seal.Stretches // by cluster: the time whose hosts are not all known
	clusterOf []int            // by group
	// unlistedGroups has the time that may need a group which was taken out of the config, by its title.
	unlistedGroups map[string]seal.Stretch
	// unlisted has the same for a cluster, by its name.
	unlisted        map[string]seal.Stretch
	acceptsUnlisted bool // that time is judged without the cluster, and does not count as expired

	rosters     []roster.Roster  // by cluster: as its recorders have it
	founded     []int64          // by cluster: when the first host joined that its recorders know of, or now
	held        []seal.Stretches // by group: the sealed time whose data its recorders had when they got its seal
	doubted     []seal.Stretches // by cluster: the sealed time of which it may have lost its part
	unsure      []bool           // by group: the recorders that answered may lack something that the others have
	leaps       seal.Stretches   // some cluster has no cuts of this time, as after an outage or a restore
	skipped     seal.Stretches   // some verdict lacked summaries of this time that will never come
	unwitnessed seal.Stretches   // only an archive could know the hosts of this time

	destroyed        map[format.Hash]bool // the chunks that are known to have no copy left
	destroyedThrough int64                // no later time needs any of them
	triesDestroyed   bool                 // verdicts take them for stored, since the pull will ask for them and see
	losses           []client.Listing     // by group: the chunks that any of its recorders lists as lost

	// only has the processes that verdicts are about. Thorough says that a verdict is wanted on each process,
	// even while the time cannot be sealed as a whole.
	only     seal.Selection
	thorough bool
	selected selected
	// followsCheckpoints says that the judged time begins just after a round of checkpoints, and so has a short run-up.
	followsCheckpoints bool

	lack          lack    // that of the latest verdict
	wantedHorizon int64   // if not 0, the next should read back to this
	probes        *probes // those made for it, if any

	backlogs map[seal.Absence]int64 // the earliest instant that each one tells of, as far as that is known

	planAhead *window.Manifest // if not nil, a stored plan that stands under this view
	readAhead *listing         // if not nil, these summaries were listed under this view, and need not be again
}

// look reads every cluster's manifest. It fails only if none can be had, even from the archive.
func (c *Catalog) look(ctx context.Context) (*view, error) {
	n := len(c.fleet.Clusters)
	v := &view{taken: time.Now(), manifests: make([]seal.Manifest, n), failures: make([]error, len(c.groups)), copies: make([]Copied, len(c.groups))}
	nows, sealed, kept := make([]int64, n), make([]seal.Stretches, n), make([]retention.Kept, len(c.groups))
	live := make([]seal.Manifest, n)
	v.pages = make([]sealPages, len(c.groups))
	v.held, v.doubted, v.unsure = make([]seal.Stretches, len(c.groups)), make([]seal.Stretches, n), make([]bool, len(c.groups))
	v.losses, v.destroyed = make([]client.Listing, len(c.groups)), map[format.Hash]bool{}
	for i := range c.groups {
		v.clusterOf = append(v.clusterOf, c.clusterOf(i))
	}
	var mains sync.WaitGroup
	mains.Add(n)
	c.eachGroup(func(i int, cluster *client.Cluster) {
		timeout := cmp.Or(c.lookTimeout, reachTimeout) + client.Patience(ctx)
		reach, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// Without its seals, time that was sealed would be called open. Without the rest, time that is gone would be called sealed.
		var found seal.Stretches
		var unsealed, unkept, unlisted error
		var reading sync.WaitGroup
		reading.Go(func() { found, v.held[i], v.pages[i], unsealed = readSeals(reach, cluster) })
		reading.Go(func() { kept[i], unkept = retention.Glance(reach, cluster) })
		reading.Go(func() { v.losses[i], unlisted = listLosses(reach, cluster) })
		awaitReading := func() error {
			reading.Wait()
			if unlisted != nil && unsealed == nil && unkept == nil { // it may have many pages
				v.losses[i], unlisted = listLosses(ctx, cluster)
			}
			return cmp.Or(unsealed, unkept, unlisted)
		}
		if !cluster.IsMain() {
			copied := c.consult(ctx, i)
			if v.failures[i] = awaitReading(); errors.Is(v.failures[i], context.DeadlineExceeded) {
				v.failures[i] = errSilent(cluster, timeout)
			}
			mains.Wait()
			v.copies[i] = copied(v.manifests[c.clusterOf(i)], v.failures[i])
			return
		}
		defer mains.Done()
		var wg sync.WaitGroup
		wg.Go(func() { nows[i], _ = cluster.Now(reach) }) // any one cluster's will do
		copied := c.consult(ctx, i)
		v.manifests[i], v.failures[i] = manifests.Latest(reach, cluster)
		if err := awaitReading(); v.failures[i] == nil && err != nil {
			v.manifests[i], v.failures[i] = seal.Manifest{Cluster: cluster.Name}, err
		}
		sealed[i] = found
		if errors.Is(v.failures[i], context.DeadlineExceeded) {
			v.failures[i] = errSilent(cluster, timeout)
		}
		live[i], v.copies[i] = v.manifests[i], copied(v.manifests[i], v.failures[i])
		if v.copies[i].adds(live[i]) {
			v.manifests[i] = withArchived(v.manifests[i], v.copies[i].Manifest)
		}
		wg.Wait()
	})
	if !slices.Contains(v.failures[:n], nil) && !slices.ContainsFunc(v.copies[:n], func(c Copied) bool { return c.Needed }) {
		return nil, fmt.Errorf("no cluster can be read: %w", errors.Join(slices.Concat(v.failures[:n], v.unread())...))
	}
	if c.addRemovedGroups(v.manifests) {
		return c.look(ctx)
	}
	c.expireRemovedGroups(v, kept)
	if err := c.noteUnlisted(v); err != nil {
		return nil, err
	}
	v.gone, v.pinned = v.expired, pinnedIn(kept)
	v.noteSplits(nows)
	v.now, v.sealed = slices.Max(nows), seal.Stretches{}.With(slices.Concat(sealed...)...)
	for i := range c.groups {
		v.noteExpired(i, c.firstIn(v, i), kept[i])
	}
	for _, cluster := range c.fleet.Clusters {
		v.forgotten = append(v.forgotten, forgottenBy(seal.Sight(v.manifests, cluster.Name).Roster))
	}
	v.deleted = v.expired
	v.noteForgotten()
	for _, m := range v.manifests {
		v.now = max(v.now, m.Roster.Through)
		v.sealed = v.sealed.Without(m.Disproved())
	}
	if v.now == 0 { // the recorders have only just started
		v.now = time.Now().UnixMicro()
	}
	v.began = v.now
	for _, m := range v.manifests {
		for _, member := range m.Roster.Members {
			v.began = min(v.began, member.Since+1)
		}
	}
	if len(v.sealed) > 0 { // the first host may be in a cluster that cannot be read
		v.began = min(v.began, v.sealed[0].From)
	}
	v.noteWitnessed(live)
	for i, group := range c.groups { // the main ones come first
		if v.unsure[i] = !kept[i].Sure; group.IsMain() {
			c.noteDoubts(v, i, kept[i])
		} else {
			c.doubtGroup(v, i, kept[i])
		}
		c.noteDestroyed(v, i)
	}
	return v, nil
}

// lookWithRetries is look, repeated for some time while it fails.
func (c *Catalog) lookWithRetries(ctx context.Context, wait time.Duration) (*view, error) {
	for deadline := time.Now().Add(wait); ; {
		v, err := c.look(ctx)
		if err == nil {
			return v, nil
		}
		client.Pause(ctx)
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return nil, err
		}
	}
}

// noteSplits finds the clusters that disagree about the time, in case their recorders cannot reach
// each other. Nows has each cluster's present, or 0.
func (v *view) noteSplits(nows []int64) {
	for i, now := range nows {
		for _, other := range v.manifests {
			if now != 0 && other.Cluster != v.manifests[i].Cluster {
				v.manifests[i].NoteSplit(other.Cluster, other.Roster.Through, now+max(reachTimeout, time.Since(v.taken)).Microseconds(), other.Leaps...)
			}
		}
	}
}

func (c *Catalog) eachCluster(do func(int, *client.Cluster)) {
	var wg sync.WaitGroup
	for i, cluster := range c.fleet.Clusters {
		wg.Go(func() { do(i, cluster) })
	}
	wg.Wait()
}
