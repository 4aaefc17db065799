package inputs

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A player adds the payloads that it makes again to whatever Load returned.
func TestADamagedFileGivesNoPayloads(t *testing.T) {
	b := windowtest.New(t)
	b.Start("ledger", 1)
	w := b.Window()
	s := w.Processes[0].Segments[0]
	frames := encoder.EncodeAll([]byte("second"), encoder.EncodeAll([]byte("first"), nil))
	frames[len(frames)-1] ^= 1
	must.Do(t, os.MkdirAll(filepath.Dir(path(w, s)), 0o700))
	must.Do(t, os.WriteFile(path(w, s), frames, 0o600))
	if payloads, ok := Load(w, s); ok || len(payloads) > 0 {
		t.Errorf("got %q, %v", payloads, ok)
	}
}
