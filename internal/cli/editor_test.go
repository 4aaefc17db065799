package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
)

// An editor is a DAP client of `reprise debug`.
type editor struct {
	*testing.T
	conn    net.Conn
	replies *bufio.Reader
}

// attachAt stops a window's process where it prints a text.
func attachAt(t *testing.T, w, text string) *editor {
	cmd := replaytest.Relay(t).Command("debug", w, commandLoop(t, "", "find", w, text)[0].ID, "--listen", "127.0.0.1:0", "--json")
	out := must.Get(cmd.StdoutPipe())
	must.Do(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	var server struct{ Address string }
	must.Do(t, json.NewDecoder(out).Decode(&server))
	conn := must.Get(net.Dial("tcp", server.Address))
	t.Cleanup(func() { conn.Close() })
	e := &editor{t, conn, bufio.NewReader(conn)}
	askEditor[*dap.InitializeResponse](e, "initialize", `{"adapterID":"go","pathFormat":"path","linesStartAt1":true,"columnsStartAt1":true}`)
	askEditor[*dap.AttachResponse](e, "attach", `{"mode":"remote","stopOnEntry":true}`)
	askEditor[*dap.ConfigurationDoneResponse](e, "configurationDone", `{}`)
	return e
}

// askEditor sends a request, and returns the next message of some type.
func askEditor[T dap.Message](e *editor, command, arguments string, values ...any) T {
	must.Do(e, dap.WriteBaseMessage(e.conn, fmt.Appendf(nil, `{"seq":1,"type":"request","command":%q,"arguments":%s}`, command, fmt.Sprintf(arguments, values...))))
	for {
		switch message := must.Get(dap.ReadProtocolMessage(e.replies)).(type) {
		case T:
			return message
		case *dap.TerminatedEvent:
			e.Fatalf("the process ended after %s", command)
		case *dap.ErrorResponse:
			e.Fatalf("%s failed: %+v", command, message.Body.Error)
		}
	}
}

func TestDebugShowsNoPartlyDeadStructAtAStopOrToAnEditor(t *testing.T) {
	const hidden = "only some parts"
	w := recordSplit(t)
	commands := "break after fmt.Fprintln\non after print runtime.frame(2).h\non after print runtime.frame(2).h.confirmed\ncontinue"
	if said := debugAt(t, w, commandLoop(t, "", "find", w, "look")[0].ID, commands); strings.Count(said, hidden) != 2 {
		t.Errorf("of a hold that was confirmed, debug says: %s", said)
	}

	e := attachAt(t, w, "look")
	frames := askEditor[*dap.StackTraceResponse](e, "stackTrace", `{"threadId":1,"startFrame":1}`).Body.StackFrames
	book := frames[slices.IndexFunc(frames, func(f dap.StackFrame) bool { return f.Name == "main.book" })].Id
	locals := askEditor[*dap.ScopesResponse](e, "scopes", `{"frameId":%d}`, book).Body.Scopes[0].VariablesReference
	values := map[string]string{}
	for _, v := range askEditor[*dap.VariablesResponse](e, "variables", `{"variablesReference":%d}`, locals).Body.Variables {
		values[v.Name] = v.Value
	}
	for _, expression := range []string{"h.confirmed", "len(note)"} {
		values[expression] = askEditor[*dap.EvaluateResponse](e, "evaluate", `{"expression":%q,"frameId":%d}`, expression, book).Body.Result
	}
	for name, want := range map[string]string{"h": hidden, "h.confirmed": hidden, "note": `"whole"`, "len(note)": "5"} {
		if !strings.Contains(values[name], want) {
			t.Errorf("an editor is told that %s is %s", name, values[name])
		}
	}
}
