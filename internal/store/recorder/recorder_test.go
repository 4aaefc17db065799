package recorder_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/store/roster"
)

// put stores n items, at times from first on.
func put(t *testing.T, c *client.Cluster, first, n int) (items []client.Item) {
	t.Helper()
	for i := first; i < first+n; i++ {
		body := bytes.Repeat(fmt.Appendf(nil, "secret cargo %d;", i), 1+rand.IntN(500))
		items = append(items, client.Item{ID: blake3.Sum256(body), Topic: "t", Time: int64(i), Summary: fmt.Append(nil, i), Body: body})
	}
	must.Do(t, c.Put(t.Context(), items...))
	return items
}

// awaitWhole waits until every recorder, asked alone, hands over a sound copy of every item.
func awaitWhole(t *testing.T, c *client.Cluster, items []client.Item) {
	t.Helper()
	must.Eventually(t, "three sound copies", func() error {
		for _, r := range c.Recorders {
			for _, it := range items {
				got, err := r.Get(t.Context(), &api.GetRequest{Id: it.ID[:]})
				if err := errors.Join(err, c.Verify(got.GetItem())); err != nil {
					return fmt.Errorf("%s, item %d: %w", r.Name, it.Time, err)
				}
			}
		}
		return nil
	})
}

func start(t *testing.T) (*recordertest.Fleet, *client.Cluster) {
	f := recordertest.New(t, "us")
	f.Config.KeepFor = 200 * 365 * 24 * time.Hour // the items of put are from 1970, and must outlast a sweep
	f.StartAll()
	return f, f.DialPrivileged().Cluster("us")
}

func TestItemsAreFoundByIDAndByTime(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	items := put(t, c, 0, 50)
	awaitWhole(t, c, items)
	for _, it := range items {
		if got := must.Get(c.Get(t.Context(), it.ID)); !bytes.Equal(got, it.Body) {
			t.Fatalf("item %d came back changed", it.Time)
		}
	}
	listing := must.Get(c.List(t.Context(), "t", 10, 19))
	if len(listing.Entries) != 10 || listing.Entries[0].Time != 10 || string(listing.Entries[9].Summary) != "19" {
		t.Errorf("listed %+v", listing)
	}
	if last := must.Get(c.Last(t.Context(), "t", 30, 2)).Entries; len(last) != 2 || last[1].Time != 30 || len(last[1].Disks) < 2 {
		t.Errorf("the last two are %+v", last)
	}
	must.Eventually(t, "an item that was never stored", func() error {
		if _, err := c.Get(t.Context(), client.ID{1}); !errors.Is(err, client.ErrAbsent) {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
	for _, path := range must.Get(filepath.Glob(filepath.Join(f.Dir("us-1"), "packs", "*"))) {
		if bytes.Contains(must.Get(os.ReadFile(path)), []byte("secret cargo")) {
			t.Errorf("%s holds a body in the clear", path)
		}
	}
}

func TestRecordersRefuseWhatTheyShould(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	for name, spoil := range map[string]func(*api.Item){
		"a changed body":    func(it *api.Item) { it.Body[0]++ },
		"a changed summary": func(it *api.Item) { it.Label.Summary = []byte("forged") },
		"no label":          func(it *api.Item) { it.Label = nil },
	} {
		it := must.Get(c.Wrap(client.Item{ID: client.ID{1}, Body: []byte("x")}))
		spoil(it)
		if _, err := c.Recorders[0].Put(t.Context(), &api.PutRequest{Items: []*api.Item{it}}); err == nil {
			t.Errorf("an item with %s was taken", name)
		}
	}
	put(t, c, 0, 1)
	if _, err := f.Dial(config.RoleAgent).Cluster("us").List(t.Context(), "t", 0, 1); err == nil {
		t.Error("an agent was allowed to read")
	}
	if _, err := f.Dial(config.RoleClient).Cluster("us").Recorders[0].Admit(t.Context(), &api.AdmitRequest{Recorder: "us-2"}); err == nil {
		t.Error("a client was allowed to change etcd's members")
	}
}

func TestOneDiskIsNoQuorum(t *testing.T) {
	recordertest.InVirtualTime(t, testOneDiskIsNoQuorum)
}

func testOneDiskIsNoQuorum(t *testing.T) {
	f, c := start(t)
	f.Stop("us-1")
	put(t, c, 0, 1)
	f.Stop("us-2")
	if err := c.Put(t.Context(), client.Item{ID: client.ID{1}}); !errors.Is(err, client.ErrNoQuorum) {
		t.Fatalf("with one recorder up: %v", err)
	}

	// Nor is one disk that answers under two names.
	must.Do(t, os.WriteFile(filepath.Join(f.Dir("us-2"), "identity"), must.Get(os.ReadFile(filepath.Join(f.Dir("us-3"), "identity"))), 0o600))
	f.Start("us-2")
	f.AwaitReady()
	if err := c.Put(t.Context(), client.Item{ID: client.ID{2}}); !errors.Is(err, client.ErrNoQuorum) {
		t.Fatalf("with one disk under two names: %v", err)
	}
}

func TestThreeCopiesComeBack(t *testing.T) {
	flip := func(t *testing.T, pattern string) {
		for _, path := range must.Get(filepath.Glob(pattern)) {
			b := must.Get(os.ReadFile(path))
			for i := 7; i < len(b); i += 1 + rand.IntN(len(b)/4+1) {
				b[i] ^= 0x10
			}
			must.Do(t, os.WriteFile(path, b, 0o600))
		}
	}
	for name, harm := range map[string]func(t *testing.T, dir, old string){
		"restarted":     func(*testing.T, string, string) {},
		"emptied":       func(t *testing.T, dir, _ string) { must.Do(t, os.RemoveAll(dir)) },
		"rolled back":   func(t *testing.T, dir, old string) { must.Do(t, errors.Join(os.RemoveAll(dir), os.Rename(old, dir))) },
		"packs flipped": func(t *testing.T, dir, _ string) { flip(t, dir+"/packs/*") },
		"index flipped": func(t *testing.T, dir, _ string) { flip(t, dir+"/index/*") },
		"etcd flipped":  func(t *testing.T, dir, _ string) { flip(t, dir+"/etcd/member/*/*") },
		"packs lost":    func(t *testing.T, dir, _ string) { must.Do(t, os.RemoveAll(dir+"/packs")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, c := start(t)
			items := put(t, c, 0, 30)
			awaitWhole(t, c, items)
			dir, old := f.Dir("us-2"), f.Dir("old")
			f.Stop("us-2")
			must.Do(t, os.CopyFS(old, os.DirFS(dir)))
			f.Start("us-2")
			f.AwaitReady()
			items = append(items, put(t, c, 30, 30)...)
			awaitWhole(t, c, items)

			f.Stop("us-2")
			items = append(items, put(t, c, 60, 30)...)
			harm(t, dir, old)
			f.Start("us-2")
			f.AwaitReady()
			awaitWhole(t, c, items)

			// Its etcd member counts again too.
			f.Stop("us-1")
			join(t, c, "host")
		})
	}
}

func TestARecorderThatMayHaveLostDataSaysUnknown(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderThatMayHaveLostDataSaysUnknown)
}

func testARecorderThatMayHaveLostDataSaysUnknown(t *testing.T) {
	f, c := start(t)
	f.Stop("us-3")
	lost := put(t, c, 0, 1)[0]
	f.Stop("us-1")
	f.Stop("us-2")
	must.Do(t, os.RemoveAll(f.Dir("us-2")))
	f.Start("us-2")
	f.Start("us-3")

	two := f.DialPrivileged().Cluster("us")
	two.Recorders = two.Recorders[1:]
	must.Eventually(t, "an answer", func() error {
		_, err := two.Get(t.Context(), lost.ID)
		if errors.Is(err, client.ErrAbsent) {
			t.Fatal("an item that was saved is said to be absent")
		} else if errors.Is(err, client.ErrUnknown) {
			return nil
		}
		return err
	})
	if listing := must.Get(c.List(t.Context(), "t", 0, 1)); listing.Complete {
		t.Errorf("a listing without the item is said to be complete: %+v", listing)
	}
	f.Start("us-1")
	awaitWhole(t, c, []client.Item{lost})
}

func TestAFollowerMissesNothingLate(t *testing.T) {
	recordertest.InVirtualTime(t, testAFollowerMissesNothingLate)
}

func testAFollowerMissesNothingLate(t *testing.T) {
	f, c := start(t)
	put(t, c, 100, 5)
	follower := c.Follow("t", 10)
	defer follower.Close()
	var times []int64
	await := func(n int) {
		for len(times) < n {
			for _, e := range must.Get(follower.Next(t.Context())) {
				if !slices.Contains(times, e.Time) {
					times = append(times, e.Time)
				}
			}
		}
	}
	await(5)
	f.Stop("us-1")
	must.Do(t, os.RemoveAll(f.Dir("us-1")))
	f.Start("us-1")
	f.AwaitReady()
	f.Stop("us-2")
	put(t, c, 8, 4) // earlier than all before, and half of them too early
	await(7)
	slices.Sort(times)
	if want := []int64{10, 11, 100, 101, 102, 103, 104}; !slices.Equal(times, want) {
		t.Errorf("followed %v, want %v", times, want)
	}
}

func join(t *testing.T, c *client.Cluster, host string) (r roster.Roster) {
	t.Helper()
	must.Eventually(t, "joining", func() (err error) {
		r, err = c.Join(t.Context(), host)
		return err
	})
	return r
}

func TestTheRosterOutlivesEtcd(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	join(t, c, "a")
	through := must.Get(c.Now(t.Context())) + 4e6
	must.Eventually(t, "closing", func() error { _, err := c.Roster(t.Context(), through); return err })
	if _, err := c.Roster(t.Context(), math.MaxInt64); err == nil {
		t.Error("the roster was closed for ever")
	}

	// Two disks are emptied, and the third has only the copy that was stored as data.
	must.Eventually(t, "the third copy", func() error {
		if e := must.Get(c.Last(t.Context(), client.TopicRosters, math.MaxInt64, 1)).Entries; len(e[0].Disks) < 3 {
			return errors.New("not yet")
		}
		return nil
	})
	for _, name := range []string{"us-1", "us-2"} {
		f.Stop(name)
		must.Do(t, os.RemoveAll(f.Dir(name)))
	}
	f.Start("us-1")
	f.Start("us-2")
	r := join(t, c, "b")
	if len(r.Members) != 2 || r.Through != through || r.Members[1].Since <= through {
		t.Errorf("closed through %d, the roster became %+v", through, r)
	}
}

func TestTheRosterWorksWithOneRecorderGoneAndAnotherRestarting(t *testing.T) {
	t.Parallel()
	f, c := start(t)
	f.Stop("us-1")
	for i, name := range []string{"us-2", "us-3", "us-2"} {
		f.Stop(name)
		f.Start(name)
		if r := join(t, c, fmt.Sprint("host", i)); len(r.Members) != i+1 {
			t.Fatalf("after %d restarts: %+v", i+1, r)
		}
	}
}
