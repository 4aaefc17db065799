// Package edits lists every change that Reprise makes to other people's source.
//
// An edit is only a hook. The code that it calls is ordinary Go, in internal/shim.
package edits

import (
	"bytes"
	"fmt"
	"regexp"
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

	// AtEnd says that Old opens a top-level declaration and stays as it is. New goes just before the closing brace.
	AtEnd bool
}

// All returns every edit of the standard library. See Libraries for the others.
func All() []Edit { return slices.Concat(Runtime, Random, Notes, TLS, Stray, HTTP, Preamble) }

// before puts code on the line of its anchor, just ahead of it.
func before(file, anchor, code, why string) Edit {
	return Edit{File: file, Why: why, Old: anchor, New: code + anchor}
}

// after puts code on the line of its anchor, just behind it.
func after(file, anchor, code, why string) Edit {
	return Edit{File: file, Why: why, Old: anchor, New: anchor + " " + code}
}

// field adds fields to the end of a struct. Its own fields keep their offsets, which some libraries rely on.
func field(file, structName, fields string) Edit {
	return Edit{File: file, Why: "keep the hooks' state", Old: "\ntype " + structName + " struct {", New: fields, AtEnd: true}
}

// goroutineField adds fields to the runtime's record of a goroutine.
func goroutineField(fields, why string) Edit {
	e := field("runtime/runtime2.go", "g", fields)
	e.Why = why
	return e
}

// closingLine matches the last line of a top-level declaration: a brace, after any fields that edits have added.
var closingLine = regexp.MustCompile(`\n([^\t\n/].*; )?}`)

// Apply returns src with the edit made.
func (e Edit) Apply(src []byte) ([]byte, error) {
	if n := bytes.Count(src, []byte(e.Old)); n != 1 {
		return nil, fmt.Errorf("%s holds %q %d times, not once (%s)", e.File, e.Old, n, e.Why)
	}
	from := bytes.Index(src, []byte(e.Old))
	to, text := from+len(e.Old), e.New
	if e.AtEnd {
		end := closingLine.FindIndex(src[to:])
		if end == nil {
			return nil, fmt.Errorf("%s: the declaration at %q does not end", e.File, e.Old)
		}
		from = to + end[1] - len("}")
		to, text = from, e.New+"; "
	}
	if bytes.Count(src[from:to], []byte("\n")) != strings.Count(text, "\n") {
		return nil, fmt.Errorf("%s: the edit at %q would move lines", e.File, e.Old)
	}
	return slices.Concat(src[:from], []byte(text), src[to:]), nil
}
