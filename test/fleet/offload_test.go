package fleet

import (
	"fmt"
	"testing"
	"time"
)

func TestTheMonitorKeepsABinaryWithADataRaceSerial(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`{
		checkpoint_every: 2s, offload: true, outgrow_after: 0s,
		clusters: [{name: us, recorders: 1}], hosts: [{name: us-1, cluster: us}],
		processes: [{name: racer, host: us-1, command: [%q, -for, 1h, servedrace], env: {GOMAXPROCS: "3"}}]}`, f.build("../conformance/programs", "plain")))
	f.awaitMetric("racer", `process_offloaded_seconds_total\{process="racer"\} (0\.|[1-9])`)
	f.background(program("reprise"), "monitor", "--config", f.path("fleet/config.yaml"), "--metrics", loopback()+".1:7403", "--every", "1s")
	f.eventually("the binary is ordered to stay serial", func() bool {
		orders := list[struct{ Mode, Binary string }](f, f.ok("mode"))
		if len(orders) != 1 || orders[0].Mode != "serial" {
			return false
		}
		f.ok("mode", "set", "serial", "--binary", orders[0].Binary) // this returns once the process has the order
		return true
	})
	f.ok("mode", "set", "auto")

	// The segment in which the order came may still diverge, and the one after its end may not.
	ordered := time.Now().Add(blur)
	var checkpoints []struct{ Time time.Time }
	f.eventually("it has taken two more checkpoints", func() bool {
		time.Sleep(time.Second + blur)
		checkpoints = list[struct{ Time time.Time }](f, f.ok("events", f.pull(since(ordered)).path, "--kind", "checkpoint"))
		return len(checkpoints) >= 2 && checkpoints[len(checkpoints)-2].Time.After(ordered)
	})
	f.ok("replay", f.pull(since(checkpoints[len(checkpoints)-1].Time)).path)
}
