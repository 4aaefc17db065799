package agent

import (
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/metrics"
)

// A levelTally is one process's time at each level, as far as this agent's summaries have told.
type levelTally struct {
	now       levelAndCause
	through   int64
	micros    [format.LevelMissing + 1]int64
	offloaded int64 // on compute threads
	changes   map[levelAndCause]int64
}

type levelAndCause struct {
	level format.Level
	cause string
}

// maxCauses bounds the series of one process.
const maxCauses = 32

// add takes the process's report in a summary that promises some time.
func (t *levelTally) add(r *format.Report, promised int64) {
	t.offloaded += r.Offloaded
	for _, run := range r.Runs {
		if run.Hole != nil {
			t.enter(run.From, format.LevelMissing, run.Hole.Cause)
		} else {
			t.enter(run.From, run.Level, run.Cause)
		}
	}
	if r.Gap != nil {
		t.enter(r.Gap.From, format.LevelMissing, r.Gap.Cause)
	}
	if t.through != 0 {
		t.enter(promised, t.now.level, t.now.cause)
	}
}

func (t *levelTally) enter(at int64, level format.Level, cause string) {
	next := levelAndCause{level, cause}
	if t.through != 0 {
		t.micros[t.now.level] += max(at-t.through, 0)
		if next != t.now && (len(t.changes) < maxCauses || t.changes[next] > 0) {
			t.changes[next]++
		}
	}
	t.now, t.through = next, max(at, t.through)
}

func (t *levelTally) figures(sheet *metrics.Sheet, process string) {
	if t.through == 0 { // it has been idle since this agent started
		return
	}
	sheet.Flag("process_level", "The level at which it is recorded, and why.", true, "process", process, "level", t.now.level.String(), "cause", t.now.cause)
	for level, micros := range t.micros {
		sheet.Seconds("process_level", "Its time at each level.", time.Duration(micros)*time.Microsecond, "process", process, "level", format.Level(level).String())
	}
	sheet.Seconds("process_offloaded", "How long its goroutines have computed on other cores while it was exact.", time.Duration(t.offloaded)*time.Microsecond, "process", process)
	for change, n := range t.changes {
		sheet.Counter("process_level_changes", "Its changes to each level, by cause.", n, "process", process, "level", change.level.String(), "cause", change.cause)
	}
}
