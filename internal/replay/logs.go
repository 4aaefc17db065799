package replay

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/window"
)

// logs is a folder of regenerated output, or nil if none is wanted.
//
// Epochs finish in any order. Nor is theirs the order of time, since a lost image can tie a late
// segment to an early epoch. So output waits until all that its name wrote before is in the file.
type logs struct {
	dir      string
	due      map[string][]*window.Segment // for each name, in order
	finished map[*window.Segment]*outcome
}

// openLogs gives every name in the window its two files, empty.
func openLogs(dir string, w *window.Manifest, epochs [][]goal) (*logs, error) {
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	l := &logs{dir, map[string][]*window.Segment{}, map[*window.Segment]*outcome{}}
	goals := slices.Concat(epochs...)
	slices.SortFunc(goals, func(a, b goal) int {
		p, q := a.segment.Process, b.segment.Process
		return cmp.Or(cmp.Compare(p.Segments[0].From, q.Segments[0].From), cmp.Compare(p.ID, q.ID), cmp.Compare(a.segment.First, b.segment.First))
	})
	for _, g := range goals {
		l.due[g.segment.Process.Name] = append(l.due[g.segment.Process.Name], g.segment)
	}
	for _, p := range w.Processes {
		if err := errors.Join(l.write(p.Name, os.O_TRUNC, nil, nil), os.RemoveAll(l.path(p.Name, ".unconfirmed"))); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// add takes a segment's output, and moves whatever is then due to the ends of its name's files.
func (l *logs) add(s *window.Segment, o *outcome) error {
	if l == nil {
		return nil
	}
	l.finished[s] = o
	for name := s.Process.Name; len(l.due[name]) > 0 && l.finished[l.due[name][0]] != nil; l.due[name] = l.due[name][1:] {
		next := l.finished[l.due[name][0]]
		if err := l.write(name, os.O_APPEND, next.stdout, next.stderr); err != nil {
			return err
		}
		if u := next.unconfirmed; u.Text != "" {
			if err := writeFile(l.path(name, ".unconfirmed"), os.O_APPEND, fmt.Appendln(nil, u)); err != nil {
				return err
			}
		}
		next.stdout, next.stderr = nil, nil
	}
	return nil
}

func (l *logs) write(name string, how int, stdout, stderr []byte) error {
	return errors.Join(writeFile(l.path(name, ".out"), how, stdout), writeFile(l.path(name, ".err"), how, stderr))
}

// path names one of a name's files. The window chose the name, and may not choose the folder.
func (l *logs) path(name, suffix string) string {
	return filepath.Join(l.dir, strings.ReplaceAll(name, "/", "_")+suffix)
}

func writeFile(path string, how int, b []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|how, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	return errors.Join(err, f.Close())
}
