package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/store/pack/packtest"
)

func open(t testing.TB, fsys vfs.FS, path string) *Disk {
	t.Helper()
	d, err := Open(fsys, path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func store(t testing.TB, d *Disk, items ...*api.Item) {
	t.Helper()
	if err := d.Put(items...); err != nil {
		t.Fatal(err)
	}
}

func shut(t testing.TB, d *Disk) {
	t.Helper()
	if err := d.Close(); err != nil {
		t.Fatal(err)
	}
}

func holds(d *Disk, it *api.Item) error {
	got, err := d.Get(api.ID(it.Label.Id))
	if err == nil && !bytes.Equal(got.Body, it.Body) {
		return errors.New("it came back changed")
	}
	return err
}

// The power fails while several writers are in the middle of commits, three times over, and
// keeps some random part of what was not synced.
func TestPowerFailureLosesNothingAcknowledged(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		memory := vfs.NewCrashableMem()
		var saved []*api.Item
		identity := ""
		for range 3 {
			var mu sync.Mutex
			var acknowledged []*api.Item
			var after *vfs.MemFS
			var countdown atomic.Int64
			fail := sync.OnceFunc(func() {
				mu.Lock()
				defer mu.Unlock()
				saved = append(saved, acknowledged...)
				after = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rng})
			})
			d := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if countdown.Add(-1) == 0 {
					fail()
				}
				return nil
			})), "/data/disk")
			if identity != "" && d.ID() != identity {
				t.Fatalf("seed %d: the disk changed its identity", seed)
			}
			identity = d.ID()
			for _, it := range saved {
				if err := holds(d, it); err != nil {
					t.Fatalf("seed %d: an acknowledged item was lost: %v", seed, err)
				}
			}

			countdown.Store(1 + rng.Int64N(150))
			var writers sync.WaitGroup
			for range 4 {
				writers.Go(func() {
					for range 15 {
						it := packtest.Item("t", 0, rand.IntN(20_000))
						if err := d.Put(it); err != nil {
							t.Error(err)
						}
						mu.Lock()
						acknowledged = append(acknowledged, it)
						mu.Unlock()
					}
				})
			}
			writers.Wait()
			fail()
			shut(t, d)
			memory = after
		}
	}
}

// A recorder that is killed leaves bytes in the kernel's cache. The next must not vouch for them
// until they are on the disk.
func TestWhatAKilledWriterLeftIsSyncedBeforeItCounts(t *testing.T) {
	memory := vfs.NewCrashableMem()
	it := packtest.Item("t", 0, 100)
	must.Get(must.Get(pack.Open(memory, "/disk/packs")).Append(it))
	d := open(t, memory, "/disk")
	defer shut(t, d)
	if err := holds(d, it); err != nil {
		t.Fatal(err)
	}
	after := open(t, memory.CrashClone(vfs.CrashCloneCfg{}), "/disk")
	defer shut(t, after)
	if err := holds(after, it); err != nil {
		t.Fatalf("the item was vouched for, and then lost: %v", err)
	}
}

func TestAFailedSyncTakesTheDiskOutAndAFailedWriteDoesNot(t *testing.T) {
	var failing atomic.Value
	failing.Store(errorfs.OpKind(-1))
	d := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == failing.Load() && filepath.Ext(op.Path) == ".pack" {
			return errorfs.ErrInjected
		}
		return nil
	})), "/disk")
	defer d.Close()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		store(t, d, packtest.Item("", 0, 10))
		failing.Store(kind)
		it := packtest.Item("", 0, 10)
		if d.Put(it) == nil || must.Get(d.Has(api.ID(it.Label.Id))) {
			t.Fatalf("an item was taken though %v failed", kind)
		}
		failing.Store(errorfs.OpKind(-1))
	}
	if err := d.Put(packtest.Item("", 0, 10)); !errors.Is(err, pack.ErrSync) || d.Err() == nil {
		t.Fatalf("after a failed sync: %v", err)
	}
}

// A fillingFS has as many MiB free as a test says.
type fillingFS struct {
	vfs.FS
	free uint64
}

func (f *fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.free << 20, TotalBytes: 1 << 40}, nil
}

func TestAFullDiskStillTakesWhatWouldEmptyIt(t *testing.T) {
	fsys := &fillingFS{vfs.NewMem(), 200}
	d := open(t, fsys, "/disk")
	if plain, vital := d.Put(packtest.Item("", 0, 1)), d.PutVital(packtest.Item("", 0, 1)); !errors.Is(plain, ErrFull) || vital != nil {
		t.Errorf("a plain item: %v; a vital one: %v", plain, vital)
	}
	shut(t, d)
	fsys.free = 0
	d = must.Get(Open(fsys, "/disk", slog.New(slog.DiscardHandler)))
	if vital, dropped := d.PutVital(packtest.Item("", 0, 2)), d.Drop(1, nil); !errors.Is(vital, ErrFull) || !errors.Is(dropped, ErrFull) {
		t.Errorf("once it is opened with no room at all, a vital item gets %v, and a drop %v", vital, dropped)
	}
	must.Do(t, d.Close())
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	for _, keepIndex := range []bool{true, false} {
		dir := t.TempDir()
		d := open(t, vfs.Default, dir)
		items := []*api.Item{packtest.Item("t", 1, 500), packtest.Item("t", 2, 500), packtest.Item("t", 3, 500)}
		store(t, d, items...)
		shut(t, d)
		path := must.Get(filepath.Glob(dir + "/packs/*"))[0]
		text := must.Get(os.ReadFile(path))
		text[len(text)/2] ^= 1
		err := os.WriteFile(path, text, 0o600)
		if !keepIndex {
			err = errors.Join(err, os.RemoveAll(dir+"/index"))
		}
		if err != nil {
			t.Fatal(err)
		}

		d = open(t, vfs.Default, dir)
		if err := errors.Join(holds(d, items[0]), holds(d, items[2])); err != nil {
			t.Errorf("its neighbours: %v", err)
		}
		if holds(d, items[1]) == nil || must.Get(d.Has(api.ID(items[1].Label.Id))) {
			t.Error("the damaged item still counts")
		}
		if listed := must.Get(d.List(&api.ListRequest{Topic: "t", To: 9})).Labels; len(listed) != 2 {
			t.Errorf("listed %d", len(listed))
		}
		if wanted := must.Get(d.Wanted(9)); keepIndex && len(wanted) != 1 {
			t.Errorf("wanted %d", len(wanted))
		}
		store(t, d, items[1])
		if err := holds(d, items[1]); err != nil || len(must.Get(d.Wanted(9))) != 0 {
			t.Errorf("after repair: %v", err)
		}
		shut(t, d)
		if !bytes.Equal(must.Get(os.ReadFile(path)), text) {
			t.Error("the damaged pack was changed")
		}
	}
}

// Pebble itself would open most of these, as if the damage were where its manifest ended.
func TestAnIndexWithADamagedManifestIsBuiltAgain(t *testing.T) {
	memory := vfs.NewCrashableMem()
	for range 2 {
		d := open(t, memory, "/disk")
		store(t, d, packtest.Item("", 0, 100))
		shut(t, d)
	}
	path := must.Get(pebble.Peek("/disk/index", memory)).ManifestFilename
	for offset := range must.Get(memory.Stat(path)).Size() {
		damaged := memory.CrashClone(vfs.CrashCloneCfg{})
		f, b := must.Get(damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), []byte{0}
		must.Get(f.ReadAt(b, offset))
		must.Get(f.WriteAt([]byte{b[0] ^ 1<<(offset%8)}, offset))
		var said bytes.Buffer
		shut(t, must.Get(Open(damaged, "/disk", slog.New(slog.NewTextHandler(&said, nil)))))
		if !bytes.Contains(said.Bytes(), []byte("building the index again")) {
			t.Errorf("the index was believed with damage at byte %d of its manifest", offset)
		}
	}
}

func TestPagesMissNothingAndRepeatNothing(t *testing.T) {
	d := open(t, vfs.NewMem(), "/disk")
	defer shut(t, d)
	var items []*api.Item
	for i := range pageLabels + 500 {
		items = append(items, packtest.Item("t", int64(i%3-1), 0))
	}
	store(t, d, append(items, items[0], packtest.Item("tt", 0, 0), packtest.Item("", 0, 0))...)

	listed, fed := map[string]int{}, map[string]int{}
	for r := (&api.ListRequest{Topic: "t", From: math.MinInt64, To: math.MaxInt64}); ; {
		page := must.Get(d.List(r))
		for _, l := range page.Labels {
			listed[string(l.Id)]++
			r.From, r.After = l.Time, l.Id
		}
		if !page.More {
			break
		}
	}
	r := &api.FeedRequest{Topic: "t"}
	for more := true; more; {
		page := must.Get(d.Feed(r))
		for _, l := range page.Labels {
			fed[string(l.Id)]++
		}
		r.After, more = page.Next, page.More
	}
	for _, it := range items {
		if l, f := listed[string(it.Label.Id)], fed[string(it.Label.Id)]; l != 1 || f != 1 || len(listed) != len(items) || len(fed) != len(items) {
			t.Fatalf("an item was listed %d times among %d, and fed %d times among %d", l, len(listed), f, len(fed))
		}
	}
	r.After.Id = items[0].Label.Id
	if !must.Get(d.Feed(r)).Lost {
		t.Error("a cursor from another history was honoured")
	}
}

func TestTheFirstLabelIsListedAlone(t *testing.T) {
	d := open(t, vfs.NewMem(), "/disk")
	defer shut(t, d)
	store(t, d, packtest.Item("t", 7, 0), packtest.Item("t", 5, 0), packtest.Item("s", 3, 0))
	page := must.Get(d.List(&api.ListRequest{Topic: "t", From: math.MinInt64, To: math.MaxInt64, First: true}))
	if len(page.Labels) != 1 || page.Labels[0].Time != 5 {
		t.Errorf("it lists %v", page.Labels)
	}
}

func BenchmarkPut(b *testing.B) {
	for _, c := range []struct {
		name          string
		size, writers int
	}{{"1KiB/alone", 1 << 10, 1}, {"1KiB/64writers", 1 << 10, 64}, {"1MiB/alone", 1 << 20, 1}} {
		b.Run(c.name, func(b *testing.B) {
			d := open(b, vfs.Default, b.TempDir())
			defer shut(b, d)
			like := packtest.Item("t", 0, c.size)
			var left atomic.Int64
			left.Store(int64(b.N))
			b.SetBytes(int64(c.size))
			b.ResetTimer()
			var writers sync.WaitGroup
			for range c.writers {
				writers.Go(func() {
					for left.Add(-1) >= 0 {
						it := packtest.Item("t", 0, 0)
						it.Body, it.Label.BodySize, it.Label.BodyHash = like.Body, like.Label.BodySize, like.Label.BodyHash
						if err := d.Put(it); err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
		})
	}
}

func TestPowerFailureWhileDroppingAPackLosesNoSurvivor(t *testing.T) {
	for step := int64(1); ; step++ {
		memory := vfs.NewCrashableMem()
		d := open(t, memory, "/disk")
		survivor, doomed := packtest.Item("t", 1, 100), packtest.Item("t", 2, 100)
		store(t, d, doomed, survivor)
		number, _ := d.packs.Writing()
		shut(t, d)

		var after atomic.Pointer[vfs.MemFS]
		var countdown atomic.Int64
		d = open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if countdown.Add(-1) == 0 {
				after.Store(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(step), 0))}))
			}
			return nil
		})), "/disk")
		must.Get(d.Has(api.ID(doomed.Label.Id)))
		if step == 1 && !errors.Is(d.Drop(number, []*api.Label{doomed.Label}), ErrInUse) {
			t.Fatal("an item was dropped just after a writer was told that it was there")
		}
		d.Age()
		d.Age()
		countdown.Store(step)
		if err := errors.Join(d.Drop(number, []*api.Label{doomed.Label}), holds(d, survivor)); err != nil || holds(d, doomed) == nil {
			t.Fatalf("dropping: %v", err)
		}
		shut(t, d)
		if after.Load() == nil {
			return
		}
		d = open(t, after.Load(), "/disk")
		if err := holds(d, survivor); err != nil {
			t.Fatalf("power failure at step %d: %v", step, err)
		}
		shut(t, d)
	}
}

// Some damage to an index shows only once it is in use. The index is then thrown away, and a power
// failure that brought it back would take the disk out of service again, every time.
func TestAnIndexThatWasThrownAwayStaysAway(t *testing.T) {
	memory, it := vfs.NewCrashableMem(), packtest.Item("", 0, 100)
	d := open(t, memory, "/disk")
	store(t, d, it)
	if err := d.index.Flush(); err != nil {
		t.Fatal(err)
	}
	_ = d.check(pebble.ErrCorruption) // as a compaction would report it
	shut(t, d)

	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	if left, _ := crashed.List("/disk/index"); len(left) > 0 { // with no folder, there is nothing to list
		t.Errorf("the damaged index is back: %v", left)
	}
	d = open(t, crashed, "/disk")
	defer shut(t, d)
	if err := holds(d, it); err != nil {
		t.Error(err)
	}
}
