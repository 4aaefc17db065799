package inspect

import (
	"slices"
	"sync"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
)

// preparedStatement finds a statement that a process had prepared before a segment began. It looks in the segment's
// checkpoint or, at the messages level, in the nearest one on each side.
func (in *Inspector) preparedStatement(s *window.Segment, name string) (sql string, description []byte, ok bool) {
	at := slices.Index(s.Process.Segments, s)
	if in == nil || in.Window == nil || at < 0 { // a host is searching its cache
		return "", nil, false
	}
	before := slices.Clone(s.Process.Segments[:at+1])
	slices.Reverse(before)
	for _, side := range [][]*window.Segment{before, s.Process.Segments[at:]} {
		i := slices.IndexFunc(side, (*window.Segment).IsExact)
		if i < 0 {
			continue
		}
		scan, _ := in.statements.LoadOrStore(side[i], sync.OnceValue(func() map[string]stores.Statement {
			return rerun.MemoryAt(in.Window, side[i]).Statements()
		}))
		if found, ok := scan.(func() map[string]stores.Statement)()[name]; ok {
			return found.SQL, found.Description, true
		}
	}
	return "", nil, false
}
