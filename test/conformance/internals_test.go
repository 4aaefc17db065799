package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestOnAllCoresTheRuntimeDropsWhatOnlyAReplayNeeds(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "internals")
	build := exec.CommandContext(t.Context(), repriseTool.path(t), "build", "-level=exact", "-o", path, "-ldflags=-checklinkname=0", ".")
	build.Dir, build.Env = "testdata/internals", append(os.Environ(), "CGO_ENABLED=0", "GOTOOLCHAIN="+*goRelease)
	run(t, build).expect(t, 0)

	r := record(t, usual, "--outgrow-after=-50ms")
	got := probe{name: "internals", env: "GOMAXPROCS=4"}.run(t, r.env, path, func() bool { return true })
	const want = `one core: own stream true oblet 8192
all cores: own stream false oblet 131072
a write to a mapped file is made 1 times, and seen true
`
	if got != want {
		t.Errorf("it printed\n%s", got)
	}
	r.finish()
}
