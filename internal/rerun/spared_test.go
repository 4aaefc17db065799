package rerun

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAFaultThatNamesASenderSparesItsUntaggedTraffic(t *testing.T) {
	for name, c := range map[string]struct {
		from   string
		flags  abi.Flags
		spared bool
	}{
		"a lost tag":                      {"client", abi.Unlinked, true},
		"an outside client":               {"client", 0, false},
		"a fault that names no sender":    {"", abi.Unlinked, false},
		"one that names the outside":      {"outside", abi.Unlinked, false},
		"one that names only its own end": {"server", abi.Unlinked, false},
	} {
		b := windowtest.New(t)
		client, server := b.Start("client", 1), b.Start("server", 1)
		change := b.Now
		b.Now += 60e6
		read := server.Add(abi.Record{Kind: abi.Read, Op: unix.SYS_READ, FD: 5, Flags: abi.Kept | c.flags, Result: 1, Data: []byte{1, 0, 0, 0, 'x'}})
		b.Now += 60e6
		for _, p := range []*windowtest.Process{client, server} {
			p.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		}
		w := b.Window()
		lives, err := baseline.Lives(w, change, b.Now)
		if err != nil {
			t.Fatal(err)
		}
		rule := abi.Rule{ID: 1, Kind: abi.Drop, From: abi.NameOf(c.from), To: abi.NameOf("server"), Until: b.Now}
		if err := findSpared(t.Context(), w, lives, []abi.Rule{rule}, b.Now); err != nil {
			t.Fatal(err)
		}
		if s := lives[1].Spared; (s != nil) != c.spared || s != nil && s.Seq != read.Seq {
			t.Errorf("%s: it spares %+v", name, s)
		}
	}
}
