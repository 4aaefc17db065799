package rpc

import (
	"testing"
	"testing/synctest"
	"time"
	_ "unsafe" // for linkname

	"reprise.dev/reprise/internal/shim/abi"
)

// The stock runtime lacks these.
//
//go:linkname neverCleared runtime.repriseCleared
func neverCleared() int64 { return 0 }

//go:linkname noGuess runtime.repriseGuess
func noGuess(abi.Guess) {}

//go:linkname plainGo runtime.repriseGoAside
func plainGo(f func()) { go f() }

//go:linkname noCarry runtime.repriseCarry
func noCarry(uintptr, bool) {}

//go:linkname neverExchanged runtime.repriseExchanged
func neverExchanged(uintptr) bool { return false }

func TestDelaysOfQueuedItemsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const by = 100 * time.Millisecond
		s, began := new(Stream), time.Now()
		take := func(again bool, want time.Duration) {
			t.Helper()
			if !again {
				s.Took(5)
			}
			if err := s.hold(t.Context(), firing{verdict: int64(by)}, again); err != nil || time.Since(began) != want {
				t.Errorf("it came after %v, and not %v: %v", time.Since(began), want, err)
			}
		}
		s.Arrived(10)
		time.AfterFunc(20*time.Millisecond, func() { s.Arrived(5) })
		take(false, by)
		take(false, by)
		take(false, by+20*time.Millisecond)
		take(true, 2*by+20*time.Millisecond)
	})
}

func TestClearingAFaultLetsALateCancellationGo(t *testing.T) {
	defer func() { cleared = runtimeCleared }()
	cleared = func() int64 { return 8 }
	synctest.Test(t, func(t *testing.T) {
		s, began, came := new(Stream), time.Now(), make(chan time.Time)
		s.behind.begin()
		s.Behind(func() { came <- time.Now() })
		s.endBehind(firing{event: 7}, time.Now(), time.Hour)
		if late := (<-came).Sub(began); late > recheck {
			t.Errorf("it came %v after its fault was cleared", late)
		}
	})
}
