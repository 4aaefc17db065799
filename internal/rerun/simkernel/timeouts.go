package simkernel

import (
	"time"

	"reprise.dev/reprise/internal/rerun/httpwire"
)

// withRecordedTimeouts returns the recorded write in the place of the next one to an unmodelled gRPC server, if only the
// model's error in a call's timeout tells them apart. Otherwise it returns b.
func (t *talk) withRecordedTimeouts(b []byte) []byte {
	if t.with == nil || t.with.proxy != nil || t.script.FreeFrom == 0 || t.script.Life == nil || t.frames != nil && t.frames.Broken() {
		return b
	}
	alike := func(n int, b []byte) (recorded []byte, same bool) {
		if write := t.recordedWrite(n); write != nil {
			recorded = t.script.Life.Said[write.Seq]
		}
		if b == nil { // it was made in step
			b = recorded
		}
		return recorded, t.frames.Alike(recorded, b, time.Duration(t.socket.owner.world.Tolerance)*time.Microsecond)
	}
	if t.frames == nil {
		t.frames = httpwire.NewComparison()
		for n := range t.said {
			alike(n+1, nil)
		}
	}
	if recorded, same := alike(t.said+1, b); same {
		return recorded
	}
	return b
}
