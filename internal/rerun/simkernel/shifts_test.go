package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Both runs make "v2". Another process looks at a link to it.
func TestALinkToANameThatTheRerunMakesAtAnotherTimeIsAssumed(t *testing.T) {
	stat, mkdir := onPath(unix.SYS_NEWFSTATAT, toStat, "next"), onPath(unix.SYS_MKDIRAT, toChange, "v2")
	misses := func(l fileLog) { l.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)}) }
	for _, c := range []struct {
		name         string
		looks        func(fileLog)
		made, looked int64 // in the rerun, from about when the live run made it
		assumed      bool
	}{
		{"found before it is made", func(l fileLog) { l.finds(0) }, 50 * ms, 0, true},
		{"found after", func(l fileLog) { l.finds(0) }, 50 * ms, 60 * ms, false},
		{"too old to be that", func(l fileLog) { l.finds(aDay) }, 50 * ms, 0, false},
		{"missed after it is made", misses, -50 * ms, -40 * ms, true},
		{"missed before", misses, -50 * ms, -60 * ms, false},
	} {
		w, maker, looker, now := neighbours(t, func(l fileLog) { l.change(mkdir) }, c.looks)
		maker.model(now+c.made, mkdir)
		if looker.model(now+c.looked, stat); w.assumes(mayBeShifted) != c.assumed {
			t.Errorf("%s: the rerun assumes %v", c.name, w.outcome.Assumed)
		}
	}
}
