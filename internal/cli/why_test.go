package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestWhyOnALargeFleetsHistoryFetchesNothingAndSaysSo(t *testing.T) {
	t.Setenv("REPRISE_CONFIG", "")
	for seconds, want := range map[int64]string{1: "cannot be fetched", threshold.Of.LargeWindow / 2: "Only the story's processes were read"} {
		b := windowtest.New(t)
		first, between, last := b.Born("first"), b.Born("between"), b.Born("last")
		checkpoint := func(epoch int64) {
			for _, p := range []*windowtest.Process{first, between, last} {
				p.Checkpoint(epoch)
			}
			b.Flush()
		}
		checkpoint(1)
		send := first.Write(between, "parcel")
		send.Read()
		read := between.Write(last, "parcel").Read()
		b.Now += seconds * 1_000_000
		first.Write(between, "later").Read()
		between.Write(last, "later").Read()
		checkpoint(2)
		summaries, whole := b.Summaries(), b.Window()
		m, dir := window.Plan(summaries, window.Span{From: whole.From, To: whole.To}), filepath.Join(t.TempDir(), "w")
		m.Choose(window.Choice{Segments: func(s *window.Segment) bool { return s.Process.Name != "between" }, Imageless: true, KeepPlan: true})
		if _, err := window.Write(t.Context(), dir, m, windowtest.Source(whole.Chunk)); err != nil {
			t.Fatal(err)
		}
		var answer, notes strings.Builder
		code := Main([]string{"why", dir, fmt.Sprint(first.Event(send.Write.Seq)), fmt.Sprint(last.Event(read.Seq))}, &answer, &notes)
		if code != 0 || !strings.Contains(answer.String(), "is unknown") || !strings.Contains(notes.String(), want) {
			t.Errorf("after %d s, why exits %d, and says %s%s", seconds, code, &answer, &notes)
		}
	}
}
