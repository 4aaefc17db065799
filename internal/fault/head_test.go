package fault_test

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

func TestACallsHeadAndItsRequestCountAsOneMessage(t *testing.T) {
	head := faultmatch.FormOf(&abi.Record{Op: abi.OpDeliver, Stream: abi.HeadPlace}, false)
	request := faultmatch.FormOf(&abi.Record{Op: abi.OpDeliver, Flags: abi.AfterHead}, false)
	for kind, want := range map[abi.FaultKind]int{abi.Delay: 2, abi.Drop: 3, abi.Error: 3, abi.Duplicate: 3, abi.Reset: 3} {
		var judge faultmatch.Judge
		judge.Load([]abi.Rule{{ID: 1, Kind: kind, Until: 1, Nth: 2, Odds: abi.Certain}})
		for i, form := range []faultmatch.Form{head, request, head, request, head, request} {
			if fired := judge.Arrival(0, form, new(faultmatch.Party), nil) != nil; fired != (i == want) {
				t.Errorf("a fault of kind %d on the second call: at question %d, fired is %v", kind, i, fired)
			}
		}
	}
}
