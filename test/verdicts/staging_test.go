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
	f.must(os.WriteFile(f.dir+"/nothing.yaml", []byte(`faults: [{kind: drop, to: "*", probability: 0}]`), 0o644))
	f.eventually("a recording has no long stall", func() bool {
		began := time.Now()
		stage()
		window = f.pull(fmt.Sprint("window-", began.UnixMilli()), began, time.Now().Add(more), flags...)
		stalled := list[struct {
			MostStalled time.Duration `json:"most_stalled_ns"`
		}](f, "rerun", window, "--faults", "nothing.yaml", "-o", "unchanged")[0].MostStalled
		f.Logf("%s: a process stood still for %v of one second", window, stalled)
		return stalled < near
	})
	return window
}
