package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAFaultThatMaySpareAnUnnamedSenderIsAGuess(t *testing.T) {
	for name, c := range map[string]struct {
		from  string
		flags abi.Flags
		guess bool
	}{
		"its tag was lost":       {"b", abi.Unlinked, true},
		"it came from outside":   {"b", 0, false},
		"any sender is hit":      {"", abi.Unlinked, false},
		"no such process exists": {"c", abi.Unlinked, false},
	} {
		b := windowtest.New(t)
		a := b.Start("a", 1)
		b.Start("b", 1)
		change := a.Add(abi.Record{Kind: abi.Timer})
		a.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_RECVFROM, Flags: abi.Kept | c.flags, FD: 5, Result: 1, Data: []byte{1, 0, 0, 0, 'x'}})
		logs := b.Window()
		w, ps := changed(must.Get(baseline.Lives(logs, change.Time, b.Now))...)
		w.DoubtUnnamed([]abi.Rule{{Kind: abi.Drop, From: abi.NameOf(c.from), To: abi.NameOf("a"), Start: change.Time, Until: never}}, logs)
		if ps[0].hasGuess("may have spared") != c.guess {
			t.Errorf("%s: the guess is not %v", name, c.guess)
		}
	}
}
