package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/examples/production/profile"
)

// blur is more than a line's own time and its event's can differ. Lines this close to the edge of a gap, or
// of a window, may be on either side.
const blur = 500 * time.Millisecond

// A liveLine is one line that a service printed live.
type liveLine struct {
	node     *instance
	number   int       // in its process's log, from 0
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

func (a *audit) logOf(n *instance) string { return filepath.Join(a.Logs, n.Name+".out") }

func (a *audit) servicesByName() map[string][]*instance {
	named := map[string][]*instance{}
	for _, n := range a.Services {
		named[n.Name] = append(named[n.Name], n)
	}
	return named
}

// fetchLogs brings the logs that are on the team's other computers.
func (a *audit) fetchLogs(ctx context.Context) error {
	if a.Team == nil {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, nodes := range a.servicesByName() {
		if member := nodes[0].Member; member != a.Me {
			group.Go(func() error { return profile.FetchLog(ctx, a.Team[member], a.logOf(nodes[0])) })
		}
	}
	return group.Wait()
}

// readLogs returns the lines that were printed in some time.
func (a *audit) readLogs(within span) (*liveLogs, error) {
	logs := &liveLogs{map[string][]*liveLine{}, map[string][]*liveLine{}}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for name, nodes := range a.servicesByName() {
		group.Go(func() error {
			lines, err := readLog(a.logOf(nodes[0]), nodes, within)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			ids := make([]string, len(lines))
			for i, line := range lines {
				ids[i] = shipmentID.FindString(line.text)
			}
			mu.Lock()
			defer mu.Unlock()
			logs.byProcess[name] = lines
			for i, id := range ids {
				if id != "" {
					logs.byShipment[id] = append(logs.byShipment[id], lines[i])
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, lines := range logs.byShipment {
		slices.SortStableFunc(lines, func(l, m *liveLine) int { return l.at.Compare(m.at) })
	}
	return logs, nil
}

// readLog takes the nodes of one name, in the order in which they ran.
func readLog(path string, nodes []*instance, within span) (lines []*liveLine, err error) {
	output, err := os.ReadFile(path)
	number := 0
	for text := range bytes.Lines(output[:bytes.LastIndexByte(output, '\n')+1]) { // the process may be writing the last
		stamp, _, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("time=")), []byte(" "))
		var at time.Time
		if err := at.UnmarshalText(stamp); err != nil {
			return nil, err
		}
		at = at.Add(-nodes[0].ClockOffset)
		if len(nodes) > 1 && at.After(nodes[1].Lives[0].From.Add(-blur)) {
			nodes = nodes[1:]
		}
		if within.holds(at) {
			lines = append(lines, &liveLine{node: nodes[0], number: number, text: string(text), at: at})
		}
		number++
	}
	return lines, err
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

// lineRanges are some lines of each process, as the numbers of the first and the last in each run of them.
type lineRanges map[string][][2]int

// marked returns the lines that were replayed.
func (logs *liveLogs) marked() lineRanges {
	all := lineRanges{}
	for name, lines := range logs.byProcess {
		var ranges [][2]int
		for _, l := range lines {
			switch last := len(ranges) - 1; {
			case !l.replayed:
			case last >= 0 && ranges[last][1] == l.number-1:
				ranges[last][1] = l.number
			default:
				ranges = append(ranges, [2]int{l.number, l.number})
			}
		}
		all[name] = ranges
	}
	return all
}

// mark notes the lines that one window replayed, in logs that were read from their start. No line is in two windows.
func (logs *liveLogs) mark(printed lineRanges) (err error) {
	for name, ranges := range printed {
		for _, r := range ranges {
			for _, l := range logs.byProcess[name][r[0] : r[1]+1] {
				if l.replayed {
					err = errors.Join(err, fmt.Errorf("two windows have %s print %q", name, l.text))
				}
				l.replayed = true
			}
		}
	}
	return err
}
