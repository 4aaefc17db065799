package systemd

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/host/inventory"
)

// The ids of the manager's messages, from sd-messages.h.
const (
	unitStarting  = "7d4958e842da4a758f6c1cdc7b36dcc5"
	unitStarted   = "39f53479d3a045ac8e11786248231fbf"
	processExited = "98e322203f7a4ed290d09fe03c09fe15"
	unitSucceeded = "7ad2d189f7e94e70a38c781354912448"
	unitFailed    = "d9b373ed55a64feb8242e02dbe79a49c"
	unitSkipped   = "0e4284a0caca4bfc81c0bb6786972673"
)

// A message says that an invocation began or ended.
type message struct {
	invocation, unit string
	at               time.Duration
	ends, killed     bool
	hadMain, skipped bool // as in an invocation
}

// with returns what is known of an invocation after one of its messages. They come in order, and may come again.
func (in invocation) with(m message) invocation {
	in.id, in.unit = m.invocation, m.unit
	in.hadMain, in.skipped = in.hadMain || m.hadMain, in.skipped || m.skipped
	// If its start is not among the messages, it is older than they are.
	if m.ends && in.end == 0 {
		in.start, in.end, in.killed = cmp.Or(in.start, 1), m.at, m.killed
	}
	in.start = cmp.Or(in.start, m.at)
	return in
}

// An entry has the fields of the journal that are read.
type entry struct {
	Monotonic  string `json:"__MONOTONIC_TIMESTAMP"`
	ID         string `json:"MESSAGE_ID"`
	Unit       string `json:"UNIT"`
	Invocation string `json:"INVOCATION_ID"`
	Command    string `json:"COMMAND"`
	ExitCode   string `json:"EXIT_CODE"`
}

// entries returns some of this boot's.
func (u *Units) entries(ctx context.Context, arguments ...string) (all []entry, _ error) {
	out, err := u.run(ctx, "journalctl", append([]string{
		"--system", "--quiet", "--boot", "--output=json", "--output-fields=MESSAGE_ID,UNIT,INVOCATION_ID,COMMAND,EXIT_CODE",
	}, arguments...)...)
	for line := range bytes.Lines(out) {
		var e entry
		err = errors.Join(err, json.Unmarshal(line, &e))
		all = append(all, e)
	}
	return all, err
}

// readJournal returns the messages about the chosen units from a time on.
func (u *Units) readJournal(ctx context.Context, since time.Time) (messages []message, _ error) {
	entries, err := u.entries(ctx, fmt.Sprint("--since=@", max(0, since.Unix())), "_PID=1") // the journal sets that, so no service can forge it
	for _, e := range entries {
		m := message{invocation: e.Invocation, unit: e.Unit, at: microseconds(e.Monotonic)}
		mainExited := e.ID == processExited && e.Command == "ExecStart"
		m.hadMain, m.skipped = mainExited || e.ID == unitStarted, e.ID == unitSkipped
		m.ends = e.ID == unitSucceeded || e.ID == unitFailed || m.skipped || mainExited
		m.killed = e.ExitCode == "killed" || e.ExitCode == "dumped"
		if (m.ends || e.ID == unitStarting || e.ID == unitStarted) && m.invocation != "" && u.pattern.matches(m.unit) {
			messages = append(messages, m)
		}
	}
	return messages, err
}

// journalBegins returns the time of the journal's first entry, or the zero time if it has one from before since.
func (u *Units) journalBegins(ctx context.Context, since time.Time) (time.Time, error) {
	earlier, err := u.entries(ctx, fmt.Sprint("--until=@", max(0, since.Unix()+1)), "--reverse", "--lines=1")
	if err != nil || len(earlier) > 0 {
		return time.Time{}, err
	}
	later, err := u.entries(ctx, "_PID=1") // others may be very many, and a later bound is safe
	if len(later) == 0 {
		return time.Now(), err
	}
	return inventory.FromMonotonic()(microseconds(later[0].Monotonic)), err
}
