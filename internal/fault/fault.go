// Package fault says what a fault is: how a file writes one, and which rule it comes to. The same
// fault can be injected into a live fleet or be the change in a rerun. Package faultmatch, beneath
// the shim, matches the rules for both.
package fault

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Fault is one entry of a fault file. docs/faults.md explains each field.
type Fault struct {
	Kind string `yaml:"kind" json:"kind"`

	From    Globs   `yaml:"from" json:"from,omitempty"`
	To      Globs   `yaml:"to" json:"to,omitempty"`
	Between []Globs `yaml:"between" json:"between,omitempty"`
	Process Globs   `yaml:"process" json:"process,omitempty"`
	Service Globs   `yaml:"service" json:"service,omitempty"`
	Cluster Globs   `yaml:"cluster" json:"cluster,omitempty"`
	Method  Globs   `yaml:"method" json:"method,omitempty"`

	Nth         uint64   `yaml:"nth" json:"nth,omitempty"`
	Probability *float64 `yaml:"probability" json:"probability,omitempty"`
	Seed        uint64   `yaml:"seed" json:"seed,omitempty"`

	By    time.Duration `yaml:"by" json:"by,omitempty"`
	Error string        `yaml:"error" json:"error,omitempty"`
	After time.Duration `yaml:"after" json:"after,omitempty"`
	For   time.Duration `yaml:"for" json:"for,omitempty"`
}

// Globs are patterns with commas between. A file may write them as a list.
type Globs string

var kinds = [...]string{
	abi.Delay: "delay", abi.Drop: "drop", abi.Duplicate: "duplicate", abi.Error: "error", abi.Reset: "reset",
	abi.Partition: "partition", abi.Crash: "crash", abi.Pause: "pause", abi.Step: "clock", abi.Disk: "disk",
}

// errnos are the ways in which a disk can be made to fail.
var errnos = map[string]int64{"EIO": 5, "EACCES": 13, "EFBIG": 27, "ENOSPC": 28, "EROFS": 30, "EDQUOT": 122}

const (
	// Longest is how long after it is applied a fault must be over.
	Longest = 24 * time.Hour
	// usual is how long a fault is in force if its file does not say, and brief is the same for
	// one that acts at once.
	usual, brief = time.Minute, 10 * time.Second
	// travel is how late a pause may reach its process and still last its whole length.
	travel = 2 * time.Second
)

func (f *Fault) kind() abi.FaultKind {
	for kind, name := range kinds {
		if name == f.Kind {
			return abi.FaultKind(kind)
		}
	}
	return 0
}

// Lasts is how long the fault is in force.
func (f *Fault) Lasts() time.Duration {
	switch kind := f.kind(); {
	case f.For != 0:
		return f.For
	case kind == abi.Step:
		return usual
	case kind != abi.Crash && kind != abi.Pause, f.awaitsMessage():
		return max(f.By, usual) // nothing is held beyond the fault's end
	}
	return max(f.By, brief)
}

// Rule is the fault as applied at a time. The id tells it from every other.
func (f *Fault) Rule(id uint64, applied int64) abi.Rule {
	r := abi.Rule{
		ID: id, Kind: f.kind(), Applied: applied, Start: applied + f.After.Microseconds(), By: f.By.Microseconds(),
		From: f.From.name(), To: cmp.Or(f.To, f.Process).name(), Service: f.Service.name(), Cluster: f.Cluster.name(),
		Method: f.Method.name(), Nth: f.Nth, Odds: abi.Certain, Seed: cmp.Or(f.Seed, id),
		Text: abi.NameOf(fmt.Sprintf("%s (fault %x)", f.effect(), id)),
	}
	r.Until = r.Start + f.Lasts().Microseconds()
	if f.Probability != nil {
		r.Odds = uint64(*f.Probability * abi.Certain)
	}
	if len(f.Between) == 2 {
		r.From, r.To, r.Mutual = f.Between[0].name(), f.Between[1].name(), true
	}
	switch r.Kind {
	case abi.Partition:
		r.Mutual = r.Mutual || f.From == "" && f.To == ""
	case abi.Pause:
		r.By = f.pause().Microseconds()
		if !f.awaitsMessage() {
			r.Until += travel.Microseconds()
		}
	case abi.Disk:
		r.Errno = errnos[f.errno()]
		if f.By != 0 {
			r.Method = abi.NameOf("sync")
		} else if f.Method == "" {
			r.Method = abi.NameOf("write,sync")
		}
	}
	return r
}

func (g Globs) name() abi.Name { return abi.NameOf(string(g)) }

func (f *Fault) errno() string { return cmp.Or(strings.ToUpper(f.Error), "EIO") }

// awaitsMessage reports whether a crash or a pause fires on a message, and not by the clock.
func (f *Fault) awaitsMessage() bool { return f.From != "" || f.Method != "" || f.Nth != 0 }

// pause is how long a pause lasts. Like every effect, it ends with its fault.
func (f *Fault) pause() time.Duration { return min(cmp.Or(f.By, f.For, brief), f.Lasts()) }

// effect says what the fault does, and not to whom.
func (f *Fault) effect() string {
	switch kind := f.kind(); {
	case kind == abi.Delay:
		return fmt.Sprint("delay ", f.By)
	case kind == abi.Step:
		return fmt.Sprint("clock step ", f.By)
	case kind == abi.Pause:
		return fmt.Sprint("pause ", f.pause())
	case kind == abi.Disk && f.By != 0:
		return fmt.Sprint("disk slow by ", f.By)
	case kind == abi.Disk:
		return "disk " + f.errno()
	}
	return f.Kind
}

// String says what the fault does, and to whom.
func (f Fault) String() string {
	words := []string{f.effect()}
	if len(f.Between) == 2 {
		words = append(words, "between", string(f.Between[0]), "and", string(f.Between[1]))
	}
	for _, field := range f.aims() {
		if field.globs != "" {
			words = append(words, field.name, string(field.globs))
		}
	}
	if f.Nth != 0 {
		words = append(words, fmt.Sprint("nth ", f.Nth))
	}
	if f.Probability != nil {
		words = append(words, fmt.Sprint("probability ", *f.Probability))
	}
	if f.After != 0 {
		words = append(words, fmt.Sprint("after ", f.After))
	}
	return strings.Join(words, " ")
}

type aim struct {
	name  string
	globs Globs
}

func (f *Fault) aims() []aim {
	return []aim{{"from", f.From}, {"to", f.To}, {"process", f.Process}, {"service", f.Service}, {"cluster", f.Cluster}, {"method", f.Method}}
}
