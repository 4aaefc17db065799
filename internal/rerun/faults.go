package rerun

import (
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/window"
)

// AddFaults adds faults to a change, as if they had been applied at the window's From. They are
// numbered from 1, so that the same file always picks the same messages.
func (c *Change) AddFaults(w *window.Window, faults []fault.Fault) error {
	var labels []string
	if c.Label != "" {
		labels = append(labels, c.Label)
	}
	for i, f := range faults {
		rule := f.Rule(uint64(i+1), w.From)
		if rule.Start > w.To {
			return fmt.Errorf("fault %d (%v) begins after the window has ended; the window is %v long", rule.ID, f, window.Time(w.To).Sub(window.Time(w.From)))
		}
		if !slices.ContainsFunc(w.Processes, func(p *window.Process) bool { return faultmatch.Aims(&rule, simkernel.PartyOf(p)) }) {
			return fmt.Errorf("fault %d (%v) names no process, service or cluster of this window", rule.ID, f)
		}
		if !slices.ContainsFunc(w.Processes, func(p *window.Process) bool { return faultmatch.Sends(&rule, simkernel.PartyOf(p)) }) {
			return fmt.Errorf("fault %d (%v) names no process, service or cluster of this window as its sender; a peer that is not recorded is named %s", rule.ID, f, faultmatch.Outside)
		}
		c.Faults, c.At, labels = append(c.Faults, rule), min(c.At, rule.Start), append(labels, f.String())
	}
	c.Label = strings.Join(labels, ", ")
	return nil
}
