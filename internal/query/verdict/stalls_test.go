package verdict

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// The story's first request is 100 ms late. Its second, and another story's, are on time.
func TestAStallInTheStorysOwnWorkIsAGuessOnceThatHasMoved(t *testing.T) {
	request := func(at int64, fd int32, text string) []entry {
		return []entry{{at, abi.Deliver, fd, text}, {at + 300, abi.Send, fd, text}}
	}
	later := append(request(1000, 6, "POST /pay?id=SHP-1"), request(2000, 7, "POST /pay?id=SHP-2")...)
	for stallsAt, isGuess := range map[int64]bool{10: true, 1000: false, 2000: false} {
		e := delayed(t, "SHP-1", append(request(10, 5, "POST /order?id=SHP-1"), later...), append(request(110, 5, "POST /order?id=SHP-1"), later...))
		desk, from := e.recorded.in.Processes[0], e.change.At+(stallsAt-10)*1000
		left := simkernel.Departure{Process: desk.Name, Life: desk.ID, Time: window.Time(e.change.At)}
		e.report.Standstills = []simkernel.Standstill{{Stall: baseline.Stall{From: from, To: from + 290_000}, Departure: left}}
		if o, err := e.objection(Absent); err != nil || (o != nil) != isGuess || o != nil && !strings.Contains(o.why, "stood still") {
			t.Errorf("with a stall at %d ms, the objection is %v, %v", stallsAt, o, err)
		}
	}
}
