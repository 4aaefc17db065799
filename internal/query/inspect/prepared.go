package inspect

import (
	"sync"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
)

// preparedStatement finds a statement that a process had prepared before a segment began, in the segment's checkpoint.
// That is needed only for a binary of 0.5 or earlier, which shows no abi.StatementOf.
func (in *Inspector) preparedStatement(s *window.Segment, name string) (sql string, description []byte, ok bool) {
	if in == nil || !s.IsExact() { // a host that searches its cache has no Inspector
		return "", nil, false
	}
	scan, _ := in.statements.LoadOrStore(s, sync.OnceValue(func() map[string]stores.Statement { return rerun.MemoryAt(in.Window, s).Statements() }))
	found, ok := scan.(func() map[string]stores.Statement)()[name]
	return found.SQL, found.Description, ok
}
