//go:build repriselibrary

package time

import _ "unsafe" // for linkname

//go:linkname repriseWallStep runtime.repriseWallStep
var repriseWallStep int64

// repriseStep applies a fault of the clock to a reading.
func repriseStep(sec int64, nsec int32) (int64, int32) {
	t := Unix(sec, int64(nsec)+repriseWallStep)
	return t.Unix(), t.nsec()
}
