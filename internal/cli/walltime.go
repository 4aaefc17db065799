package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/store/catalog"
)

// Recordings are stamped with the fleet's time, which follows the wall clocks only slowly. A fleet that was founded on wrong
// clocks can be an hour off, and a time that someone read from a clock, a log or an alert then names the wrong minutes.

const fleetTimeFlag = "fleet-time"

// declareFleetTime declares the flag that checkTimes reads.
func declareFleetTime(cmd *cobra.Command) {
	cmd.Flags().Bool(fleetTimeFlag, false, "take the times as the fleet's, even if that is far from the wall clock's")
}

// checkTimes refuses a command's times while the fleet's time is far off, unless they are known to be in it: the flag
// says so, or they are a span with microseconds, as Reprise prints one. Around is zero if from and to are given, and all may be.
func (a *app) checkTimes(cmd *cobra.Command, c *catalog.Catalog, around, from, to time.Time) error {
	stated, _ := cmd.Flags().GetBool(fleetTimeFlag) // it is declared
	if stated || around.IsZero() && from.IsZero() {
		return nil
	}
	offset := c.ClockOffset(cmd.Context(), cmp.Or(around, from).UnixMicro())
	if offset.Abs() < catalog.FarOff {
		return nil
	}
	offset = offset.Round(100 * time.Millisecond)
	apart := fmt.Sprintf("the fleet's time is %v ahead of the wall clock", offset)
	if offset < 0 {
		apart = fmt.Sprintf("the fleet's time is %v behind the wall clock", -offset)
	}
	shift := func(t time.Time) string { return showTime(t.Add(offset).UnixMicro()) }
	meant := "--around " + shift(around)
	if around.IsZero() {
		meant = "--from " + shift(from) + " --to " + shift(to)
		if slices.ContainsFunc([]time.Time{from, to}, func(t time.Time) bool { return t.Nanosecond()%1e6 != 0 }) {
			fmt.Fprintf(a.stderr, "reprise: %s, and these times are taken as the fleet's. By the wall clock they would be %s.\n", apart, meant)
			return nil
		}
	}
	return fmt.Errorf("%s. If you mean that time by the wall clock, give %s --%s. If it is the fleet's already, add only --%[3]s", apart, meant, fleetTimeFlag)
}
