//go:build knownissues

package recorder_test

import (
	"crypto/rand"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/must"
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

// See journal/bugs/N-one-host-fills-the-recorders.md.
func TestKnownIssueOneHostCanFillTheRecorders(t *testing.T) {
	const size = 256 << 20
	f := recordertest.NewSmall(t, "us")
	f.FS = map[string]vfs.FS{"us-1": smallFS{vfs.Default, size}}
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
	for i := 0; i < 2*size>>20 && flood() == nil; i++ {
		continue
	}
	if err := honest(); err != nil {
		t.Errorf("another host can store nothing: %v", err)
	}
}
