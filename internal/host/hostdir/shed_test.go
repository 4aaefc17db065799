package hostdir_test

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/must"
)

func TestHostsOfOneFleetOnTheSameCoresAddUpTheirUsage(t *testing.T) {
	join := func(host string, fleet uint64, core int) *hostdir.UsageTable {
		d := must.Get(hostdir.Open(t.TempDir(), hostdir.Config{Name: host, Secret: fleet}))
		defer d.Close()
		var cores unix.CPUSet
		cores.Set(core)
		table := must.Get(d.OpenUsageTable(&cores))
		t.Cleanup(func() { _ = table.Close() }) // one is closed already
		return table
	}
	exchange := func(table *hostdir.UsageTable, own, want hostdir.Usage) {
		t.Helper()
		if got := must.Get(table.Exchange(own)); got != want {
			t.Errorf("the sum is %+v, want %+v", got, want)
		}
	}
	fleet, heavy := rand.Uint64(), hostdir.Usage{Recording: 2, Backlogged: true}
	exchange(join("other cores", fleet, 1), heavy, heavy)
	exchange(join("other fleet", fleet+1, 0), heavy, heavy)

	a, b, c := join("a", fleet, 0), join("b", fleet, 0), join("c", fleet, 0)
	exchange(a, hostdir.Usage{Recording: 0.25}, hostdir.Usage{Recording: 0.25})
	exchange(b, heavy, hostdir.Usage{Recording: 2.25, Backlogged: true})
	exchange(c, hostdir.Usage{Recording: 1}, hostdir.Usage{Recording: 3.25, Backlogged: true})
	exchange(b, hostdir.Usage{Recording: 0.5}, hostdir.Usage{Recording: 1.75})
	ok(t, c.Close())
	exchange(a, hostdir.Usage{}, hostdir.Usage{Recording: 0.5})
}
