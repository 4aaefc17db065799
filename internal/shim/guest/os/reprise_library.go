//go:build repriselibrary

package os

import _ "unsafe" // for linkname

//go:linkname repriseExit runtime.repriseExit
func repriseExit(code int32)
