package conformance

import (
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestStateAndDebugStopAtTheTouchOfAMappedPage(t *testing.T) {
	t.Parallel()
	path := borrowed.shimmed.path(t)
	r := record(t, pace{length: time.Hour, epoch: endless})
	client := r.serve(path, "roster")
	client.ask("first")
	client.ask("second")
	must(t, client.conn.Close())
	r.wait(0)
	w := r.finish()

	p := process(w, "roster")
	var last uint64
	for c := w.Records(p.Segments[len(p.Segments)-1]); c.Next(); {
		if c.Record.Op == abi.OpPages {
			last = c.Record.Seq
		}
	}
	at := p.Event(last).String()
	reprise(t, "state", w.Dir(), at, "--print", "string(main.rosterPages[8192:8197])").expect(t, 0, `"first"`, "main.roster")
	reprise(t, "state", w.Dir(), at, "--print", "main.rosterPages[4096]").expect(t, 1, "untouched page")
	debug := command(t, repriseTool.path(t), "debug", w.Dir(), at)
	debug.Env = []string{"HOME=" + t.TempDir()}
	debug.Stdin = strings.NewReader("print string(main.rosterPages[8192:8197])\ncontinue\nexit\n")
	run(t, debug).expect(t, 0, `"first"`)
}
