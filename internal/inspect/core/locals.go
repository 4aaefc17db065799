package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"
	"github.com/go-delve/delve/service/api"
)

// glance is enough of a variable to know it by. Evaluate shows more.
var glance = proc.LoadConfig{FollowPointers: true, MaxVariableRecurse: 1, MaxStringLen: 80, MaxArrayValues: 8, MaxStructFields: 12}

// Locals returns the arguments and variables of a frame, which is a place in a goroutine's Stack.
// Those that the compiler no longer needed there are left out.
func (c *Core) Locals(goroutine int64, frame int) (values []Value, err error) {
	defer survive(&err)
	g, err := proc.FindGoroutine(c.target, goroutine)
	if err != nil {
		return nil, err
	}
	frames, err := proc.GoroutineStacktrace(c.target, g, maxDepth, 0)
	if err != nil {
		return nil, err
	}
	frames = slices.DeleteFunc(frames, func(f proc.Stackframe) bool { return f.Call.Fn == nil })
	if frame < 0 || frame >= len(frames) {
		return nil, fmt.Errorf("goroutine %d has no frame %d at this event", goroutine, frame)
	}
	scope := proc.FrameToScope(c.target, c.target.Memory(), g, 0, frames[frame:]...)
	arguments, err := scope.FunctionArguments(glance)
	if err != nil {
		return nil, err
	}
	locals, err := scope.LocalVariables(glance)
	values = []Value{}
	for _, v := range slices.Concat(arguments, locals) {
		if v.Unreadable == nil && v.Flags&(proc.VariableReturnArgument|proc.VariableShadowed) == 0 && !strings.HasPrefix(v.Name, "~") {
			shown := api.ConvertVar(v)
			values = append(values, Value{Expression: v.Name, Type: shown.Type, Value: shown.StringWithOptions("", "", api.PrettyShortenType)})
		}
	}
	return values, err
}
