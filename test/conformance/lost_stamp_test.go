package conformance

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAFullRingTellsTheLatestStampThatItLost(t *testing.T) {
	t.Parallel()
	p := named("blocking")
	p.from.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch}, "--ring-size", strconv.Itoa(abi.MinRingSize))
	p.launch(r.stage, "")
	r.awaitLines(p.name, 1)
	must(t, r.recorder.Process.Signal(syscall.SIGSTOP))
	service := r.processes[p.name].Process
	r.waitUntil("the ring tells of a stamp after the first that was lost", func() bool {
		ring := r.ringOf(service.Pid)
		return ring != nil && ring.LostSince != 0 && ring.LostLatest > ring.LostSince
	})
	must(t, service.Signal(syscall.SIGKILL))
	r.wait(-int(syscall.SIGKILL))
	must(t, r.recorder.Process.Signal(syscall.SIGCONT))
	reprise(t, "replay", r.finish().Dir()).expect(t, 3, "the ring overflowed")
}
