package live

import "reprise.dev/reprise/internal/shim/port"

// loggedStatements is a direct-mapped cache of the statements that the segment has logged, by descriptor and digest.
type loggedStatements [4093]uint64

// recordStatement takes a part that is marked abi.StatementOf. It is cached each time, since a scan may begin at any frame.
func (d *logLayer) recordStatement(c *port.Call) {
	const longestCached = 32 << 10 // a host leaves the search of a longer one's executions to a replay
	if len(c.Body()) <= longestCached {
		d.cachePart(c)
	}
	key := uint64(c.Args[0]<<32 | c.Args[1])
	if slot := &d.statements[key%uint64(len(d.statements))]; d.log.messages && *slot != key {
		*slot = key
		d.notePart(c)
	}
}
