package recorder_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A brimmingFS has no free space while full is set.
type brimmingFS struct {
	vfs.FS
	full *atomic.Bool
}

func (b brimmingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if b.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestAPullIsServedAndLoggedWhenEveryDiskIsFull(t *testing.T) {
	recordertest.InVirtualTime(t, testAPullIsServedAndLoggedWhenEveryDiskIsFull)
}

func testAPullIsServedAndLoggedWhenEveryDiskIsFull(t *testing.T) {
	f, full := recordertest.NewSmall(t, "us"), new(atomic.Bool)
	f.FS = map[string]vfs.FS{"us-1": brimmingFS{vfs.Default, full}}
	f.StartAll()
	item := put(t, f.DialPrivileged().Cluster("us"), 0, 1)[0]

	full.Store(true)
	c := f.Dial(config.RoleClient).Cluster("us")
	must.Get(c.Get(client.WithPurpose(t.Context(), "the incident"), item.ID))
	logged := func() error {
		entries, _, err := audit.Read(t.Context(), c, 0)
		if err == nil && (len(entries) != 1 || entries[0].Detail != "the incident") {
			return errors.New("the pull is not in the audit log once")
		}
		return err
	}
	must.Do(t, logged())

	full.Store(false)
	f.StopAll()
	f.StartAll()
	must.Eventually(t, "the entry after a restart", logged)
}

func TestPullsAreServedWhenTheReserveForTheirEntriesIsNearlyUsed(t *testing.T) {
	recordertest.InVirtualTime(t, testPullsAreServedWhenTheReserveForTheirEntriesIsNearlyUsed)
}

func testPullsAreServedWhenTheReserveForTheirEntriesIsNearlyUsed(t *testing.T) {
	f, full := recordertest.NewSmall(t, "us"), new(atomic.Bool)
	f.FS = map[string]vfs.FS{"us-1": brimmingFS{vfs.Default, full}}
	f.StartAll()
	item, c := put(t, f.DialPrivileged().Cluster("us"), 0, 1)[0], f.Dial(config.RoleClient).Cluster("us")
	full.Store(true)
	must.Get(c.Get(t.Context(), item.ID))
	f.StopAll()

	const reserve, entriesLeft = 4 << 20, 12
	path := filepath.Join(f.Dir("us-1"), "overflow")
	entry := must.Get(os.ReadFile(path))
	entry = entry[:8+binary.BigEndian.Uint32(entry)]
	must.Do(t, os.WriteFile(path, bytes.Repeat(entry, reserve/len(entry)-entriesLeft), 0o600))
	full.Store(false)
	f.StartAll()
	full.Store(true)
	c = f.Dial(config.RoleClient).Cluster("us")
	for i := range 3 * entriesLeft {
		if _, err := c.Get(client.WithPurpose(t.Context(), fmt.Sprint("window ", i)), item.ID); err != nil {
			t.Fatalf("pull %d: %v", i, err)
		}
	}
	if !bytes.Contains(must.Get(os.ReadFile(path)), []byte("pulls for the next")) {
		t.Error("those pulls have no entry")
	}
}

// It can delete nothing, so a lower keep_for would free nothing.
func TestARecorderThatStartsOnAFullDiskAsksOnlyForRoom(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		f, full := recordertest.NewSmall(t, "us"), new(atomic.Bool)
		f.FS = map[string]vfs.FS{"us-1": brimmingFS{vfs.Default, full}}
		f.StartAll()
		f.StopAll()
		full.Store(true)
		f.Start("us-1")
		must.Eventually(t, "the advice", func() error {
			refusal := f.Dial(config.RoleAgent).Cluster("us").Put(t.Context(), client.Note(client.TopicSummaries, 1, (&format.Summary{Host: "host", Cluster: "us", Time: 1}).Encode()))
			health, _ := f.Dial(config.RoleClient).Cluster("us").Recorders[0].Health(t.Context(), &api.HealthRequest{}) // no answer has no problem
			if advice := fmt.Sprint(refusal, health.GetProblem()); strings.Count(advice, "neither store nor delete") != 2 || strings.Contains(advice, "keep") {
				return errors.New(advice)
			}
			return nil
		})
	})
}

func TestFaultsThatAreClearedOnAFullDiskStayClearedAfterARestart(t *testing.T) {
	recordertest.InVirtualTime(t, testFaultsThatAreClearedOnAFullDiskStayClearedAfterARestart)
}

func testFaultsThatAreClearedOnAFullDiskStayClearedAfterARestart(t *testing.T) {
	f, full := recordertest.NewSmall(t, "us"), new(atomic.Bool)
	f.FS = map[string]vfs.FS{"us-1": brimmingFS{vfs.Default, full}}
	f.StartAll()
	full.Store(true)
	must.Do(t, f.Dial(config.RoleInjector).Cluster("us").Post(t.Context(), &api.Notice{Key: board.Cleared, Value: []byte(`{"cleared": 5}`), Posted: 5, Expires: math.MaxInt64}))
	f.StopAll()
	full.Store(false)
	f.StartAll()
	notices := must.Get(f.Dial(config.RoleInjector).Cluster("us").Notices(t.Context()))
	if !slices.ContainsFunc(notices, func(n *api.Notice) bool { return n.Key == board.Cleared }) {
		t.Errorf("the notices are %v", notices)
	}
}

func TestAFullRecorderTakesUpANewConfig(t *testing.T) {
	recordertest.InVirtualTime(t, testAFullRecorderTakesUpANewConfig)
}

func testAFullRecorderTakesUpANewConfig(t *testing.T) {
	f, full, open := recordertest.NewSmall(t, "us"), new(atomic.Bool), new(recorder.OpenDisk)
	f.FS = map[string]vfs.FS{"us-1": brimmingFS{vfs.Default, full}}
	f.Prepare = func(o *recorder.Options) { o.Disk = open }
	f.StartAll()
	item := put(t, f.DialPrivileged().Cluster("us"), 0, 1)[0]

	full.Store(true)
	f.StopAll()
	f.Config.KeepFor /= 2
	f.StartAll()
	full.Store(false)
	put(t, f.DialPrivileged().Cluster("us"), 1, 1) // at once, since the disk was not opened read-only
	must.Get(f.Dial(config.RoleClient).Cluster("us").Get(t.Context(), item.ID))
	f.StopAll()
	must.Do(t, open.Close())
}

func TestARecorderStartsOnAFullDisk(t *testing.T) {
	recordertest.InVirtualTime(t, testARecorderStartsOnAFullDisk)
}

func testARecorderStartsOnAFullDisk(t *testing.T) {
	f, full, refusing := recordertest.NewSmall(t, "us"), new(atomic.Bool), new(atomic.Bool)
	refuseWrites := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if refusing.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
			return syscall.ENOSPC
		}
		return nil
	})
	f.FS = map[string]vfs.FS{"us-1": brimmingFS{errorfs.Wrap(vfs.Default, refuseWrites), full}}
	f.StartAll()
	insider, reader := f.DialPrivileged().Cluster("us"), f.Dial(config.RoleClient).Cluster("us")
	items := put(t, insider, 0, 1)
	f.StopAll()
	f.StartAll()
	items = append(items, put(t, insider, 1, 2)...) // the index on the disk will lack these

	full.Store(true)
	for range 2 {
		f.StopAll()
		refusing.Store(true)
		f.StartAll()
		for _, it := range items {
			must.Get(reader.Get(t.Context(), it.ID))
		}
	}
	more := chunk(10)
	if insider.Put(t.Context(), more) == nil {
		t.Error("a full disk took an item")
	}
	refusing.Store(false)
	full.Store(false)
	must.Eventually(t, "storing", func() error { return insider.Put(t.Context(), more) })
	for _, it := range append(items, more) {
		must.Get(reader.Get(t.Context(), it.ID))
	}
	if entries, _, err := audit.Read(t.Context(), reader, 0); len(entries) < 3 {
		t.Errorf("the pulls of three lives left %d entries: %v", len(entries), err)
	}
}
