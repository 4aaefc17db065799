package format

import (
	"errors"
	"runtime"
	"testing"
)

func TestASmallSummaryTakesLittleMemory(t *testing.T) {
	for _, runs := range []int{100_000, 1_000_000} {
		s := &Summary{Host: "web-17", Reports: []Report{{Runs: make([]Run, runs)}}}
		var c coder
		c.summary(s)
		bomb := compress([]byte{Version1, summaryLetter}, c.b)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ParseSummary(bomb)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrMalformed) || allocated > 2*maxDecoded {
			t.Errorf("%d runs in %d bytes took %d MB, with the error %v", runs, len(bomb), allocated>>20, err)
		}
	}
}

func TestASummaryThatCompressesWellCanBeRead(t *testing.T) {
	s, err := ParseSummary((&Summary{Reports: []Report{{Runs: make([]Run, 100_000)}}}).Encode())
	if err != nil || len(s.Reports[0].Runs) != 100_000 {
		t.Fatal(err)
	}
}
