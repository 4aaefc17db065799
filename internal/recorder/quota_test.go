package recorder_test

import (
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/recorder"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/recorder/recordertest"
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

// floodThenStore has one host store all that it can, and then another a little. It returns the last error of each.
func floodThenStore(t *testing.T, quota config.Size) (flooders, others error) {
	const size = 256 << 20
	f := recordertest.NewSmall(t, "us")
	f.FS = map[string]vfs.FS{"us-1": smallFS{vfs.Default, size}}
	f.HostQuota, f.Config.Recording.RemoveAfter = quota, 0
	f.StartAll()
	storer := func(host string) func() error {
		fleet := must.Get(client.DialAgent(f.Config, host, "us"))
		t.Cleanup(fleet.Close)
		c := fleet.Cluster("us")
		return func() error {
			chunk := make([]byte, 1<<20)
			must.Get(rand.Read(chunk))
			_, err := c.Recorders[0].Put(t.Context(), &api.PutRequest{Items: []*api.Item{must.Get(c.WrapChunk([32]byte{}, chunk))}})
			return err
		}
	}
	flood, honest := storer("flooder"), storer("honest")
	must.Do(t, honest())
	for i := 0; i < 2*size>>20 && flooders == nil; i++ {
		flooders = flood()
	}
	return flooders, honest()
}

func TestAHostOverItsQuotaIsRefusedAndNoOtherIs(t *testing.T) {
	flooders, others := floodThenStore(t, 8<<20)
	if flooders == nil || !strings.Contains(flooders.Error(), "--host-quota") || others != nil {
		t.Errorf("the host that floods got %v, and the other %v", flooders, others)
	}
}

func TestAQuotaIsRefusedWhereASilentHostWouldBeRemoved(t *testing.T) {
	f := recordertest.NewSmall(t, "us")
	err := recorder.Run(t.Context(), recorder.Options{Config: f.Config, Name: "us-1", Dir: f.Dir("us-1"), HostQuota: 1})
	if err == nil || !strings.Contains(err.Error(), "remove_after") {
		t.Errorf("got %v", err)
	}
}
