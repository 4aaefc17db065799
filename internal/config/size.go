package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// A Size is a number of bytes, written like 64MiB.
type Size int64

// The units of a Size.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
)

var units = []struct {
	name string
	size Size
}{{"TiB", TiB}, {"GiB", GiB}, {"MiB", MiB}, {"KiB", KiB}, {"B", 1}, {"", 1}}

func (s Size) String() string {
	for _, u := range units {
		if s >= u.size && s%u.size == 0 {
			return fmt.Sprintf("%d%s", s/u.size, u.name)
		}
	}
	return fmt.Sprintf("%dB", s)
}

// MarshalYAML writes s in the largest unit that divides it.
func (s Size) MarshalYAML() (any, error) { return s.String(), nil }

// UnmarshalYAML is Set.
func (s *Size) UnmarshalYAML(n *yaml.Node) error { return s.Set(n.Value) }

// Type names the value of a flag.
func (*Size) Type() string { return "size" }

// Set reads a whole number and an optional unit.
func (s *Size) Set(text string) error {
	for _, u := range units {
		digits, ok := strings.CutSuffix(text, u.name)
		count, err := strconv.ParseInt(strings.TrimSpace(digits), 10, 64)
		if ok && err == nil && count >= 0 && Size(count) <= math.MaxInt64/u.size {
			*s = Size(count) * u.size
			return nil
		}
	}
	return fmt.Errorf("%q is not a size; write one like 512KiB, 64MiB or 4GiB", text)
}
