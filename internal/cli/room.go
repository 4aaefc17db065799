package cli

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// An opened window does not say how many bytes it stands for, so its size is estimated from its processes and its time.
//
// Invariant: a machine compares what a command will fetch with its own room before it plans or fetches anything, unless --local is given.

// These are about how many bytes a large window takes for each second of each process. The last is for an export that traces every request.
const memoryToPlan, diskToFetch, memoryToTrace = 4 << 10, 80 << 10, 100 << 10

const second = 1_000_000 // µs

// countProcesses returns how many of an opened window's match some patterns, or any if there are none. The lives of one name count once.
func countProcesses(opened *window.Window, patterns []string) int64 {
	names := map[[3]string]bool{}
	for _, g := range opened.Missing {
		matches := func(pattern string) bool {
			match, _ := path.Match(pattern, g.Process) // the command reports a malformed one
			return match || strings.HasPrefix(pattern, g.Process+".")
		}
		if g.Cause == window.NotFetched && (len(patterns) == 0 || slices.ContainsFunc(patterns, matches)) {
			names[[3]string{g.Cluster, g.Host, g.Process}] = true
		}
	}
	return int64(len(names))
}

// processSeconds is the most that an opened window may have.
func processSeconds(opened *window.Window) int64 {
	return countProcesses(opened, nil) * ((opened.To - opened.From) / second)
}

// noRoomToPlan says why this machine cannot plan a window, or returns nil.
func noRoomToPlan(w *window.Window) error {
	if !isLarge(w) {
		return nil
	}
	return noRoom("memory", memoryToPlan*uint64(processSeconds(w)), sandbox.FreeMemory())
}

// noRoomToFetch is noRoomToPlan for a command that reads the whole window, or its part.
func noRoomToFetch(w *window.Window) error {
	if w.Opened == nil {
		return nil
	}
	size := processSeconds(w) / int64(max(w.Held.Of, 1))
	if err := noRoomToPlan(w); err != nil || size < threshold.Of.LargeWindow {
		return err
	}
	return noRoom("disk", diskToFetch*uint64(size), freeDisk(w))
}

// freeDisk returns the bytes that are free for a window's cache.
func freeDisk(w *window.Window) uint64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(w.Dir(), &disk) != nil { // writing there will say why
		return 1 << 62
	}
	return disk.Bavail * uint64(disk.Bsize)
}

func noRoom(what string, need, free uint64) error {
	if need <= free {
		return nil
	}
	return fmt.Errorf("the window needs about %s of %s, and %s are free; --local tries all the same", showBytes(int64(need)), what, showBytes(int64(free)))
}

// mayFetch refuses to plan an opened window here, or to fetch all of it, if this machine lacks the room.
func (a *app) mayFetch(opened *window.Window, planOnly bool) error {
	lack := noRoomToFetch(opened)
	if planOnly {
		lack = noRoomToPlan(opened)
	}
	if lack == nil || a.local || planOnly && a.env != nil { // no other machine is likelier to have the memory
		return nil
	}
	room := int64(sandbox.FreeMemory() / memoryToPlan)
	if !planOnly {
		room = min(room, int64(freeDisk(opened)/diskToFetch))
	}
	advice := fmt.Sprintf("A window of up to %v would fit; `reprise history` finds one story in any", time.Duration(room/countProcesses(opened, nil))*time.Second)
	if a.env == nil {
		advice += ". Workers of this build, if the fleet has any, need no room here for `check`, `replay`, `find`, `races`, `events` and `export`"
	}
	return fmt.Errorf("%w.\n%s", lack, advice)
}

// A reading is what a command will read of its window. The zero value is next to nothing.
type reading struct {
	lists     bool     // it reads the logs of the processes and the time below
	replays   bool     // and replays their epochs
	searches  bool     // which workers can do for it
	traces    bool     // and it holds all that it has replayed
	processes []string // patterns; none stands for all
	times     *timeRange
}

// searchesAll is the reading of a search that has no flags to narrow it.
func searchesAll() reading { return reading{lists: true, replays: true, searches: true} }

// span returns the time that is read of a window.
func (r reading) span(w *window.Window) (from, to int64) {
	from, to = r.times.given()
	if to == 0 {
		to = w.To
	}
	return min(max(from, w.From), w.To), max(min(to, w.To), w.From)
}

// noRoomToRead refuses a reading that is too much for this machine, or for any one, and says what would do.
func (a *app) noRoomToRead(opened *window.Window, r reading) error {
	if !r.lists || a.local {
		return nil
	}
	c, err := a.catalogOf(opened)
	if err != nil {
		return err
	}
	defer c.Close()
	from, to := r.span(opened)
	runUp := int64(0) // a replay begins at a checkpoint, and ends at the next
	if epoch := c.Epochs(from, from)[0]; r.replays {
		runUp = (epoch.To - epoch.From) / second
	}
	room := int64(freeDisk(opened) / diskToFetch)
	if r.traces {
		room = min(room, int64(sandbox.FreeMemory()/memoryToTrace))
	}
	return r.exceeds(countProcesses(opened, r.processes), (to-from)/second+1, runUp, room)
}

// exceeds returns the refusal of a reading of some processes for some seconds, if a machine has room for only so many seconds of one.
func (r reading) exceeds(processes, seconds, runUp, room int64) error {
	need, most := processes*(seconds+runUp), min(room, threshold.Of.MostOnOneMachine)
	if need <= most {
		return nil
	}
	var remedies []string
	if fits := time.Duration(most/processes-runUp-1) * time.Second; fits > 0 && r.times != nil {
		remedies = append(remedies, fmt.Sprintf("give --from and --to that are at most %v apart", fits))
	} else if fits > 0 {
		remedies = append(remedies, fmt.Sprintf("open at most %v", fits))
	}
	if fits := most / (seconds + runUp); fits > 0 && r.times != nil {
		remedies = append(remedies, fmt.Sprintf("choose at most %d processes with --process", fits))
	}
	if r.searches {
		remedies = append(remedies, "have workers of this build share the search")
	}
	remedies = append(remedies, "follow one story with `reprise history`")
	err := fmt.Errorf("that would fetch about %s to one machine, for %d processes and %v, and it may take %s: %s. --local tries all the same",
		showBytes(need*diskToFetch), processes, time.Duration(seconds+runUp)*time.Second, showBytes(most*diskToFetch), strings.Join(remedies, "; or "))
	if need > threshold.Of.MostOnOneMachine {
		return task.Mistake(err)
	}
	return err
}

// mostFound is how many events a search that is dealt may find. Each has its links sought in the logs around it, of two hosts.
func mostFound(opened *window.Window, r reading) int {
	const secondsRead, inMemory = 50, 2_000_000
	if from, to := r.span(opened); countProcesses(opened, nil)*((to-from)/second) > threshold.Of.MostOnOneMachine {
		return int(threshold.Of.MostOnOneMachine / secondsRead)
	}
	return inMemory
}
