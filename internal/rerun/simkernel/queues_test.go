package simkernel

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestOnlyAnAlternativeRunQueuesWhatAProxyWasNeverSeenToPassAtOnce(t *testing.T) {
	for alternative, want := range map[bool][]int64{false: {10, 11, 12, 13}, true: {10, 0, 30, 40}} {
		w, ps := changed(lifeOf("a", "h"))
		w.Alternative = alternative
		q, client := &queue{shown: 1}, &talk{socket: &socket{owner: ps[0]}, with: new(outsider)}
		tickets, passed := make([]ticket, 4), make([]int64, 4)
		for i := range tickets {
			q.admit(&tickets[i], client, &abi.Record{Time: int64(10 + i)}, func(now int64) { passed[i] = now })
			if listed := ps[0].varies && len(ps[0].doubts) == 1; listed != (i > 0) {
				t.Errorf("with %d requests, that a control is asked for is %v", i+1, listed)
			}
		}
		tickets[1].release(20) // its client gives up
		tickets[0].release(30)
		tickets[0].release(35)
		tickets[2].release(40)
		if !slices.Equal(passed, want) {
			t.Errorf("if alternative is %v, they are passed on at %v", alternative, passed)
		}
	}
}
