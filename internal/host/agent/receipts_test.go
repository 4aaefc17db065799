package agent

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/threshold"
)

func TestALargeClusterPassesOnFewChangesOfFlowsAndEveryOtherChange(t *testing.T) {
	for hosts, want := range map[int]int{threshold.Of.SmallCluster: 60, 40: 6, 1000: 3} {
		synctest.Test(t, func(t *testing.T) {
			p, passedOn, latest := newReceiptPoster("h"), 0, map[string]fault.Receipt{}
			post := func(r fault.Receipt) {
				for _, n := range p.next(r, hosts, 1) {
					var posted fault.Receipt
					must.Do(t, json.Unmarshal(n.Value, &posted))
					latest[n.Key] = posted
					if n.Key == board.Receipts+"h" {
						passedOn++
					}
				}
			}
			var r fault.Receipt
			for second := range 60 {
				r.Flows = []fault.Flow{{Name: fmt.Sprint(second)}}
				post(r)
				read := latest[board.Receipts+"h"]
				if read.StaleFlows {
					read = latest[board.Flows+"h"]
				}
				if !reflect.DeepEqual(read.Flows, r.Flows) {
					t.Fatalf("among %d hosts, a command would read %v and not %v", hosts, read.Flows, r.Flows)
				}
				time.Sleep(time.Second)
			}
			if passedOn != want {
				t.Errorf("among %d hosts, %d receipts were passed on in a minute, want %d", hosts, passedOn, want)
			}
			for r.Cleared = 1; r.Cleared <= 2; r.Cleared++ {
				post(r)
				if latest[board.Receipts+"h"].Cleared != r.Cleared {
					t.Errorf("among %d hosts, a clearing was not confirmed at once", hosts)
				}
			}
		})
	}
}
