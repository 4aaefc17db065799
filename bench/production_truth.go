package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/examples/production/profile"
)

// blur is more than a line's own time and its event's can differ. Lines this close to the edge of a gap, or
// of a window, may be on either side.
const blur = 500 * time.Millisecond

// A liveLine is one line that a service printed live.
type liveLine struct {
	node     *profile.Node
	text     string    // with its newline
	at       time.Time // by this machine's clock
	replayed bool      // whether the replay of some window printed it too
}

// liveLogs are the truth that answers are checked against.
type liveLogs struct {
	byProcess  map[string][]*liveLine // in the order of printing
	byShipment map[string][]*liveLine // in the order of time
}

var shipmentID = regexp.MustCompile(`SHP-[0-9A-F]{6}-\d{8}`)

// readLogs takes the nodes of each name in the order in which they ran.
func readLogs(services []*profile.Node) (*liveLogs, error) {
	named := map[string][]*profile.Node{}
	for _, n := range services {
		named[n.Name] = append(named[n.Name], n)
	}
	logs := &liveLogs{map[string][]*liveLine{}, map[string][]*liveLine{}}
	for name, nodes := range named {
		output, err := os.ReadFile(nodes[0].Stdout)
		if err != nil {
			return nil, err
		}
		for text := range strings.Lines(string(output)) {
			at, err := timeOfLine(text)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			at = at.Add(-nodes[0].ClockOffset)
			if len(nodes) > 1 && at.After(nodes[1].Lives()[0].From.Add(-blur)) {
				nodes = nodes[1:]
			}
			line := &liveLine{node: nodes[0], text: text, at: at}
			logs.byProcess[name] = append(logs.byProcess[name], line)
			if id := shipmentID.FindString(text); id != "" {
				logs.byShipment[id] = append(logs.byShipment[id], line)
			}
		}
	}
	for _, lines := range logs.byShipment {
		slices.SortStableFunc(lines, func(a, b *liveLine) int { return a.at.Compare(b.at) })
	}
	return logs, nil
}

// claimed reports whether a window that covers some time, but for its gaps, must have the line.
func (l *liveLine) claimed(covered span, lacking gaps) bool {
	near := span{l.at, l.at}.widened(blur)
	return covered.widened(-blur).holds(l.at) && lacking.of(l.node, missingLevel).lengthWithin(near) == 0
}

// matchReplay marks the live lines of one process that a replay printed. It fails if the replay printed
// anything else, or in another order, or left out a line that its window claims to have.
func matchReplay(live []*liveLine, replayed string, covered span, lacking gaps) error {
	rest := live
	for text := range strings.Lines(replayed) {
		i := slices.IndexFunc(rest, func(l *liveLine) bool { return l.text == text && !l.replayed })
		if i < 0 {
			return fmt.Errorf("the replay printed %q, which was not printed there live", text)
		}
		rest[i].replayed = true
		rest = rest[i+1:]
	}
	for _, l := range live {
		if !l.replayed && l.claimed(covered, lacking) {
			return fmt.Errorf("the replay lacks %q, which is in no gap", l.text)
		}
	}
	return nil
}

// addHistories adds the share of the sampled shipments of which every line, at every hop, was replayed.
func (b *productionBench) addHistories(run span, truth *liveLogs) {
	var sampled, whole float64
	inside := run.widened(-blur)
	for id, lines := range truth.byShipment {
		if !strings.HasSuffix(id, "0") || !inside.holds(lines[0].at) || !inside.holds(lines[len(lines)-1].at) {
			continue
		}
		sampled++
		if !slices.ContainsFunc(lines, func(l *liveLine) bool { return !l.replayed }) {
			whole++
		}
	}
	b.figures.add("sampled requests", sampled)
	b.figures.add("with their whole history, %", 100*whole/max(sampled, 1)).AtLeast = 99
}
