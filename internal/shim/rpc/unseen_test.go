package rpc

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// An openHost never closes to a request.
type openHost struct{}

func (openHost) Forget(bool) (context.Context, func(time.Duration) bool) {
	return context.Background(), func(time.Duration) bool { return true }
}

func TestALateCancellationEndsWithItsFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const by, lasts, timeout = 4 * time.Second, 5 * time.Second, 3 * time.Second
		rule := abi.Rule{Kind: abi.Delay, By: by.Microseconds(), Until: lasts.Microseconds()}
		s := &Stream{socket: new(Socket), side: Server, host: openHost{}}
		began, came := time.Now(), make(chan time.Duration, 1)
		time.AfterFunc(timeout, func() { s.Behind(func() { came <- time.Since(began) }) })
		if err := s.hold(t.Context(), firing{7, faultmatch.Verdict(&rule, 0), time.Duration(faultmatch.Left(&rule, 0)) * time.Microsecond}, false); err != nil {
			t.Fatal(err)
		}
		if over := <-came - lasts; over > 500*time.Millisecond {
			t.Errorf("the handler heard of the cancellation %v after the fault had expired", over)
		}
		time.Sleep(2 * recheck) // for pollClears to end
	})
}

func TestCreditForHeldUploadsNeverOverflowsAWindow(t *testing.T) {
	for window, want := range map[int]int{1 << 20: 1 << 20, 1 << 30: 1 << 20, math.MaxInt32: 0} {
		s := new(Socket)
		s.serving.lentAll = true // or it would tell the port
		if credit := s.Lend(1<<20, window); credit != want {
			t.Errorf("a full window of %d bytes is lent %d, not %d", window, credit, want)
		}
	}
}
