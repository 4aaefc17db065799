package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
)

func TestALogpointThatPrintsValuesIsRefused(t *testing.T) {
	e := attachAt(t, recordSplit(t), "look")
	frames := askEditor[*dap.StackTraceResponse](e, "stackTrace", `{"threadId":1}`).Body.StackFrames
	printer := frames[slices.IndexFunc(frames, func(f dap.StackFrame) bool { return f.Name == "fmt.Fprintln" })]
	set := askEditor[*dap.SetBreakpointsResponse](e, "setBreakpoints",
		`{"source":{"path":%q},"breakpoints":[{"line":%[2]d,"logMessage":"{runtime.frame(2).h}"},{"line":%[2]d,"logMessage":"passed"}]}`,
		printer.Source.Path, printer.Line).Body.Breakpoints
	if len(set) != 2 || set[0].Verified || !strings.Contains(set[0].Message, "stop at a breakpoint instead") || !set[1].Verified {
		t.Fatalf("the logpoints are %+v", set)
	}
	if said := askEditor[*dap.OutputEvent](e, "continue", `{"threadId":1}`).Body.Output; !strings.Contains(said, "passed") {
		t.Errorf("the logpoint says: %s", said)
	}
}
