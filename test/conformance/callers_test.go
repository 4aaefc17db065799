package conformance

import "testing"

func TestTwoCallersWhoseHandlersComputeGetTwoCores(t *testing.T) {
	skipIfOffloadIsForced(t, "the handlers then have their cores, and no reason to fall back")
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch, "--outgrow-after=200ms")
	r.env = append(r.env, "GOMAXPROCS=2")
	r.start("callers", stalls.shimmed.path(t), "callers")
	r.wait(0)
	r.hasAllOutput(r.finish(), "outgrew one core")
}

func TestBackgroundWorkThatWaitsForItselfStaysRecorded(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch, "--outgrow-after=1s")
	r.env = append(r.env, "GOMAXPROCS=2")
	r.start("background", stalls.shimmed.path(t), "background")
	r.wait(0)
	r.replaysOutput("background")
}
