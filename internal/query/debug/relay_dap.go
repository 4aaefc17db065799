package debug

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-delve/delve/service/api"
	"github.com/google/go-dap"
)

// A dapRelay passes on DAP, without the values that a checker rejects. DAP's answers have no locations, so it
// follows which frame each is about.
type dapRelay struct {
	checker
	requests sync.Map              // of dapArguments, by sequence number
	frames   map[int]api.EvalScope // by id
	locals   map[int]api.EvalScope // by the reference of a frame's local variables
}

type dapArguments struct {
	ThreadID                                int64
	StartFrame, FrameID, VariablesReference int
	Expression                              string

	refused []int // the places of the breakpoints that were kept from the server
}

func (r *dapRelay) forward(server io.Writer, client io.Reader) error {
	for requests := bufio.NewReader(client); ; {
		text, err := dap.ReadBaseMessage(requests)
		if err != nil {
			return err
		}
		var request struct {
			Seq       int
			Command   string
			Arguments dapArguments
		}
		_ = json.Unmarshal(text, &request) // the server reports a bad one
		if request.Command == "setBreakpoints" {
			if text, request.Arguments.refused, err = withoutLogpoints(text); err != nil {
				return err
			}
		}
		r.requests.Store(request.Seq, request.Arguments)
		if err := dap.WriteBaseMessage(server, text); err != nil {
			return err
		}
	}
}

func (r *dapRelay) answer(client io.Writer, server io.Reader) error {
	for replies := bufio.NewReader(server); ; {
		text, err := readDAP(replies)
		if err != nil {
			return err
		}
		message, err := dap.DecodeProtocolMessage(text)
		if err != nil {
			message = nil // one of an unknown kind is passed on as it is
		}
		if _, ok := message.(*dap.StoppedEvent); ok { // the server numbers them afresh
			clear(r.frames)
			clear(r.locals)
		}
		if response, ok := message.(dap.ResponseMessage); ok {
			if text, err = json.Marshal(r.check(response)); err != nil {
				return err
			}
		}
		if err := dap.WriteBaseMessage(client, text); err != nil {
			return err
		}
	}
}

// readDAP is dap.ReadBaseMessage without its limit of 4 MiB, which a list of goroutines can pass.
func readDAP(from *bufio.Reader) ([]byte, error) {
	header, err := textproto.NewReader(from).ReadMIMEHeader()
	if err != nil {
		return nil, err
	}
	size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 32)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(from, size))
}

func (r *dapRelay) check(response dap.ResponseMessage) dap.ResponseMessage {
	request, _ := r.requests.LoadAndDelete(response.GetResponse().RequestSeq)
	asked, _ := request.(dapArguments)
	switch response := response.(type) {
	case *dap.StackTraceResponse:
		for i, frame := range response.Body.StackFrames {
			r.frames[frame.Id] = api.EvalScope{GoroutineID: asked.ThreadID, Frame: max(asked.StartFrame, 0) + i}
		}
	case *dap.SetBreakpointsResponse:
		response.Body.Breakpoints = withRefusals(response.Body.Breakpoints, asked.refused)
	case *dap.ScopesResponse:
		for _, scope := range response.Body.Scopes {
			if strings.HasPrefix(scope.Name, "Locals") {
				r.locals[scope.VariablesReference] = r.frames[asked.FrameID]
			}
		}
	case *dap.VariablesResponse:
		if scope, ok := r.locals[asked.VariablesReference]; ok {
			r.hideLocals(scope, response.Body.Variables)
		}
	case *dap.EvaluateResponse:
		scope, ok := r.frames[asked.FrameID]
		if !ok {
			scope.GoroutineID = -1 // the current one
		}
		if err := r.checkExpression(scope, asked.Expression); err != nil {
			response.Body = dap.EvaluateResponseBody{Result: err.Error()}
		}
	}
	return response
}

func (r *dapRelay) hideLocals(scope api.EvalScope, shown []dap.Variable) {
	arguments, argumentsErr := r.client.ListFunctionArgs(scope, api.LoadConfig{})
	locals, localsErr := r.client.ListLocalVariables(scope, api.LoadConfig{})
	partial := slices.DeleteFunc(slices.Concat(arguments, locals), func(v api.Variable) bool { return r.isWhole(v.LocationExpr, v.Type) })
	for i, v := range shown {
		isIt := func(p api.Variable) bool { return p.Name == strings.Trim(v.Name, "()") } // a shadowed one is in brackets
		if err := cmp.Or(argumentsErr, localsErr); err != nil {
			shown[i] = dap.Variable{Name: v.Name, Type: v.Type, Value: "unreadable <" + err.Error() + ">"}
		} else if slices.ContainsFunc(partial, isIt) {
			shown[i] = dap.Variable{Name: v.Name, Type: v.Type, Value: "unreadable <" + partlyKnown + ">"}
		}
	}
}
