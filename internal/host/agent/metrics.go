package agent

import (
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/shim/abi"
)

// A tally is what an agent has seen in its summaries since it started.
type tally struct {
	events, lostImages, uploads int64
	holes                       map[string]int64 // by cause
	levels                      map[format.ProcessID]*levelTally
}

func (t *tally) add(s *format.Summary) {
	levels := map[format.ProcessID]*levelTally{}
	for _, r := range s.Reports {
		if levels[r.ID] = t.levels[r.ID]; levels[r.ID] == nil {
			levels[r.ID] = &levelTally{changes: map[levelAndCause]int64{}}
		}
		levels[r.ID].add(&r, s.Time)
		for _, run := range r.Runs {
			if run.Hole == nil {
				t.events += int64(run.Last - run.First + 1)
			} else {
				t.holes[run.Hole.Cause]++
			}
		}
		for _, image := range r.Images {
			if image.Lost != "" {
				t.lostImages++
			}
		}
	}
	t.levels = levels
	t.uploads += int64(len(s.Uploads))
}

func (a *agent) figures(sheet *metrics.Sheet) {
	size, unshipped := a.spoolSize()
	sheet.Gauge("agent_spool_bytes", "What the spool holds.", float64(size))
	sheet.Gauge("agent_spool_limit_bytes", "What it may hold. Beyond that rings fill, and make holes.", float64(a.Config.SpoolSize))
	sheet.Gauge("agent_unshipped_bytes", "What is not yet on a quorum of recorders.", float64(unshipped))
	if a.cache != nil {
		a.cacheFigures(sheet)
	}
	a.failureLog.mu.Lock()
	failing := slices.Collect(maps.Keys(a.failureLog.now))
	a.failureLog.mu.Unlock()
	for _, work := range failing {
		sheet.Flag("agent_failing", "Work that failed at its last try. The log says why.", true, "work", work)
	}

	a.sink.mu.Lock()
	defer a.sink.mu.Unlock()
	latest, seen := a.sink.latest, &a.sink.seen
	sheet.Counter("agent_events", "Events collected.", seen.events)
	sheet.Counter("agent_lost_checkpoints", "Checkpoints whose images were never stored.", seen.lostImages)
	sheet.Counter("agent_cache_uploads", "Cached frames sent to the recorders, because a sender's log was missing.", seen.uploads)
	for cause, n := range seen.holes {
		sheet.Counter("agent_holes", "Holes that have ended, by cause.", n, "cause", cause)
	}
	if latest == nil {
		return
	}
	shown := map[string]bool{} // a life that has ended may be reported beside the next
	for _, r := range latest.Reports {
		if !r.Exited && !shown[r.Name] {
			shown[r.Name] = true
			processFigures(sheet, &r)
			a.headroom.figures(sheet, &r)
			if levels := seen.levels[r.ID]; levels != nil {
				levels.figures(sheet, r.Name)
			}
		}
	}
	sheet.Gauge("agent_processes", "Recorded processes that are running.", float64(len(shown)))
}

func processFigures(sheet *metrics.Sheet, r *format.Report) {
	if r.Gap != nil {
		sheet.Flag("process_in_hole", "Its events are being lost.", true, "process", r.Name, "cause", r.Gap.Cause)
	}
	sheet.Flag("process_checkpoint_put_off", "Its checkpoint is overdue, and its inputs are being kept.", r.Vitals.Delayed != 0, "process", r.Name)
	sheet.Counter("process_checkpoints", "Checkpoints taken.", r.Vitals.Checkpoints, "process", r.Name)
	sheet.Gauge("process_checkpoint_peak_bytes", "The most memory that one has taken while being copied.", float64(r.Vitals.Image), "process", r.Name)
	for cause := range abi.StallCauses {
		stalls, labels := r.Vitals.Stalls[cause], []string{"process", r.Name, "cause", cause.String()}
		sheet.Gauge("process_longest_stall_seconds", "The longest that it could not attend to its input.", time.Duration(stalls.Longest).Seconds(), labels...)
		sheet.Counter("process_long_stalls", "Stalls of over 2 ms.", stalls.Over, labels...)
	}
}
