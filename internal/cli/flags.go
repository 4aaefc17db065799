package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/devcluster"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// An instant is the value of a flag that takes a time.
type instant time.Time

func (*instant) Type() string { return "time" }

func (i *instant) String() string {
	if time.Time(*i).IsZero() {
		return ""
	}
	return time.Time(*i).Format(time.RFC3339Nano)
}

func (i *instant) Set(text string) error {
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return errors.New("want a date, a time and a zone, as in 2027-01-04T14:30:40.5Z; the times in listings are UTC")
	}
	*i = instant(t)
	return nil
}

// A timeRange is the flags --from and --to.
type timeRange struct {
	app      *app
	cmd      *cobra.Command
	from, to instant
}

// timeFlags declares them.
func (a *app) timeFlags(cmd *cobra.Command) *timeRange {
	r := &timeRange{app: a, cmd: cmd}
	cmd.Flags().Var(&r.from, "from", "only from this time on")
	cmd.Flags().Var(&r.to, "to", "only up to this time")
	return r
}

// given returns the two times. One that is not given is 0, as both are of nil.
func (r *timeRange) given() (from, to int64) {
	if r == nil {
		return 0, 0
	}
	return max(time.Time(r.from).UnixMicro(), 0), max(time.Time(r.to).UnixMicro(), 0)
}

// within is given, or an error if a window holds none of that time.
func (r *timeRange) within(m *window.Manifest) (from, to int64, err error) {
	begins := m.From // with the run-up
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			begins = min(begins, s.From)
		}
	}
	from, to = r.given()
	hasFrom, hasTo := r.cmd.Flags().Changed("from"), r.cmd.Flags().Changed("to")
	holds := fmt.Sprintf("the window, which holds %s to %s", window.Time(begins).Format(time.RFC3339Nano), window.Time(m.To).Format(time.RFC3339Nano))
	switch {
	case hasFrom && hasTo && to < from:
		return 0, 0, misuse("--to is before --from")
	case hasFrom && from > m.To, hasTo && to < begins:
		return 0, 0, misuse("that time is outside %s", holds)
	case hasFrom && from < begins, hasTo && to > m.To:
		fmt.Fprintf(r.app.stderr, "Some of that time is outside %s.\n", holds)
	}
	return from, to, nil
}

func parseEventID(text string) (format.EventID, error) {
	id, err := format.ParseEventID(text)
	if err != nil {
		return id, misuse("%w", err)
	}
	return id, nil
}

func processFlag(cmd *cobra.Command, patterns *[]string) {
	cmd.Flags().StringSliceVar(patterns, "process", nil, "only the processes with these names, in which * matches anything")
}

func decodedFlag(cmd *cobra.Command, decoded *bool) {
	// This finds text that only the decoded form of a message has, such as a field's name. It is off because every
	// message must then be decoded, and not just those that match; how much slower that is was not measured. Use
	// it to search for a name or an enum. See journal/replay.md.
	cmd.Flags().BoolVar(decoded, "decoded", false, "also search protobuf as it is shown, with field names and enums (slower)")
}

// dirFlag adds the flag that every command of the stand-in needs.
func dirFlag(cmd *cobra.Command, dir *devcluster.Dir) *cobra.Command {
	cmd.Flags().StringVar((*string)(dir), "dir", "", "the stand-in's `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
