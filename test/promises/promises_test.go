package promises

import (
	"testing"
	"time"
)

// No fault here loses an event, so each may cost time, but not one instant of the recording.
func TestStorm(t *testing.T) {
	f := up(t, recorded, nil)
	c, w := f.load(recorded), f.watch()
	storm{fleet: f, client: c}.blow()
	f.auditAll(f.awaitWhole(), w, c)
}

// Hosts lose their memory and their disks, small rings overflow, and the slow are fenced. Much is
// lost, and none of it may be passed off as sealed.
func TestHarshStorm(t *testing.T) {
	f := up(t, recorded, object{"ring_size": "2MiB", "fence_after": "5s"})
	c, w := f.load(recorded), f.watchPartial(f.watch())
	time.Sleep(epoch)
	storm{fleet: f, client: c, harsh: true}.blow()
	f.auditAll(f.awaitSealing(), w, c)
}
