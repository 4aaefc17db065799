package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/board"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
)

const reportEvery = 2 * time.Second

// enlist waits until the host may record: it knows the fleet's time, and is on the roster from
// before now. A host with a past need not be answered, unless it said farewell. If the host is new, or
// had left and has restarted, enlist says when it joined.
func (a *agent) enlist(ctx context.Context) (joined int64, ok bool) {
	a.Log.Info("learning the fleet's time")
	select {
	case <-a.clock.Known():
	case <-ctx.Done():
		return 0, false
	}
	if a.sink.latest != nil {
		if a.sink.latest.Farewell {
			return a.joinAfterFarewell(ctx)
		}
		a.joinAfterRestart(ctx)
		return 0, true
	}

	retry := func(try func() error) bool {
		for ctx.Err() == nil {
			err := try()
			if a.troubles.note("joining the roster", err); err == nil {
				return true
			}
			client.Pause(ctx)
		}
		return false
	}
	// A host that is on the roster already has lost its data, and cannot say that it ran nothing;
	// unless its folder shows that the last agent died between joining and opening it.
	var since int64
	if !retry(func() error {
		r, err := a.cluster.Roster(ctx, 0)
		if err == nil && !slices.ContainsFunc(r.Members, a.joinedAs) {
			return hostdir.MarkUnused(a.HostDir)
		}
		return err
	}) || !retry(func() error {
		a.noteEarly()
		r, err := a.join(ctx)
		for _, member := range slices.Backward(r.Members) {
			if a.joinedAs(member) {
				joined, since = member.Since, max(since, member.Since)
			}
		}
		return err
	}) {
		return 0, false
	}
	time.Sleep(time.Duration(since+1-a.clock.Now()) * time.Microsecond)
	if !hostdir.Unused(a.HostDir) {
		return 0, true
	}
	return joined, true
}

// joinedAs reports whether a membership is one that an agent of this host asked for.
func (a *agent) joinedAs(m roster.Member) bool { return m.Host == a.Host && !m.Declared }

// fenced lists the fenced hosts of every cluster.
func (a *agent) fenced() (hosts []string) {
	for _, names := range a.board.Read(board.Fenced) {
		hosts = append(hosts, strings.Split(string(names), "\n")...)
	}
	slices.Sort(hosts)
	return hosts
}

func (a *agent) watchBoard(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, r := range a.cluster.Recorders {
		watchers.Go(func() { r.WatchBoard(ctx, a.board.Post) })
	}
	watchers.Wait()
}

// tendPage brings up to date all that the host's services are told. Whatever else the fleet has
// to tell them comes the same way: as a notice on the board, copied to the page here.
func (a *agent) tendPage(dir *hostdir.Dir) {
	dir.SetClockOffset(a.clock.Offset())
	a.pageClock.Store(&pageClock{now: dir.Now(), setBack: dir.SetBack()})
	dir.SetWallSkew(a.WallSkew)
	var fenced []uint64
	for _, host := range a.fenced() {
		fenced = append(fenced, hostdir.HostID(host))
	}
	dir.SetFenced(fenced)

	if a.Links != "" {
		links, err := config.ReadLinks(a.Links)
		if a.troubles.note("reading the links", err); err == nil {
			for cluster, link := range links.Into(a.Config, a.Cluster, time.Now()) {
				dir.SetLink(cluster, link)
			}
		}
	}
}

// report tells the recorders how the agent is doing, for 'reprise status' to show.
func (a *agent) report(ctx context.Context) {
	a.noteReported()
	every(ctx, reportEvery, func() {
		a.troubles.note("taking checkpoints", putOff(a.sink.last()))
		health := &api.AgentHealth{Host: a.Host, Time: a.clock.Now(), Problem: a.troubles.String()}
		health.SpoolBytes, health.UnshippedBytes = a.spool.Size()
		if a.cluster.Report(ctx, health) == nil { // shipping complains of recorders that cannot be reached
			a.noteReported()
		}
	})
}

// putOff tells of the processes whose checkpoints are overdue in a summary, if there is one.
func putOff(s *format.Summary) error {
	if s == nil {
		return nil
	}
	late := slices.DeleteFunc(slices.Clone(s.Reports), func(r format.Report) bool { return r.Vitals.Delayed == 0 || r.Exited })
	if len(late) == 0 {
		return nil
	}
	return fmt.Errorf("put off by %d of its processes, whose inputs are being kept; by %s because %v", len(late), late[0].Name, late[0].Vitals.Delayed)
}

// troubles is what is going wrong at present. Each is logged as it begins and as it ends, and
// not at every try between.
type troubles struct {
	log *slog.Logger
	mu  sync.Mutex
	now map[string]error
}

// note records how the latest try at some work went.
func (t *troubles) note(work string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch failing := t.now[work] != nil; {
	case err == nil && failing:
		t.log.Info("working again", "work", work)
		delete(t.now, work)
	case err != nil:
		if !failing {
			t.log.Warn("failing, and still trying", "work", work, "error", err)
		}
		if t.now == nil {
			t.now = map[string]error{}
		}
		t.now[work] = err
	}
}

func (t *troubles) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var lines []string
	for _, work := range slices.Sorted(maps.Keys(t.now)) {
		lines = append(lines, fmt.Sprintf("%s: %v", work, t.now[work]))
	}
	return strings.Join(lines, "; ")
}
