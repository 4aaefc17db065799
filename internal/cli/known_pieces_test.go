//go:build knownissues

package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
)

// O26-debug-shows-a-partly-dead-struct in journal/bugs.
func TestKnownIssueALogpointShowsAPartlyDeadStruct(t *testing.T) {
	e := attachAt(t, recordSplit(t), "look")
	frames := askEditor[*dap.StackTraceResponse](e, "stackTrace", `{"threadId":1}`).Body.StackFrames
	printer := frames[slices.IndexFunc(frames, func(f dap.StackFrame) bool { return f.Name == "fmt.Fprintln" })]
	askEditor[*dap.SetBreakpointsResponse](e, "setBreakpoints", `{"source":{"path":%q},"breakpoints":[{"line":%d,"logMessage":"{runtime.frame(2).h}"}]}`,
		printer.Source.Path, printer.Line)
	said := askEditor[*dap.OutputEvent](e, "continue", `{"threadId":1}`).Body.Output
	if !strings.Contains(said, "only some parts") && !strings.Contains(said, `confirmed: true, order: "ORD-46"`) {
		t.Errorf("of a hold that was confirmed, a logpoint says: %s", said)
	}
}
