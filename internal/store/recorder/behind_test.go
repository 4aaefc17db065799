package recorder_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// A crowdedFS has too little room to catch up for as long as one file exists.
type crowdedFS struct {
	vfs.FS
	file string
}

func (c crowdedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, err := os.Stat(c.file); err == nil {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

// The summary that still needs an old binary is among those that the full recorder lacks.
func TestAFullRecorderThatIsBehindDeletesWhatItsPeersHaveGivenUp(t *testing.T) {
	recordertest.InVirtualTime(t, testAFullRecorderThatIsBehindDeletesWhatItsPeersHaveGivenUp)
}

func testAFullRecorderThatIsBehindDeletesWhatItsPeersHaveGivenUp(t *testing.T) {
	p := &past{t: t, f: recordertest.New(t, "us"), now: time.Now().UnixMicro(), binary: chunk(1000)}
	p.f.Config.CutEvery = often
	p.restart(100*24*time.Hour, 0)
	p.c = p.f.DialPrivileged().Cluster("us")
	store := func(ago int, log client.Item) {
		at := p.now - int64(ago)*day
		s := &format.Summary{Host: "host", Since: at - 1, Time: at, Log: log.ID, Reports: []format.Report{{Images: []format.Image{{Binary: []format.Hash{p.binary.ID}}}}}}
		p.days[ago] = []client.Item{log, client.Note(client.TopicSummaries, at, s.Encode())}
		must.Do(t, p.c.Put(t.Context(), append(p.days[ago], p.binary)...))
	}
	store(9, chunk(100_000))
	awaitWhole(t, p.c, p.days[9])

	packs := must.Get(filepath.Glob(filepath.Join(p.f.Dir("us-3"), "packs", "*")))
	p.f.FS = map[string]vfs.FS{"us-3": crowdedFS{vfs.Default, packs[0]}}
	p.f.Stop("us-3")
	p.f.Start("us-3")
	store(0, chunk(100_000))

	p.f.StopAll()
	p.f.Config.KeepFor = 24 * time.Hour
	for _, name := range p.c.Names() {
		p.f.Start(name)
	}
	must.Eventually(t, "catching up", func() error {
		health, err := p.c.Recorders[2].Health(t.Context(), &api.HealthRequest{})
		if err == nil && !health.Current {
			err = fmt.Errorf("it is behind: %s", health.Problem)
		}
		_, there := os.Stat(packs[0])
		if there == nil {
			err = errors.Join(err, errors.New("its oldest pack is still there"))
		}
		return err
	})
	p.awaitOnly(0)
}
