package baseline

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestOnlyALongTimeInAssemblyIsAGuess(t *testing.T) {
	const until = 1_000_000
	for _, c := range []struct {
		slices        int64
		listed, guess bool
	}{{8, false, false}, {20, true, false}, {100, true, true}} {
		var tempo Tempo
		for i := range c.slices {
			tempo.step(i*SliceTime, &abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: 1, Time: (i + 1) * SliceTime}, until)
		}
		if listed, guess := tempo.InAssembly(0, until), tempo.LongInAssembly(0, until); listed != c.listed || guess != c.guess {
			t.Errorf("%d slices of one check: listed is %v, and a guess %v", c.slices, listed, guess)
		}
	}
}
