package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/packs"
)

// A pipe stands in for a device, which only root could make. /dev/stdout is a link.
func TestExportReplacesOnlyAFile(t *testing.T) {
	w := replaytest.Relay(t)
	for kind, c := range map[string]struct {
		create func(path string) error
		code   int
	}{
		"file": {func(path string) error { return os.WriteFile(path, nil, 0o600) }, exitDone},
		"pipe": {func(path string) error { return syscall.Mkfifo(path, 0o600) }, exitUsage},
		"link": {func(path string) error { return os.Symlink(os.DevNull, path) }, exitUsage},
	} {
		path := filepath.Join(t.TempDir(), kind)
		must.Do(t, c.create(path))
		was := must.Get(os.Lstat(path)).Mode().Type()
		code := Main([]string{"export", w.Dir(), "--format", "perfetto", "-o", path}, io.Discard, io.Discard)
		if is := must.Get(os.Lstat(path)).Mode().Type(); code != c.code || is != was {
			t.Errorf("over a %s it exits %d, and leaves %v where %v was", kind, code, is, was)
		}
	}
}

func TestExportKeepsAFileUnlessForced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	must.Do(t, os.WriteFile(path, []byte("notes"), 0o600))
	line := []string{"export", replaytest.Relay(t).Dir(), "--format", "perfetto", "-o", path}
	if code := Main(line, io.Discard, io.Discard); code != exitUsage || string(must.Get(os.ReadFile(path))) != "notes" {
		t.Errorf("it exits %d; want it to refuse, and leave the file alone", code)
	}
	if code := Main(append(line, "--force"), io.Discard, io.Discard); code != exitDone {
		t.Errorf("with --force it exits %d", code)
	}
}

func TestExportRefusesDamageToWhatItDoesNotRead(t *testing.T) {
	w := replaytest.Relay(t)
	dir := filepath.Join(t.TempDir(), "window")
	must.Do(t, os.CopyFS(dir, os.DirFS(w.Dir())))
	other := must.Get(w.Contents(w.Processes[0].Segments[0]))
	pack, offset, _, err := must.Get(packs.Open(dir)).Where(other.Logs[0].Chunk)
	must.Do(t, err)
	bytes := must.Get(os.ReadFile(pack))
	bytes[offset] ^= 1
	must.Do(t, os.WriteFile(pack, bytes, 0o600))
	end := window.Time(w.To).Format(time.RFC3339Nano)
	if code := Main([]string{"export", dir, "--from", end, "--format", "perfetto", "-o", dir + ".out"}, io.Discard, io.Discard); code != exitDamaged {
		t.Errorf("it exits %d", code)
	}
}

func TestAQuestionThatTheWindowCannotAnswerIsBadUsage(t *testing.T) {
	w := replaytest.Relay(t)
	early, late := window.Time(w.From).Add(-time.Hour).Format(time.RFC3339), window.Time(w.To).Add(time.Hour).Format(time.RFC3339)
	event := w.Processes[0].Event(1).String()
	for _, line := range []string{
		"find W small --from " + late, "find W small --to " + early, "events W --from " + late, "events W --from " + late + " --to " + early,
		"export W --format otlp -o " + t.TempDir() + "/out --to " + early,
		"events W --to 0001-01-01T00:00:00Z",
		"why W nonsense " + event, "state W nonsense",
	} {
		args := strings.Fields(line)
		args[1] = w.Dir()
		if code := Main(args, io.Discard, io.Discard); code != exitUsage {
			t.Errorf("reprise %s exits %d", line, code)
		}
	}
}

func TestExportRefusesAMaskAndReportsAFieldThatMatchesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	line := []string{"export", replaytest.Relay(t).Dir(), "--format", "otlp", "-o", path}
	var stderr strings.Builder
	code := Main(append(line, "--mask", "password"), io.Discard, &stderr)
	if _, err := os.Stat(path); code != exitUsage || err == nil || !strings.Contains(stderr.String(), "--show FIELD") {
		t.Errorf("with --mask it exits %d, and says %q", code, &stderr)
	}
	stderr.Reset()
	code = Main(append(line, "--show", "service,servcie"), io.Discard, &stderr)
	if code != exitDone || strings.Count(stderr.String(), "matched nothing") != 1 || !strings.Contains(stderr.String(), "servcie") {
		t.Errorf("with a misspelt field it exits %d, and says %q", code, &stderr)
	}
}
