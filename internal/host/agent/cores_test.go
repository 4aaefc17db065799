package agent

import (
	"maps"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestEachCoresUseIsOfTheLatestSecond(t *testing.T) {
	before := map[int64]procfs.CPUStat{0: {User: 500, Idle: 7}, 2: {Idle: 900}}
	now := map[int64]procfs.CPUStat{0: {User: 500, Idle: 7.5, Iowait: 0.25, Nice: 0.25}, 2: {Idle: 900, User: 1, Steal: 1}, 3: {Idle: 5}}
	if got, want := [4]abi.Core(useOfCores(before, now)[:4]), [4]abi.Core{0: {Idle: 75, Nice: 25}, 2: {Stolen: 50}}; got != want {
		t.Errorf("the cores are %v, want %v", got, want)
	}
}

func TestOnlyAProcessThatStayedExactHasHeadroom(t *testing.T) {
	const busy, asleep, fallenBack, returned, born = 1, 2, 3, 4, 5
	var h headroom
	began := time.Now()
	h.update(began, map[format.ProcessID]time.Duration{busy: time.Second, asleep: time.Second, fallenBack: time.Second, returned: 0})
	h.update(began.Add(4*time.Second), map[format.ProcessID]time.Duration{busy: 4 * time.Second, asleep: time.Second, fallenBack: 0, returned: time.Minute, born: time.Second})
	if want := map[format.ProcessID]float64{busy: 0.25, asleep: 1}; !maps.Equal(h.left, want) {
		t.Errorf("the headroom is %v, want %v", h.left, want)
	}
}
