package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/window"
)

// maxGaps is how many of a window's gaps are shown in text. Its JSON has them all.
const maxGaps = 8

// printLacks says what a window lacks, if anything.
func printLacks(out io.Writer, m *window.Manifest) {
	if m.Complete() {
		return
	}
	var lines, unchosen, unfetched []string
	if len(m.Missing) == 0 { // as in a window of 0.5
		lines = append(lines, "whatever ran on "+strings.Join(m.Absent, ", "))
	}
	// Only the first few are shown, so those of whole hosts go first: they cause many of the others.
	gaps := slices.Clone(m.Missing)
	slices.SortStableFunc(gaps, func(a, b window.Gap) int { return min(len(a.Process), 1) - min(len(b.Process), 1) })
	for _, g := range gaps {
		switch g.Cause {
		case window.NotChosen:
			unchosen = append(unchosen, g.Process)
		case window.NotFetched:
			unfetched = append(unfetched, g.Process)
		default:
			lines = append(lines, g.String())
		}
	}
	if more := len(lines) - maxGaps; more > 0 {
		lines = append(lines[:maxGaps], fmt.Sprintf("and %d more, which its manifest.json lists", more))
	}
	if len(unchosen) > 0 {
		slices.Sort(unchosen)
		lines = append(lines, "some or all of the processes that were not asked for: "+showSome(slices.Compact(unchosen)))
	}
	if len(unfetched) > 0 {
		slices.Sort(unfetched)
		lines = append(lines, "some or all of the processes that have not been fetched: "+showSome(slices.Compact(unfetched)))
	}
	heading := "This window is partial. It lacks"
	if m.Sealed() {
		heading = "Some services are listed as unable to replay. This window lacks"
	}
	fmt.Fprintln(out, heading, printableLines(strings.Join(lines, "\n  ")))
}
