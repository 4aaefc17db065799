package core

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"
	"github.com/go-delve/delve/service/api"
)

// A Variable is a value in a few words, and its parts as far as they were read. Evaluate goes further.
type Variable struct {
	Name  string     `json:"name"`
	Type  string     `json:"type"`
	Value string     `json:"value"`
	Parts []Variable `json:"parts,omitempty"`
}

var previewConfig = proc.LoadConfig{FollowPointers: true, MaxVariableRecurse: 2, MaxStringLen: 200, MaxArrayValues: 16, MaxStructFields: 32}

func (r *reader) Locals(goroutine int64, frame int) (variables []Variable, err error) {
	defer survive(&err)
	g, err := proc.FindGoroutine(r.target, goroutine)
	if err != nil {
		return nil, err
	}
	frames, err := proc.GoroutineStacktrace(r.target, g, maxDepth, 0)
	if err != nil {
		return nil, err
	}
	frames = slices.DeleteFunc(frames, func(f proc.Stackframe) bool { return f.Call.Fn == nil })
	if frame < 0 || frame >= len(frames) {
		return nil, fmt.Errorf("goroutine %d has no frame %d at this event", goroutine, frame)
	}
	scope := proc.FrameToScope(r.target, r.target.Memory(), g, 0, frames[frame:]...)
	arguments, err := scope.FunctionArguments(previewConfig)
	if err != nil {
		return nil, err
	}
	locals, err := scope.LocalVariables(previewConfig)
	variables = []Variable{}
	for _, v := range slices.Concat(arguments, locals) {
		if v.Unreadable == nil && isWhole(v) && v.Flags&(proc.VariableReturnArgument|proc.VariableShadowed) == 0 && !strings.HasPrefix(v.Name, "~") {
			variables = append(variables, outline(v.Name, api.ConvertVar(v)))
		}
	}
	return variables, err
}

// outline sees through pointers and interfaces, and leaves out what protobuf adds to each message.
func outline(name string, v *api.Variable) Variable {
	o := Variable{Name: name, Type: v.Type}
	for (v.Kind == reflect.Pointer || v.Kind == reflect.Interface) && len(v.Children) == 1 && v.Children[0].Addr != 0 && !v.Children[0].OnlyAddr {
		v = &v.Children[0]
	}
	switch {
	case v.Type == "time.Time" && v.Value != "":
		o.Value, _, _ = strings.Cut(v.Value, ",")
		return o
	case v.Kind == reflect.Struct:
		for i := range v.Children {
			if field := &v.Children[i]; !strings.HasPrefix(field.Type, "google.golang.org/protobuf/internal/") && field.Name != "sizeCache" && field.Name != "unknownFields" {
				o.Parts = append(o.Parts, outline(field.Name, field))
			}
		}
	case v.Kind == reflect.Map:
		for i := 0; i+1 < len(v.Children); i += 2 {
			o.Parts = append(o.Parts, outline(v.Children[i].SinglelineString(), &v.Children[i+1]))
		}
	case v.Kind == reflect.Slice || v.Kind == reflect.Array:
		for i := range v.Children {
			o.Parts = append(o.Parts, outline(fmt.Sprint(i), &v.Children[i]))
		}
	}
	switch {
	case o.Parts == nil:
		o.Value = v.StringWithOptions("", "", api.PrettyShortenType)
	case v.Kind == reflect.Struct:
		o.Value = v.Type[strings.LastIndex(strings.SplitN(v.Type, "[", 2)[0], "/")+1:]
	case int64(len(o.Parts)) < v.Len:
		o.Value = fmt.Sprintf("%d of its %d items", len(o.Parts), v.Len)
	default:
		o.Value = fmt.Sprint("len ", v.Len)
	}
	return o
}
