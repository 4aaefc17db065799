package redis

import (
	"math"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// markRestored marks the requests whose effect the snapshot surely holds.
func (m *image) markRestored(saved engine.Dating) {
	saved.Mark(m.recording, saved.From)
	for i, r := range m.recording.Requests {
		if r.Restored {
			m.keepScript(detailOf(r).args)
		} else if detailOf(r).blocks && len(r.Subjects) > 0 && r.Sent <= saved.Until {
			r.IdleUntil = servedAfter(r, m.recording.Requests[i+1:])
		}
	}
}

// servedAfter returns a time before which a blocking command took nothing: that of the later write which brought what it took, if it shows one.
func servedAfter(r *engine.Request, later []*engine.Request) int64 {
	const longestTrip = 100_000 // µs
	answer := parse(r.Answer)
	if r.Unanswered || answer.Kind == '_' {
		return math.MaxInt64
	}
	earliest, taken := r.Answered-longestTrip, append([]string{string(answer.Text)}, texts(answer)...)
	for _, other := range later {
		if other.Sent >= r.Answered {
			break
		}
		if slices.Contains(other.Changes, r.Subjects[0]) && slices.Contains(detailOf(other).args, taken[len(taken)-1]) {
			return max(earliest, other.Sent)
		}
	}
	return earliest
}

// keepScript has each copy load the script, if any, that a command left in the server's cache. A snapshot does not hold it.
func (m *image) keepScript(args []string) {
	switch {
	case len(args) < 3:
	case args[0] == "eval", args[0] == "eval_ro":
		m.scripts = append(m.scripts, args[1])
	case args[0] == "script" && strings.EqualFold(args[1], "load"):
		m.scripts = append(m.scripts, args[2])
	}
}
