//go:build reprise

package rand

import _ "unsafe" // for linkname

//go:linkname repriseDraw runtime.repriseDraw
//go:noescape
func repriseDraw(drawer *uint64)
