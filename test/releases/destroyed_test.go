package releases

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

func TestAChunkWithNoCopyCostsOnlyWhatNeedsIt(t *testing.T) {
	t.Parallel()
	const folder = "testdata/0.5.0"
	dir, k := extract(t, filepath.Join(folder, "recorder.tar.zst")), readKept(t, folder)
	destroyLastLog(t, filepath.Join(dir, "data"), k.To)
	config := k.writeConfig(t, dir, "")
	startRecorder(t, current, dir, config, k.To.Add(time.Hour))

	window := filepath.Join(dir, "window")
	pull := append([]string{"pull", config, "--wait", "2m", "-o", window}, k.span()...)
	whole := current.command(pull...)
	if said, _ := whole.CombinedOutput(); whole.ProcessState.ExitCode() != 3 || !strings.Contains(string(said), "every copy of a chunk") {
		t.Errorf("a whole pull ends with %v: %s", whole.ProcessState, said)
	}
	type gap struct{ From time.Time }
	missing := ask[struct{ Missing []gap }](t, current, append(pull, "--partial")...)[0].Missing
	if len(missing) == 0 || slices.ContainsFunc(missing, func(g gap) bool { return g.From.Before(k.From.Add(time.Second)) }) {
		t.Errorf("the window from %v lacks %v", k.From, missing)
	}
	ask[any](t, current, "check", window)
	ask[any](t, current, "replay", window, "--logs", filepath.Join(dir, "logs"))
	for name, live := range k.Answers.Logs {
		if first, _, _ := strings.Cut(read(t, dir, "logs", name+".out"), "\n"); first == "" || !strings.Contains(live, first) {
			t.Errorf("the replay of %s begins with %q", name, first)
		}
	}
}

// destroyLastLog deletes from a recorder's disk the last log that was shipped before a time.
func destroyLastLog(t *testing.T, dir string, before time.Time) {
	d, err := disk.Open(vfs.Default, dir, slog.New(slog.DiscardHandler))
	must.Do(t, err)
	defer d.Close()
	listed, err := d.List(&api.ListRequest{Topic: client.TopicSummaries, To: before.UnixMicro(), Last: 1})
	must.Do(t, err)
	summary, err := format.ParseSummary(listed.Labels[0].Summary)
	must.Do(t, err)
	packs, _, err := d.Packs()
	must.Do(t, err)
	for number := range packs {
		residents, err := d.Residents(number)
		must.Do(t, err)
		for _, r := range residents {
			if format.Hash(r.Label.Id) == summary.Log {
				must.Do(t, d.Drop(number, []*api.Label{r.Label}))
				return
			}
		}
	}
	t.Fatal("the disk has no such log")
}
