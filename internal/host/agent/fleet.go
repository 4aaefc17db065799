package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
)

const reportEvery = 2 * time.Second

// fenced lists the fenced hosts of every cluster.
func (a *agent) fenced() (hosts []string) {
	for _, names := range a.board.Read(board.Fenced) {
		hosts = append(hosts, strings.Split(string(names), "\n")...)
	}
	slices.Sort(hosts)
	return hosts
}

// updatePage brings up to date all that the host's services are told. Whatever else the fleet has
// to tell them comes the same way: as a notice on the board, copied to the page here.
func (a *agent) updatePage(dir *hostdir.Dir) {
	if a.clock.Offset()-dir.ClockOffset() < -hostdir.FarStep {
		a.flushBeforeSteppingBack()
	}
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
		if a.failureLog.note("reading the links", err); err == nil {
			for cluster, link := range links.Into(a.Config, a.Cluster, time.Now()) {
				dir.SetLink(cluster, link)
			}
		}
	}
}

// report tells the recorders how the agent is doing, for 'reprise status' to show.
func (a *agent) report(ctx context.Context) {
	var ledger atomic.Pointer[api.Label]
	ledger.Store(a.readLedger())
	outdated := make(chan struct{}, 1)
	send := func() {
		a.failureLog.note("taking checkpoints", putOff(a.sink.last()))
		health := &api.AgentHealth{Host: a.Host, Time: a.clock.Now(), Problem: a.failureLog.String(), Ledger: ledger.Load().GetId()}
		health.SpoolBytes, health.UnshippedBytes = a.spoolSize()
		if other, _ := a.cluster.Report(ctx, health); other { // shipping complains of recorders that cannot be reached
			select {
			case outdated <- struct{}{}:
			default:
			}
		}
	}
	announce := func(ctx context.Context) {
		select {
		case <-a.opened:
			send()
			close(a.announced)
		case <-ctx.Done():
		}
	}
	defer together(ctx, announce, func(ctx context.Context) { a.keepLedger(ctx, &ledger, outdated, send) })()
	every(ctx, reportEvery, send)
}

// awaitAnnouncement comes before the agent says that it is ready, since recorders refuse to remove a host only while they
// have its reports. It does not wait long for recorders that are out of reach.
func (a *agent) awaitAnnouncement() {
	select {
	case <-a.announced:
	case <-time.After(reportEvery):
	}
}

// putOff returns an error that names the processes whose checkpoints are overdue in a summary, which may be nil.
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

// failureLog is what is going wrong at present. Each is logged as it begins and as it ends, and
// not at every try between.
type failureLog struct {
	log *slog.Logger
	mu  sync.Mutex
	now map[string]error
}

// note records how the latest try at some work went.
func (t *failureLog) note(work string, err error) {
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

func (t *failureLog) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var lines []string
	for _, work := range slices.Sorted(maps.Keys(t.now)) {
		lines = append(lines, fmt.Sprintf("%s: %v", work, t.now[work]))
	}
	return strings.Join(lines, "; ")
}
