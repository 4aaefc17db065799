package config

import (
	"fmt"

	"go.yaml.in/yaml/v4"

	"reprise.dev/reprise/internal/quantity"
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
}{{"TiB", TiB}, {"GiB", GiB}, {"MiB", MiB}, {"KiB", KiB}, {"B", 1}}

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

// Set reads a size as package quantity does.
func (s *Size) Set(text string) error {
	bytes, err := quantity.Size(text)
	*s = Size(bytes)
	return err
}
