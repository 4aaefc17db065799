package disk_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/pack/packtest"
	"reprise.dev/reprise/internal/store/roster"
)

// cutsOf returns a function that gives each cut's item, for a roster of some hosts.
func cutsOf(hosts int) func(cut int64) *api.Item {
	const began = 1_800_000_000_000_000
	var r roster.Roster
	for i := range int64(hosts) {
		name := fmt.Sprintf("node-%x", format.Sum(fmt.Append(nil, i)))[:20]
		r.Members = append(r.Members, roster.Member{Host: name, Since: began - i*7_777_777})
		r.Incarnations = append(r.Incarnations, roster.Incarnation{Host: name, ID: uint64(i) * 0x9e3779b97f4a7c15, Since: began - i*7_777_777})
	}
	text := r.Close(began).Encode()
	return func(cut int64) *api.Item {
		it := packtest.Item(api.TopicRosters, cut, 0)
		it.Label.Summary = bytes.Replace(text, fmt.Append(nil, began), fmt.Append(nil, began+cut*1_000_003), 1)
		return it
	}
}

func openIn(t *testing.T, dir string) *disk.Disk {
	return must.Get(disk.Open(vfs.Default, dir, slog.New(slog.DiscardHandler)))
}

func TestWhatACutStoresDoesNotGrowWithTheRoster(t *testing.T) {
	const cuts = 200
	for _, hosts := range []int{100, 2000} {
		dir, item := t.TempDir(), cutsOf(hosts)
		d := openIn(t, dir)
		must.Do(t, d.Put(item(0)))
		first := d.Bytes()
		var later []*api.Item
		for cut := range int64(cuts) {
			later = append(later, item(cut+1))
		}
		must.Do(t, d.Put(later...))
		each := (d.Bytes() - first) / cuts
		if t.Logf("a roster of %d hosts has %d bytes, and a cut stores %d", hosts, first, each); each > 400 {
			t.Error("that is too much")
		}
		_, open, err := d.Packs()
		must.Do(t, err)
		if residents := must.Get(d.Residents(open)); len(residents) != cuts+1 || residents[cuts].Label.Summary != nil {
			t.Errorf("a sweep would hold %d whole rosters in memory", len(residents))
		}
		must.Do(t, d.Close())
		must.Do(t, os.RemoveAll(filepath.Join(dir, "index")))
		d = openIn(t, dir)
		for _, want := range later {
			if got, err := d.Get(api.ID(want.Label.Id)); err != nil || !bytes.Equal(got.Label.Summary, want.Label.Summary) {
				t.Fatalf("cut %d is not read back: %v", want.Label.Time, err)
			}
		}
		must.Do(t, d.Close())
	}
}

func TestTheDeltasOfADamagedRosterAreWantedAndStoredAfresh(t *testing.T) {
	dir, item := t.TempDir(), cutsOf(100)
	d := openIn(t, dir)
	defer d.Close()
	must.Do(t, d.Put(item(1), item(2), item(3)))
	file := must.Get(os.OpenFile(must.Get(filepath.Glob(filepath.Join(dir, "packs", "*.pack")))[0], os.O_WRONLY, 0))
	defer file.Close()
	must.Get(file.WriteAt([]byte("damage"), 1000))
	listed := func() int {
		return len(must.Get(d.List(&api.ListRequest{Topic: api.TopicRosters, To: math.MaxInt64})).Labels)
	}
	if n, wanted := listed(), must.Get(d.Wanted(10)); n != 0 || len(wanted) != 3 {
		t.Fatalf("%d are listed, and %d are wanted", n, len(wanted))
	}
	if must.Do(t, d.Put(item(3), item(2), item(1))); listed() != 3 {
		t.Error("they cannot be read once they are repaired")
	}
}
