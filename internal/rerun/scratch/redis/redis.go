// Package redis is the engine for scratch copies of Redis.
package redis

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An Engine loads a snapshot, or with none starts each key as it was first read. It is an engine.Engine.
//
// A request is one command. Those of a pipeline are several, and so are those between MULTI and EXEC.
type Engine struct {
	Snapshot, Bindir string // either may be ""
	Lasting          engine.Lasting
}

// Protocol is for engine.Engine.
func (*Engine) Protocol() stores.Protocol { return stores.Redis }

// NeedsWholeWindow is for engine.Engine. With no snapshot, a longer history gives more keys a known value.
func (*Engine) NeedsWholeWindow() bool { return true }

// CutRequest is for engine.Engine.
func (*Engine) CutRequest(b []byte) int {
	_, size, err := protocols.ReadRESP(b)
	if err != nil {
		return len(b) // the decoder refuses it
	}
	return size
}

// CutAnswer is for engine.Engine.
func (*Engine) CutAnswer(_, b []byte) (size int, whole bool) {
	_, size, _ = protocols.ReadRESP(b) // what is not RESP is never whole
	return size, size > 0
}

type value = protocols.RESP

func parse(b []byte) value {
	v, _, _ := protocols.ReadRESP(b) // what is not RESP has no kind
	return v
}

func texts(v value) (all []string) {
	for _, item := range v.Items {
		all = append(all, string(item.Text))
	}
	return all
}

// arguments returns a command's, with its name in lower case, or nil if b is no command.
func arguments(b []byte) []string {
	args := texts(parse(b))
	if len(args) > 0 {
		args[0] = strings.ToLower(args[0])
	}
	return args
}

func hasOption(args []string, options ...string) bool {
	return slices.ContainsFunc(args, func(arg string) bool { return slices.Contains(options, strings.ToLower(arg)) })
}

func encode(args ...string) []byte {
	b := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return b
}

func equal(a, b value) bool {
	return a.Kind == b.Kind && bytes.Equal(a.Text, b.Text) && slices.EqualFunc(a.Items, b.Items, equal)
}
