// Package core looks inside a replayed process: its goroutines, their stacks, and the value of a
// Go expression. It copies the process to a file and has Delve read that in a sandbox, so
// nothing that is asked here can change a replay.
package core

import (
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"go/constant"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"
	"github.com/go-delve/delve/service/api"
)

// A reader is Delve on a core file. It exists only in the sandbox, and Core describes its methods.
type reader struct {
	target *proc.Target
	frozen *target
}

// ErrStripped is returned for a binary that has no debugging information.
var ErrStripped = errors.New("the binary has no debugging information; to see goroutines and variables, build it without -ldflags=-s or -w")

// Stripped reports whether the executable at a path is such a one.
func Stripped(executable string) bool {
	f, err := elf.Open(executable)
	if err != nil {
		return false // Delve will say what is wrong with it
	}
	defer f.Close()
	return f.Section(".debug_info") == nil
}

// survive turns a panic into an error. Delve trusts the memory that it reads, and we do not.
func survive(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("the process's memory could not be made sense of: %v", r)
	}
}

// A Goroutine is a goroutine that had not ended.
type Goroutine struct {
	ID      int64   `json:"id"`
	State   string  `json:"state"`             // "running" for the one that caused the event, if any did
	Runtime bool    `json:"runtime,omitempty"` // it is one of the runtime's own
	Stack   []Frame `json:"stack"`             // innermost first
}

// A Frame is a call in progress.
type Frame struct {
	Function string `json:"function"`
	File     string `json:"file"`
	Line     int    `json:"line"`
}

const maxDepth = 100

func (r *reader) Goroutines() (list []Goroutine, err error) {
	defer survive(&err)
	all, err := r.goroutines()
	if err != nil {
		return nil, err
	}
	reasons := r.waitReasons()
	for _, g := range all {
		frames, err := proc.GoroutineStacktrace(r.target, g, maxDepth, 0)
		if err != nil {
			return nil, fmt.Errorf("goroutine %d: %w", g.ID, err)
		}
		entry := Goroutine{ID: g.ID, State: "runnable", Runtime: g.System(r.target), Stack: []Frame{}}
		switch {
		case g.Thread != nil:
			entry.State = "running"
		case g.Status == proc.Gwaiting && g.WaitReason > 0 && g.WaitReason < int64(len(reasons)):
			entry.State = constant.StringVal(reasons[g.WaitReason].Value)
		case g.Status != proc.Grunnable:
			entry.State = "waiting"
		}
		for _, f := range frames {
			if f.Call.Fn != nil {
				entry.Stack = append(entry.Stack, Frame{f.Call.Fn.Name, f.Call.File, f.Call.Line})
			}
		}
		list = append(list, entry)
	}
	return list, nil
}

func (r *reader) goroutines() ([]*proc.G, error) {
	all, _, err := proc.GoroutinesInfo(r.target, 0, 0)
	all = slices.DeleteFunc(slices.Clone(all), func(g *proc.G) bool { return g.Unreadable != nil })
	rank := func(g *proc.G) int64 {
		if g.Thread != nil {
			return 1 << 62
		}
		return g.ID
	}
	slices.SortFunc(all, func(a, b *proc.G) int { return cmp.Compare(rank(b), rank(a)) })
	return all, err
}

// waitReasons is the runtime's own table of why goroutines wait, which changes with each release.
func (r *reader) waitReasons() []proc.Variable {
	scope, err := proc.ThreadScope(r.target, r.target.CurrentThread())
	if err != nil {
		return nil
	}
	table, err := scope.EvalExpression("runtime.waitReasonStrings", limits)
	if err != nil {
		return nil
	}
	return table.Children
}

var limits = proc.LoadConfig{FollowPointers: true, MaxVariableRecurse: 3, MaxStringLen: 1024, MaxArrayValues: 100, MaxStructFields: -1}

// A Value is what an expression came to.
type Value struct {
	Expression string `json:"expression"`
	Type       string `json:"type"`
	Value      string `json:"value"`
	Goroutine  int64  `json:"goroutine,omitempty"` // with Function, where its local variables were found
	Function   string `json:"function,omitempty"`
	// Bystander says that this is not the goroutine that caused the event, and may be serving something else.
	Bystander bool `json:"bystander,omitempty"`
}

func (r *reader) Evaluate(expression string, goroutine int64) (v Value, err error) {
	defer survive(&err)
	all, err := r.goroutines()
	if err != nil {
		return v, err
	}
	// What holds in the runtime's frame at the port, with no local variables, holds anywhere.
	scope, err := proc.ThreadScope(r.target, r.target.CurrentThread())
	if err != nil {
		return v, err
	}
	scope.Fn = nil
	if v, err = evaluate(scope, expression); err == nil {
		return v, nil
	}
	if goroutine != 0 {
		if all = slices.DeleteFunc(all, func(g *proc.G) bool { return g.ID != goroutine }); len(all) == 0 {
			return v, fmt.Errorf("there is no goroutine %d at this event", goroutine)
		}
	}
	for _, g := range all {
		frames, _ := proc.GoroutineStacktrace(r.target, g, maxDepth, 0) // the next may be readable
		for i, f := range frames {
			if f.Call.Fn == nil || isPlumbing(f.Call.Fn.Name) {
				continue
			}
			v, local := evaluate(proc.FrameToScope(r.target, r.target.Memory(), g, 0, frames[i:]...), expression)
			if local == nil {
				v.Goroutine, v.Function, v.Bystander = g.ID, f.Call.Fn.Name, g.Thread == nil
				return v, nil
			}
			if lacksElement(local) { // another frame's variable of that name would mislead
				return v, fmt.Errorf("cannot evaluate %s: in %s: %w", expression, f.Call.Fn.Name, local)
			}
			if isUnknown(err) || errors.Is(local, errUnreadable) {
				if err = local; !isUnknown(local) { // the names were found here, so this says the most
					err = fmt.Errorf("in %s: %w", f.Call.Fn.Name, local)
				}
			}
		}
		if errors.Is(err, errUnreadable) { // another goroutine's variable of that name would mislead
			break
		}
	}
	return v, fmt.Errorf("cannot evaluate %s: %w", expression, err)
}

func isPlumbing(function string) bool {
	return strings.HasPrefix(function, "runtime.") || strings.HasPrefix(function, "internal/") || strings.HasPrefix(function, "syscall.")
}

// isUnknown reports whether an evaluation failed only for want of a name. Delve has no error values.
func isUnknown(err error) bool {
	return strings.Contains(err.Error(), "could not find symbol") || strings.Contains(err.Error(), "function context")
}

// lacksElement reports whether an evaluation found its map or slice, which has no such element.
func lacksElement(err error) bool {
	return strings.Contains(err.Error(), "key not found") || strings.Contains(err.Error(), "index out of bounds")
}

var errUnreadable = errors.New("it cannot be read here, most likely because the compiler no longer needed it, or it is in an untouched page of a mapped file")

func evaluate(scope *proc.EvalScope, expression string) (Value, error) {
	v, err := scope.EvalExpression(expression, limits)
	if err != nil {
		return Value{}, err
	}
	if v.Unreadable != nil {
		return Value{}, fmt.Errorf("%w (%v)", errUnreadable, v.Unreadable)
	}
	for _, name := range VariablesIn(expression) {
		if used, err := scope.EvalExpression(name, proc.LoadConfig{}); err == nil && !isWhole(used) {
			return Value{}, fmt.Errorf("%w (only some parts of %s are known)", errUnreadable, name)
		}
	}
	shown := api.ConvertVar(v)
	return Value{Expression: expression, Type: shown.Type, Value: shown.SinglelineString()}, nil
}
