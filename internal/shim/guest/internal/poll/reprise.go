//go:build reprise

package poll

import _ "unsafe" // for linkname

//go:linkname repriseOn runtime.repriseOn
var repriseOn bool

//go:linkname repriseIsDry runtime.repriseIsDry
func repriseIsDry(fd int) bool
