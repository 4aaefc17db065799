package live

import (
	"runtime"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/shim/kernel"
)

func TestAFilterWaitsForCallsOutsideATurnAndBarsNewOnes(t *testing.T) {
	var a asides
	var ended atomic.Bool
	aside, waited := a.beginAside(), make(chan bool)
	go func() {
		a.exclude()
		waited <- ended.Load()
	}()
	for kernel.Load(&a.barred) == 0 {
		runtime.Gosched()
	}
	if a.beginAside() != nil {
		t.Fatal("a call could begin while a filter was waiting")
	}
	ended.Store(true)
	endAside(aside)
	if !<-waited {
		t.Error("the filter did not wait for the call")
	}
}
