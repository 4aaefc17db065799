package engine

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// A Dating says which recorded writes a dump or a snapshot holds: all that had ended before From, and none that was sent after Until.
type Dating struct{ From, Until int64 }

// MayBeInBackup is the doubt about what was written between the two.
var MayBeInBackup = &Doubt{Why: "it was being written at about the time of the backup, which may or may not hold that", Remedy: "use another backup, from a moment at which that was not being written", Initial: true}

// Date dates a dump or a snapshot, for a rerun that begins no later than some time. The file is of the window's beginning,
// and so holds the writes of the run-up, but for those that came after it was itself written.
func (r *Recording) Date(backup string, latest int64) (Dating, error) {
	const tick = 4000 // µs, by which a file's time may be early
	info, err := os.Stat(backup)
	if err != nil {
		return Dating{}, err
	}
	written := info.ModTime().UnixMicro() - r.ClockOffset()
	return Dating{From: max(r.Start(), min(r.WindowFrom, written, latest)), Until: min(r.WindowFrom, written+tick)}, nil
}

// Start is a time before which the recording has no request.
func (r *Recording) Start() int64 { return min(r.From, r.Requests[0].Sent) }

// MayMissWrite reports whether a request only reads, and was sent before every client's log had begun. Its answer may then
// be from before a write that the recording lacks.
func (r *Recording) MayMissWrite(read *Request) bool {
	return read.Sent < r.From && len(read.Changes) == 0
}

// Mark marks the requests whose effect the backup holds, if that was made at a time. A transaction is held whole or not at all.
func (d Dating) Mark(recording *Recording, at int64) {
	for _, c := range recording.Conns {
		held := 0
		for i, r := range c.Requests {
			if r.Finished < at && r.Sent <= max(d.From, d.Until) && !r.LeavesOpen {
				held = i + 1
			}
		}
		for i, r := range c.Requests {
			r.Restored = i < held
		}
	}
}

// Lasting names the keys that are declared never to have a time to live. A name that ends in * stands for all that begin so.
type Lasting []string

// Has reports whether a key is one.
func (l Lasting) Has(key string) bool {
	return slices.ContainsFunc(l, func(name string) bool {
		prefix, isPattern := strings.CutSuffix(name, "*")
		return key == name || isPattern && strings.HasPrefix(key, prefix)
	})
}

// Check returns an error if a recorded request gives its key a time to live, and that is one.
func (l Lasting) Check(r *Request, key string) error {
	if len(r.Lifetimes) > 0 && l.Has(key) {
		return fmt.Errorf("the recording contradicts no_expiry: it has %s", r.Text)
	}
	return nil
}

// DeclareLasting is the remedy for a key that may have expired.
const DeclareLasting = "list the key, or its prefix and a *, under no_expiry in the file of --scratch, if no client gives it a time to live"
