package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// explain has Reprise find by itself what the engineer has found so far.
func (s *story) explain(ctx context.Context) error {
	say("All that took an engineer who knew where to look. Reprise can find it from the alarm and the id alone, by trying delays:")
	answer, err := s.capture(ctx, "explain", original, "--symptom", alarm, "--about", s.shipment)
	if err != nil {
		return err
	}
	if strings.Contains(answer, "timing is not ruled out") {
		return tooBusy("the search", answer)
	}
	if !strings.Contains(answer, "gets /larkspur.Booking/Book") || !strings.Contains(answer, "services/booking.go") {
		return fmt.Errorf("explain does not name an order's race, with its source line:\n%s", answer)
	}
	return nil
}

func (s *story) tryFix(ctx context.Context) error {
	say("The fix: one region decides each shipment, and the others pass its orders on. Try that build on the recorded incident.\n" +
		"With --expect, this is a regression test:")
	answer, err := s.capture(ctx, "rerun", original, "--binary", "booking="+filepath.Join(s.bin, "larkspur-fixed"),
		"--symptom", alarm, "--about", s.shipment, "--expect", "cured", "-o", fixed)
	if strings.HasPrefix(answer, "INCONCLUSIVE") {
		return tooBusy("the fix", answer)
	} else if err != nil {
		return err
	}
	events, err := ask[event](ctx, s.terminal, "find", fixed, "shipment="+s.shipment)
	if err != nil {
		return err
	}
	for _, line := range []string{"msg=billed", "msg=refused"} {
		if !slices.ContainsFunc(events, func(e event) bool { return strings.Contains(e.Text, line) }) {
			return fmt.Errorf("the fixed build did not bill one order and refuse the other: %+v", events)
		}
	}
	say("The old build, restarted in the same way, still books it twice. The fixed build bills one order, and refuses the other.")
	return nil
}

// tooBusy takes an answer that is not conclusive. On a starved machine the race may have been too close, or the
// fleet too slow, for the controls to agree. Reprise is then right to give no verdict. Any other reason is an error.
func tooBusy(what, answer string) error {
	if !strings.Contains(answer, "The controls disagree") && !strings.Contains(answer, "overloaded") {
		return fmt.Errorf("%s is not conclusive:\n%s", what, answer)
	}
	say("This recording is too close a race, or from too busy a machine, to settle %s. Reprise says so, and does not guess.", what)
	return nil
}
