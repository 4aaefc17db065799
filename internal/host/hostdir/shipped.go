package hostdir

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const shippedFile = "shipped"

// Shipped is how far the agents of one incarnation have shipped. It is in the host folder because that is copied
// whenever the machine's memory is, and at no other time.
type Shipped struct {
	Incarnation uint64
	Agent       uint64 // the last run to make summaries, as in a format.Summary
	Through     int64  // no summary with a later Time has left this machine; 0 if that is not known
	Offset      int64  // from the monotonic clock to the fleet's time, when Through last moved
	Copied      int64  // as in a format.Summary
}

// ReadShipped returns the zero value if the folder at path has no such note.
func ReadShipped(path string) (s Shipped) {
	f, err := openPlain(filepath.Join(path, shippedFile), os.O_RDONLY)
	if err != nil {
		return Shipped{}
	}
	defer f.Close()
	if json.NewDecoder(io.LimitReader(f, 1024)).Decode(&s) != nil {
		return Shipped{}
	}
	return s
}

// Write replaces the note. If the folder is full it removes the note, which must never fall behind.
func (s Shipped) Write(path string) error {
	file := filepath.Join(path, shippedFile)
	text, _ := json.Marshal(s) // integers always encode
	if replace(file, text) == nil {
		return nil
	}
	if err := os.Remove(file); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
