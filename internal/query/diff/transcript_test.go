package diff

import (
	"bytes"
	"os"
	"testing"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestDamagedTranscriptsAreNotBelieved(t *testing.T) {
	b := windowtest.New(t)
	b.Start("desk", 1)
	w := b.Window()
	kept := &Transcripts{Of: w.Hash, Rerun: Transcript{{Message: inspect.Message{Event: inspect.Event{ID: w.Processes[0].Event(0)}, Body: new("booked")}}}}
	if err := kept.Keep(w); err != nil || keptTranscripts(w, w) == nil {
		t.Fatal("they are not kept:", err)
	}
	sound, err := os.ReadFile(w.Cache(transcriptsFile))
	if err == nil {
		err = os.WriteFile(w.Cache(transcriptsFile), bytes.Replace(sound, []byte("booked"), []byte("cooked"), 1), 0o600)
	}
	if err != nil || keptTranscripts(w, w) != nil {
		t.Error("one flipped bit is believed:", err)
	}
}
