package replay

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// leaveImages replays a window, and returns the files of the images that it leaves at the quarters of each segment.
func leaveImages(t *testing.T, w *window.Window) ([]string, error) {
	_, err := Run(t.Context(), w, Options{Remember: true, imagesAlways: true, ImagesAt: func(s *window.Segment) []int64 {
		quarter := (s.To - s.From) / 4
		return []int64{s.From + quarter, s.From + 2*quarter, s.From + 3*quarter}
	}})
	files, _ := filepath.Glob(filepath.Join(w.Cache("images"), "*", "*")) // the pattern is sound
	return files, err
}

func TestKeptImagesChangeNoStateWhateverBecomesOfThem(t *testing.T) {
	w := withFrames(t, replaytest.Relay(t).Window, unedited)
	s, dice := w.Processes[1].Segments[1], rand.New(rand.NewPCG(3, 0))
	type sight struct {
		digest format.Hash
		bytes  string
	}
	var events []uint64
	for range 12 {
		events = append(events, s.First+dice.Uint64N(s.Last-s.First))
	}
	visit := func() (all []sight, skipped bool) {
		player, err := NewPlayer(w, Options{})
		must(t, err)
		defer player.Close()
		for _, seq := range events {
			at, err := player.Seek(t.Context(), s.Process.Event(seq))
			must(t, err)
			digest, err := at.Process.Digest()
			must(t, err)
			all, skipped = append(all, sight{digest, string(at.Bytes)}), skipped || player.seekers[0].origin > 0
		}
		return all, skipped
	}
	events = slices.Insert(events, 0, s.Last)
	want, _ := visit()

	files, err := leaveImages(t, w)
	must(t, err)
	if got, skipped := visit(); !slices.Equal(got, want) || !skipped {
		t.Errorf("with %d images, of which one was used (%v), the states are\n%v, and not\n%v", len(files), skipped, got, want)
	}
	stop := &Stop{Segment: s, From: s.Last - 1, Through: s.Last - 1, Hold: true, Asks: func(*abi.Record) bool { return true }, Keeps: func(*abi.Record) bool { return false }}
	must(t, Reach(t.Context(), w, []*Stop{stop}, Options{}))
	defer stop.Process.Close()
	_, heard := stop.Questions[s.First+1]
	if digest, err := stop.Process.Digest(); err != nil || digest != want[0].digest || heard {
		t.Errorf("Reach arrives at %v (%v), and not at %v, or began at the checkpoint (%v)", digest, err, want[0].digest, heard)
	}

	for i, file := range files {
		image, err := os.ReadFile(files[(i+i%3/2)%len(files)]) // every third is given the next one's
		must(t, err)
		switch i % 3 {
		case 0:
			image[dice.IntN(len(image))] ^= 1
		case 1:
			image = image[:dice.IntN(len(image))]
		}
		must(t, os.WriteFile(file, image, 0o600))
	}
	if got, _ := visit(); !slices.Equal(got, want) {
		t.Errorf("with damaged images the states are\n%v, and not\n%v", got, want)
	}
}

func TestASegmentThatDivergesLeavesNoImage(t *testing.T) {
	w := replaytest.Relay(t).Window
	s := w.Processes[0].Segments[0]
	var last uint64
	for c := w.Records(s); c.Next(); {
		if isOutput(&c.Record) {
			last = c.Record.Seq
		}
	}
	files, err := leaveImages(t, altered(t, w, s, last, func(r *abi.Record) { r.Digest++ }))
	isIts := func(file string) bool {
		at, _ := strconv.ParseUint(filepath.Base(file), 10, 64) // a draft counts too
		return filepath.Base(filepath.Dir(file)) == s.Process.ID.String() && at <= s.Last
	}
	if err == nil || slices.ContainsFunc(files, isIts) {
		t.Errorf("a replay that ends in %v leaves %v", err, files)
	}
}
