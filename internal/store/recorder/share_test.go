package recorder_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A smallFS has room for so many bytes in the folder that it is asked about.
type smallFS struct {
	vfs.FS
	size uint64
}

func (s smallFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	var used uint64
	err := filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // or else it has just been deleted
			used += uint64(info.Size())
		}
		return nil
	})
	return vfs.DiskUsage{TotalBytes: s.size, AvailBytes: s.size - min(used, s.size)}, err
}

// One host stores all that it can, with the default settings. The others must still have room.
func TestTheHostThatHoldsMostIsRefusedFirst(t *testing.T) {
	const size = 128 << 20
	for name, limit := range map[string]func(*recordertest.Fleet){
		"the disk fills":       func(f *recordertest.Fleet) { f.FS = map[string]vfs.FS{"us-1": smallFS{vfs.Default, size + 32<<20}} },
		"keep_size is reached": func(f *recordertest.Fleet) { f.Config.KeepSize = size },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := recordertest.NewSmall(t, "us")
			limit(f)
			f.StartAll()
			// fill returns how many MiB a host stores, up to a number, and why it could store no more.
			fill := func(host string, most int) (n int, err error) {
				fleet := must.Get(client.DialAgent(f.Config, host, "us"))
				defer fleet.Close()
				for c := fleet.Cluster("us"); n < most; n++ {
					if err := putTo(t, c.Recorders[0], must.Get(c.WrapChunk([32]byte{}, chunk(1<<20).Body))); err != nil {
						return n, err
					}
				}
				return n, nil
			}
			must.Get(fill("honest", 1))
			if n, err := fill("flooder", 2*size>>20); n < size>>20*3/4 || n > size>>20*7/8 || err == nil || !strings.Contains(err.Error(), "its share") {
				t.Errorf("the host that floods stored %d MiB, and got %v", n, err)
			}
			if n, err := fill("honest", 15); err != nil {
				t.Errorf("another host stored %d MiB, and got %v", n, err)
			}
			if n, _ := fill("flooder", 1); n != 0 {
				t.Error("the host that floods stored more")
			}
		})
	}
}
