package fault

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/yamlfile"
)

// Load reads a fault file, and reports every mistake in it with its line.
func Load(path string) ([]Fault, error) {
	var contents struct {
		Faults []Fault `yaml:"faults"`
	}
	file, err := yamlfile.Load(path, &contents)
	if err != nil {
		return nil, err
	}
	if n := len(contents.Faults); n == 0 {
		file.At("faults").Errorf("there are no faults; write a list like faults: [{kind: crash, process: NAME}]")
	} else if n > abi.MaxRules {
		file.At("faults", abi.MaxRules).Errorf("at most %d faults can be in force at once; a glob aims one at many processes", abi.MaxRules)
	}
	for i := range contents.Faults {
		contents.Faults[i].check(file.At("faults", i))
	}
	return contents.Faults, file.Err()
}

// UnmarshalYAML reads one glob, or a list of them.
func (g *Globs) UnmarshalYAML(n *yaml.Node) error {
	items := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode {
		items = n.Content
	}
	var globs []string
	for _, item := range items {
		if item.Kind == yaml.AliasNode {
			item = item.Alias
		}
		if item.Kind != yaml.ScalarNode {
			return errors.New(`expected a name, a glob like "ledger-*", or a list of them`)
		}
		text, err := yamlfile.Text(item)
		if err != nil {
			return err
		}
		for glob := range strings.SplitSeq(text, ",") {
			globs = append(globs, strings.TrimSpace(glob))
		}
	}
	*g = Globs(strings.Join(globs, ","))
	return nil
}

func (f *Fault) check(at yamlfile.Place) {
	f.Kind = strings.ToLower(f.Kind)
	kind := f.kind()
	if kind == 0 {
		at.At("kind").Errorf("unknown kind of fault %q; choose from %s", f.Kind, strings.Join(kinds[1:], ", "))
		return
	}
	// An unset variable in a template gives an empty field, which must not be taken for "anyone" or "always".
	if blanks := at.Blanks(); len(blanks) > 0 {
		for _, field := range blanks {
			at.At(field).Errorf(`%s is empty, or has an empty item; give it a value ("*" names everything), or leave it out`, field)
		}
		return
	}
	f.checkAim(at)
	switch {
	case f.By == 0 && !at.Has("by") && (kind == abi.Delay || kind == abi.Step):
		at.Errorf("a %s needs by, such as by: 200ms", f.Kind)
	case f.By < 0 && kind != abi.Step:
		at.At("by").Errorf("by cannot be negative")
	case f.By > Longest && kind != abi.Step:
		at.At("by").Errorf("by can be at most %v", Longest)
	}
	if f.By != 0 && f.By.Abs() < time.Microsecond {
		at.At("by").Errorf("by must be at least a microsecond")
	}
	if at.Has("by") && !slices.Contains([]abi.FaultKind{abi.Delay, abi.Step, abi.Pause, abi.Disk}, kind) {
		at.At("by").Errorf("a %s takes no by; say how long it lasts with for, and when it begins with after", f.Kind)
	}
	if at.Has("seed") && f.Seed == 0 {
		f.Seed = math.MaxUint64 // a Seed of 0 asks for a new one each time, and the file has asked for a fixed one
	}
	if f.After < 0 {
		at.At("after").Errorf("after cannot be negative")
	}
	if at.Has("for") && f.For < time.Microsecond || f.Lasts() > Longest-max(f.After, 0) {
		at.At("for").Errorf("a fault must last a while, and be over within %v", Longest)
	}
	if p := f.Probability; p != nil && !(0 <= *p && *p <= 1) {
		at.At("probability").Errorf("a probability is from 0 to 1, and not %v", *p)
	}
	if at.Has("nth") && f.Nth == 0 {
		at.At("nth").Errorf("nth counts from 1")
	}
	if kind == abi.Partition && (f.Method != "" || f.Nth != 0 || f.Probability != nil) {
		at.Errorf("a partition stops everything; to pick messages by method, nth or probability, use drop")
	}
	if kind == abi.Step && (f.Method != "" || f.Nth > 1) {
		at.Errorf("a step of the clock cannot wait for a message; time it with after")
	}
	if (kind == abi.Step || kind == abi.Disk) && (f.From != "" || f.Between != nil) {
		at.Errorf("a %s fault has no sender, so it takes neither from nor between", f.Kind)
	}
	if kind == abi.Disk {
		f.checkDisk(at)
	} else if f.Error != "" {
		at.At("error").Errorf("only a disk fault takes an error; a call fails with gRPC's Unavailable or HTTP's 503")
	}
}

func (f *Fault) checkAim(at yamlfile.Place) {
	aims := f.aims()
	for _, side := range f.Between {
		aims = append(aims, aim{"between", side})
	}
	for _, a := range aims {
		if len(a.globs) > abi.MaxName {
			at.At(a.name).Errorf("%s can be at most %d bytes long; use a glob, or several faults", a.name, abi.MaxName)
		}
		if a.globs != "" && slices.Contains(strings.Split(string(a.globs), ","), "") {
			at.At(a.name).Errorf("%s has an empty item; remove the extra comma", a.name)
		}
	}
	kind, target := f.kind(), f.To+f.Process+f.Service+f.Cluster
	switch {
	case at.Has("between") && (len(f.Between) != 2 || slices.Contains(f.Between, "")):
		at.At("between").Errorf("between takes two sides, like [us, eu] or [us, [eu, ap]]")
	case at.Has("between") && f.From+f.To+f.Process != "":
		at.At("between").Errorf("between stands for both from and to, so it goes with neither of them, nor with process")
	case f.To != "" && f.Process != "":
		at.At("process").Errorf("process is another word for to; give only one")
	case kind >= abi.Crash && target == "":
		at.Errorf(`a %s needs a process, a service or a cluster; for all of them write process: "*"`, f.Kind)
	case target+f.From+f.Method == "" && f.Between == nil:
		at.Errorf(`a %s needs from, to, between, process, service, cluster or method; for everything write to: "*"`, f.Kind)
	}
}

func (f *Fault) checkDisk(at yamlfile.Place) {
	if errnos[f.errno()] == 0 {
		at.At("error").Errorf("unknown error %q; choose from %s", f.Error, strings.Join(slices.Sorted(maps.Keys(errnos)), ", "))
	}
	if f.By != 0 && (f.Error != "" || f.Method != "" && f.Method != "sync") {
		at.At("by").Errorf("a disk fault either fails calls, or with by slows each sync; write two faults for both")
	}
	for call := range strings.SplitSeq(string(f.Method), ",") {
		if !slices.Contains([]string{"", "read", "write", "sync"}, call) {
			at.At("method").Errorf("a disk's methods are read, write and sync, and not %q", call)
		}
	}
}
