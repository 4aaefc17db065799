package conformance

import (
	"strings"
	"testing"
	"time"
)

var remap = built(repriseTool, "remap", "programs/remap", "-level=exact")

// The file was open at the checkpoint, and only the rerun asks for its inode after that.
func TestAFileThatOnlyTheRerunMapsAgainShowsItsWrites(t *testing.T) {
	t.Parallel()
	path := remap.path(t)
	r := record(t, usual)
	r.start("remap", path)
	r.awaitLines("remap", 170)
	w := r.finish()
	must(t, r.processes["remap"].Process.Kill())

	d := rerun(t, w, w.Processes[0].Event(deliveries(t, w, "remap")[80].Seq), time.Second)
	if p := d.processes[0]; !strings.Contains(p.stdout, "mapped again\nwritten\n") {
		t.Errorf("it did not go on: %.300s", p.stderr)
	}
}
