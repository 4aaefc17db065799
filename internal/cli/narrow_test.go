package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestANarrowQuestionAnswersAsTheWindowOrPrintsNothingFalse(t *testing.T) {
	w := replaytest.Relay(t).Window
	// remotely returns the output, and how many chunks were asked for. The one with the failing number cannot be had.
	remotely := func(args []string, failing int64) (string, int64, error) {
		plan := windowtest.Open(t, w.Dir())
		for _, p := range plan.Processes {
			for _, s := range p.Segments {
				s.Contents = must.Get(plan.Contents(s))
			}
		}
		var fetches atomic.Int64
		source := windowtest.Source(func(name format.Hash) ([]byte, error) {
			if fetches.Add(1) == failing {
				return nil, errors.New("unreachable")
			}
			return w.Chunk(name)
		})
		origin := window.Origin{SourceOf: func(context.Context, *window.Manifest) (window.Source, error) { return source, nil }}
		var out bytes.Buffer
		a := &app{stdout: &out, stderr: io.Discard, dealers: new(dealers), given: must.Get(window.OpenRemote(t.Context(), t.TempDir(), plan.Manifest, w.Hash, origin)).Window}
		defer a.dealers.close()
		root := a.root()
		root.SetArgs(args)
		err := root.ExecuteContext(t.Context())
		return out.String(), fetches.Load(), err
	}

	a, b := w.Processes[0].Segments[1], w.Processes[1].Segments[1]
	at := func(t int64) string { return window.Time(t).Format(time.RFC3339Nano) }
	for _, args := range [][]string{
		{"events", w.Dir(), "--json", "--from", at(a.From), "--to", at(a.To)},
		{"events", w.Dir(), "--json", "--from", at(a.From), "--to", at(a.To), "--process", "a", "--no-text"},
		{"find", w.Dir(), "--json", "small"},
		{"why", w.Dir(), "--json", fmt.Sprint(a.Process.Event(a.First)), fmt.Sprint(b.Process.Event(b.Last))},
	} {
		var want, stderr bytes.Buffer
		if code := Main(args, &want, &stderr); code != 0 || want.Len() == 0 {
			t.Fatalf("%v: exit %d, %s", args, code, &stderr)
		}
		got, fetches, err := remotely(args, 0)
		if err != nil || got != want.String() {
			t.Errorf("%v gives %v and\n%.1000s\nand not\n%.1000s", args, err, got, &want)
		}
		for _, failing := range []int64{1, fetches/2 + 1} {
			if got, fetches, err := remotely(args, failing); (err == nil) != (fetches < failing) || !strings.HasPrefix(want.String(), got) {
				t.Errorf("%v, when fetch %d fails, gives %v and\n%.1000s", args, failing, err, got)
			}
		}
	}
}

// openedOf writes an opened window of so many processes for some time, each of which has had three lives. It also returns the config of a fleet with no workers.
func openedOf(t *testing.T, processes int, length time.Duration) (dir, config string) {
	m := &window.Manifest{From: 1e15, To: 1e15 + length.Microseconds()}
	for i := range 3 * processes {
		m.Processes = append(m.Processes, &window.Process{Process: format.Process{ID: format.ProcessID(i + 1), Name: fmt.Sprint("p", i%processes), Host: "h", Cluster: "us"}})
	}
	dir = filepath.Join(t.TempDir(), "opened")
	must.Get(window.WriteOpened(dir, m.AsOpened(window.Opened{})))
	return dir, recordertest.Start(t, "us").Path
}

func TestRestartsDoNotMakeAWindowLarge(t *testing.T) {
	dir, _ := openedOf(t, 40, 20*time.Minute)
	if got := processSeconds(windowtest.Open(t, dir)); got != 40*1200 {
		t.Errorf("it is taken for %d seconds of one process", got)
	}
}

func TestWhatFitsNoMachineIsRefusedBeforeAnythingIsFetched(t *testing.T) {
	dir, config := openedOf(t, 2400, 1000*time.Hour)
	for want, commands := range map[string][][]string{
		"would fit":   {{"replay", dir}, {"check", dir}, {"diff", dir, dir}, {"step", dir}},
		"one machine": {{"events", dir}, {"find", dir, "text"}, {"races", dir, "text"}, {"export", dir, "--format", "parquet", "-o", dir + ".parquet"}},
	} {
		for _, args := range commands {
			var stderr bytes.Buffer
			if code := Main(append(args, "--config", config), io.Discard, &stderr); code != exitError || !strings.Contains(stderr.String(), want) {
				t.Errorf("%s exits %d: %s", args[0], code, &stderr)
			}
		}
	}
}

func TestARefusalNamesASpanThatWouldDo(t *testing.T) {
	const processes, epoch, room = 2400, 60, 1 << 40
	r := reading{times: new(timeRange)}
	err := r.exceeds(processes, 1200, epoch, room)
	if err == nil || !strings.Contains(err.Error(), "at most 2m27s apart") || !strings.Contains(err.Error(), "at most 396 processes") {
		t.Fatal(err)
	}
	if err := errors.Join(r.exceeds(processes, 147+1, epoch, room), r.exceeds(396, 1200, epoch, room)); err != nil {
		t.Errorf("what it advises is refused too: %v", err)
	}
}
