package replay

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"reprise.dev/reprise/internal/window"
)

// logs is a folder of regenerated output, or nil if none is wanted.
type logs struct{ dir string }

// openLogs gives every name in the window its two files, empty.
func openLogs(dir string, w *window.Window) (*logs, error) {
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	l := &logs{dir}
	for _, p := range w.Processes {
		if err := l.write(p.Name, os.O_TRUNC, nil, nil); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// add moves a segment's output to the ends of its name's files.
func (l *logs) add(name string, o *outcome) error {
	stdout, stderr := o.stdout, o.stderr
	if o.stdout, o.stderr = nil, nil; stdout == nil && stderr == nil {
		return nil
	}
	return l.write(name, os.O_APPEND, stdout, stderr)
}

func (l *logs) write(name string, how int, stdout, stderr []byte) error {
	// The window chose the name, and may not choose the folder.
	path := filepath.Join(l.dir, strings.ReplaceAll(name, "/", "_")+".out")
	return errors.Join(writeFile(path, how, stdout), writeFile(strings.TrimSuffix(path, ".out")+".err", how, stderr))
}

func writeFile(path string, how int, b []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|how, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Close())
}
