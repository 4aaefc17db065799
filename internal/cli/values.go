package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"reprise.dev/reprise/internal/quantity"
)

// readAsTyped makes the numbers and durations in the flags of a command, and of all beneath it, read as they do in files.
func readAsTyped(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		switch f.Value.Type() {
		case "duration":
			f.Value = typedValue{f.Value, func(text string) (any, error) { return quantity.Duration(text) }}
		case "int", "int64", "uint", "uint64":
			f.Value = typedValue{f.Value, func(text string) (any, error) { return quantity.Whole(text) }}
		case "float64":
			f.Value = typedValue{f.Value, func(text string) (any, error) { return quantity.Fraction(text) }}
		default:
			return
		}
		if f.DefValue == "0s" { // the help leaves out a default of "0", whatever the type
			f.DefValue = "0"
		}
	})
	for _, sub := range cmd.Commands() {
		readAsTyped(sub)
	}
}

// A typedValue gives a flag its value in Go's spelling.
type typedValue struct {
	pflag.Value
	parse func(string) (any, error)
}

func (v typedValue) Set(text string) error {
	value, err := v.parse(text)
	if err != nil {
		return err
	}
	return v.Value.Set(fmt.Sprint(value))
}
