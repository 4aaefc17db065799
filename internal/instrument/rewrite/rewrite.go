// Package rewrite makes the changes that apply to all code in a service, whoever wrote it:
// Go gains preemption ticks, gates and a meter of its calls into assembly, and assembly loses the instructions that would bypass the port.
//
// All work on text and never add or remove a line, so stack traces and debuggers are unaffected.
package rewrite

import "embed"

// Source is this package's own code. Its hash tells Go's build cache when the rewriting changed.
//
//go:embed rewrite.go ticks.go gates.go recursion.go assembly.go meter.go
var Source embed.FS
