package cli

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// Only a write to a process's own stdout raises SIGPIPE in Go, so the command runs in a child.
func TestMCPDeletesItsFolderWhenItsClientStopsReading(t *testing.T) {
	const folder = "REPRISE_TEST_MCP_FOLDER"
	if dir := os.Getenv(folder); dir != "" {
		t.Setenv("TMPDIR", dir)
		Main([]string{"mcp"}, os.Stdout, io.Discard)
		return
	}
	dir, child := t.TempDir(), exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), folder+"="+dir, "REPRISE_SERVER=", "REPRISE_CONFIG=")
	in, out := must.Get(child.StdinPipe()), must.Get(child.StdoutPipe())
	must.Do(t, child.Start())
	const ping = `{"jsonrpc": "2.0", "id": 1, "method": "ping"}` + "\n"
	must.Get(io.WriteString(in, ping))
	must.Get(out.Read(make([]byte, 1<<10)))
	if len(must.Get(os.ReadDir(dir))) == 0 {
		t.Fatal("it has made no folder")
	}
	must.Do(t, out.Close())
	must.Get(io.WriteString(in, ping))
	_ = child.Wait() // it cannot print its own outcome
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("it leaves %v", left)
	}
}
