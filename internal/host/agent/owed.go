package agent

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/pack"
)

// A summary that is dropped leaves a gap, which the next one to be shipped reports. The agent may
// be killed between the two, so the cause is kept in a file. Without it the gap would be open for ever.

func (a *agent) owedFile() string { return filepath.Join(a.Dir, "owed") }

// owe notes the loss that is yet to be owned up to, or that there is none. Shipping goes on if the
// note cannot be made, since that is what empties a full disk.
func (a *agent) owe(lost string) {
	if lost == a.lost {
		return
	}
	a.lost = lost
	f, err := a.FS.Create(a.owedFile(), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.Write([]byte(lost))
		err = errors.Join(err, f.Sync(), f.Close(), pack.SyncFolder(a.FS, a.Dir))
	}
	if err != nil {
		a.Log.Warn("cannot note a loss on the disk", "error", err)
	}
}

// owed returns what the last agent here noted. The file may be damaged, so only a known cause is quoted.
func (a *agent) owed() string {
	f, err := a.FS.Open(a.owedFile())
	if err != nil {
		return ""
	}
	defer f.Close()
	text, _ := io.ReadAll(f) // what was read says whether anything is owed
	switch lost := string(text); lost {
	case "", lostChunk, format.ClockAhead:
		return lost
	}
	return lostToDamage
}
