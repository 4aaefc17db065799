//go:build reprise

package rand

import _ "unsafe" // for linkname

// A repriseSource is a Source that knows which goroutine last drew from it.
type repriseSource struct {
	source Source
	drawer uint64
}

// repriseGlobal is the drawer of the source of the package's own functions, which has a stream for each goroutine.
const repriseGlobal = 1<<64 - 1

func (s *repriseSource) Uint64() uint64 {
	if s.drawer != repriseGlobal {
		repriseDraw(&s.drawer)
	}
	return s.source.Uint64()
}

//go:linkname repriseDraw runtime.repriseDraw
//go:noescape
func repriseDraw(drawer *uint64)
