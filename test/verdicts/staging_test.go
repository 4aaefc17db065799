package verdicts

import (
	"fmt"
	"os"
	"time"
)

// recordCalmly stages a situation, and returns a window of it that lasts for some time more. A host that holds a process
// up for most of a second may have undone the staging, and rightly gets no verdict. The situation is then staged again.
func (f *fleet) recordCalmly(more time.Duration, stage func(), flags ...string) (window string) {
	f.Helper()
	f.eventually("a recording has no long stall", func() bool {
		const clockMargin = 250 * time.Millisecond // the fleet's time may be behind the wall clock
		began := time.Now()
		time.Sleep(clockMargin)
		window = f.pull(fmt.Sprint("window-", began.UnixMilli()), began, f.amidTraffic(stage, more), flags...)
		return f.isCalm(window)
	})
	return window
}

// isCalm reports whether a window has no long stall.
func (f *fleet) isCalm(window string) bool {
	f.must(os.WriteFile(f.dir+"/nothing.yaml", []byte(`faults: [{kind: drop, to: "*", probability: 0}]`), 0o644))
	stalled := list[struct {
		MostStalled time.Duration `json:"most_stalled_ns"`
	}](f, "rerun", window, "--faults", "nothing.yaml", "-o", "unchanged")[0].MostStalled
	f.Logf("%s: a process stood still for %v of one second", window, stalled)
	return stalled < near
}

// amidTraffic stages a situation, and returns when its window is to end. The traffic is over by then: of a request
// that the end cuts short, a rerun may ask a store something that the window has no answer to.
func (f *fleet) amidTraffic(stage func(), more time.Duration) time.Time {
	if f.traffic == nil {
		stage()
		return time.Now().Add(more)
	}
	stop := f.background(f.traffic)
	stage()
	time.Sleep(more)
	stop()
	return time.Now().Add(near)
}
