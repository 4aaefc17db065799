package answer

import (
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/inspect"
)

// A Memory is what `reprise state --json` prints.
type Memory struct {
	inspect.State
	Goroutines []core.Goroutine
	Values     []core.Value
}

// OfMemory tells the values that were asked for, or else the goroutines.
func OfMemory(m *Memory) []Line {
	at := ofMessage(m.Event, "")
	if m.NoState != "" {
		return []Line{Say(Summary, "There is no memory to look at, at %v.", m.Event.ID).With(m.NoState), at}
	}
	lines := []Line{Say(Summary, "%s as it reaches %v, which has yet to happen. Its digest is %.12s.", m.Event.Process, m.Event.ID, m.Digest)}
	if m.AsLive != inspect.Proved {
		lines = append(lines, Say(Caveat, "This memory is not proved to be what it was live.").With(m.Doubt))
	}
	if m.Goroutines == nil {
		lines = append(lines, Say(Caveat, "Its binary is stripped, so only the digest can be shown."))
	}
	lines = append(lines, at)
	for _, v := range m.Values {
		l := Say(Detail, "A value:").With(v.Expression + " = " + v.Value)
		if v.Function != "" {
			l.Text, l.Data = fmt.Sprintf("A value in goroutine %d:", v.Goroutine), l.Data+"\nin "+v.Function
		}
		if v.Bystander {
			l.Text = fmt.Sprintf("A value in goroutine %d, which is not this event's, and may be serving another request:", v.Goroutine)
		}
		lines = append(lines, l)
	}
	if len(m.Values) > 0 {
		return lines
	}
	for _, g := range slices.DeleteFunc(m.Goroutines, func(g core.Goroutine) bool { return g.Runtime && g.State != "running" }) {
		stack := []string{g.State}
		for _, f := range slices.DeleteFunc(g.Stack, isRuntimes) {
			stack = append(stack, fmt.Sprintf("%s %s:%d", f.Function, shortPath(f.File), f.Line))
		}
		lines = append(lines, Say(Detail, "Goroutine %d, without the runtime's frames:", g.ID).With(strings.Join(stack, "\n")))
	}
	return lines
}

func isRuntimes(f core.Frame) bool {
	return strings.HasPrefix(f.Function, "runtime.") || strings.HasPrefix(f.Function, "internal/") || strings.HasPrefix(f.Function, "syscall.")
}

// shortPath is a file's name and folder.
func shortPath(file string) string {
	parts := strings.Split(file, "/")
	return strings.Join(parts[max(0, len(parts)-2):], "/")
}
