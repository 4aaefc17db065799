package seal

import (
	"maps"

	"reprise.dev/reprise/internal/format"
)

// A process that takes no checkpoint is replayed from its last one, so the fleet must keep and read back that far.
// A cluster that has such a process publishes a longer run-up in its manifest, which every verdict and every
// recorder's retention then goes by.

// longestRunUp bounds that, as a multiple of the usual run-up. A replay must run through all of it.
const longestRunUp = 64

// Ages follows how long ago each process of a cluster took the checkpoint from which it would be replayed.
type Ages struct {
	Epoch, RunUp int64 // as configured, in µs

	processes map[format.ProcessID]Stretch // from that checkpoint, to the latest summary that reported the process
}

// Add takes in a host's next summary.
func (a *Ages) Add(s *format.Summary) {
	if a.processes == nil {
		a.processes = map[format.ProcessID]Stretch{}
	}
	for _, r := range s.Reports {
		age, known := a.processes[r.ID]
		for _, image := range r.Images {
			if image.Lost == "" { // it is no older than the epoch of the next run shows
				age.From, known = s.Time, true
			}
		}
		for _, run := range r.Runs {
			switch began := run.Epoch * a.Epoch; {
			case run.Segment == 0 || run.Level != format.LevelExact:
				known = false
			case !known || began < age.From:
				age.From, known = began, true
			}
		}
		if age.To = s.Time; known && r.Gap == nil && !r.Exited {
			a.processes[r.ID] = age
		} else {
			delete(a.processes, r.ID)
		}
	}
}

// Wanted returns the run-up that keeps every process exact, up to the limit. It is the
// usual one doubled, and doubles again while a quarter of it is left, so that other clusters learn of it in time.
func (a *Ages) Wanted(now int64) int64 {
	longest := longestRunUp * a.RunUp
	maps.DeleteFunc(a.processes, func(_ format.ProcessID, age Stretch) bool { return now-age.To > a.RunUp }) // its host is gone
	wanted := a.RunUp
	for _, age := range inOrder(a.processes) {
		length := age.To - age.From
		for length <= longest && length > wanted/4*3 && wanted < longest {
			wanted *= 2
		}
	}
	return wanted
}
