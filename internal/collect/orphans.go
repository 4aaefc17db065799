package collect

import (
	"fmt"

	"reprise.dev/reprise/internal/format"
)

// While a process runs whose ring was deleted, the host cannot say what happened on it. So its
// summaries hand over the other processes' events, and give up their promises. The kernel is asked
// about such processes when a collector starts, and then only for as long as there is one.

// findOrphan returns the cause of the hole that an orphan makes, or "" if there is none.
func (c *Collector) findOrphan() (string, error) {
	pid, err := c.dir.Orphan()
	if pid == 0 {
		return "", err
	}
	return fmt.Sprintf("the process with pid %d had its ring deleted from the host folder, and must be restarted", pid), nil
}

// disown takes back the promise of s if an orphan may have lived during it. It returns the next
// bookmark's Orphan, which is empty once a promise has passed the last one's death.
func (f *flush) disown(s *format.Summary) string {
	if f.saved.Orphan == "" {
		return ""
	}
	s.Since, s.Lost = s.Time, f.saved.Orphan
	if s.Time < f.time {
		return f.saved.Orphan
	}
	return f.orphan
}
