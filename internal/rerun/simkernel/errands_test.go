package simkernel

import (
	"slices"
	"testing"
)

// A process that leaves its log and then writes to a scratch copy does both at one time, and at one event.
func TestErrandsOfOneEventAreDoneInTheirOrder(t *testing.T) {
	w, ps := changed(lifeOf("client", "a"))
	var done []int
	for i := range 9 {
		ps[0].deferredOp(0, func() { done = append(done, i) })
	}
	w.collect(ps[0])
	w.assumes("") // this runs them
	if len(done) != 9 || !slices.IsSorted(done) {
		t.Errorf("their order is %v", done)
	}
}
