// Package edits lists every change that Reprise makes to other people's source.
//
// An edit is only a hook. The code that it calls is ordinary Go, in internal/shim.
package edits

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// An Edit replaces one piece of text in one file.
type Edit struct {
	File string // an import path and a file's name, such as "runtime/proc.go"
	Why  string
	Old  string // must occur exactly once, which is how a version that we do not know is noticed
	New  string // has as many lines as Old, so that line numbers hold
	Only string // if set, the one release of Go that this is for, such as "go1.27"
}

// All returns every edit.
func All() []Edit { return slices.Concat(Runtime, Random, Stray, HTTP, GRPC) }

// before puts code on the line of its anchor, just ahead of it.
func before(file, anchor, code, why string) Edit {
	return Edit{File: file, Why: why, Old: anchor, New: code + anchor}
}

// after puts code on the line of its anchor, just behind it.
func after(file, anchor, code, why string) Edit {
	return Edit{File: file, Why: why, Old: anchor, New: anchor + " " + code}
}

// field adds fields to a struct. They go first, where the anchor is surest.
func field(file, structName, fields string) Edit {
	return after(file, "\ntype "+structName+" struct {", fields, "keep the hooks' state")
}

// Apply returns src with the edit made.
func (e Edit) Apply(src []byte) ([]byte, error) {
	if strings.Count(e.Old, "\n") != strings.Count(e.New, "\n") {
		return nil, fmt.Errorf("%s: the edit at %q would move lines", e.File, e.Old)
	}
	if n := bytes.Count(src, []byte(e.Old)); n != 1 {
		return nil, fmt.Errorf("%s holds %q %d times, not once (%s)", e.File, e.Old, n, e.Why)
	}
	return bytes.Replace(src, []byte(e.Old), []byte(e.New), 1), nil
}
