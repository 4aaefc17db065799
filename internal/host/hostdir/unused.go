package hostdir

import (
	"errors"
	"os"
	"path/filepath"
)

// MarkUnused notes that the host of the folder at path is new. The note lasts until the folder is
// opened, or the machine restarts, so it can be believed as nothing on the agent's disk can.
func MarkUnused(path string) error {
	boot, err := BootID()
	if err := errors.Join(err, MakeFolder(path)); err != nil {
		return err
	}
	return replace(filepath.Join(path, unusedFile), []byte(boot))
}

// Unused reports whether MarkUnused's note stands.
func Unused(path string) bool {
	note, _ := os.ReadFile(filepath.Join(path, unusedFile)) // without it, the host may have a past
	boot, err := BootID()
	return err == nil && string(note) == boot
}
