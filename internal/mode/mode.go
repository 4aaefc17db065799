// Package mode describes the off switch: an operator's orders on how much of some services is to be recorded.
//
//	an Order on the recorders' boards -> each agent -> the rings of the processes that it names
//
// An order never expires and is never withdrawn. Of those that name a process, the latest stands. Orders that name a binary
// are reckoned apart from the rest, and of the two that stand, the stricter applies. So they never undo an operator's `off`.
package mode

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Mode is an abi.Mode that has a name.
type Mode abi.Mode

var names = []string{abi.Automatic: "auto", abi.Serial: "serial", abi.MessagesOnly: "messages", abi.Off: "off"}

func (m Mode) String() string { return names[m] }

// MarshalText writes m as String does.
func (m Mode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (m *Mode) UnmarshalText(text []byte) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("%q is not a mode; give auto, serial, messages or off", text)
	}
	*m = Mode(i)
	return nil
}

// Any is the pattern for every service, or every host.
const Any = "*"

// An Order sets the mode of the processes whose service or own name, and whose host, match its patterns.
type Order struct {
	Service string `json:"service"`
	Host    string `json:"host"`
	Binary  string `json:"binary,omitempty"` // if set, only the processes that run this; see BinaryOf
	Mode    Mode   `json:"mode"`
	Given   int64  `json:"given"` // in the fleet's time, and above every order that a board or a host had
}

// Key is equal for orders with the same patterns, so that the later replaces the earlier on a board.
func (o Order) Key() string { return fmt.Sprintf("%q%q%s", o.Service, o.Host, o.Binary) }

const binaryDigits = 16

// BinaryOf returns the name by which an order knows a binary: the start of the hash in the shim's name for it.
func BinaryOf(shimName string) string { return shimName[:min(len(shimName), binaryDigits)] }

// Check says what is wrong with the patterns, if anything.
func (o Order) Check() error {
	for _, pattern := range []string{o.Service, o.Host} {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("%q is not a pattern: %w", pattern, err)
		} else if pattern == "" {
			return errors.New("an empty pattern matches nothing; leave it out to match everything")
		}
	}
	if o.Binary != "" && (len(o.Binary) != binaryDigits || strings.Trim(o.Binary, "0123456789abcdef") != "") {
		return fmt.Errorf("%q does not name a binary; give the %d hexadecimal digits that `reprise mode` shows", o.Binary, binaryDigits)
	}
	return nil
}

func (o Order) String() string {
	if o.Binary != "" {
		return fmt.Sprintf("%v for binary %s of service %s on host %s", o.Mode, o.Binary, o.Service, o.Host)
	}
	return fmt.Sprintf("%v for service %s on host %s", o.Mode, o.Service, o.Host)
}

// Reaches reports whether the order is for a host.
func (o Order) Reaches(host string) bool { return matches(o.Host, host) }

// Names reports whether the order is for a process.
func (o Order) Names(host, service, process string) bool {
	return o.Reaches(host) && (matches(o.Service, service) || matches(o.Service, process))
}

func matches(pattern, name string) bool {
	matched, _ := path.Match(pattern, name) // Check has passed the pattern
	return matched || pattern == Any
}

// Orders are in the order in which they were given.
type Orders []Order

// Gather reads the orders on a board, and passes over any that it cannot.
func Gather(notices map[string][]byte) (orders Orders) {
	for _, text := range notices {
		var o Order
		if json.Unmarshal(text, &o) == nil && o.Check() == nil {
			orders = append(orders, o)
		}
	}
	return orders.sorted()
}

// GatherObeyed reads the orders that each host obeys, likewise.
func GatherObeyed(notices map[string][]byte) map[string]Orders {
	obeyed := map[string]Orders{}
	for host, text := range notices {
		var orders Orders
		if json.Unmarshal(text, &orders) == nil {
			obeyed[host] = slices.DeleteFunc(orders, func(o Order) bool { return o.Check() != nil })
		}
	}
	return obeyed
}

// For returns the order that stands for a process, if any names it. The binary has the shim's name.
func (orders Orders) For(host, service, process, binary string) (Order, bool) {
	var general, particular Order
	for _, o := range orders {
		switch {
		case !o.Names(host, service, process):
		case o.Binary == "":
			general = o
		case o.Binary == BinaryOf(binary):
			particular = o
		}
	}
	if general == (Order{}) || particular.Mode > general.Mode || particular.Mode == general.Mode && particular.Given > general.Given {
		return particular, particular != Order{}
	}
	return general, true
}

// InForce leaves out the orders that a later one plainly replaces, and those for auto that make no exception.
func (orders Orders) InForce() (kept Orders) {
	for i, o := range orders {
		replaces := func(later Order) bool {
			return later.Binary == o.Binary && (later.Service == Any || later.Service == o.Service) && (later.Host == Any || later.Host == o.Host)
		}
		if !slices.ContainsFunc(orders[i+1:], replaces) && (len(kept) > 0 || o.Mode != Mode(abi.Automatic)) {
			kept = append(kept, o)
		}
	}
	return kept
}

// A Receipt is an agent's word on the orders that it has passed on, by their keys.
type Receipt map[string]Effect

// An Effect is what came of one order on one host.
type Effect struct {
	Given     int64 `json:"given"`
	Processes int   `json:"processes"` // that it stands for
	Old       int   `json:"old"`       // those of them that were built before 0.6, and cannot obey
}
