package conformance

import (
	"testing"

	"reprise.dev/reprise/test/needs"
)

func TestALibraryOnlyBuildLoadsAPlugin(t *testing.T) {
	t.Parallel()
	needs.Programs(t)
	program := built(repriseTool, "plugins", "programs/plugins", "CGO_ENABLED=1").path(t)
	plugin := built(repriseTool, "tariff.so", "programs/plugins/tariff", "CGO_ENABLED=1", "-buildmode=plugin").path(t)
	run(t, command(t, program, plugin)).expect(t, 0, "seven cents")

	r := record(t, pace{epoch: endless})
	r.startCommand("plugins", command(t, program, plugin))
	r.wait(0)
	reprise(t, "find", r.finish().Dir(), "seven cents", "--json").expect(t, 0, "GET /quote", `"kind":"output"`)
}
