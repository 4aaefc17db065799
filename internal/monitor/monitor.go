// Package monitor keeps asking what `reprise status` and `reprise windows` ask, and shows the answers
// as metrics. No one node knows whether the fleet is sealed, so those figures come from here.
package monitor

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
)

// recent is how far back spans are counted: the length of a usual window.
const recent = 20 * time.Minute

// copyLag is how far a recorder may be behind its peers, and count as a copy. A sound one is at most two long polls behind.
const copyLag = 30 * time.Second

// A look is one round of answers.
type look struct {
	at     time.Time
	status *catalog.Status
	spans  []seal.Span
	copied map[string]int64 // by cluster: how far its archive is known to go
}

// noteCopied is given the previous look, or nil. An archive that is unread or empty stays where it was last seen,
// or at the time of the first look, so that its lag grows from there.
func (l *look) noteCopied(previous *look) {
	l.copied = map[string]int64{}
	for _, c := range l.status.Clusters {
		switch cluster := c.Manifest.Cluster; {
		case c.Copied == nil:
		case previous == nil:
			l.copied[cluster] = cmp.Or(c.Copied.Through, l.status.Now)
		default:
			l.copied[cluster] = cmp.Or(c.Copied.Through, previous.copied[cluster])
		}
	}
}

// Run looks at intervals until ctx ends.
func Run(ctx context.Context, c *catalog.Catalog, every time.Duration, page *metrics.Page, log *slog.Logger) {
	var latest atomic.Pointer[look]
	began := time.Now()
	defer page.Show(func(sheet *metrics.Sheet) {
		at := began
		if l := latest.Load(); l != nil {
			at = l.at
			l.figures(sheet)
		}
		sheet.Gauge("monitor_age_seconds", "How old these figures are.", time.Since(at).Seconds())
	})()
	for tick, failing := time.Tick(every), false; ; {
		c.Reconnect() // so that it sees what a new command would
		var l look
		var err error
		if l.status, err = c.Status(ctx); err == nil {
			l.spans, err = c.Spans(ctx, recent)
		}
		l.at = time.Now()
		if err == nil {
			l.noteCopied(latest.Load())
			latest.Store(&l)
		} else if !failing && ctx.Err() == nil {
			log.Warn("cannot read the fleet; still trying", "error", err)
		}
		failing = err != nil
		page.Ready() // even after a failure, since it is most needed when no cluster can be read
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func seconds(microseconds int64) float64 { return float64(microseconds) / 1e6 }

func (l *look) figures(sheet *metrics.Sheet) {
	now, sealed := l.status.Now, l.status.SealedThrough
	if sealed == 0 && len(l.spans) > 0 {
		sealed = l.spans[0].From
	}
	sheet.Gauge("seal_lag_seconds", "How far the latest sealed instant was behind the present.", seconds(now-sealed))
	awaited := map[seal.Wait]bool{}
	for _, w := range l.status.Unsealed.Waits {
		awaited[seal.Wait{Cluster: w.Cluster, Host: w.Host}] = true
	}
	for w := range awaited {
		sheet.Flag("seal_waiting_for", "Who holds the seal back.", true, "cluster", w.Cluster, "host", w.Host)
	}

	lengths, causes := map[seal.State]int64{}, map[string]float64{}
	for _, s := range l.spans {
		lengths[s.State] += s.To - s.From
		for _, h := range s.Holes {
			if !h.KnockOn {
				causes[h.Cause]++
			}
		}
	}
	for _, state := range []seal.State{seal.Sealed, seal.Open, seal.Partial, seal.Broken, seal.Lost} {
		sheet.Gauge("recent_seconds", "How much of the last 20 minutes is in each state.", seconds(lengths[state]), "state", state.String())
	}
	for cause, n := range causes {
		sheet.Gauge("recent_holes", "Holes in the last 20 minutes, by cause.", n, "cause", cause)
	}
	for _, c := range l.status.Clusters {
		clusterFigures(sheet, now, c)
	}
	for cluster, through := range l.copied {
		sheet.Gauge("archive_lag_seconds", "How far the archive is behind the present.", seconds(now-through), "cluster", cluster)
	}
}

// copies counts the recorders that have everything. One that is current has lost nothing, but it may have
// fallen behind since, as it does when its disk is full.
func copies(now int64, recorders []client.Health) (n int) {
	for _, r := range recorders {
		alone, followed := true, int64(0)
		for _, peer := range recorders {
			if peer.Recorder != r.Recorder && peer.HealthResponse != nil {
				alone, followed = false, max(followed, r.GetFollowed()[peer.Recorder])
			}
		}
		if r.GetCurrent() && (alone || now-followed <= copyLag.Microseconds()) {
			n++
		}
	}
	return n
}

// weakestGroup returns the recorders of the group that lacks the most copies. Each group's are listed together.
func weakestGroup(now int64, all []client.Health) (weakest []client.Health) {
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].Group == all[0].Group {
			n++
		}
		if weakest == nil || n-copies(now, all[:n]) > len(weakest)-copies(now, weakest) {
			weakest = all[:n]
		}
		all = all[n:]
	}
	return weakest
}

func clusterFigures(sheet *metrics.Sheet, now int64, c catalog.ClusterStatus) {
	cluster, weakest := c.Manifest.Cluster, weakestGroup(now, c.Recorders)
	sheet.Gauge("copies", "Recorders that answer, and lack nothing.", float64(copies(now, weakest)), "cluster", cluster)
	sheet.Gauge("copies_wanted", "Recorders in the config.", float64(len(weakest)), "cluster", cluster)
	for _, m := range c.Manifest.Roster.Members {
		if latest, _ := c.Manifest.Roster.Latest(m.Host); latest == m && c.Manifest.Removal(m).After == 0 {
			labels := []string{"cluster", cluster, "host", m.Host}
			sheet.Gauge("host_lag_seconds", "How far a host's stored promise is behind the present.", seconds(now-c.Manifest.StoredThrough(m.Host)), labels...)
			sheet.Flag("host_fenced", "It was silent for too long, and is off the roster.", m.Until != 0, labels...)
		}
	}
}
