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
	change   func(logChange) error
	packed   bool                         // the outcomes' output is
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
	return newLogs(func(c logChange) error { return c.applyIn(dir) }, w, epochs)
}

// newLogs is openLogs for files that are changed by a function.
func newLogs(change func(logChange) error, w *window.Manifest, epochs [][]goal) (*logs, error) {
	l := &logs{change: change, due: map[string][]*window.Segment{}, finished: map[*window.Segment]*outcome{}}
	goals := slices.Concat(epochs...)
	slices.SortFunc(goals, func(a, b goal) int {
		p, q := a.segment.Process, b.segment.Process
		return cmp.Or(cmp.Compare(p.Segments[0].From, q.Segments[0].From), cmp.Compare(p.ID, q.ID), cmp.Compare(a.segment.First, b.segment.First))
	})
	for _, g := range goals {
		l.due[g.segment.Process.Name] = append(l.due[g.segment.Process.Name], g.segment)
	}
	for _, p := range w.Processes {
		for _, suffix := range []string{outSuffix, errSuffix, unconfirmedSuffix} {
			if err := change(logChange{name: p.Name, suffix: suffix, replace: true}); err != nil {
				return nil, err
			}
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
		changes := []logChange{{name, outSuffix, false, l.packed, next.stdout}, {name, errSuffix, false, l.packed, next.stderr}}
		if u := next.unconfirmed; u.Text != "" {
			changes = append(changes, logChange{name: name, suffix: unconfirmedSuffix, bytes: fmt.Appendln(nil, u)})
		}
		for _, c := range changes {
			if len(c.bytes) == 0 {
				continue
			}
			if err := l.change(c); err != nil {
				return err
			}
		}
		next.stdout, next.stderr = nil, nil
	}
	return nil
}

const outSuffix, errSuffix, unconfirmedSuffix = ".out", ".err", ".unconfirmed"

// A logChange adds some bytes to one of a name's files, or begins that afresh.
type logChange struct {
	name, suffix    string
	replace, packed bool
	bytes           []byte
}

func (c logChange) applyIn(dir string) (err error) {
	// The window chose the name, and may not choose the folder.
	path, how := filepath.Join(dir, strings.ReplaceAll(c.name, "/", "_")+c.suffix), os.O_APPEND
	if c.replace && c.suffix == unconfirmedSuffix {
		return os.RemoveAll(path)
	} else if c.replace {
		how = os.O_TRUNC
	}
	if c.packed {
		if c.bytes, err = unpacker().DecodeAll(c.bytes, nil); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|how, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(c.bytes)
	return errors.Join(err, f.Close())
}
