package debug

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/google/go-dap"
)

// Delve fills the dead parts of a struct with zeros. It formats a logpoint's values itself, and has resumed the process
// before the relay sees them, so no checker can reject those. A logpoint that prints a value is therefore refused.

const logpointRefusal = "a logpoint cannot print values in a replay, since it could show parts that the compiler has dropped; stop at a breakpoint instead"

// withoutLogpoints takes those that print values out of a setBreakpoints request, and returns the places that they had.
func withoutLogpoints(text []byte) (rest []byte, refused []int, err error) {
	var request dap.SetBreakpointsRequest
	_ = json.Unmarshal(text, &request) // the server reports a bad one
	var kept []dap.SourceBreakpoint
	for i, b := range request.Arguments.Breakpoints {
		if strings.Contains(b.LogMessage, "{") {
			refused = append(refused, i)
		} else {
			kept = append(kept, b)
		}
	}
	if len(refused) == 0 {
		return text, nil, nil
	}
	request.Arguments.Breakpoints, request.Arguments.Lines = kept, nil
	rest, err = json.Marshal(request)
	return rest, refused, err
}

// withRefusals answers for the logpoints too, in their places.
func withRefusals(answers []dap.Breakpoint, refused []int) []dap.Breakpoint {
	for _, i := range refused {
		answers = slices.Insert(answers, min(i, len(answers)), dap.Breakpoint{Message: logpointRefusal})
	}
	return answers
}
