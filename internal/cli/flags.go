package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/standin"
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

// timeFlags declares --from and --to, and returns a function that reads them. One that is not given is 0.
func timeFlags(cmd *cobra.Command) func() (from, to int64) {
	var times [2]time.Time
	cmd.Flags().Var((*instant)(&times[0]), "from", "only from this time on")
	cmd.Flags().Var((*instant)(&times[1]), "to", "only up to this time")
	return func() (from, to int64) { return max(times[0].UnixMicro(), 0), max(times[1].UnixMicro(), 0) }
}

func processFlag(cmd *cobra.Command, patterns *[]string) {
	cmd.Flags().StringSliceVar(patterns, "process", nil, "only the processes with these names, in which * matches anything")
}

func decodedFlag(cmd *cobra.Command, decoded *bool) {
	cmd.Flags().BoolVar(decoded, "decoded", false, "also search protobuf as it is shown, with field names and enums (slower)")
}

// dirFlag adds the flag that every command of the stand-in needs.
func dirFlag(cmd *cobra.Command, dir *standin.Dir) *cobra.Command {
	cmd.Flags().StringVar((*string)(dir), "dir", "", "the stand-in's `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
