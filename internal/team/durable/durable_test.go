package durable

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"reprise.dev/reprise/internal/must"
)

// The power fails before each operation on the disk in turn, and keeps a random part of what was not synced.
func TestAPowerFailureLosesNoRecordThatWasPutAndTearsNone(t *testing.T) {
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		acknowledged, written := map[string]int{}, map[string]int{}
		crashes := 0
		crash := func(errorfs.Op) error {
			after := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
			found, unreadable, err := must.Get(Open[int](after, "/", "notes")).All()
			if err != nil || unreadable != nil {
				t.Fatalf("seed %d: %v, %v", seed, err, unreadable)
			}
			for name, value := range acknowledged {
				if found[name] != value && found[name] != written[name] {
					t.Fatalf("seed %d: %s was %d, and is %d", seed, name, value, found[name])
				}
			}
			crashes++
			return nil
		}
		folder := must.Get(Open[int](errorfs.Wrap(disk, errorfs.InjectorFunc(crash)), "/", "notes"))
		for value := 1; value <= 10; value++ {
			name := fmt.Sprint("note-", random.IntN(4))
			written[name] = value
			must.Do(t, folder.Put(name, value))
			acknowledged[name] = value
		}
		must.Do(t, crash(errorfs.Op{}))
		if crashes < 50 {
			t.Fatalf("the power failed only %d times", crashes)
		}
	}
}
